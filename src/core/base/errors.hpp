// The two ways to fail: bad input from a person, and a bug. A late or bad frame is neither, and is
// only counted and dropped.
#pragma once

#include <stdexcept>

namespace tidal {

// A person gave something unusable. The message names the place and the remedy; exit status 2.
class InputError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

[[noreturn]] void broken_invariant(const char* what);

// Aborts unless `holds`. Use it only for what a bug alone can make false: if a datagram could, the
// same datagram would kill all three replicas.
constexpr void ensure(bool holds, const char* what) {
  if (!holds) broken_invariant(what);
}

}  // namespace tidal
