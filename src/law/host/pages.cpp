#include "law/host/pages.hpp"

#include <sys/mman.h>

#include <algorithm>
#include <bit>
#include <cstring>

#include "law/host/confinement.hpp"

namespace tidal::law {
namespace {

// A difference is a series of runs. Each is this header and then its words, all within one page.
struct WordRun {
  std::uint32_t first_word;  // counted from the start of the arena
  std::uint32_t words;

  [[nodiscard]] std::uintptr_t address() const {
    return arena_address + std::uintptr_t{first_word} * sizeof(std::uint64_t);
  }
};
static_assert(arena_slots * arena_slot_bytes / sizeof(std::uint64_t) <= UINT32_MAX);

constexpr std::size_t line_words = 8;  // of the processor's cache; a page has 64 lines
constexpr std::size_t block_words = 32;
constexpr std::size_t lines_per_block = block_words / line_words;

using FourWords [[gnu::vector_size(32), gnu::may_alias]] = std::uint64_t;

// A bit for each line that is not all zeros.
std::uint64_t used_lines_of(const std::uint64_t* page) {
  std::uint64_t lines = 0;
  for (std::size_t word = 0; word < page_bytes / sizeof *page; ++word) {
    if (page[word] != 0) lines |= std::uint64_t{1} << (word / line_words);
  }
  return lines;
}

[[gnu::always_inline]] inline bool is_zero_block(const std::uint64_t* block) {
  const auto* words = reinterpret_cast<const FourWords*>(block);
  const FourWords any =
      words[0] | words[1] | words[2] | words[3] | words[4] | words[5] | words[6] | words[7];
  return (any[0] | any[1] | any[2] | any[3]) == 0;
}

// A bit for each word in which two blocks differ.
[[gnu::always_inline]] inline std::uint64_t changes_in(const std::uint64_t* block,
                                                       const std::uint64_t* before) {
  const auto* these = reinterpret_cast<const FourWords*>(block);
  const auto* those = reinterpret_cast<const FourWords*>(before);
  FourWords bits{};
#pragma GCC unroll 8
  for (std::size_t part = 0; part < block_words / 4; ++part) {
    bits |= (these[part] != those[part]) & (FourWords{1, 2, 4, 8} << (4 * part));
  }
  return bits[0] | bits[1] | bits[2] | bits[3];
}

// Most of a written page is zeros, as it was. So the copy is read only where either has anything
// else. The processor's own prefetch ends with the page, so this asks for a later one.
using PageChanges = std::array<std::uint32_t, page_bytes / sizeof(std::uint64_t) / block_words>;
[[gnu::target_clones("avx2", "default")]] void find_changes(const std::uint64_t* page,
                                                            const std::uint64_t* copy,
                                                            std::uint64_t used_lines,
                                                            const std::uint64_t* later_page,
                                                            PageChanges& changes) {
  for (std::size_t block = 0; block < changes.size(); ++block, used_lines >>= lines_per_block) {
    const std::size_t first = block * block_words;
    for (std::size_t line = 0; later_page != nullptr && line < lines_per_block; ++line) {
      __builtin_prefetch(later_page + first + line * line_words, 0, 1);
    }
    const bool is_zero = used_lines % (1 << lines_per_block) == 0 && is_zero_block(page + first);
    changes[block] =
        is_zero ? 0 : static_cast<std::uint32_t>(changes_in(page + first, copy + first));
  }
}

// Most runs have a word or two, for which a call of memcpy would take several times as long.
void copy_words(const std::uint64_t* from, std::size_t count, volatile std::uint64_t* to) {
  for (std::size_t word = 0; word < count; ++word) to[word] = from[word];
}

}  // namespace

bool WrittenPages::track(std::uintptr_t begin, std::uintptr_t end) {
  tracked_pages_ += (end - begin) / page_bytes;
  if (tracked_pages_ > most_pages || range_count_ == ranges_.size()) return false;
  ranges_[range_count_++] = {begin, end};
  return protect(begin, end - begin, PROT_READ);
}

void WrittenPages::track_stack() {
  madvise(at_address<void>(stack_address), stack_bytes, MADV_DONTNEED);
  protect(stack_address, stack_bytes, PROT_READ);
}

bool WrittenPages::is_tracked(std::uintptr_t address) const {
  return std::any_of(
      ranges_.begin(), ranges_.begin() + range_count_,
      [&](const TrackedRange& range) { return range.begin <= address && address < range.end; });
}

bool WrittenPages::is_crowded() const {
  return count_ >= most_shared_pages || stack_count_ >= most_shared_stack_pages;
}

bool WrittenPages::allow_write(std::uintptr_t address) {
  const std::uintptr_t page = address / page_bytes * page_bytes;
  if (!is_shared_) return add(page);
  const auto self = reinterpret_cast<std::uintptr_t>(this);
  if (is_crowded() || !protect(self, sizeof *this, PROT_READ | PROT_WRITE)) return false;
  const bool is_added = add(page);
  if (!protect(self, sizeof *this, PROT_READ)) end_process();
  return is_added;
}

bool WrittenPages::add(std::uintptr_t page) {
  if (page - stack_address < stack_bytes) {
    auto* const end = stack_pages_.begin() + stack_count_;
    if (std::find(stack_pages_.begin(), end, page) != end) return false;
    stack_pages_[stack_count_++] = page;
    return protect(page, page_bytes, PROT_READ | PROT_WRITE);
  }
  auto* const end = saved_.begin() + count_;
  auto* const place = std::partition_point(
      saved_.begin(), end, [&](const SavedPage& saved) { return saved.address < page; });
  if (!is_tracked(page) || (place != end && place->address == page)) return false;
  std::memcpy(copies_[count_].data(), at_address<void>(page), page_bytes);
  std::move_backward(place, end, end + 1);
  *place = {page, copies_[count_++].data(), used_lines_of(at_address<std::uint64_t>(page))};
  return protect(page, page_bytes, PROT_READ | PROT_WRITE);
}

const std::uint64_t* WrittenPages::as_after_start_up(std::uintptr_t page) const {
  const std::span saved = std::span{saved_}.first(count_);
  const auto found = std::ranges::lower_bound(saved, page, {}, &SavedPage::address);
  return found != saved.end() && found->address == page ? found->copy
                                                        : at_address<std::uint64_t>(page);
}

void WrittenPages::wipe_stack() const {
  for (const std::uintptr_t page : std::span{stack_pages_}.first(stack_count_)) {
    std::memset(at_address<void>(page), 0, page_bytes);
  }
}

void WrittenPages::prefetch() const {
  for (const SavedPage& page : std::span{saved_}.first(count_)) {
    for (std::uint64_t lines = page.used_lines; lines != 0; lines &= lines - 1) {
      const int line = std::countr_zero(lines);
      __builtin_prefetch(at_address<const std::uint64_t>(page.address) + line * line_words);
      __builtin_prefetch(page.copy + line * line_words);
    }
  }
}

bool WrittenPages::are_clean() const {
  PageChanges changes;
  for (std::size_t index = 0; index < count_; ++index) {
    const SavedPage& page = saved_[index];
    const SavedPage& later = saved_[std::min(index + 2, count_ - 1)];
    find_changes(at_address<std::uint64_t>(page.address), page.copy, page.used_lines,
                 at_address<std::uint64_t>(later.address), changes);
    if (changes != PageChanges{}) return false;
  }
  return true;
}

std::optional<std::size_t> WrittenPages::write_difference(std::span<std::uint64_t> room) const {
  std::size_t size = 0;
  PageChanges changes;
  for (const SavedPage& page : std::span{saved_}.first(count_)) {
    const auto* now = at_address<const std::uint64_t>(page.address);
    const std::size_t page_start = (page.address - arena_address) / sizeof(std::uint64_t);
    find_changes(now, page.copy, page.used_lines, nullptr, changes);
    WordRun run{};
    std::size_t header = 0;
    for (std::size_t block = 0; block < changes.size(); ++block) {
      for (std::uint32_t words = changes[block]; words != 0; words &= words - 1) {
        const std::size_t word = block * block_words + std::countr_zero(words);
        if (run.first_word + run.words != page_start + word) {
          run = {static_cast<std::uint32_t>(page_start + word), 0};
          header = size++;
        }
        if (size >= room.size()) return std::nullopt;
        room[size++] = now[word];
        ++run.words;
        room[header] = std::bit_cast<std::uint64_t>(run);
      }
    }
  }
  return size;
}

bool WrittenPages::is_difference(std::span<const std::uint64_t> words) const {
  for (std::uintptr_t end = 0; !words.empty();) {
    const auto run = std::bit_cast<WordRun>(words.front());
    const bool is_new_page = run.address() / page_bytes != (end - 1) / page_bytes;
    if (run.words == 0 || run.words >= words.size() || run.address() < end ||
        run.first_word % page_words + run.words > page_words ||
        (is_new_page && !is_tracked(run.address()))) {
      return false;
    }
    end = run.address() + run.words * sizeof(std::uint64_t);
    words = words.subspan(1 + run.words);
  }
  return true;
}

bool WrittenPages::apply(std::span<const std::uint64_t> difference, std::size_t most_new_pages) {
  for (std::size_t index = 0; !difference.empty();) {
    const auto run = std::bit_cast<WordRun>(difference.front());
    while (index < count_ && saved_[index].address + page_bytes <= run.address()) ++index;
    const bool is_saved = index < count_ && saved_[index].address <= run.address();
    if (!is_saved && (most_new_pages-- == 0 || !allow_write(run.address()))) return false;
    copy_words(&difference[1], run.words, at_address<std::uint64_t>(run.address()));
    difference = difference.subspan(1 + run.words);
  }
  return true;
}

void WrittenPages::undo(std::span<const std::uint64_t> difference) const {
  for (const SavedPage* page = saved_.data(); !difference.empty();) {
    const auto run = std::bit_cast<WordRun>(difference.front());
    while (page->address + page_bytes <= run.address()) ++page;
    copy_words(page->copy + run.first_word % page_words, run.words,
               at_address<std::uint64_t>(run.address()));
    difference = difference.subspan(1 + run.words);
  }
}

void WrittenPages::forget() {
  revert();
  wipe_stack();
  if (is_shared_) return;
  for (const SavedPage& page : std::span{saved_}.first(count_)) {
    protect(page.address, page_bytes, PROT_READ);
  }
  protect(stack_address, stack_bytes, PROT_READ);
  count_ = stack_count_ = 0;
}

void WrittenPages::revert() const {
  for (const SavedPage& page : std::span{saved_}.first(count_)) {
    std::memcpy(at_address<void>(page.address), page.copy, page_bytes);
  }
}

}  // namespace tidal::law
