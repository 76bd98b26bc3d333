// A turbine's signals as operators see them, by name and in their units: as they are now, and in
// the recording of a stop.
#pragma once

#include <map>
#include <nlohmann/json.hpp>

#include "gateway/monitoring/farm_signals.hpp"

namespace tidal::gateway {

class LatestSignals {
 public:
  // `sampled` is the cycle of the sample in the turbine's view.
  void observe(TurbineId turbine, const SignalValues& values, Cycle sampled);

  // The fields `inputs`, `outputs` and `stop_reason` of /api/v1/turbines/{turbine}. As there,
  // whatever is not current is left out.
  [[nodiscard]] nlohmann::ordered_json json(TurbineId turbine, const TurbineView& view,
                                            const SignalCatalog& catalog) const;

  // `views` is by turbine.
  [[nodiscard]] FarmSignals of_farm(std::span<const TurbineView> views,
                                    std::shared_ptr<const TurbineTypes> types) const;

 private:
  [[nodiscard]] const SignalValues* current(TurbineId turbine, const TurbineView& view) const;

  std::map<TurbineId, SignalValues> latest_;
};

// The fields that these add to a cycle of a recording. They name each signal, so a recording keeps
// its meaning when the site declares others.
nlohmann::ordered_json recorded_json(const SignalValues& values, const SignalCatalog& catalog);

}  // namespace tidal::gateway
