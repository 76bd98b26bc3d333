// What history records besides trends: each turbine's events, its safe stops, and the black box
// recording of the cycles around each stop.
//
// Snapshots come only ten times a second, so events are never guessed from how they look: missed
// cycles are the actuator's own count, and an epoch encodes the cycle in which its leader took
// over.
#pragma once

#include <boost/container/flat_map.hpp>
#include <map>
#include <nlohmann/json.hpp>
#include <optional>
#include <set>
#include <vector>

#include "core/wire/frames.hpp"
#include "gateway/monitoring/cycle_packs.hpp"
#include "gateway/monitoring/farm_signals.hpp"
#include "gateway/monitoring/snapshot.hpp"
#include "gateway/monitoring/timeline.hpp"
#include "gateway/monitoring/trends.hpp"

namespace tidal::gateway {

// A change of leader, setpoints or law, missed cycles, a deputy's commands, a stop that was ridden
// through, a restart, or a replica that moved to another host.
struct TurbineEvent {
  TurbineId turbine = 0;
  std::string_view kind;  // as in spec/openapi.json
  Cycle cycle;
  nlohmann::json details;
};

// Where something stands in history: when it happened or, if that cannot be known, when this
// gateway first saw it.
struct HistoryPlace {
  HistoryTime at{};
  bool is_dated = true;
  HistoryTime counted_from{};  // for a stop, the time of the anchor that dates it
};

// Sets "utc_ms". If that is null, it adds "first_seen_utc_ms".
void put_date(nlohmann::ordered_json& json, std::int64_t utc_ms, bool is_dated);

// Idempotent.
void record_event(Database& database, const TurbineEvent& event, HistoryPlace place);

void prune_events(Database& database);

struct EventQuery {
  TurbineId turbine = 0;
  HistoryTime from{};
  HistoryTime to{};
};

// As `events`, the latest of each kind and the turbine's safe stops among them, oldest first. As
// `more_events`, whether any kind has earlier ones.
nlohmann::ordered_json read_events(Database& database, const EventQuery& query,
                                   const Timeline& timeline, const ClockReadings& now);

// Idempotent.
void record_stop(Database& database, TurbineId turbine, const Latch& latch,
                 const SignalCatalog& catalog, HistoryPlace place);

// The `lead_in`, `cycles` and `run_down` of /api/v1/stops/{stop}.
nlohmann::ordered_json read_recording(Database& database, TurbineId turbine, Cycle since,
                                      Duration cycle_length);

// Those three of a stop, as one list.
nlohmann::ordered_json whole_recording(const nlohmann::ordered_json& stop);

// Such a list, with a header line.
std::string recording_csv(const nlohmann::ordered_json& cycles);

// All that is to be recorded of one snapshot.
struct HistoryBatch {  // NOLINT(bugprone-exception-escape): moving a flat_map copies nothing
  ClockReadings clocks;
  std::vector<Readings> readings;  // the array's, and then each turbine's
  std::vector<TurbineEvent> events;
  std::vector<std::pair<TurbineId, Latch>> stops;  // that needed a restart, however briefly
  std::vector<std::pair<TurbineId, BlackBoxEntry>> black_box;
  Cycle last_cold_start;       // of any unit that is deciding
  bool is_cycle_heard = true;  // or else the cycle in `clocks` is only counted on
  std::vector<std::pair<TurbineId, SignalValues>> signals{};  // of the black box
  boost::container::flat_map<TurbineId, UnitCount> units_apart{};
  boost::container::flat_map<TurbineId, UnitCount> units_heard{};
  std::shared_ptr<const TurbineTypes> types{};  // which name the signals
  std::optional<FarmSignals> declared{};        // in two or three batches of each second
};

// After a safe stop, a turbine sends what it measured and was commanded in the cycles around the
// stop, one BlackBoxEntry at a time. This gathers those of several batches, to be packed together.
class BlackBoxTexts {
 public:
  void add(const HistoryBatch& batch, const TurbineTypes& types);
  void record(Database& database);  // idempotent

 private:
  std::map<TurbineId, TextsByCycle> entries_;
  std::map<TurbineId, TextsByCycle> signals_;
};

class EventExtractor {
 public:
  void observe(TurbineId turbine, const Report& report);
  void observe_signals(TurbineId turbine, const SignalReport& report);

  // All since the last call.
  HistoryBatch take(const Snapshot& snapshot);

 private:
  void observe_latch(TurbineId turbine, const Latch& latch);
  void compare(TurbineId id, const TurbineView& before, const TurbineView& after);
  void compare(TurbineId id, const Configuration& before, const Configuration& after);

  // A stop may come and go between two snapshots, and be known only from reports.
  struct NewestStops {
    Cycle reported;
    Cycle settled;  // up to here, a snapshot has held each stop or its restart is recorded
  };

  bool is_restart_unseen(TurbineId id, const Sample& sample);

  HistoryBatch batch_;
  std::vector<NewestStops> newest_stops_;  // these two are by turbine
  std::vector<TurbineView> last_measured_;

  // Turbines repeat these for as long as they are stopped.
  std::set<std::pair<TurbineId, Cycle>> stops_seen_;
  std::set<std::pair<TurbineId, Cycle>> entries_seen_;
  std::set<std::pair<TurbineId, Cycle>> signals_seen_;
  LocalTime forget_at_;
};

}  // namespace tidal::gateway
