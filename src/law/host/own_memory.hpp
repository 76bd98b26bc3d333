// Keeps one turbine's call from leaving anything behind for the next, outside the library's state.
//
// A shared host makes all its writable memory read-only: its tables, its copies of clean pages, its
// libc's and the dynamic linker's data, and whatever the library mapped for itself. A call that
// writes there is abandoned, and made again in a process of its own. Four things stay writable. The
// mailbox, the scratch and the lower part of the host's stack are written anew for each request.
// The thread's variables, such as errno, are put back after each call.
#pragma once

#include <string_view>

#include "law/host/layout.hpp"

namespace tidal::law {

class OwnMemory {
 public:
  // Reads the open /proc/self/maps. Call it once the library's own pages are read-only.
  void find(int maps);

  // No frame above `stack_frame` may be written again. Returns whether it worked.
  [[nodiscard]] bool freeze(std::uintptr_t stack_frame);
  [[nodiscard]] bool is_frozen() const { return is_frozen_; }
  void restore_thread() const;

 private:
  struct PageRange {
    std::uintptr_t begin;
    std::uintptr_t end;
  };

  void add(std::string_view mapping);
  [[nodiscard]] bool freeze(PageRange range) const;

  // These have no initializers, for the same reason as those of WrittenPages.
  bool is_frozen_;
  bool is_complete_;
  std::size_t count_;
  std::array<PageRange, 256> ranges_;
  std::uintptr_t heap_begin_;  // the heap still grows after `find`
  std::uintptr_t stack_end_;
  PageRange thread_;
  std::array<std::byte, 3 * page_bytes> thread_copy_;
};

}  // namespace tidal::law
