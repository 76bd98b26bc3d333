// Owns the record rings of a machine's nodes, and keeps them empty while the disk or the CPU is
// busy.
//
// A ring holds a few seconds, and the thread that writes files can be held up for longer: by its
// disk, or by real-time work that fills its cores. So a thread that does nothing else moves the
// records into the supervisor's own memory. It has the replicas' priority, so it gets its turn
// among them and interrupts none. Its only lock in common with the writer is the allocator's. Each
// node's backlog has its own limit, so a node that floods loses only its own records.
#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <thread>

#include "os/realtime.hpp"
#include "os/record_ring.hpp"
#include "os/shared_memory.hpp"

namespace tidal {

class RecordCollector {
 public:
  // The most that waits for the writer from each unit of a node, beside the node's last batch.
  static constexpr std::size_t backlog_bytes = 8 * os::RecordRing::footprint;

  RecordCollector(std::vector<os::Core> cores, Duration period);

  // Adds a ring, which is never freed. The window refers to the memory that `descriptor` names.
  // For one thread at a time.
  os::MemoryWindow add_ring(std::size_t units);

  void set_period(Duration period) { period_ = period; }
  void set_losing(bool losing);

  // The writer's side. Each call of `take` gets complete records of one node, in their order.
  using TakeRecords = std::function<void(Bytes)>;
  void await_batches() { collected_.wait_until(); }
  void take_batches(const TakeRecords& take);
  void stop_and_take_rest(const TakeRecords& take);

  [[nodiscard]] int descriptor() const { return memory_.number(); }
  [[nodiscard]] std::uint64_t dropped() const;

 private:
  struct NodeBacklog {
    NodeBacklog(int descriptor, os::MemoryWindow window) : mapping(descriptor, window) {}
    [[nodiscard]] os::RecordRing ring() const { return os::RecordRing{mapping.bytes()}; }
    [[nodiscard]] std::size_t footprint() const { return mapping.bytes().size(); }

    os::Mapping mapping;
    std::vector<std::byte> waiting;
    std::vector<std::byte> batch;  // belongs to the writer while `is_handed_over`
    std::atomic<bool> is_handed_over = false;
    std::atomic<NodeBacklog*> next = nullptr;
  };

  void collect();

  os::Descriptor memory_ = os::create_memory(0, "tidal");
  std::size_t used_bytes_ = 0;
  std::deque<NodeBacklog> nodes_;  // for `add_ring` alone; other threads follow `first_` and `next`
  std::atomic<NodeBacklog*> first_ = nullptr;
  std::atomic<Duration> period_;
  os::Semaphore collected_;
  std::jthread thread_;
};

}  // namespace tidal
