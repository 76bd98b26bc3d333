// The supervisor's decisions that need no processes. tests/system has the tests with real ones.
#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <numeric>
#include <set>

#include "core/schedule/array_config.hpp"
#include "core/schedule/plan.hpp"
#include "os/group_store.hpp"
#include "os/realtime.hpp"
#include "os/scratch_folder.hpp"
#include "site/supervisor/child_monitor.hpp"
#include "site/supervisor/controller_watch.hpp"
#include "site/supervisor/core_plan.hpp"
#include "site/supervisor/data_folder.hpp"
#include "site/supervisor/launch_plan.hpp"

namespace tidal {
namespace {

constexpr TurbineId turbines = 60;

const Schedule& schedule_on(std::size_t hosts) {
  static std::map<std::size_t, Schedule> planned;
  if (!planned.contains(hosts)) planned[hosts] = plan(loopback_config(turbines, hosts));
  return planned[hosts];
}

// The machine has only the odd cores, as under an affinity mask.
CorePlan plan_for(int core_count, const Schedule& schedule = schedule_on(6)) {
  const std::vector<Instance> nodes = Share::entire(schedule.config).instances(schedule);
  std::vector<os::Core> cores(core_count);
  for (int i = 0; i < core_count; ++i) cores[i] = 2 * i + 1;
  return plan_cores(schedule, nodes, cores);
}

class AGatewaysFolder : public testing::Test {
 protected:
  // Gives what the folder of the gateway with this number holds, once it is ready to start.
  std::string start(std::uint16_t gateway) {
    const LaunchPlan launch{.schedule = plan(config),
                            .share = {.gateways = {gateway}},
                            .data = data.path(),
                            .site_id = site_id};
    ProcessSpec spec = planned_processes(launch).front();
    spec.program = "/bin/sh";
    initialize_data_folder(launch);
    prepare(spec, launch.schedule);
    std::string ledger;
    std::ifstream{spec.data_folder / "ledger"} >> ledger;
    return ledger;
  }

  void fill(const char* folder) {
    create_directories(data / folder);
    std::ofstream{data / folder / "ledger"} << folder;
  }

  const ScratchFolder data;
  const LoopbackLease lease{loopback_config(1, 3)};
  ArrayConfig config = lease.config();
  std::uint32_t site_id = 0;
};

TEST_F(AGatewaysFolder, IsSetAsideIfItIsAnotherSites) {
  fill("gateway-0");
  for (const std::uint32_t id : {0, 7, 0, 7}) {
    site_id = id;
    EXPECT_EQ(start(0), "gateway-0");
  }
  std::ofstream{data / "gateway-0" / "site"} << "5 7";
  EXPECT_EQ(start(0), "gateway-0") << "a damaged mark is no other site's";
  site_id = 8;
  EXPECT_EQ(start(0), "");
  EXPECT_TRUE(exists(data / "gateway-0.site-7" / "ledger"));
}

TEST_F(AGatewaysFolder, IsTakenBackWhenAWrongSiteIdIsPutRight) {
  fill("gateway-0");
  for (const std::uint32_t id : {7, 8, 7, 8, 7}) {
    site_id = id;
    EXPECT_EQ(start(0), id == 7 ? "gateway-0" : "");
  }
}

TEST(APlantsFolder, IsRefusedAndLeftInPlaceIfItIsAnotherSites) {
  const ScratchFolder data;
  const LoopbackLease lease{loopback_config(1, 3)};
  const auto start = [&](std::uint32_t site_id) {
    const LaunchPlan launch{.schedule = plan(lease.config()),
                            .share = {.plants = {0}},
                            .data = data.path(),
                            .site_id = site_id};
    ProcessSpec spec = planned_processes(launch).front();
    spec.program = "/bin/sh";
    initialize_data_folder(launch);
    prepare(spec, launch.schedule);
  };
  for (const std::uint32_t id : {0, 7, 0, 7}) start(id);
  std::ofstream{data / "plant-0" / "store"} << "locks";
  EXPECT_THROW(start(8), InputError);
  start(7);
  EXPECT_TRUE(exists(data / "plant-0" / "store"));
}

TEST(AHost, RefusesADiskThatWasSavedWithOtherGroupsWhicheverFolderItIsIn) {
  constexpr std::array<TurbineId, 3> sizes{1, 4, 6};
  const auto launch_with = [](TurbineId size, const std::filesystem::path& data) {
    ArrayConfig config = loopback_config(12, 3);
    config.turbines_per_station = 12;
    config.turbines_per_controller = size;
    return LaunchPlan{.schedule = plan(config), .share = {.hosts = {0}}, .data = data};
  };
  for (const TurbineId saved : sizes) {
    const ScratchFolder data;
    const LaunchPlan before = launch_with(saved, data.path());
    initialize_data_folder(before);
    const ProcessSpec last = planned_processes(before).back();
    const Group& group = before.schedule.units[last.first().unit].group;
    os::DiskFile file{last.data_folder / os::store_file_name, os::GroupStore::file_bytes(group)};
    os::GroupStore store{file, group};
    ASSERT_TRUE(store.write(last.units.back(), {}) && store.sync());
    for (const TurbineId size : sizes) {
      const LaunchPlan after = launch_with(size, data.path());
      if (size == saved) {
        EXPECT_NO_THROW(require_same_groups(after));
      } else {
        EXPECT_THROW(require_same_groups(after), InputError) << saved << " as " << size;
      }
    }
  }
}

TEST(ASpare, TakesItsOwnDiskWithOrWithoutItsMarkerButNoOtherMachines) {
  ArrayConfig config = with_loopback_spares(loopback_config(1, 3), 2);
  const Schedule schedule = plan(config);
  const ScratchFolder data;
  const auto launch_of = [&](HostId host, std::uint32_t site_id) {
    return LaunchPlan{
        .schedule = schedule, .share = {.hosts = {host}}, .data = data.path(), .site_id = site_id};
  };
  const LaunchPlan spare = launch_of(3, 7);
  EXPECT_TRUE(awaits_its_disk(spare));
  std::ofstream{data / "run.json"} << "{}";
  EXPECT_FALSE(awaits_its_disk(spare)) << "an earlier release left no marker";
  initialize_data_folder(launch_of(3, 0));
  EXPECT_FALSE(awaits_its_disk(spare)) << "the site has been given an id since";

  for (const HostId other : {HostId{0}, HostId{4}}) {
    remove_all(data / "initialized");
    initialize_data_folder(launch_of(other, 7));
    mark_own_disk(spare);
    EXPECT_TRUE(awaits_its_disk(spare)) << other;
  }
  initialize_data_folder(spare);
  EXPECT_FALSE(awaits_its_disk(spare));
}

TEST_F(AGatewaysFolder, IsKeptWhenAnEarlierGatewayIsTakenOut) {
  fill("gateway-1");
  config.gateways.erase(config.gateways.begin());
  EXPECT_EQ(start(0), "gateway-1");
}

TEST_F(AGatewaysFolder, IsKeptWhenTheGatewaysChangePlaces) {
  start(0);
  fill("gateway-0");
  std::ranges::reverse(config.gateways);
  EXPECT_EQ(start(1), "gateway-0");
}

// A power cut could leave a file that has just been written again empty.
TEST_F(AGatewaysFolder, KeepsItsAddressUntouchedAtARestart) {
  start(0);
  const std::filesystem::path file = data / "gateway-0" / "address";
  last_write_time(file, last_write_time(file) - std::chrono::hours{1});
  const auto written = last_write_time(file);
  start(0);
  EXPECT_TRUE(last_write_time(file) == written);
}

TEST_F(AGatewaysFolder, IsNotTakenByAnotherThatSharesItsDisk) {
  fill("gateway-1");
  EXPECT_EQ(start(0), "");
  EXPECT_EQ(start(1), "gateway-1");
  remove_all(data / "gateway-0");
  EXPECT_EQ(start(0), "");
}

std::set<os::Core> cores_of_unit(TurbineId unit, const CorePlan& plan, const Schedule& schedule) {
  std::set<os::Core> used;
  for (const ReplicaPlan& replica : schedule.units[unit].replicas) {
    used.insert(plan.core_of.at(replica.address));
  }
  return used;
}

TEST(CorePlan, OnThreeHostsAUnitsReplicasShareACoreOnlyIfThereAreFewerThanThree) {
  for (int core_count = 1; core_count <= 64; ++core_count) {
    const CorePlan plan = plan_for(core_count, schedule_on(3));
    EXPECT_FALSE(plan.housekeeping.empty());
    for (TurbineId unit = 0; unit < turbines; ++unit) {
      ASSERT_EQ(std::ssize(cores_of_unit(unit, plan, schedule_on(3))), std::min(core_count, 3))
          << core_count;
    }
  }
}

TEST(CorePlan, NoUnitsReplicasShareACoreOnSixHosts) {
  for (int core_count = 8; core_count <= 64; ++core_count) {
    const CorePlan plan = plan_for(core_count);
    for (TurbineId unit = 0; unit < turbines; ++unit) {
      ASSERT_EQ(cores_of_unit(unit, plan, schedule_on(6)).size(), replicas_per_unit) << core_count;
    }
  }
}

TEST(CorePlan, HostsThatShareAllOfAMachineLoadItsCoresAlikeWithoutCoordination) {
  const Schedule schedule = plan(loopback_config(400, 40));
  std::vector<os::Core> cores(32);
  std::iota(cores.begin(), cores.end(), 0);
  std::map<os::Core, int> controllers_on;
  for (HostId host = 0; host < 40; ++host) {
    const CorePlan own = plan_cores(schedule, Share{{host}}.instances(schedule), cores);
    for (const auto& [address, core] : own.core_of) ++controllers_on[core];
    EXPECT_EQ(std::ssize(controllers_on), std::min(host + 1, 26))
        << "a core was used before its turn";
  }
  for (const auto& [core, count] : controllers_on) EXPECT_LE(count, 2 * 30) << core;
}

TEST(CorePlan, ReplicasTurbinesAndTheRestKeepApartWithinTheMask) {
  const std::uint32_t plant_ip = schedule_on(6).units.front().turbine_address.ip;
  for (int core_count = 5; core_count <= 64; ++core_count) {
    const CorePlan plan = plan_for(core_count);
    std::map<os::Core, std::set<std::string_view>> users;
    for (const os::Core core : plan.housekeeping) users[core].insert("housekeeping");
    for (const auto& [address, core] : plan.core_of) {
      users[core].insert(address.ip == plant_ip ? "turbine" : "replica");
    }
    EXPECT_EQ(std::ssize(users), core_count);
    for (const auto& [core, kinds] : users) ASSERT_TRUE(core % 2 == 1 && kinds.size() == 1);
  }
}

TEST(CorePlan, GivesTurbinesMoreCoresIfEachIsADeviceOfItsOwn) {
  const auto plant_cores = [](std::uint16_t per_station) {
    ArrayConfig config = loopback_config(1000, 3);
    config.turbines_per_station = per_station;
    const Schedule schedule = plan(config);
    const CorePlan cores = plan_for(32, schedule);
    std::set<os::Core> used;
    for (const TurbineId turbine : config.turbines_in_service())
      used.insert(cores.core_of.at(schedule.address_of(NodeId::turbine(turbine))));
    return used.size();
  };
  EXPECT_EQ(plant_cores(50), 4U);
  EXPECT_EQ(plant_cores(1), 8U);
}

TEST(CorePlan, ALateControllerMayRoamToAnyOthersHomeButToNoStations) {
  const std::uint32_t plant_ip = schedule_on(6).units.front().turbine_address.ip;
  for (int core_count = 5; core_count <= 64; ++core_count) {
    const CorePlan plan = plan_for(core_count);
    for (const auto& [address, core] : plan.core_of) {
      ASSERT_EQ(std::ranges::count(plan.roaming, core), address.ip == plant_ip ? 0 : 1);
    }
    EXPECT_EQ(std::ranges::count(plan.roaming, plan.housekeeping.front()), 0);
  }
}

TEST(CorePlan, AFewReplicasLeaveMostOfALargeMachineForHousekeeping) {
  // The turbines take 8 cores, and the 180 replicas 7.
  EXPECT_EQ(plan_for(64).housekeeping.size(), 64U - 8 - 7);
}

TEST(CorePlan, AGatewayHasEveryCoreUnlessAHostHasItsAddress) {
  const auto cores_of_gateway = [](const ArrayConfig& config) {
    const Schedule schedule = plan(config);
    const std::vector<Instance> nodes = Share{.gateways = {0}}.instances(schedule);
    return plan_cores(schedule, nodes, {0, 1, 2, 3, 4, 5, 6, 7}).housekeeping.size();
  };
  ArrayConfig config = loopback_config(2, 3, 0, 1);
  EXPECT_EQ(cores_of_gateway(config), 8U);
  config.gateways[0].ports = {config.hosts[0].ports.address, 50'000};
  EXPECT_EQ(cores_of_gateway(config), 1U);
}

TEST(HangTimer, RingsOnceForATaskThatNeverEndsAndNotForAnIdleOrBusyProcess) {
  const auto rings = [](const auto& task_at) {
    HangTimer timer;
    int count = 0;
    for (std::uint64_t poll = 0; poll < 1000; ++poll)
      count += timer.has_hung(task_at(poll)) ? 1 : 0;
    return count;
  };
  EXPECT_EQ(rings([](std::uint64_t) { return 7; }), 1);
  EXPECT_EQ(rings([](std::uint64_t) { return std::nullopt; }), 0);
  EXPECT_EQ(rings([](std::uint64_t poll) { return poll / HangTimer::polls_to_hang; }), 0);
}

// The polls at which a process that makes no progress is called hung.
std::vector<int> rings_of(StartTimer& timer, pid_t process, ProcessActivity activity) {
  std::vector<int> rings;
  for (int poll = 0; poll < 1000; ++poll) {
    if (timer.is_starting(process, 7) && timer.has_hung([&](pid_t) { return activity; })) {
      rings.push_back(poll);
    }
  }
  return rings;
}

TEST(StartTimer, RingsForEachStartThatSleepsOrSpinsAndNotForOneThatAwaitsACoreOrADisk) {
  StartTimer timer;
  EXPECT_EQ(rings_of(timer, 0, {}), std::vector<int>{});
  EXPECT_EQ(rings_of(timer, 1, {true, 1s}), std::vector<int>{});
  EXPECT_EQ(rings_of(timer, 2, {}), std::vector{HangTimer::polls_to_hang});
  EXPECT_EQ(rings_of(timer, 3, {}), std::vector{2 * HangTimer::polls_to_hang});
  EXPECT_TRUE(timer.is_starting(4, 7));
  EXPECT_FALSE(timer.is_starting(4, 8));
  EXPECT_EQ(rings_of(timer, 5, {true, 11s}), std::vector{0});
}

TEST(ControllerWatch, KillsAControllerThatHangsAsItStartsAndOneThatHangsLater) {
  const pid_t stopped = ::fork();
  if (stopped == 0) ::_exit(std::raise(SIGSTOP));
  ASSERT_GT(stopped, 0);
  const Instance starter{NodeId::replica(0, 0)};
  const Instance runner{NodeId::replica(1, 0)};
  std::array<std::atomic<int>, 2> kills{};
  ControllerWatch watch{
      os::allowed_cores(), {0}, 10ms, [&](Instance hung) { ++kills.at(hung.node.unit); }};
  for (const Instance each : {starter, runner}) {
    watch.watch({.controller = each});
    watch.slot_of(each).process = stopped;
  }
  for (int waits = 0; (kills[0] == 0 || kills[1] == 0) && waits < 1'000; ++waits) {
    if (waits < 20) ++watch.slot_of(runner).status->wakes;
    std::this_thread::sleep_for(100ms);
  }
  EXPECT_EQ(kills[0], 1);
  EXPECT_EQ(kills[1], 1);
  ::kill(stopped, SIGKILL);
  ::waitpid(stopped, nullptr, 0);
}

// The child stands for a controller whose timer never fires.
TEST(CoreRescue, MovesAndWakesAControllerThatOversleepsAndNoOther) {
  const std::vector<os::Core> cores = os::allowed_cores();
  if (!os::may_run_in_real_time() || cores.size() < 2)
    GTEST_SKIP() << "this needs real-time priority, and two cores";
  (void)std::signal(os::wake_signal, [](int) {});
  const auto start = [&] {
    const pid_t child = ::fork();
    if (child != 0) return child;
    os::become_cycle_thread(cores.back(), os::controller_priority);
    ::alarm(30);
    ::pause();
    ::_exit(std::ranges::count(os::allowed_cores(), cores.back()) == 0 ? 0 : 1);
  };
  const std::atomic<pid_t> overslept = start();
  const std::atomic<pid_t> punctual = start();
  const auto statuses = std::make_unique<std::array<os::ControllerStatus, 2>>();
  CoreRescue rescue{cores.front(), cores, 10ms};
  rescue.watch(statuses->at(0), punctual);
  rescue.watch(statuses->at(1), overslept);
  const auto is_asleep = [&](pid_t child) {
    return activity_of(child).core == cores.back() && os::priority_of(child) > 0 &&
           !activity_of(child).needs_cpu_or_disk;
  };
  for (int waits = 0; !is_asleep(overslept) && waits < 10'000; ++waits)
    std::this_thread::sleep_for(1ms);
  statuses->at(0).sleeps_until = os::true_now() + 1h;
  statuses->at(1).sleeps_until = os::true_now();
  int status = -1;
  ::waitpid(overslept, &status, 0);
  EXPECT_EQ(status, 0);
  rescue.finish();
  EXPECT_EQ(::waitpid(punctual, nullptr, WNOHANG), 0);
  ::kill(punctual, SIGKILL);
  ::waitpid(punctual, nullptr, 0);
}

TEST(LoadWarningTimer, IsDueOnceForALastingLoadAndNotForABriefOne) {
  LoadWarningTimer timer;
  const auto warnings = [&](Duration span, int busy_percent) {
    int count = 0;
    for (auto polls = span / HangTimer::poll_period; polls > 0; --polls) {
      count += timer.is_due(busy_percent) ? 1 : 0;
    }
    return count;
  };
  EXPECT_EQ(warnings(750ms, 98), 0);
  EXPECT_EQ(warnings(5s, 30), 0);
  EXPECT_EQ(warnings(60s, 90), 1);
}

// Groups of ten on one host, which each keep this share of a core busy, with homes in turn.
std::vector<os::CpuGrant> grants_for(int groups, double each, int homes, std::size_t cores) {
  std::vector<CpuUse> uses;
  for (int group = 0; group < groups; ++group) {
    const Instance controller{NodeId::replica(static_cast<TurbineId>(10 * group), 0)};
    uses.push_back({controller, 10, group % homes, os::controller_priority, each});
  }
  return grant_cpu(uses, cores);
}

TEST(CpuBudget, LeavesLinuxItsTwentiethThoughAllControllersJustKeepUp) {
  for (int groups = 80; groups <= 130; ++groups) {
    const auto shed =
        std::ranges::count(grants_for(groups, 0.01, 1, 1), 0, &os::CpuGrant::priority);
    EXPECT_LT(groups - shed, 95);
    EXPECT_GE(groups - shed, std::min(groups, 89));
  }
}

TEST(CpuBudget, ShedsOnlyTheHighestGroupsAndTellsAllOfIt) {
  const std::vector<os::CpuGrant> grants = grants_for(10, 0.25, 2, 2);
  for (std::size_t group = 0; group < grants.size(); ++group) {
    EXPECT_EQ(grants[group].priority, group < 7 ? os::controller_priority : 0);
    EXPECT_EQ(grants[group].load.shed_units, 30);
    EXPECT_EQ(grants[group].load.busy_percent, 100);
  }
}

TEST(CpuBudget, SendsWhatAHomeCoreHasNoRoomForElsewhereAndShedsNothing) {
  const std::vector<os::CpuGrant> grants = grants_for(4, 0.25, 1, 2);
  for (std::size_t group = 0; group < grants.size(); ++group) {
    EXPECT_EQ(grants[group].priority, os::controller_priority);
    EXPECT_EQ(grants[group].must_roam, group == 3 ? 1 : 0);
    EXPECT_EQ(grants[group].load.busy_percent, 50);
  }
}

TEST(StartRateLimiter, LetsOneHostStartAtOnceSpreadsALargerBurstAndLimitsTheWait) {
  StartRateLimiter limiter;
  const auto wait_of_last = [&](int starts, TrueTime now) {
    while (--starts > 0) limiter.take_turn(now);
    return limiter.take_turn(now) - now;
  };
  EXPECT_EQ(wait_of_last(30, TrueTime{1s}), 0ms);
  EXPECT_GT(wait_of_last(400, TrueTime{2s}), 300ms);
  EXPECT_EQ(wait_of_last(1'200, TrueTime{3s}), 500ms);
}

}  // namespace
}  // namespace tidal
