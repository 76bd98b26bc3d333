#include "os/descriptor.hpp"

#include <sys/resource.h>
#include <unistd.h>

#include <cerrno>
#include <string>
#include <system_error>

#include "core/base/errors.hpp"

namespace tidal::os {

Descriptor::~Descriptor() {
  if (is_open()) ::close(number_);
}

void allow_many_descriptors() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &limit);
}

void fail_to(std::string_view action, std::string_view remedy) {
  const std::string reason = std::generic_category().message(errno);
  throw InputError("cannot " + std::string{action} + ": " + reason + "; " + std::string{remedy});
}

}  // namespace tidal::os
