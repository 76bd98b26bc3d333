// Finds a bit that has flipped in a library's code or constants. Those are in no checkpoint and no
// digest, so the same flip on two hosts would outvote the third for good. They are too large to
// check in each call, so each call checks the next few pages against their sums after start-up.
#pragma once

#include "law/host/pages.hpp"

namespace tidal::law {

class Scrubber {
 public:
  // Adds the pages that overlap this range, as they are now. Returns false if there are too many.
  [[nodiscard]] bool add(std::uintptr_t begin, std::uintptr_t end);

  // A page that the library has written since is judged by the copy that `written` saved of it.
  [[nodiscard]] bool are_next_intact(const WrittenPages& written, std::size_t pages) const;

  [[nodiscard]] std::size_t count() const { return count_; }

 private:
  struct PageSum {
    std::uintptr_t address;
    std::uint64_t sum;
  };

  // These have no initializers, for the same reason as those of WrittenPages.
  std::size_t count_;
  std::array<PageSum, 4 * arena_slot_bytes / page_bytes> sums_;
};

}  // namespace tidal::law
