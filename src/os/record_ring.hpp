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

// One side's view of a ring, which has one writer and one reader. All zeros is an empty ring.
class RecordRing {
 public:
  // For each unit of the node: about five seconds' worth.
  static constexpr std::size_t footprint = std::size_t{64} << 10U;

  explicit RecordRing(std::span<std::byte> memory)
      : shared_(reinterpret_cast<Positions*>(memory.data())),
        bytes_(memory.subspan(sizeof(Positions))) {}

  void push(Bytes record) const {
    const std::uint64_t written = shared_->written.load(std::memory_order_relaxed);
    if (written - shared_->read.load(std::memory_order_acquire) + record.size() > bytes_.size()) {
      ++shared_->dropped;
      shared_->losing = true;
      return;
    }
    const std::size_t start = written % bytes_.size();
    const std::size_t before_wrap = std::min(record.size(), bytes_.size() - start);
    std::ranges::copy(record.first(before_wrap), &bytes_[start]);
    std::ranges::copy(record.subspan(before_wrap), bytes_.data());
    shared_->written.store(written + record.size(), std::memory_order_release);
  }

  // Moves all waiting records to the end of `records`.
  void drain_into(std::vector<std::byte>& records) const {
    const std::uint64_t written = shared_->written.load(std::memory_order_acquire);
    std::uint64_t read = shared_->read.load(std::memory_order_relaxed);
    if (written - read > bytes_.size()) {  // a faulty node has overwritten a position
      ++shared_->dropped;
      read = written;
    }
    while (read < written) {
      const Bytes to_end = bytes_.subspan(read % bytes_.size());
      const Bytes run = to_end.first(std::min(to_end.size(), written - read));
      records.insert(records.end(), run.begin(), run.end());
      read += run.size();
    }
    shared_->read.store(written, std::memory_order_release);
  }

  [[nodiscard]] const void* positions() const { return shared_; }
  [[nodiscard]] const std::byte* next_place() const {
    return &bytes_[shared_->written % bytes_.size()];
  }
  [[nodiscard]] bool is_empty() const { return shared_->read == shared_->written; }
  [[nodiscard]] std::uint64_t dropped() const { return shared_->dropped; }

  // Whether this node's records have recently been lost, in the ring or at the disk. The node
  // reports this to the operators. `push` sets it too, because the reader may be blocked on its
  // disk.
  [[nodiscard]] bool is_losing() const { return shared_->losing; }
  void set_losing(bool losing) const { shared_->losing = losing; }

 private:
  static constexpr std::size_t cache_line = 64;

  struct Positions {
    alignas(cache_line) std::atomic<std::uint64_t> written;
    std::atomic<std::uint64_t> dropped;
    std::atomic<bool> losing;
    alignas(cache_line) std::atomic<std::uint64_t> read;
  };

  Positions* shared_;
  std::span<std::byte> bytes_;
};

}  // namespace tidal::os
