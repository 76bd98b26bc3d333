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
constexpr std::array<std::uint64_t, line_words> zeros{};

// A bit for each line that is not all zeros. The processor's own prefetch ends with the page.
std::uint64_t used_lines_of(const std::uint64_t* page, std::uintptr_t later_page) {
  using Pair [[gnu::vector_size(16), gnu::may_alias]] = std::uint64_t;
  const auto* pairs = reinterpret_cast<const Pair*>(page);
  std::uint64_t lines = 0;
  for (int line = 0; line < 64; ++line, pairs += 4) {
    __builtin_prefetch(at_address<std::uint64_t>(later_page) + line * line_words, 0, 1);
    const Pair any = pairs[0] | pairs[1] | pairs[2] | pairs[3];
    lines |= static_cast<std::uint64_t>((any[0] | any[1]) != 0) << line;
  }
  return lines;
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
  *place = {page, copies_[count_++].data(), used_lines_of(at_address<std::uint64_t>(page), page)};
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

// Most of a written page is zeros, as it was. So the copy is read only where it has anything else.
std::optional<std::size_t> WrittenPages::write_difference(std::span<std::uint64_t> room) const {
  std::size_t size = 0;
  for (const SavedPage& page : std::span{saved_}.first(count_)) {
    const auto* now = at_address<const std::uint64_t>(page.address);
    const std::size_t page_start = (page.address - arena_address) / sizeof(std::uint64_t);
    const SavedPage& later = saved_[std::min<std::size_t>(&page - saved_.data() + 2, count_ - 1)];
    const std::uint64_t used = used_lines_of(now, later.address) | page.used_lines;
    WordRun run{};
    std::size_t header = 0;
    for (std::uint64_t lines = used; lines != 0; lines &= lines - 1) {
      const int line = std::countr_zero(lines);
      const std::size_t first = line * line_words;
      const auto* before = (page.used_lines >> line & 1) != 0 ? page.copy + first : zeros.data();
      if (std::memcmp(now + first, before, sizeof zeros) == 0) continue;
      for (std::size_t word = first; word < first + line_words; ++word) {
        if (now[word] == before[word - first]) continue;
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

bool WrittenPages::apply(std::span<const std::uint64_t> difference) {
  for (std::size_t index = 0; !difference.empty();) {
    const auto run = std::bit_cast<WordRun>(difference.front());
    while (index < count_ && saved_[index].address + page_bytes <= run.address()) ++index;
    const bool is_saved = index < count_ && saved_[index].address <= run.address();
    if (!is_saved && !allow_write(run.address())) return false;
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
