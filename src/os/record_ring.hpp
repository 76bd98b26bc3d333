// Carries one node's records to its supervisor, through memory that the supervisor owns.
//
// Writing is a copy and a store: no system call and no waiting. What is written outlives a SIGKILL,
// and the node's next life carries on where it stopped. A full ring drops new records and counts
// them.
#pragma once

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
  static constexpr std::size_t footprint = std::size_t{64} << 10U;  // some five seconds' worth

  static RecordRing& in(std::span<std::byte> memory) {
    return *reinterpret_cast<RecordRing*>(memory.data());
  }

  void push(Bytes record);

  // Moves whole records to the end of `records`.
  void drain_into(std::vector<std::byte>& records);

  [[nodiscard]] std::uint64_t dropped() const { return dropped_; }

  // Whether this node's records have lately been lost, here or at the disk. The node passes that
  // on to the operators. An overrun sets it too, as the reader may be stuck on its disk.
  [[nodiscard]] bool is_losing() const { return losing_; }
  void set_losing(bool losing) { losing_ = losing; }

  // It lodges here because every wake touches this page anyway.
  WakeDeadline& wake_deadline() { return wake_deadline_; }

 private:
  static constexpr std::size_t cache_line = 64;
  static constexpr std::size_t capacity = footprint - 2 * cache_line;

  alignas(cache_line) std::atomic<std::uint64_t> written_ = 0;
  std::atomic<std::uint64_t> dropped_ = 0;
  std::atomic<bool> losing_ = false;
  WakeDeadline wake_deadline_;
  alignas(cache_line) std::atomic<std::uint64_t> read_ = 0;
  alignas(cache_line) std::array<std::byte, capacity> bytes_{};
};

static_assert(sizeof(RecordRing) == RecordRing::footprint);

}  // namespace tidal::os
