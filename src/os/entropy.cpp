#include "os/entropy.hpp"

#include <sys/random.h>

#include "core/base/errors.hpp"

namespace tidal::os {

std::uint64_t random_bits() {
  std::uint64_t drawn = 0;
  while (drawn == 0) {
    ensure(::getentropy(&drawn, sizeof drawn) == 0, "the kernel gave no randomness");
  }
  return drawn;
}

}  // namespace tidal::os
