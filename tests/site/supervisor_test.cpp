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
#include "site/supervisor/core_plan.hpp"
#include "site/supervisor/data_folder.hpp"
#include "site/supervisor/hang_watch.hpp"
#include "site/supervisor/lane_guardian.hpp"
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

TEST(CorePlan, NoUnitsReplicasShareACoreIfThereIsOneForEachLane) {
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
  std::map<os::Core, int> lanes_on;
  for (HostId host = 0; host < 40; ++host) {
    const CorePlan own = plan_cores(schedule, Share{{host}}.instances(schedule), cores);
    EXPECT_EQ(own.fallback_of.size(), own.core_of.size());
    for (const auto& [lane, core] : own.core_of) ++lanes_on[core];
    EXPECT_EQ(std::ssize(lanes_on), std::min(host + 1, 26)) << "a core was used before its turn";
  }
  for (const auto& [core, lanes] : lanes_on) EXPECT_LE(lanes, 2) << core;
}

// No guardian sees another supervisor's lanes, so each takes its fallback core for empty.
TEST(CorePlan, HostsThatShareAllOfAMachineDoNotAllFallBackToOneCore) {
  for (const auto& [hosts, core_count] : {std::pair{40, 32}, {6, 4}, {12, 8}}) {
    const Schedule schedule = plan(loopback_config(static_cast<TurbineId>(10 * hosts), hosts));
    std::vector<os::Core> cores(core_count);
    std::iota(cores.begin(), cores.end(), 0);
    std::set<std::pair<os::Core, os::Core>> moves;
    std::map<os::Core, int> falling_back_to;
    for (HostId host = 0; host < hosts; ++host) {
      const CorePlan own = plan_cores(schedule, Share{{host}}.instances(schedule), cores);
      for (const auto& [lane, core] : own.fallback_of) {
        EXPECT_TRUE(moves.emplace(own.core_of.at(lane), core).second) << "two lanes move alike";
        EXPECT_LE(++falling_back_to[core], 2) << "core " << core << " of " << core_count;
      }
    }
  }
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

TEST(CorePlan, EveryLaneFallsBackToACoreWithNoneOfItsUnitsIfThereIsOne) {
  const Schedule& schedule = schedule_on(3);
  for (int core_count = 5; core_count <= 64; ++core_count) {
    const CorePlan plan = plan_for(core_count, schedule);
    for (TurbineId unit = 0; unit < turbines; ++unit) {
      for (const ReplicaPlan& replica : schedule.units[unit].replicas) {
        const os::Core fallback = plan.fallback_of.at(replica.address);
        ASSERT_FALSE(cores_of_unit(unit, plan, schedule).contains(fallback)) << core_count;
      }
    }
  }
}

TEST(CorePlan, AFewReplicasLeaveMostOfALargeMachineForHousekeeping) {
  // The turbines take 8 cores, and the lanes of the 180 replicas 6.
  EXPECT_EQ(plan_for(64).housekeeping.size(), 64U - 8 - 6);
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

TEST(HangWatch, KillsAReplicaAndACommunicationControllerThatHangAsTheyStart) {
  const SharedPid stopped = ::fork();
  if (stopped == 0) ::_exit(std::raise(SIGSTOP));
  ASSERT_GT(stopped, 0);
  const auto mailbox = std::make_unique<os::Mailbox>();
  const auto lane = std::make_unique<os::LaneStatus>();
  mailbox->bell = 1;
  std::atomic<int> kills = 0;
  HangWatch watch{os::allowed_cores(), [&](Instance) { ++kills; }};
  watch.watch_replica({}, *mailbox, stopped);
  watch.watch_lane(lanes_of_host(0), {}, *lane, stopped);
  for (int waits = 0; kills < 2 && waits < 1'000; ++waits) std::this_thread::sleep_for(100ms);
  EXPECT_EQ(kills, 2);
  ::kill(stopped, SIGKILL);
  ::waitpid(stopped, nullptr, 0);
}

TEST(LoadWarningTimer, IsDueOnceForALastingLoadAndNotForAPause) {
  LoadWarningTimer timer;
  std::uint64_t turns = 0;
  const auto warnings = [&](Duration span, std::uint64_t turns_per_poll, int busy_percent) {
    int count = 0;
    for (auto polls = span / HangTimer::poll_period; polls > 0; --polls) {
      count += timer.is_due(turns += turns_per_poll, busy_percent) ? 1 : 0;
    }
    return count;
  };
  EXPECT_EQ(warnings(750ms, 100, 98), 0);
  EXPECT_EQ(warnings(5s, 0, 98), 0);
  EXPECT_EQ(warnings(5s, 100, 30), 0);
  EXPECT_EQ(warnings(60s, 100, 90), 1);
}

// The test's own thread stands for the replica.
TEST(LaneGuardian, LeavesAReplicaItsFullPriorityIfItWasDemotedBothBeforeAndAfterItJoined) {
  if (!os::may_run_in_real_time()) GTEST_SKIP() << "this needs real-time priority";
  const auto comes_to = [](int priority) {
    const TrueTime limit = os::true_now() + 10s;
    while (os::priority_of(0) != priority) {
      if (os::true_now() > limit) return false;
      std::this_thread::sleep_for(1ms);
    }
    return true;
  };
  const SharedPid self = ::gettid();
  os::LaneStatus late_lane;
  late_lane.deadline.thread = self.load();
  const auto stuck = std::make_unique<os::Mailbox>();
  LaneGuardian guardian{os::allowed_cores(), Timing{}, false};
  guardian.watch_lane({}, late_lane, self, 0, std::nullopt);
  guardian.watch_replica({}, {}, *stuck, self);

  for (const int priority : {os::joiner_priority, os::controller_priority}) {
    os::raise_to_real_time(priority);
    EXPECT_TRUE(comes_to(os::overrunning_priority));
  }
  late_lane.deadline.due = os::true_now() + 1h;
  EXPECT_TRUE(comes_to(os::controller_priority));
  guardian.finish();
  os::leave_real_time();
}

// A child process stands for the replica, and another for one that does sleep.
TEST(LaneGuardian, DemotesAReplicaThatSpinsWhileItsMailboxSaysThatItSleeps) {
  if (!os::may_run_in_real_time()) GTEST_SKIP() << "this needs real-time priority";
  const auto start = [](bool spins) {
    const pid_t child = ::fork();
    if (child != 0) return child;
    ::alarm(30);
    for (volatile bool is_spinning = spins; is_spinning;) {
    }
    ::pause();
    ::_exit(0);
  };
  const SharedPid self = ::gettid();
  const SharedPid sleeper = start(false);
  const SharedPid spinner = start(true);
  const auto mailbox = std::make_unique<os::Mailbox>();
  mailbox->working_on = os::Mailbox::asleep;
  os::LaneStatus lane;
  lane.deadline.thread = INT_MAX;
  lane.deadline.due = os::true_now();
  LaneGuardian guardian{os::allowed_cores(), Timing{}, false};
  guardian.watch_lane({}, lane, self, 0, std::nullopt);
  for (const SharedPid* each : {&sleeper, &spinner}) {
    guardian.watch_replica({}, {}, *mailbox, *each);
    os::raise_to_real_time(os::controller_priority, *each);
  }
  const TrueTime limit = os::true_now() + 10s;
  while (os::priority_of(spinner) == os::controller_priority && os::true_now() < limit)
    std::this_thread::sleep_for(1ms);
  guardian.finish();
  EXPECT_LE(os::priority_of(spinner), os::overrunning_priority);
  EXPECT_EQ(os::priority_of(sleeper), os::controller_priority);
  for (const pid_t each : {sleeper.load(), spinner.load()}) {
    ::kill(each, SIGKILL);
    ::waitpid(each, nullptr, 0);
  }
}

TEST(LaneGuardian, BringsAReplicaThatStartsWhileItsLaneIsAwayToThatLane) {
  const std::vector<os::Core> cores = os::allowed_cores();
  if (!os::may_run_in_real_time() || cores.size() < 2)
    GTEST_SKIP() << "this needs real-time priority, and two cores";
  const SharedPid self = ::gettid();
  SharedPid replica = 0;
  os::LaneStatus lane;
  lane.deadline.thread = INT_MAX;  // so that only the replica can be moved
  const auto mailbox = std::make_unique<os::Mailbox>();
  mailbox->working_on = os::Mailbox::asleep;
  // Its home core stays troubled, so the lane does not return.
  os::LaneStatus neighbour;
  neighbour.deadline.thread = INT_MAX;
  neighbour.shed_units = 1;
  LaneGuardian guardian{cores, Timing{}, false};
  guardian.watch_lane({}, lane, self, cores[0], cores[1]);
  guardian.watch_lane({.ip = 1}, neighbour, self, cores[0], std::nullopt);
  guardian.watch_replica({}, {}, *mailbox, replica);

  for (const bool makes_the_lane_late : {true, false}) {
    std::jthread{[&] {
      os::pin_to(cores[0]);
      os::raise_to_real_time(os::joiner_priority);
      replica = ::gettid();
      const TrueTime limit = os::true_now() + 10s;
      while (os::allowed_cores().front() != cores[1] && os::true_now() < limit) {
        lane.deadline.due = os::true_now() + (makes_the_lane_late ? -2ms : Duration{1h});
        std::this_thread::sleep_for(1ms);
      }
      EXPECT_EQ(os::allowed_cores().front(), cores[1]);
      replica = 0;
    }}.join();
  }
  guardian.finish();
}

// A lane's figures are up to a second old, and any long stall makes it shed.
TEST(LaneGuardian, KeepsMovingALaneThatGetsNoTurnEvenToACoreThatHasLatelyShed) {
  if (!os::may_run_in_real_time()) GTEST_SKIP() << "this needs real-time priority";
  const std::vector<os::Core> cores = os::allowed_cores();
  if (cores.size() < 2) GTEST_SKIP() << "this needs two cores";
  const SharedPid self = ::gettid();
  os::LaneStatus lane;
  os::LaneStatus neighbour;
  lane.deadline.thread = neighbour.deadline.thread = INT_MAX;
  neighbour.deadline.due = os::true_now() + 1h;
  neighbour.shed_units = 1;
  const auto mailbox = std::make_unique<os::Mailbox>();
  mailbox->working_on = os::Mailbox::asleep;
  LaneGuardian guardian{cores, Timing{}, false};
  guardian.watch_lane({}, lane, self, cores[0], cores[1]);
  guardian.watch_lane({.ip = 1}, neighbour, self, cores[1], std::nullopt);
  guardian.watch_replica({}, {}, *mailbox, self);

  std::size_t moves = 0;
  for (const TrueTime limit = os::true_now() + 30s; moves < 3 && os::true_now() < limit;) {
    lane.deadline.due = os::true_now() - (moves == 0 ? 2ms : 50ms);
    std::this_thread::sleep_for(1ms);
    if (os::allowed_cores() == std::vector{cores[(moves + 1) % 2]}) ++moves;
  }
  guardian.finish();
  os::pin_to(cores);
  EXPECT_EQ(moves, 3U);
}

// A lane whose fallback core is full of another lane's work.
struct ALaneWithAFullFallback : testing::Test {
  static constexpr os::Core home = 0;
  static constexpr os::Core fallback = 1;
  static constexpr os::Core relief = 2;

  void SetUp() override {
    if (!os::may_run_in_real_time()) GTEST_SKIP() << "this needs real-time priority";
  }

  // The lane gets no turn for six slots, which are long so that no stall of this machine fills one.
  static std::deque<CoreMove> moves_while_late(bool do_wakes_finish) {
    const Timing timing{.cycle = 1s, .slot = 100ms};
    const SharedPid self = ::gettid();
    const SharedPid no_process = 0;
    const auto mailbox = std::make_unique<os::Mailbox>();
    os::LaneStatus lane;
    os::LaneStatus neighbour;
    lane.deadline.thread = neighbour.deadline.thread = INT_MAX;
    neighbour.deadline.due = os::true_now() + 1h;
    lane.deadline.due = neighbour.deadline.due.load();
    neighbour.busy_percent = 80;
    LaneGuardian guardian{os::allowed_cores(), timing, true, {relief}};
    guardian.watch_lane({}, lane, self, home, fallback);
    guardian.watch_lane({.ip = 1}, neighbour, self, fallback, std::nullopt);
    for (auto count = 2 * timing.slot / CorePace::longest_sound_wake; count > 0; --count) {
      guardian.watch_replica({}, {}, *mailbox, no_process);
    }
    // Like the replicas that it stands for, this thread must not wait behind ordinary programs.
    std::jthread{[&] {
      os::become_cycle_thread(os::allowed_cores().back(), os::controller_priority);
      lane.deadline.due = os::true_now();
      while (os::true_now() < lane.deadline.due.load() + 6 * timing.slot) {
        if (do_wakes_finish) ++mailbox->answered;
        std::this_thread::sleep_for(1ms);
      }
      lane.deadline.due = neighbour.deadline.due.load();
    }}.join();
    guardian.finish();
    return guardian.log();
  }
};

TEST_F(ALaneWithAFullFallback, StaysOnACoreThatKeepsFinishingWakes) {
  EXPECT_TRUE(moves_while_late(true).empty());
}

TEST_F(ALaneWithAFullFallback, LeavesAStalledCoreForAReliefCore) {
  const std::deque<CoreMove> moves = moves_while_late(false);
  ASSERT_FALSE(moves.empty());
  EXPECT_EQ(moves.front().to, relief);
}

// The guardian read the clock at 10 ms and at 50 ms.
TrueTime moved_by(Duration arrived) {
  os::WakeDeadline wake_deadline;
  wake_deadline.arrived = TrueTime{arrived};
  return wake_deadline.moved_by(TrueTime{10ms}, TrueTime{50ms});
}

TEST(WakeDeadline, AMoveIsDatedByTheReplicasArrivalIfTheGuardianStalledAfterIt) {
  EXPECT_EQ(moved_by(11ms), TrueTime{11ms});
}

TEST(WakeDeadline, AMoveIsDatedByItsEndIfTheReplicaDidNotArriveDuringIt) {
  EXPECT_EQ(moved_by(5ms), TrueTime{50ms});
  EXPECT_EQ(moved_by(51ms), TrueTime{50ms});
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
