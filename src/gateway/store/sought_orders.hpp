// Compares the stops and limits that units have in force with the entries of the audit trail, for
// the search in unlogged_stops.hpp.
//
// An entry is the author of a value if it ordered that value, and no later order replaced it. Each
// entry says which revision it became at each turbine, and in which generation, so "later" is the
// unit's own word. Only where an entry does not say, as when its outcome is unknown, does its place
// in the trail decide, and then every doubt counts in the entry's favour.
#pragma once

#include <map>

#include "gateway/link/array_view.hpp"
#include "gateway/store/audit_trail.hpp"

namespace tidal::gateway {

class SoughtOrders {
 public:
  struct TrailFinding {
    AuditEvent event;
    AuditResult result;
  };

  // `stop` is the unit's last, and `now` its present cycle.
  void seek(TurbineId turbine, const VersionedSetpoints& values, StopId stop, Cycle now,
            const ArrayView& array);
  void give_up(TurbineId turbine) { sought_.erase(turbine); }
  [[nodiscard]] bool is_seeking() const { return !sought_.empty() || export_order_; }

  // Give it the newest entries first. It may be given one again.
  void compare(const nlohmann::json& entry, std::int64_t tick);

  // Ends the search for what has an author, once entries this old can no longer have replaced it.
  void settle(std::int64_t tick);

  // Call this once the whole trail has been compared. It returns the entries that the trail lacks.
  std::vector<TrailFinding> finish();

 private:
  // Where an order stands among those of one turbine.
  struct OrderPlace {
    std::int64_t tick = 0;
    std::optional<GenerationId> generation;
    Revision revision;
  };

  struct SoughtValue {
    std::string field;
    nlohmann::json value;
    OrderPlace seen;                   // the revision in which it was found
    Cycle stopped;                     // for a stop
    bool has_own_entry = false;        // one names this very stop
    std::vector<OrderPlace> authors;   // the latest entries that may have set it
    std::vector<OrderPlace> replaced;  // the latest that surely set something else

    [[nodiscard]] bool is_after(const OrderPlace& one, const OrderPlace& other) const;  // surely
    [[nodiscard]] bool is_before_any(const OrderPlace& place,
                                     std::span<const OrderPlace> others) const;
    [[nodiscard]] bool has_author(std::int64_t since_tick) const;
    void note(std::vector<OrderPlace>& latest, const OrderPlace& place) const;
  };

  void compare_export_order(const nlohmann::json& entry);
  void compare_stop(const nlohmann::json& entry, std::size_t position, OrderPlace place,
                    SoughtValue& stop) const;

  std::multimap<TurbineId, SoughtValue> sought_;
  std::optional<ExportOrder> export_order_;
  std::int64_t longest_delay_cycles_ = 0;
};

}  // namespace tidal::gateway
