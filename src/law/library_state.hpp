// One turbine's state of a library, between calls. It lies with the caller, so that no host can
// damage it, and any host of the same law can make the next call.
#pragma once

#include <algorithm>
#include <memory>

#include "core/base/hash.hpp"
#include "core/law/discon.hpp"

namespace tidal::law {

class LibraryState {
 public:
  [[nodiscard]] Bytes bytes() const { return {room_.get(), size_}; }
  [[nodiscard]] Hash sum() const { return sum_; }
  [[nodiscard]] bool is_intact() const { return hash_bytes(bytes()) == sum_; }

  [[nodiscard]] static bool fits(Bytes state) {
    return state.size() % sizeof(std::uint64_t) == 0 && state.size() <= largest_library_state_bytes;
  }

  // `state` must fit. The sum is of the source, so that it covers the copying too.
  void assign(Bytes state) {
    sum_ = hash_bytes(state);
    size_ = state.size();
    if (!state.empty()) std::memmove(room_.get(), state.data(), size_);
  }

 private:
  // Uninitialized, so that only the part in use takes memory.
  // NOLINTNEXTLINE(modernize-avoid-c-arrays,cppcoreguidelines-avoid-c-arrays)
  std::unique_ptr<std::byte[]> room_{new std::byte[largest_library_state_bytes]};
  std::size_t size_ = 0;
  Hash sum_ = hash_bytes({});
};

}  // namespace tidal::law
