// One gateway's history, in a database of its own, so that no trouble with it reaches the ledger.
// It commits once a second, but syncs only as SQLite empties its log: controllers may be saving
// setpoints on the same disk, and a power cut that costs some history shows as the gap that it is.
//
// Every call may wait for the disk, and throws if that fails. The next call tries again.
#pragma once

#include <filesystem>

#include "gateway/history/chronicle.hpp"
#include "gateway/history/timeline.hpp"

namespace tidal::gateway {

struct HistoryQuery {
  std::optional<TurbineId> turbine;  // or else the array
  UtcTime from;
  UtcTime to;
  std::int64_t most_points = 0;
};

class History {
 public:
  using Json = nlohmann::ordered_json;

  explicit History(std::filesystem::path file) : file_(std::move(file)) {}

  // Whether it wrote anything; otherwise it waits for the rest of the second.
  bool record(Chapter chapter);

  // As spec/openapi.json describes them. `stop` is null if there is none.
  Json history(const HistoryQuery& query, const Calendar& now);
  Json stops(std::optional<TurbineId> turbine, const Calendar& now);
  Json stop(TurbineId turbine, Cycle since, const Calendar& now);
  Json time_of(Cycle cycle, const Calendar& now);

 private:
  struct Open {
    Open(const std::filesystem::path& file, const Calendar& now);

    Database database;
    Timeline timeline;
  };

  Open& open(const Calendar& now);
  void write(std::vector<Chapter> chapters);
  Json select_stops(std::optional<TurbineId> turbine, std::optional<std::uint64_t> since,
                    const Calendar& now);

  std::filesystem::path file_;
  std::optional<Open> open_;
  std::vector<Chapter> unwritten_;  // all of one second
  LocalTime prune_at_;
};

}  // namespace tidal::gateway
