// Lets a caller survive a broken invariant, if it can throw away all that the failed work touched.
#pragma once

namespace tidal {

// While one exists, a failed `ensure` on its thread prints its reason and throws BrokenInvariant,
// where it would otherwise abort.
class Containment {
 public:
  Containment();
  ~Containment();
  Containment(const Containment&) = delete;
  Containment& operator=(const Containment&) = delete;
};

// It is no std::exception, so that no handler of ordinary errors takes it.
struct BrokenInvariant {};

}  // namespace tidal
