// A library's state, as its difference from the moment after start-up.
//
// A library may have megabytes of writable memory, and change a hundred words of them. So all of it
// is made read-only after start-up, and the first write to a page saves a copy of that page. Only
// those pages are ever compared. The difference lists the words that now differ from their copies,
// in the order of their addresses, so it does not depend on which pages a process happens to have
// written before. The stack is no part of the state: what a call wrote there is wiped.
//
// Between calls the pages are as after start-up. Each call applies a difference, and undoes the
// next.
#pragma once

#include <optional>
#include <span>

#include "law/host/layout.hpp"

namespace tidal::law {

class WrittenPages {
 public:
  // Makes these whole pages part of the state. Returns false if there are too many.
  [[nodiscard]] bool track(std::uintptr_t begin, std::uintptr_t end);
  static void track_stack();

  // For the handler of a fault. Returns whether the write is allowed, and will now succeed.
  bool allow_write(std::uintptr_t address);

  // Where to read what this page held after start-up: the page itself, or else its copy.
  [[nodiscard]] const std::uint64_t* as_after_start_up(std::uintptr_t page) const;

  // From now on this object is read-only but while it saves a page, and it saves only so many.
  void share() { is_shared_ = true; }
  [[nodiscard]] bool is_crowded() const;

  void wipe_stack() const;

  // A call finds its caches cold, and would miss them one line at a time. This asks for all at
  // once.
  void prefetch() const;

  [[nodiscard]] bool are_clean() const;  // all as after start-up

  // Returns the number of words, or nothing if they do not fit.
  [[nodiscard]] std::optional<std::size_t> write_difference(std::span<std::uint64_t> room) const;

  [[nodiscard]] bool is_difference(std::span<const std::uint64_t> words) const;
  // Returns false, with the work half done, if it may not write one of the pages, or would have to
  // save more than `most_new_pages`.
  [[nodiscard]] bool apply(std::span<const std::uint64_t> difference, std::size_t most_new_pages);
  // `difference` must be what `write_difference` has just found.
  void undo(std::span<const std::uint64_t> difference) const;

  // Goes back to the state after start-up. A failed call may have written many pages, which should
  // not slow the calls that follow, so all count as unwritten again. A shared host keeps them,
  // since the next turbine needs most of them at once.
  void forget();

  [[nodiscard]] std::size_t count() const { return count_; }

 private:
  static constexpr std::size_t page_words = page_bytes / sizeof(std::uint64_t);
  static constexpr std::size_t most_pages = (heap_room_bytes + globals_limit_bytes) / page_bytes;

  struct TrackedRange {
    std::uintptr_t begin;
    std::uintptr_t end;
  };
  struct SavedPage {
    std::uintptr_t address;
    const std::uint64_t* copy;
    std::uint64_t used_lines;  // a bit for each cache line of the copy that is not all zeros
  };

  bool add(std::uintptr_t page);
  void revert() const;
  [[nodiscard]] bool is_tracked(std::uintptr_t address) const;

  // These have no initializers. The one object is static, so it is zero, and costs only the pages
  // that are used.
  bool is_shared_;
  std::size_t range_count_;
  std::size_t tracked_pages_;
  std::size_t count_;
  std::size_t stack_count_;
  std::array<TrackedRange, arena_slots> ranges_;
  std::array<std::uintptr_t, stack_bytes / page_bytes> stack_pages_;
  std::array<SavedPage, most_pages> saved_;  // in the order of their addresses
  alignas(page_bytes) std::array<std::array<std::uint64_t, page_words>, most_pages> copies_;
};

}  // namespace tidal::law
