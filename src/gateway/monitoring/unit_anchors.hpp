// Dates safe stops. A stop is often first heard of after a blackout, when its unit's cycles have
// leapt, and units need not leap alike. So the array's cycle says nothing sure about it.
//
// A unit's cycles do not leap within a generation. History therefore keeps an *anchor* for each
// generation of each unit, which is the last cycle heard of it and the time of that. A stop is
// dated only by an anchor of its own unit that no leap can part from it, and otherwise has no date.
#pragma once

#include "gateway/monitoring/events.hpp"

namespace tidal::gateway {

class UnitAnchors {
 public:
  UnitAnchors(Database& database, const Timeline& timeline)
      : database_(database), timeline_(timeline) {}

  // `batch` is the one that has the stop.
  [[nodiscard]] HistoryPlace place_of_stop(TurbineId turbine, Cycle since,
                                           const HistoryBatch& batch) const;

  // Writes a unit's anchor when its generation has changed, and otherwise once a minute.
  void record(const HistoryBatch& batch);

 private:
  struct WrittenAnchor {
    Cycle generation;
    LocalTime renew_at;
  };

  Database& database_;
  const Timeline& timeline_;
  std::map<TurbineId, WrittenAnchor> written_;
};

}  // namespace tidal::gateway
