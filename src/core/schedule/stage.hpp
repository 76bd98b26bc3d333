// An array is built, and taken out of service, in stages. Its config lists them in order, and every
// machine plans them one after another, so all reach the same schedule from the one file.
//
// Numbers never change. New turbines and hosts follow the last, and retired ones leave gaps.
#pragma once

#include <vector>

#include "core/schedule/schedule.hpp"

namespace tidal {

struct Stage {
  TurbineId new_turbines = 0;
  std::vector<HostConfig> new_hosts;
  std::vector<PlantConfig> new_plants;
  std::vector<TurbineId> retired_turbines;
  std::vector<HostId> retired_hosts;
  int worst_pair = 0;  // the most units that two hosts may share afterwards; zero for any number

  [[nodiscard]] bool is_empty() const {
    return new_turbines == 0 && new_hosts.empty() && new_plants.empty() &&
           retired_turbines.empty() && retired_hosts.empty() && worst_pair == 0;
  }
};

// The config with one more stage, which is in progress. Throws InputError if the stage changes
// nothing, or retires what is not in service.
ArrayConfig with_stage(ArrayConfig config, const Stage& stage);

// These two undo with_stage, and need a config that has had a stage.
ArrayConfig before_last_stage(ArrayConfig config);
Stage last_stage(const ArrayConfig& config);

// The config as it was once that many stages were finished.
ArrayConfig after_stages(ArrayConfig config, std::size_t stages);

// Counts the configs that an array has had: one as each stage begins, and one as it is finished.
std::size_t step_of(const ArrayConfig& config);

// Throws InputError unless nodes that run on `now` can take on `next` without a restart: it may add
// or finish stages, and change addresses.
void require_successor(const ArrayConfig& now, const ArrayConfig& next);

}  // namespace tidal
