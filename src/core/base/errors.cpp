#include "core/base/errors.hpp"

#include <cstdio>
#include <cstdlib>

namespace tidal {

void broken_invariant(const char* what) {
  (void)std::fprintf(stderr, "tidal: broken invariant: %s\n", what);
  std::abort();
}

}  // namespace tidal
