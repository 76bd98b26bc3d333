// Writes the records of a machine's nodes into files, on a thread of its own. The nodes' rings are
// in the supervisor's memory, so a node's last records survive when the node is killed.
#pragma once

#include <atomic>
#include <set>
#include <thread>

#include "record/first_service.hpp"
#include "record/record_writer.hpp"
#include "site/supervisor/record_collector.hpp"

namespace tidal {

class Recorder {
 public:
  // Also watches the records for the first command of each turbine in `nodes`. Throws InputError.
  Recorder(const std::vector<NodeId>& nodes, const std::filesystem::path& run, std::string name,
           std::optional<std::uint64_t> cap_bytes, std::vector<os::Core> cores,
           IfUnwritable if_unwritable);

  // From now on, a turbine counts as commanded only once it is served. Call before any child
  // starts.
  void await_service() { awaits_service_ = true; }

  os::MemoryWindow add_ring(std::size_t units = 1) { return collector_.add_ring(units); }

  // Drains the rings a last time. Call when every child has ended.
  void finish() { thread_ = {}; }

  [[nodiscard]] int descriptor() const { return collector_.descriptor(); }
  [[nodiscard]] std::uint64_t dropped() const { return collector_.dropped(); }
  [[nodiscard]] std::optional<TrueTime> all_commanded_at() const;

 private:
  void append(Bytes records);
  void flush();
  void report_losses();
  void look_for_commands(Bytes records);

  RecordWriter writer_;
  RecordCollector collector_;
  std::uint64_t lost_seen_ = 0;
  std::optional<TrueTime> last_loss_;  // cleared after `loss_shown_for`
  std::set<NodeId> uncommanded_;
  TrueTime last_first_command_;
  std::atomic<bool> awaits_service_ = false;
  FirstService first_service_;
  std::atomic<bool> all_commanded_ = false;
  std::jthread thread_;
};

}  // namespace tidal
