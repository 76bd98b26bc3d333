// How a backup's alarms join those that the gateways have. Each event names the alarm that it is
// about, so the backup's entries are sent as they are, and change none that was raised since.
//
// Two things in a backup could still hide a later fault, and are ended ahead of it. One is an alarm
// that was active then and that the gateways no longer know, as nobody has watched it since. The
// other is a shelving that has run out by the wall clock, as cycles may have come back to its span.
#pragma once

#include "gateway/monitoring/alarm_table.hpp"
#include "gateway/store/log.hpp"

namespace tidal::gateway {

// The alarms' events in one copy of the accounts ledger.
struct LoggedAlarms {
  void add(const LogSegment& segment);

  std::vector<AlarmEvent> events;
};

// A new log, to be sent before the backup's segments. The cycle in `now` is zero if the gateway
// does not hear the array.
LogSegment ends_of_restored_alarms(const LoggedAlarms& in_backup, const LoggedAlarms& at_gateways,
                                   const ClockReadings& now);

}  // namespace tidal::gateway
