// The pages that a node will use in its next wake.
//
// Dozens of processes run on a core between two wakes of a replica, so the processor has forgotten
// where each of its pages lies. Finding that out takes several trips to memory, and the code would
// wait for one page after another. Asked for all at once, the processor looks for them side by
// side. This is only a hint: a page that is left out costs time, and a wrong one is harmless.
#pragma once

#include <cstdint>

#include "core/base/blob.hpp"
#include "core/base/bounded.hpp"

namespace tidal {

inline void prefetch_lines(Bytes bytes) {
  constexpr std::size_t cache_line = 64;
  for (std::size_t at = 0; at < bytes.size(); at += cache_line) __builtin_prefetch(&bytes[at]);
}

class WorkingSet {
 public:
  template <typename T>
  void add(const T* first, std::size_t count = 1) {
    add_range(reinterpret_cast<std::uintptr_t>(first), count * sizeof(T));
  }

  void add_range(std::uintptr_t start, std::size_t bytes) {
    for (std::uintptr_t at = start; at != 0 && at < start + bytes; at = (at | in_page) + 1) {
      const auto is_on_page = [at](std::uintptr_t known) { return (known ^ at) <= in_page; };
      if (!addresses_.full() && std::ranges::none_of(addresses_, is_on_page))
        addresses_.push_back(at);
    }
  }

  void prefetch() const {
    for (const std::uintptr_t address : addresses_) {
      __builtin_prefetch(reinterpret_cast<const void*>(address));  // NOLINT(*-no-int-to-ptr)
    }
  }

 private:
  static constexpr std::uintptr_t in_page = 4095;

  Bounded<std::uintptr_t, 63> addresses_;
};

}  // namespace tidal
