#include "core/base/errors.hpp"

#include <cstdio>
#include <cstdlib>

#include "core/base/containment.hpp"

namespace tidal {
namespace {

// NOLINTNEXTLINE(cppcoreguidelines-avoid-non-const-global-variables): `ensure` has no context
thread_local int containments = 0;

}  // namespace

Containment::Containment() { ++containments; }
Containment::~Containment() { --containments; }

void broken_invariant(const char* what) {
  (void)std::fprintf(stderr, "tidal: broken invariant: %s\n", what);
  if (containments > 0) throw BrokenInvariant{};  // NOLINT(*-exception-baseclass)
  std::abort();
}

}  // namespace tidal
