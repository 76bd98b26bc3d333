#include "migration/folders/regroup.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>

#include "core/schedule/regrouping.hpp"
#include "migration/folders/migrate.hpp"
#include "migration/folders/store_conversion.hpp"
#include "migration/folders/stores.hpp"
#include "os/group_store.hpp"

namespace tidal::migration {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view workplace_prefix = "regrouping-";

// Its name has the sizes, so that nothing is finished with other groups than it was begun with.
fs::path workplace_of(const LaunchPlan& launch) {
  const ArrayConfig& config = launch.schedule.config;
  return launch.data / fmt::format("{}{}-of-{}", workplace_prefix, config.turbines_per_controller,
                                   config.turbines_per_station);
}

void refuse_other_workplaces(const LaunchPlan& launch) {
  std::error_code absent;
  for (const fs::path& folder : fs::directory_iterator{launch.data, absent}) {
    if (!folder.filename().string().starts_with(workplace_prefix)) continue;
    if (folder.filename() == workplace_of(launch).filename()) continue;
    throw InputError(
        fmt::format("{} is left from a regrouping that was cut short: give turbines_per_controller "
                    "and turbines_per_station the two values in its name, and start again",
                    folder.string()));
  }
}

bool is_old(const fs::path& folder) {
  return std::ranges::any_of(store_formats(folder / os::store_file_name), is_old_format);
}

// A store that is missing, or has no intact slot, counts as empty. One that cannot be read does
// not.
bool has_state(const fs::path& folder) {
  require_all_read(folder / os::store_file_name);
  return !store_formats(folder / os::store_file_name).empty();
}

void require(bool has_worked, const fs::path& folder) {
  if (has_worked) return;
  os::fail_to("regroup " + folder.string(),
              "nothing is lost: free or mend its disk, and start again");
}

void make_folder(const fs::path& folder) {
  std::error_code error;
  create_directories(folder, error);
  errno = error.value();
  require(!error, folder);
}

// What one controller takes over.
struct Inheritance {
  std::map<TurbineId, DiskState> states;
  bool is_released = true;  // a spare had given up all of them
};

class OldReplicas {
 public:
  // Reads each old store that lies beneath `root`, which is laid out like a data folder. One that
  // is no planned instance's was left behind by a move, or by a retired turbine.
  OldReplicas(const fs::path& root, const LaunchPlan& launch, const Regrouping& regrouping)
      : launch_(launch), regrouping_(regrouping) {
    const Schedule& before = regrouping.ungrouped();
    for (const TurbineId unit : before.config.turbines_in_service()) {
      for (ReplicaIndex seat = 0; seat < replicas_per_unit; ++seat) {
        for (const Instance replica : before.instances_of({unit, seat})) {
          const std::string name = controller_folder_name(replica, before);
          if (is_old(root / name)) {
            add(replica, root / name).is_released = false;
          } else if (is_old(root / released_folder_name / name)) {
            add(replica, root / released_folder_name / name);
          }
        }
      }
    }
  }

  [[nodiscard]] const std::map<Instance, Inheritance>& by_controller() const { return heirs_; }

 private:
  Inheritance& add(Instance replica, const fs::path& folder) {
    const TurbineId unit = replica.node.unit;
    DiskState state = read_old_replica_store(folder);
    if (state.owner && !state.owner->may_be({launch_.site_id, unit})) {
      throw InputError(fmt::format(
          "{} holds the store of turbine {} at site {}, and is untouched; if that is this site, "
          "set site_id in the config to it, or else move the folder away",
          folder.string(), state.owner->turbine, state.owner->site));
    }
    SetpointState& agreed = state.setpoint_state;
    for (Assignment* each : {&state.assignment, &agreed.configuration.assignment}) {
      each->hosts = regrouping_.reseated(unit, each->hosts);
    }
    if (auto& newcomer = agreed.newcomer) {
      newcomer->replica = regrouping_.seat_of({unit, newcomer->replica});
    }
    const Instance reseated{{unit, regrouping_.seat_of(replica.node)}, replica.host};
    Inheritance& heir = heirs_[launch_.schedule.node_of(reseated)];
    heir.states.emplace(unit, state);
    return heir;
  }

  const LaunchPlan& launch_;
  const Regrouping& regrouping_;
  std::map<Instance, Inheritance> heirs_;
};

bool write_and_read_back(const fs::path& path, const Group& group, const Inheritance& heir,
                         std::uint32_t site) {
  os::DiskFile file{path, os::GroupStore::file_bytes(group)};
  os::GroupStore store{file, group, site};
  for (const auto& [unit, state] : heir.states) {
    if (!store.write(unit, state)) return false;
  }
  if (!store.sync()) return false;
  const os::GroupStore written{file, group, site};
  return std::ranges::all_of(heir.states, [&](auto each) {
    auto& [unit, state] = each;
    state.owner = {site, unit};
    const std::optional<DiskState> found = written.found(unit);
    return found && std::ranges::equal(Encoded{*found}.bytes(), Encoded{state}.bytes());
  });
}

// A store that is there already is from an earlier attempt, or the group has run since.
void write_group_store(Instance controller, const Inheritance& heir, const LaunchPlan& launch) {
  const std::string name = controller_folder_name(controller, launch.schedule);
  const fs::path released = launch.data / released_folder_name / name;
  if (has_state(launch.data / name) || has_state(released)) return;
  const fs::path folder = heir.is_released ? released : launch.data / name;
  const fs::path file = folder / os::store_file_name;
  const fs::path draft = file.string() + ".new";
  const Group& group = launch.schedule.units[controller.node.unit].group;
  make_folder(folder);
  const os::Descriptor lock = os::lock_folder(folder);
  require((::unlink(draft.c_str()) == 0 || errno == ENOENT) &&
              write_and_read_back(draft, group, heir, launch.site_id) &&
              std::rename(draft.c_str(), file.c_str()) == 0,
          folder);
}

// Also syncs what an attempt that was killed may have left unsynced.
void sync_folders(const fs::path& root) {
  for (const fs::path& folder : controller_folders_in(root)) {
    require(os::sync_folder_and_path(folder), folder);
  }
  require(os::sync_folder_and_path(root), root);
}

// Those that are not old must fit the config already.
std::vector<fs::path> checked_old_folders(const LaunchPlan& launch) {
  std::vector<fs::path> folders;
  for (const fs::path& folder : controller_folders_in(launch.data)) {
    if (!has_state(folder)) continue;
    if (is_old(folder)) {
      folders.push_back(folder);
    } else {
      require_same_group(folder, launch);
    }
  }
  return folders;
}

// The locks show that the old build runs none of them.
void move_to_workplace(const std::vector<fs::path>& folders, const LaunchPlan& launch) {
  for (const fs::path& folder : folders) os::lock_folder(folder);
  const fs::path workplace = workplace_of(launch);
  make_folder(workplace / released_folder_name);
  require(os::sync_folder_and_path(workplace), workplace);
  for (const fs::path& folder : folders) {
    const fs::path aside = workplace / folder.lexically_relative(launch.data);
    require(std::rename(folder.c_str(), aside.c_str()) == 0, folder);
  }
  for (const fs::path& root : {workplace, launch.data}) {
    const fs::path released = root / released_folder_name;
    require(os::sync_folder_and_path(exists(released) ? released : root), root);
  }
}

void retire_workplace(const LaunchPlan& launch) {
  fs::path kept = launch.data / "before-groups";
  for (int number = 2; exists(kept); ++number) {
    kept = launch.data / fmt::format("before-groups-{}", number);
  }
  require(std::rename(workplace_of(launch).c_str(), kept.c_str()) == 0 &&
              os::sync_folder_and_path(launch.data),
          launch.data);
}

void regroup_replicas(const LaunchPlan& launch, const Regrouping& regrouping) {
  const std::vector<fs::path> folders = checked_old_folders(launch);
  const fs::path workplace = workplace_of(launch);
  if (folders.empty() && !exists(workplace)) return;
  std::ignore = OldReplicas{launch.data, launch, regrouping};  // refuses before anything has moved
  move_to_workplace(folders, launch);
  std::ranges::for_each(controller_folders_in(workplace), has_state);
  const OldReplicas old{workplace, launch, regrouping};
  for (const auto& [controller, heir] : old.by_controller()) {
    write_group_store(controller, heir, launch);
  }
  sync_folders(launch.data);
  retire_workplace(launch);
}

bool is_away_from_home(const DiskState& state, const UnitPlan& plan) {
  const Assignment& decided = state.setpoint_state.configuration.assignment;
  return state.setpoint_state.newcomer ||
         (decided.since != Cycle{} &&
          !std::ranges::equal(decided.hosts, plan.replicas, {}, {}, &ReplicaPlan::host));
}

}  // namespace

bool awaits_regrouping(const LaunchPlan& launch) {
  if (launch.schedule.config.turbines_per_controller == 1) return false;
  std::error_code absent;
  return exists(workplace_of(launch), absent) || has_old_stores(launch.data) ||
         has_old_stores(launch.data / released_folder_name);
}

bool has_own_stores_to_regroup(const LaunchPlan& launch) {
  if (!awaits_regrouping(launch)) return false;
  const Regrouping regrouping{launch.schedule};
  const OldReplicas old{launch.data, launch, regrouping};
  return std::ranges::any_of(old.by_controller(), [&](const auto& each) {
    return std::ranges::count(launch.share.hosts, each.first.host) > 0;
  });
}

// A start does not refuse such a store, since other machines may have been converted by then.
void require_ready_for_groups(const LaunchPlan& launch) {
  refuse_other_workplaces(launch);
  checked_old_folders(launch);
  if (!awaits_regrouping(launch)) return;
  const Regrouping regrouping{launch.schedule};
  const OldReplicas old{launch.data, launch, regrouping};
  for (const auto& [controller, heir] : old.by_controller()) {
    for (const auto& [unit, state] : heir.states) {
      if (launch.schedule.is_spare(controller.host)) continue;  // whose store may be outdated
      if (!is_away_from_home(state, launch.schedule.units[unit])) continue;
      throw InputError(
          fmt::format("a replica of turbine {} is on a spare, or is moving; end the drain, or use "
                      "`tidal hand-back`, before the site is regrouped",
                      unit));
    }
  }
}

// A machine's services start together. So they take turns, and look again once it is theirs.
void regroup_machine(const LaunchPlan& launch) {
  const os::Descriptor turn{::open(launch.data.c_str(), O_RDONLY | O_CLOEXEC)};
  ::flock(turn.number(), LOCK_EX);
  refuse_other_workplaces(launch);
  if (!awaits_regrouping(launch)) return;
  const Regrouping regrouping{launch.schedule};
  regroup_replicas(launch, regrouping);
  for (const fs::path& folder : old_plant_folders(launch.data)) {
    migrate_plant_store(folder, &regrouping);
  }
}

}  // namespace tidal::migration
