// Carries one node's records to its supervisor, through a ring buffer in memory that the supervisor
// owns.
//
// A write is a copy and a store, with no system call and no waiting. Records survive a SIGKILL of
// the writer, and the restarted node continues in the same ring. A full ring drops new records and
// counts them.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <span>
#include <vector>

#include "core/base/codec.hpp"
#include "os/realtime.hpp"

namespace tidal::os {

// For one writer and one reader. All zeros is an empty ring.
class RecordRing {
 public:
  static constexpr std::size_t footprint = std::size_t{64} << 10U;  // about five seconds' worth

  static RecordRing& in(std::span<std::byte> memory) {
    return *reinterpret_cast<RecordRing*>(memory.data());
  }

  void push(Bytes record) {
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

  // Moves all waiting records to the end of `records`.
  void drain_into(std::vector<std::byte>& records) {
    const std::uint64_t written = written_.load(std::memory_order_acquire);
    std::uint64_t read = read_.load(std::memory_order_relaxed);
    if (written - read > capacity) {  // a faulty node has overwritten a position
      ++dropped_;
      read = written;
    }
    while (read < written) {
      const Bytes to_end = Bytes{bytes_}.subspan(read % capacity);
      const Bytes run = to_end.first(std::min(to_end.size(), written - read));
      records.insert(records.end(), run.begin(), run.end());
      read += run.size();
    }
    read_.store(written, std::memory_order_release);
  }

  [[nodiscard]] const std::byte* next_place() const { return &bytes_[written_ % capacity]; }
  [[nodiscard]] bool is_empty() const { return read_ == written_; }
  [[nodiscard]] std::uint64_t dropped() const { return dropped_; }

  // Whether this node's records have recently been lost, in the ring or at the disk. The node
  // reports this to the operators. `push` sets it too, because the reader may be blocked on its
  // disk.
  [[nodiscard]] bool is_losing() const { return losing_; }
  void set_losing(bool losing) { losing_ = losing; }

 private:
  static constexpr std::size_t cache_line = 64;
  static constexpr std::size_t capacity = footprint - 2 * cache_line;

  alignas(cache_line) std::atomic<std::uint64_t> written_ = 0;
  std::atomic<std::uint64_t> dropped_ = 0;
  std::atomic<bool> losing_ = false;
  alignas(cache_line) std::atomic<std::uint64_t> read_ = 0;
  alignas(cache_line) std::array<std::byte, capacity> bytes_{};
};

static_assert(sizeof(RecordRing) == RecordRing::footprint);

}  // namespace tidal::os
