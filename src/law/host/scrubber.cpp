#include "law/host/scrubber.hpp"

#include "law/host/scratch.hpp"

namespace tidal::law {
namespace {

// Each word counts with an odd factor of its own, so any one flipped bit changes the sum.
std::uint64_t sum_of(const std::uint64_t* page) {
  std::uint64_t sum = 0;
  for (std::size_t word = 0; word < page_bytes / sizeof *page; ++word) {
    sum += page[word] * (2 * word + 1);
  }
  return sum;
}

}  // namespace

bool Scrubber::add(std::uintptr_t begin, std::uintptr_t end) {
  for (std::uintptr_t page = begin / page_bytes * page_bytes; page < end; page += page_bytes) {
    if (count_ == sums_.size()) return false;
    sums_[count_++] = {page, sum_of(at_address<std::uint64_t>(page))};
  }
  return true;
}

bool Scrubber::are_next_intact(const WrittenPages& written, std::size_t pages) const {
  for (; pages > 0; --pages) {
    const PageSum& page = sums_[call_scratch.next_scrubbed_page++ % count_];
    if (sum_of(written.as_after_start_up(page.address)) != page.sum) return false;
  }
  return true;
}

}  // namespace tidal::law
