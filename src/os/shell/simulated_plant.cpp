// tidal-plant: a plant whose turbines control models.
#include "os/shell/hosted_turbine.hpp"
#include "plant/simulated_turbine.hpp"

namespace tidal::os {

void run_plant(const ChildContext& context) {
  run_turbines(context, [](const TurbineSetting& setting) {
    const NodeConfig& config = setting.config;
    return std::make_unique<HostedTurbineOf<TurbineModel>>(
        setting, TurbineModel{setting.plant.sea, config.self.unit, config.ratings, config.signals});
  });
}

}  // namespace tidal::os
