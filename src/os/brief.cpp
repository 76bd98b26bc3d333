#include "os/brief.hpp"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstdio>

namespace tidal::os {

Inheritance::Inheritance() {
  const Descriptor file{inherited::brief};
  struct stat status {};
  if (::fstat(file.number(), &status) != 0) refuse();
  brief_.resize(static_cast<std::size_t>(status.st_size));
  if (::pread(file.number(), brief_.data(), brief_.size(), 0) != status.st_size) refuse();
  keys_.emplace(Descriptor{inherited::keys});
  if (::fcntl(inherited::lab, F_GETFD) >= 0) {
    lab_ = std::make_unique<LabBlock>(Descriptor{inherited::lab});
  }
  if (::fcntl(inherited::demo, F_GETFD) >= 0) {
    demo_ = std::make_unique<DemoBlock>(Descriptor{inherited::demo});
  }
}

void Inheritance::refuse() {
  throw InputError("this program is started by `tidal up` or `tidal host` of the same build");
}

int run_child(const char* name, void (*program)(const Inheritance&)) {
  ::prctl(PR_SET_NAME, name);  // or `top` would show the number of the descriptor it was run from
  try {
    program(Inheritance{});
    return 0;
  } catch (const InputError& error) {
    (void)std::fprintf(stderr, "%s: %s\n", name, error.what());
    return 2;
  }
}

}  // namespace tidal::os
