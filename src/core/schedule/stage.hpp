// An array grows and shrinks in stages. Its config lists the stages in order, and every machine
// plans them one after another, so all machines reach the same schedule from the same file.
//
// Numbers never change. New turbines and hosts get the next free numbers, and retired ones leave
// gaps.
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
  int worst_pair = 0;  // the most units that two hosts may share afterwards; zero for no limit

  [[nodiscard]] bool is_empty() const {
    return new_turbines == 0 && new_hosts.empty() && new_plants.empty() &&
           retired_turbines.empty() && retired_hosts.empty() && worst_pair == 0;
  }
};

// The config with one more stage, which is in progress. Throws InputError if the stage changes
// nothing, or retires what is not in service.
ArrayConfig with_stage(ArrayConfig config, const Stage& stage);

// The two halves of the inverse of with_stage. The config must have at least one stage.
ArrayConfig before_last_stage(ArrayConfig config);
Stage last_stage(const ArrayConfig& config);

// The config as it was once that many stages were finished.
ArrayConfig after_stages(ArrayConfig config, std::size_t stages);

// Orders the configs of an array. It rises by one when a stage begins, and again when it finishes.
std::size_t config_version(const ArrayConfig& config);

// Throws InputError if `next` has other sizes of groups, which not even a stop can change.
void require_same_groups(const ArrayConfig& now, const ArrayConfig& next);

// Throws InputError unless nodes that run with `now` can switch to `next` without a restart. `next`
// may add or finish stages, and change addresses and types.
void require_successor(const ArrayConfig& now, const ArrayConfig& next);

// Whether `next` leaves every replica and turbine of `now` with its disk, or moves it by a stage.
// Any other change of the turbines, groups, hosts, zones or plants places them anew, on empty
// disks.
bool keeps_placement(const ArrayConfig& now, const ArrayConfig& next);

}  // namespace tidal
