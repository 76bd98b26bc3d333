// What gateways write about alarms. No gateway owns an alarm or numbers it: each writes events into
// the ledger, and every gateway builds the same table from them, in whatever order they arrive.
//
// Cycles can begin again and clocks can be wrong, so neither says which alarm an event is about.
// A raise or a shelving is known by the stamp of its ledger entry, and any event that answers it
// names that stamp. An event from an old disk or a backup therefore touches only its own alarm.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <vector>

#include "gateway/link/array_view.hpp"
#include "gateway/monitoring/alarm_kinds.hpp"
#include "gateway/store/ledger.hpp"

namespace tidal::gateway {

// A cycle this long before another is not merely late: the cycles have gone back.
inline constexpr std::int64_t longest_lag_cycles = 1'000;

// One thing that can be wrong.
struct AlarmPoint {
  AlarmKind kind{};
  std::uint16_t subject = 0;
  Cycle stop;  // every safe stop is a point of its own

  friend auto operator<=>(const AlarmPoint&, const AlarmPoint&) = default;
};

struct AlarmEvent {
  // `shorten` lets the shelvings that it names last no longer than `until`.
  enum class Action : std::uint8_t { raise, acknowledge, clear, shelve, shorten, last = shorten };

  AlarmPoint point;
  Cycle cycle;  // of a raise, the one in the alarm's id
  Action action{};
  std::uint16_t gateway = 0;  // on whose behalf it is raised or cleared
  UtcTime utc;
  Cycle until;              // of a shelving; zero takes the alarm off the shelf
  std::string by;           // an operator
  std::string note;         // the cause of a stop, or the reason for a shelving
  Cycle from;               // the array's cycle when a raise or a shelving was written
  Duration cycle_length{};  // at that time
  bool is_own = false;  // a clear by that gateway itself, and not one that another presumed for it
  std::vector<LamportStamp> names;  // a raise that names none begins an occurrence

  LamportStamp stamp;  // of its ledger entry, which has at most one raise or shelving of a point

  // Events of formats 2 to 13 name nothing, and are read in the order of their cycles. A restore of
  // those releases kept a backup's apart in a numbered era. This is that number, or zero for the
  // rest of them.
  std::optional<std::uint64_t> stored_era;

  // NOLINTNEXTLINE(readability-implicit-bool-conversion): the compiler compares the flag as an int
  friend auto operator<=>(const AlarmEvent&, const AlarmEvent&) = default;
};

// Whether as much time passed between two raises or shelvings as their cycles say. If not, cycles
// have leapt or begun again, or a clock was wrong, and nothing can be concluded from their dates.
bool are_of_one_count(const AlarmEvent& one, const AlarmEvent& other);

// How long after `earlier` it was written, by the ledger's clock.
Duration written_after(const AlarmEvent& event, const AlarmEvent& earlier);

std::string id_of(const AlarmEvent& raise);

nlohmann::json to_json(const AlarmEvent& event);

// None if it is of a kind that only a newer gateway knows.
std::optional<AlarmEvent> alarm_event_from(const nlohmann::json& json, LamportStamp stamp);

}  // namespace tidal::gateway
