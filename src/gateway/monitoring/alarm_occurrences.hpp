// Reads the events of one point as occurrences of its fault.
//
// Events that name each other, directly or through others, are a *thread*, and are read in the
// order of their stamps. An occurrence begins when a gateway raises it, and ends when all who
// raised it have cleared it. So gateways that disagree cannot make an alarm chatter.
//
// Two gateways may notice one fault before either hears of the other's raise. Such raises are
// *twins*, and share a thread, if they are of one moment by both the cycle and the ledger's clock.
// That is the only use of a date here. If it fails, one fault is listed twice, and nothing is
// hidden.
#pragma once

#include <set>

#include "gateway/monitoring/alarm_event.hpp"

namespace tidal::gateway {

struct Occurrence {
  std::vector<AlarmEvent> raises;
  std::set<std::uint16_t> raised_by;     // the gateways that have yet to clear it
  std::set<std::uint16_t> seen_well_by;  // gateways that saw all well, and had not raised it
  std::optional<AlarmEvent> cleared;
  std::optional<AlarmEvent> acknowledged;
  bool was_seen_over = false;  // by one who had raised it
  bool is_latest = false;      // of its point

  [[nodiscard]] const AlarmEvent& raised() const { return raises.front(); }
  [[nodiscard]] bool has_raise(LamportStamp stamp) const;

  // An event about this occurrence, and no other.
  [[nodiscard]] AlarmEvent answer(AlarmEvent::Action action, std::uint16_t gateway,
                                  const ClockReadings& now) const;
};

// Whether the first is listed as older.
bool is_raised_before(const AlarmEvent& one, const AlarmEvent& other);

// Oldest first. An event whose raise has yet to arrive has no effect until then.
std::vector<Occurrence> occurrences_in(const std::set<AlarmEvent>& events);

// Takes out the events of these occurrences, which must be over.
void forget(std::set<AlarmEvent>& events, std::span<const Occurrence> occurrences);

}  // namespace tidal::gateway
