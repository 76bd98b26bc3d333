// The two kinds of failure: bad input from a person, and a bug. A late or malformed frame is
// neither. It is counted and dropped.
#pragma once

#include <stdexcept>

namespace tidal {

// A person gave unusable input. The message says where, and what to do. Programs exit with status
// 2.
class InputError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

[[noreturn]] void broken_invariant(const char* what);

// Aborts unless `holds`. Use this only for conditions that nothing but a bug can break. If a
// datagram could break one, the same datagram would kill all three replicas.
constexpr void ensure(bool holds, const char* what) {
  if (!holds) broken_invariant(what);
}

}  // namespace tidal
