// The recordings in a gateway's history. Each has one row, which is *awaited* from its stop or
// trigger until its file has been fetched. So a gateway that restarts knows what it still lacks.
#pragma once

#include <nlohmann/json.hpp>

#include "gateway/monitoring/events.hpp"
#include "recording/recording_file.hpp"

namespace tidal::gateway {

using recording::RecordingId;

class StoredRecordings {
 public:
  using Json = nlohmann::ordered_json;

  static constexpr std::string_view schema = R"(
    CREATE TABLE recordings (turbine INT, cycle INT, at INT, is_dated INT, counted_from INT,
                             cause TEXT, reason TEXT, triggered_by TEXT, state TEXT, bytes INT,
                             PRIMARY KEY (turbine, cycle));
    CREATE TABLE recording_files (turbine INT, cycle INT, file BLOB, PRIMARY KEY (turbine, cycle));
    CREATE TRIGGER dropped_recording AFTER DELETE ON recordings BEGIN
      DELETE FROM recording_files WHERE turbine = old.turbine AND cycle = old.cycle;
    END)";

  StoredRecordings(Database& database, const Timeline& timeline, const ClockReadings& now)
      : database_(database), timeline_(timeline), now_(now) {}

  // Call this before the stop is recorded. Returns whether it is new.
  bool await_stop(TurbineId turbine, const Latch& latch, const SignalCatalog& catalog,
                  HistoryPlace place);
  // Their cycles are those of `now`.
  void await_triggered(std::span<const RecordingId> ids, const std::string& by);
  [[nodiscard]] std::vector<RecordingId> awaited() const;  // those of stops first
  // None if the turbine does not have it.
  void store(RecordingId id, const std::optional<Blob>& file);
  void prune(std::size_t turbines);

  // As spec/openapi.json describes them. `describe` is null if there is none.
  [[nodiscard]] Json list(std::optional<TurbineId> turbine) const;
  [[nodiscard]] Json describe(RecordingId id) const;
  [[nodiscard]] std::optional<Blob> file_of(RecordingId id) const;

 private:
  [[nodiscard]] Json select(std::optional<TurbineId> turbine,
                            std::optional<std::uint64_t> cycle) const;

  Database& database_;
  const Timeline& timeline_;
  ClockReadings now_;
};

}  // namespace tidal::gateway
