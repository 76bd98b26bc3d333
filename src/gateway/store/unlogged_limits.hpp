// A lower limit is carried out even if no gateway's disk takes its audit entry, so a power cut can
// leave one in force that the trail lacks. This compares the units' limits with the trail, newest
// entry first, as part of the search in unlogged_stops.hpp.
#pragma once

#include <map>
#include <span>

#include "gateway/link/array_view.hpp"
#include "gateway/store/audit_trail.hpp"

namespace tidal::gateway {

class UnloggedLimits {
 public:
  void seek(TurbineId turbine, const VersionedSetpoints& values, const Ratings& ratings);
  [[nodiscard]] bool is_seeking() const { return !sought_.empty() || export_order_; }

  // Orders that are up to `overlap_cycles` apart may have been carried out in either order. `leads`
  // has, by turbine, how far its unit's count of cycles may be ahead of an entry's.
  void compare(const nlohmann::json& entry, std::int64_t overlap_cycles,
               std::span<const std::int64_t> leads);

  // Ends the search, and returns an event for each limit that no entry has explained.
  std::vector<AuditEvent> finish();

 private:
  struct SoughtLimit {
    std::string field;
    std::int32_t value = 0;
    Cycle set_by;
    std::optional<Cycle> contradicted;  // by the newest saved order for another value
  };

  void compare_export_order(const nlohmann::json& entry, std::int64_t overlap_cycles);
  // Returns whether the search for that limit is over.
  bool settles(const nlohmann::json& entry, TurbineId turbine, SoughtLimit& limit,
               std::int64_t overlap_cycles, std::int64_t lead);

  std::multimap<TurbineId, SoughtLimit> sought_;
  std::optional<ExportOrder> export_order_;
  std::map<std::pair<std::string, std::uint64_t>, std::vector<TurbineId>> unlogged_;
};

}  // namespace tidal::gateway
