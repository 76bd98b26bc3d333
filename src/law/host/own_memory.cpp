#include "law/host/own_memory.hpp"

#include <sys/mman.h>
#include <sys/rseq.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>
#include <cstring>

#include "law/host/confinement.hpp"
#include "law/host/scratch.hpp"

namespace tidal::law {
namespace {

// Around the thread pointer: the variables of both libcs below, and their record of the thread
// above. Any that lie further off become read-only.
constexpr std::size_t thread_variable_bytes = 2048;
constexpr std::size_t thread_record_bytes = 2560;

constexpr std::uintptr_t page_start(std::uintptr_t address) {
  return address / page_bytes * page_bytes;
}
constexpr std::uintptr_t page_end(std::uintptr_t address) {
  return page_start(address + page_bytes - 1);
}

std::uintptr_t address_of(const void* object) { return reinterpret_cast<std::uintptr_t>(object); }

}  // namespace

void OwnMemory::find(int maps) {
  static std::array<char, std::size_t{256} * 1024> text;
  std::size_t size = 0;
  ssize_t more = 0;
  while ((more = read(maps, text.data() + size, text.size() - size)) > 0) size += more;
  is_complete_ = more == 0 && size < text.size();
  for (std::string_view rest{text.data(), size}; !rest.empty();) {
    const std::string_view line = rest.substr(0, rest.find('\n'));
    rest.remove_prefix(std::min(line.size() + 1, rest.size()));
    add(line);
  }
}

// A line reads "begin-end rwxp ... name". The only shared mapping is the mailbox.
void OwnMemory::add(std::string_view mapping) {
  PageRange range{};
  const char* const dash = std::from_chars(mapping.begin(), mapping.end(), range.begin, 16).ptr;
  std::from_chars(std::min(dash + 1, mapping.end()), mapping.end(), range.end, 16);
  const std::string_view access = mapping.substr(mapping.find(' ') + 1, 4);
  if (access.find('w') == std::string_view::npos || access.ends_with('s')) return;
  if (mapping.ends_with("[stack]")) {
    stack_end_ = range.end;
  } else if (mapping.ends_with("[heap]")) {
    if (heap_begin_ == 0) heap_begin_ = range.begin;
  } else if (count_ < ranges_.size()) {
    ranges_[count_++] = range;
  } else {
    is_complete_ = false;
  }
}

bool OwnMemory::freeze(std::uintptr_t stack_frame) {
  const std::uintptr_t thread = address_of(__builtin_thread_pointer());
  thread_ = {page_start(thread - thread_variable_bytes), page_end(thread + thread_record_bytes)};
  std::memcpy(thread_copy_.data(), at_address<void>(thread_.begin), thread_.end - thread_.begin);
  is_frozen_ = true;
  return is_complete_ && heap_begin_ != 0 && stack_end_ != 0 &&
         freeze({heap_begin_, page_end(address_of(sbrk(0)))}) &&
         freeze({page_end(stack_frame), stack_end_}) &&
         std::all_of(ranges_.begin(), ranges_.begin() + count_,
                     [this](PageRange range) { return freeze(range); });
}

bool OwnMemory::freeze(PageRange range) const {
  const auto protect_part = [](std::uintptr_t begin, std::uintptr_t end) {
    return begin >= end || protect(begin, end - begin, PROT_READ);
  };
  std::array kept{thread_, PageRange{address_of(&call_scratch), address_of(&call_scratch + 1)}};
  std::ranges::sort(kept, {}, &PageRange::begin);
  for (const PageRange& hole : kept) {
    if (!protect_part(range.begin, std::min(range.end, hole.begin))) return false;
    range.begin = std::max(range.begin, hole.end);
  }
  return protect_part(range.begin, range.end);
}

// The kernel keeps the number of the core in the midst of them, and nobody else may write that.
void OwnMemory::restore_thread() const {
  const auto put_back = [this](std::uintptr_t begin, std::uintptr_t end) {
    std::memcpy(at_address<void>(begin), &thread_copy_[begin - thread_.begin], end - begin);
  };
  const std::uintptr_t kernels = std::clamp(address_of(__builtin_thread_pointer()) + __rseq_offset,
                                            thread_.begin, thread_.end - sizeof(rseq) - 1);
  put_back(thread_.begin, kernels);
  put_back(kernels + sizeof(rseq), thread_.end);
}

}  // namespace tidal::law
