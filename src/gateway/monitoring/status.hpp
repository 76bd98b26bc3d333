// The gateway's view of the array as JSON. Values that are not current are left out rather than
// flagged, so that a reader who ignores `condition` and `age_ms` still cannot show an old
// measurement as live.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "core/schedule/schedule.hpp"
#include "gateway/http/messages.hpp"
#include "gateway/link/array_view.hpp"
#include "gateway/monitoring/json_text.hpp"
#include "gateway/monitoring/snapshot.hpp"

namespace tidal::gateway {

class LockTable;

// All that a client needs to make a label.
struct Cycles {
  Duration length{};
  std::vector<Cycle> by_turbine;
  std::vector<KnownStops> known_stops;  // by turbine
  std::vector<TurbineId> unheard;       // those with fewer than two replicas heard
  std::int64_t horizon_cycles = 0;
};

std::string to_json(const Cycles& cycles);
std::string to_json(const Summary& summary);

// The summary, and a line for each turbine. All readers share one text, which is written afresh
// when it is old. But a reader must see at once a setpoint that has been acknowledged. So the text
// is kept in pieces, and in between only the pieces with changed setpoints are written again.
class ArrayStatus {
 public:
  // Locks are left out unless their table is given.
  explicit ArrayStatus(const ArrayView& array, const LockTable* locks = nullptr)
      : array_(array), locks_(locks) {}

  TextPieces json(LocalTime now, const std::vector<NetworkHealth>& networks = {});

 private:
  struct Section {
    std::shared_ptr<const std::string> lines;
    Summary summary;  // of those
  };

  [[nodiscard]] Section section_of(TurbineId first, TurbineId end, LocalTime now);

  const ArrayView& array_;
  const LockTable* locks_;
  std::vector<Section> sections_;
  TurbineId turbines_ = 0;
  LocalTime oldest_;           // when all were written
  std::uint64_t updates_ = 0;  // the ArrayView::setpoint_updates that the lines include
  TextPieces text_;
  JsonText scratch_;
};

// The turbine's line, and what each of its replicas reports.
std::string turbine_json(const ArrayView& array, TurbineId turbine, const Schedule& schedule,
                         LocalTime now, const LockTable* locks = nullptr);

// What clients read back from these. Each gives nothing if the text does not have it.
std::optional<Cycles> cycles_from(std::string_view json);
std::optional<Summary> summary_from(std::string_view json);
std::optional<TurbineNumbers> numbers_from(std::string_view array_json);
std::vector<Latch> latches_from(std::string_view array_json);
std::optional<Version> blocked_version_from(std::string_view turbine_json);

std::vector<TurbineId> locked_turbines(const Snapshot& snapshot, const LockTable* locks);

// One frame of the live stream: the whole array in columns, which take a fifth of the bytes of
// /api/v1/status. A value that is not current is null. By default, the locked turbines are those
// that report a lock. Any thread may call this.
std::string frame_json(const Snapshot& snapshot, std::string_view alarm_counts_json,
                       const std::optional<std::vector<TurbineId>>& locked = {});

}  // namespace tidal::gateway
