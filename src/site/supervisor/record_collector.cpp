#include "site/supervisor/record_collector.hpp"

#include "os/clocks.hpp"

namespace tidal {
namespace {

// Copying this much takes some tens of microseconds, for which a replica on the same core may wait.
constexpr std::size_t bytes_between_yields = std::size_t{64} << 10U;

}  // namespace

RecordCollector::RecordCollector(std::vector<os::Core> cores, Duration period)
    : period_(period), thread_([this, on = std::move(cores)](const std::stop_token& stop) {
        os::pin_to(on);
        os::raise_to_real_time(os::controller_priority);
        os::Semaphore stopped;
        const std::stop_callback wake{stop, [&] { stopped.post(); }};
        while (!stop.stop_requested()) {
          collect();
          collected_.post();
          stopped.wait_until(os::true_now() + period_.load());
        }
        os::leave_real_time();
      }) {}

os::MemoryWindow RecordCollector::add_ring(std::size_t units) {
  const os::MemoryWindow window{used_bytes_, units * os::RecordRing::footprint};
  os::reserve_memory(memory_, window.offset + window.bytes);
  used_bytes_ += window.bytes;
  std::atomic<NodeBacklog*>& link = nodes_.empty() ? first_ : nodes_.back().next;
  NodeBacklog& node = nodes_.emplace_back(descriptor(), window);
  node.mapping.populate();
  link = &node;
  return window;
}

void RecordCollector::set_losing(bool losing) {
  for (const NodeBacklog* node = first_; node != nullptr; node = node->next) {
    node->ring().set_losing(losing);
  }
}

std::uint64_t RecordCollector::dropped() const {
  std::uint64_t total = 0;
  for (const NodeBacklog* node = first_; node != nullptr; node = node->next) {
    total += node->ring().dropped();
  }
  return total;
}

// Once a backlog is full, its ring is left to fill too, and counts what it drops.
void RecordCollector::collect() {
  std::size_t copied = 0;
  for (NodeBacklog* node = first_; node != nullptr; node = node->next) {
    const std::size_t before = node->waiting.size();
    const std::size_t room = node->footprint() / os::RecordRing::footprint * backlog_bytes;
    if (before + node->footprint() <= room) node->ring().drain_into(node->waiting);
    copied += node->waiting.size() - before;
    if (!node->is_handed_over && !node->waiting.empty()) {
      node->batch.swap(node->waiting);
      node->is_handed_over = true;
    }
    if (copied >= bytes_between_yields) {
      copied = 0;
      std::this_thread::yield();
    }
  }
}

void RecordCollector::take_batches(const TakeRecords& take) {
  for (NodeBacklog* node = first_; node != nullptr; node = node->next) {
    if (!node->is_handed_over) continue;
    take(node->batch);
    node->batch.clear();
    if (node->batch.capacity() > node->footprint()) node->batch.shrink_to_fit();
    node->is_handed_over = false;
  }
}

void RecordCollector::stop_and_take_rest(const TakeRecords& take) {
  thread_ = {};
  constexpr int places = 3;  // a record may be in a batch, in a full backlog, or in the ring
  for (int round = 0; round < places; ++round) {
    collect();
    take_batches(take);
  }
}

}  // namespace tidal
