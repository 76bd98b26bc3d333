// How a backup's alarms join those that the gateways have, without changing any of the latter.
//
// Gateways read a point's events in the order of their cycles. All that they lack of a backup is
// older than what they have raised since, but after a total loss its cycles may be higher. Those
// events are then put in an earlier era (gateway/monitoring/alarm_era.hpp), and their shelvings are
// left out, as any shelving ends when the cycles go back.
//
// A stop is raised at its own cycle, however late a gateway learns of it, so a low one does not
// show that the cycles went back. The shelvings then stay, and the events are kept apart unless the
// clock shows that the cycles have gone on.
//
// An alarm that was active at the backup would be joined by any later one of its point, which would
// then count as acknowledged. So if the gateways no longer know it, it is first given its clears.
#pragma once

#include "gateway/monitoring/alarm_table.hpp"
#include "gateway/store/log.hpp"

namespace tidal::gateway {

// The alarms' events in one copy of the accounts ledger.
struct LoggedAlarms {
  struct LoggedEvent {
    LogId log = 0;
    std::int64_t number = 0;
    AlarmEvent event;
  };

  void add(const LogSegment& segment);

  [[nodiscard]] bool has(const LoggedEvent& each) const {
    return versions.includes(each.log, each.number);
  }

  VersionVector versions;
  std::vector<LoggedEvent> events;
};

class RestoredAlarms {
 public:
  // `cycle` is the array's, or zero if the gateway does not hear it.
  RestoredAlarms(const LoggedAlarms& in_backup, const LoggedAlarms& at_gateways, Cycle cycle,
                 UtcTime now, Duration cycle_length);

  // A new log, to be sent before the backup's segments.
  [[nodiscard]] const LogSegment& clears() const { return clears_; }

  // Makes one of the backup's segments fit to be sent.
  void adapt(LogSegment& segment) const;

 private:
  [[nodiscard]] std::optional<AlarmEvent> adapted(AlarmEvent event) const;
  void add_clears(const LoggedAlarms& in_backup);

  UtcTime now_;
  bool have_cycles_gone_back_;
  std::uint64_t era_;                                     // zero if the cycles have gone on
  std::set<std::pair<AlarmPoint, Cycle>> shared_raises_;  // both have these, in the same era
  LogSegment clears_{LocalLog{}.id()};
};

}  // namespace tidal::gateway
