#include "os/brief.hpp"

#include <sys/prctl.h>
#include <sys/stat.h>

#include <cstdio>

namespace tidal::os {
namespace {

// A number that the supervisor left free may have been taken before main, by a preloaded library.
// What the supervisor hands down is memory that has no name in any folder.
bool was_handed_down(int descriptor) {
  struct stat status {};
  return ::fstat(descriptor, &status) == 0 && S_ISREG(status.st_mode) && status.st_nlink == 0;
}

}  // namespace

Inheritance::Inheritance() {
  if (!was_handed_down(inherited::brief)) refuse();
  board_.emplace(Descriptor{inherited::brief});
  if (was_handed_down(inherited::lab)) {
    lab_ = std::make_unique<LabBlock>(Descriptor{inherited::lab});
  }
  if (was_handed_down(inherited::demo)) {
    demo_ = std::make_unique<DemoBlock>(Descriptor{inherited::demo});
  }
}

RecordRing& Inheritance::ring(Window records) const {
  const Mapping& mapping = rings_.emplace_back(inherited::records, records);
  mapping.populate();
  return RecordRing::in(mapping.bytes());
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
