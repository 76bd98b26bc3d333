// Ten times a second this takes a snapshot of the array, and hands it to the alarms, the history
// and the live stream. All of it comes from reports that replicas send anyway.
#pragma once

#include "gateway/http/messages.hpp"
#include "gateway/http/shared_reads.hpp"
#include "gateway/link/gateway.hpp"
#include "gateway/monitoring/alarm_list.hpp"
#include "gateway/monitoring/alarm_rules.hpp"
#include "gateway/monitoring/history.hpp"
#include "gateway/monitoring/signals.hpp"

namespace tidal::gateway {

class LockTable;

class Monitoring {
 public:
  struct MonitoringSetup {
    std::uint16_t index = 0;  // of this gateway
    const Schedule& schedule;
    const std::filesystem::path& folder;  // for history; if empty, that is kept in memory
    const SiteNames& names;
    const LockTable* locks = nullptr;
    IsRunning is_running;
  };

  // The ledger holds the alarms, and tells which gateways are connected.
  Monitoring(Gateway& gateway, EventLoop& loop, Ledger& ledger, const MonitoringSetup& setup);

  // Does nothing until a snapshot or a read is due.
  void advance();

  void set_webhook_failing(bool is_failing) { is_webhook_failing_ = is_failing; }
  void set_disk_failing(bool is_failing) { is_disk_failing_ = is_failing; }

  // Each of these is computed afresh.
  [[nodiscard]] ClockReadings clocks() const {
    return gateway_.view().clocks(loop_.now(), loop_.utc());
  }
  [[nodiscard]] Snapshot snapshot() const;
  [[nodiscard]] std::string cluster_json() const;
  // As of the last periodic snapshot.
  [[nodiscard]] const std::vector<NetworkHealth>& networks() const { return networks_; }

  bool check_that_it_answers(NodeId replica) {
    return gateway_.check_that_it_answers(replica, loop_.now());
  }

  [[nodiscard]] const Schedule& schedule() const { return schedule_; }
  [[nodiscard]] const SiteNames& names() const { return names_; }
  [[nodiscard]] const LatestSignals& signals() const { return signals_; }
  [[nodiscard]] FarmSignals farm_signals(const Snapshot& seen) const {
    return signals_.of_farm(seen.turbines, gateway_.view().shared_types());
  }
  [[nodiscard]] SharedAlarms& alarms() { return alarms_; }
  [[nodiscard]] Historian& historian() { return historian_; }
  [[nodiscard]] SharedReads& reads() { return reads_; }
  // A client may need the cycles to send a stop, so they wait behind no other read.
  [[nodiscard]] SharedReads& cycle_reads() { return cycle_reads_; }
  [[nodiscard]] Broadcast& stream() { return stream_; }

 private:
  void on_report(NodeId replica, const Report& report, ArrayTime sent, LocalTime arrived);
  void publish(Snapshot seen);
  [[nodiscard]] GatewayStates gateway_states() const;

  Gateway& gateway_;
  EventLoop& loop_;
  Ledger& ledger_;
  std::uint16_t index_;
  const Schedule& schedule_;
  const SiteNames& names_;
  const LockTable* locks_;
  IsRunning is_running_;
  bool is_webhook_failing_ = false;
  bool is_disk_failing_ = false;
  std::vector<NetworkHealth> networks_;
  LocalTime snapshot_due_;
  LocalTime signals_due_;
  Broadcast stream_;
  ClusterView cluster_;
  SharedAlarms alarms_;
  AlarmDebouncer debouncer_;
  std::shared_ptr<const TurbineTypes> types_;  // as of the last snapshot
  LatestSignals signals_;
  EventExtractor extractor_;
  Historian historian_;
  SharedReads reads_{loop_};
  SharedReads cycle_reads_{loop_};
  Worker frame_writer_{loop_};
};

}  // namespace tidal::gateway
