#include <gmock/gmock.h>

#include <future>

#include "core/schedule/regrouping.hpp"
#include "core/schedule/stage.hpp"
#include "migration/folders/migrate.hpp"
#include "migration/folders/stores.hpp"
#include "migration/three_hosts.hpp"
#include "os/group_store.hpp"
#include "os/pack.hpp"
#include "schedule/refusal.hpp"

namespace tidal::migration {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

constexpr TurbineId turbines = 6;
constexpr HostId drained = 1;

// Where the config's plan has the unit's replicas, but for one that is on the spare.
UnitHosts expected_hosts(const Schedule& schedule, TurbineId unit, bool is_away) {
  UnitHosts hosts{};
  std::ranges::transform(schedule.units[unit].replicas, hosts.begin(), &ReplicaPlan::host);
  if (is_away) std::ranges::replace(hosts, drained, OldMachine::spare);
  return hosts;
}

std::map<TurbineId, DiskState> old_states_of(const OldMachine& machine) {
  std::map<TurbineId, DiskState> states;
  for (const fs::path& folder : controller_folders_in(machine.path())) {
    const DiskState state = read_old_replica_store(folder);
    states[state.owner.value().turbine] = state;
  }
  return states;
}

// What the controller on that host would start from.
DiskState state_in(const fs::path& parent, const LaunchPlan& launch, TurbineId unit, HostId host) {
  const Schedule& schedule = launch.schedule;
  const Group& group = schedule.units[unit].group;
  const UnitHosts hosts = expected_hosts(schedule, unit, host == OldMachine::spare);
  const auto seat = static_cast<ReplicaIndex>(std::ranges::find(hosts, host) - hosts.begin());
  const std::string name = controller_folder_name({{group.first, seat}, host}, schedule);
  os::DiskFile file{parent / name / "store", os::GroupStore::file_bytes(group)};
  return os::GroupStore{file, group, launch.site_id}.found(unit).value();
}

Hash apart_from_seats(DiskState state) {
  std::ranges::sort(state.assignment.hosts);
  std::ranges::sort(state.setpoint_state.configuration.assignment.hosts);
  if (auto& newcomer = state.setpoint_state.newcomer) newcomer->replica = 0;
  return hash_bytes(Encoded{state}.bytes());
}

class ARegroupedHost : public testing::TestWithParam<std::tuple<std::string, HostId>> {};

TEST_P(ARegroupedHost, HasEachUnitsStateInItsNewSeatAndKeepsItsOldStores) {
  const auto [site, host] = GetParam();
  const OldMachine machine{site, host};
  const std::map<TurbineId, DiskState> old = old_states_of(machine);
  Files old_files = files_in(machine.path());
  std::erase_if(old_files, [](const auto& file) { return file.first.filename() != "store"; });
  ASSERT_EQ(old.size(), turbines);
  EXPECT_TRUE(has_own_stores_to_regroup(machine.launch));

  regroup_machine(machine.launch);
  EXPECT_FALSE(awaits_regrouping(machine.launch));
  EXPECT_NO_THROW(require_same_groups(machine.launch));
  EXPECT_EQ(controller_folders_in(machine.path()).size(), 2);
  EXPECT_TRUE(files_in(machine / "before-groups") == old_files);
  const bool is_released = site == "home" && host == OldMachine::spare;
  for (const auto& [unit, before] : old) {
    const DiskState now =
        state_in(is_released ? machine / "released" : machine.path(), machine.launch, unit, host);
    EXPECT_EQ(apart_from_seats(now), apart_from_seats(before));
    const Assignment& decided = now.setpoint_state.configuration.assignment;
    for (const Assignment& each : {now.assignment, decided}) {
      if (each.since == Cycle{}) continue;
      const bool is_away = std::ranges::count(each.hosts, OldMachine::spare) > 0;
      EXPECT_EQ(each.hosts, expected_hosts(machine.launch.schedule, unit, is_away));
    }
    EXPECT_TRUE(decided.since != Cycle{} || host == drained);
    if (const auto& newcomer = now.setpoint_state.newcomer) {
      EXPECT_EQ(expected_hosts(machine.launch.schedule, unit, false)[newcomer->replica], drained);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Fixtures, ARegroupedHost,
                         testing::Combine(testing::Values("home", "away"),
                                          testing::Values<HostId>(0, 1, 2, OldMachine::spare)),
                         [](const auto& each) {
                           return std::get<0>(each.param) + std::to_string(std::get<1>(each.param));
                         });

TEST(ARegroupedPlant, KeepsItsStopsAndLocksAndCountsTheVotesOfTheNewSeats) {
  const OldMachine machine{"away", OldMachine::plant};
  std::vector<os::SavedTurbine> wanted = read_old_plant_store(machine / "plant-0");
  ASSERT_EQ(wanted.size(), turbines);
  for (auto& [unit, state] : wanted) {
    state.assignment.hosts = expected_hosts(machine.launch.schedule, unit, true);
  }
  std::vector<std::byte> bytes;
  os::pack(wanted, bytes, oldest_format);
  regroup_machine(machine.launch);
  os::DiskFile file{machine / "plant-0/store", 0};
  const os::Store store{file, os::plant_store_bytes(turbines)};
  EXPECT_TRUE(std::ranges::equal(store.found().value(), bytes));
}

void expect_untouched(const OldMachine& machine, const char* words) {
  const Files before = files_in(machine.path());
  EXPECT_THAT(refusal_of([&] { require_ready_for_groups(machine.launch); }), HasSubstr(words));
  EXPECT_THAT(refusal_of([&] { regroup_machine(machine.launch); }), HasSubstr(words));
  EXPECT_TRUE(files_in(machine.path()) == before);
}

TEST(Regrouping, IsRefusedOnEveryMachineDuringAStageOrIfAStoreWouldHaveToTravel) {
  for (const HostId each : {HostId{0}, OldMachine::plant}) {
    OldMachine machine{"home", each};
    ArrayConfig config = machine.launch.schedule.config;
    machine.launch.schedule = plan(with_stage(config, {.retired_turbines = {5}}));
    expect_untouched(machine, "finish the stage first");
    config.hosts[OldMachine::spare].role = HostRole::active;
    machine.launch.schedule = plan(config);
    expect_untouched(machine, "restore a backup into a new site");
  }
}

TEST(Regrouping, TakesNoStoreOfAnotherSiteAndPassesOverNoneThatItCannotRead) {
  OldMachine machine{"home", 0};
  ++machine.launch.site_id;
  expect_untouched(machine, "set site_id");
  --machine.launch.site_id;
  const fs::path store = controller_folders_in(machine.path()).front() / "store";
  fs::remove(store);
  fs::create_symlink("not-mounted", store);
  expect_untouched(machine, "read all of");
}

TEST(Regrouping, IsRefusedOnceAnyStoreHasBeenConvertedForGroupsOfOne) {
  const OldMachine machine{"home", 0};
  migrate_folder(machine / "turbine-2-seat-0");
  expect_untouched(machine, "saved by a group of 1");
}

TEST(Regrouping, IsNotFinishedWithOtherGroupsThanItWasBegunWith) {
  OldMachine machine{"home", 0};
  fs::create_directory(machine / "regrouping-5-of-5");
  ArrayConfig config = machine.launch.schedule.config;
  for (const TurbineId size : {TurbineId{1}, TurbineId{4}}) {
    config.turbines_per_controller = size;
    machine.launch.schedule = plan(config);
    expect_untouched(machine, "was cut short");
  }
}

TEST(Regrouping, WaitsUntilTheOldBuildHasStopped) {
  const OldMachine machine{"home", 0};
  const Files before = files_in(machine.path());
  const os::Descriptor running = os::lock_folder(machine / "turbine-2-seat-0");
  EXPECT_NO_THROW(require_ready_for_groups(machine.launch));
  EXPECT_THAT(refusal_of([&] { regroup_machine(machine.launch); }), HasSubstr("in use"));
  EXPECT_TRUE(files_in(machine.path()) == before);
}

TEST(Regrouping, IsNotCalledReadyWhileAReplicaIsOnASpare) {
  const OldMachine machine{"away", 0};
  EXPECT_THAT(refusal_of([&] { require_ready_for_groups(machine.launch); }),
              HasSubstr("is on a spare"));
}

TEST(Regrouping, HappensOnceAndAnOldFolderThatIsPutBackReplacesNothing) {
  const OldMachine machine{"home", 0};
  std::array<std::future<void>, 3> services;
  for (auto& each : services)
    each = std::async(std::launch::async, regroup_machine, machine.launch);
  for (auto& each : services) EXPECT_NO_THROW(each.get());
  const Files once = files_in(machine.path());
  fs::copy(machine / "before-groups/turbine-2-seat-0", machine / "turbine-2-seat-0");
  regroup_machine(machine.launch);
  EXPECT_EQ(files_in(machine / "before-groups-2").size(), 1);
  fs::remove_all(machine / "before-groups-2");
  EXPECT_TRUE(files_in(machine.path()) == once);
}

TEST(Regrouping, FitsEverySiteOfThreeHostsEvenAfterItHasGrownOrReplacedOne) {
  for (const TurbineId station : {TurbineId{2}, TurbineId{7}, TurbineId{60}}) {
    ArrayConfig before = loopback_config(130, 3);
    before = after_stages(with_stage(before, {.new_turbines = 9, .retired_turbines = {4}}), 1);
    const Stage swap{.new_hosts = more_loopback_hosts(before, 1), .retired_hosts = {1}};
    before = after_stages(with_stage(before, swap), 2);
    ArrayConfig after = before;
    after.turbines_per_station = station;
    after.turbines_per_controller = default_group_size(station);
    EXPECT_NO_THROW(require_regrouping(before, after));
    const Schedule old = plan(before);
    const Schedule grouped = plan(after);
    const Regrouping regrouping{grouped};
    for (const TurbineId unit : after.turbines_in_service()) {
      EXPECT_EQ(regrouping.reseated(unit, expected_hosts(old, unit, false)),
                expected_hosts(grouped, unit, false));
    }
    EXPECT_THAT(refusal_of([&] { require_regrouping(after_stages(before, 1), after); }),
                HasSubstr("undo every other edit"));
  }
}

}  // namespace
}  // namespace tidal::migration
