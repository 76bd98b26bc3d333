#include "os/record_ring.hpp"

#include <algorithm>

namespace tidal::os {

void RecordRing::push(Bytes record) {
  const std::uint64_t written = written_.load(std::memory_order_relaxed);
  if (written - read_.load(std::memory_order_acquire) + record.size() > capacity) {
    ++dropped_;
    losing_ = true;
    return;
  }
  const std::size_t start = written % capacity;
  const std::size_t before_wrap = std::min(record.size(), capacity - start);
  std::ranges::copy(record.first(before_wrap), &bytes_[start]);
  std::ranges::copy(record.subspan(before_wrap), bytes_.data());
  written_.store(written + record.size(), std::memory_order_release);
}

void RecordRing::drain_into(std::vector<std::byte>& records) {
  const std::uint64_t written = written_.load(std::memory_order_acquire);
  for (std::uint64_t read = read_.load(std::memory_order_relaxed); read < written;) {
    const Bytes to_end = Bytes{bytes_}.subspan(read % capacity);
    const Bytes run = to_end.first(std::min(to_end.size(), written - read));
    records.insert(records.end(), run.begin(), run.end());
    read += run.size();
  }
  read_.store(written, std::memory_order_release);
}

}  // namespace tidal::os
