// Stands in for the ledger in tests of the alarm table.
#pragma once

#include <nlohmann/json.hpp>

#include "gateway/monitoring/alarm_table.hpp"

namespace tidal::gateway {

// The stamp of an entry that a gateway writes in this cycle, if the ledger's clock keeps pace.
inline LamportStamp stamp_at(Cycle cycle, LogId log = 0) {
  return {10ms * (cycle - Cycle{}) / 1us, log};
}

// Adds the events as one ledger entry.
inline void write_entry(AlarmTable& table, std::span<const AlarmEvent> events, LamportStamp stamp) {
  nlohmann::json entry = nlohmann::json::array();
  for (const AlarmEvent& event : events) entry.push_back(to_json(event));
  table.add_entry(entry, stamp);
  table.refresh();
}

}  // namespace tidal::gateway
