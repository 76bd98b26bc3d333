// A group's turbines in one host. Each is compared, bit for bit, with a lone process of its own.
#include <fmt/format.h>

#include <csignal>
#include <deque>

#include "law/host/layout.hpp"
#include "law/installed_libraries.hpp"
#include "law/library_server.hpp"
#include "law/turbine_library.hpp"
#include "law_host/rig.hpp"

namespace tidal::law {
namespace {

constexpr int quirk_at_step = 100;  // see libraries/quirky.c
constexpr std::size_t group_size = 5;

struct GroupedTurbine {
  GroupedTurbine(GroupLibraries& group, const InstalledLibrary& installed,
                 const HostOptions& options)
      : library(group.library_for(installed.fingerprint, options).get()),
        lone(installed.files(), options) {}

  // One wake's attempt at the next step, which must change nothing if it is put aside.
  std::optional<LawStep> attempt() {
    const Hash before = law.digest();
    LawStep result = law.step(reading(steps));
    cause = result.cause;  // since its process may now be ended
    result.cause = cause;
    library.settle();
    if (!result.is_put_aside) return result;
    EXPECT_EQ(law.digest(), before);
    ++times_put_aside;
    return std::nullopt;
  }

  LawStep step() {
    std::optional<LawStep> result;
    for (const TrueTime end = os::true_now() + 120s; !(result = attempt());) {
      if (os::true_now() > end) throw std::runtime_error("it is put aside for ever");
      std::this_thread::sleep_for(100us);
    }
    const LawStep alone = lone.law.step(reading(steps++));
    EXPECT_EQ(result->actuation, alone.actuation);
    EXPECT_EQ(result->fault, alone.fault);
    EXPECT_EQ(result->cause, alone.cause);
    EXPECT_EQ(result->lost, alone.lost);
    if (!alone.lost) {
      EXPECT_EQ(law.digest(), lone.law.digest());
    }
    return *result;
  }

  void step_to(int end) {
    while (steps < end && !testing::Test::HasFailure()) step();
  }

  TurbineLibrary library;
  LibraryLaw law{library, host_options.cycle};
  HostedLaw lone;
  std::string cause;
  int steps = 0;
  int times_put_aside = 0;
};

struct SharedHost : testing::Test {
  ~SharedHost() override {
    os::leave_real_time();
    os::pin_to(cores);
  }

  [[nodiscard]] InstalledLibrary install(const std::string& name, const std::string& quirk) const {
    return install_library(site.path, name,
                           gather_files(quirky_library, inputs.with_quirk(quirk), host_options));
  }

  void start(const std::string& quirk) {
    installed = install("mine", quirk);
    while (turbines.size() < group_size) turbines.emplace_back(group, installed, options);
  }

  // The first turbine is then about to show its quirk, and the others are far from theirs.
  void approach_quirk(const std::string& quirk) {
    start(quirk);
    turbines.front().step_to(quirk_at_step - 1);
    step_the_others();
  }

  void step_the_others() {
    for (std::size_t index = 1; index < turbines.size(); ++index) {
      turbines[index].step_to(turbines[index].steps + static_cast<int>(index));
      EXPECT_FALSE(turbines[index].library.runs_alone());
    }
  }

  void step_all(int rounds) {
    for (; rounds > 0; --rounds) {
      for (GroupedTurbine& turbine : turbines) EXPECT_FALSE(turbine.step().lost);
    }
  }

  pid_t common_host() {
    return group.library_for(installed.fingerprint, options).get()->common()->process();
  }

  static void become_a_controller() {
    os::pin_to(sched_getcpu());
    os::raise_to_real_time(os::controller_priority);
  }

  std::vector<os::Core> cores = os::allowed_cores();
  HostOptions options{.programs = programs, .call_budget = 1min, .head_start = 125us};
  InputFolder inputs;
  InputFolder site;
  InstalledLibrary installed;
  LibraryServer server{site.path, host_options};
  GroupLibraries group{server.socket(), group_size};
  std::deque<GroupedTurbine> turbines;
};

TEST_F(SharedHost, ServesEveryTurbineInOneProcessWhateverItsStatePointsTo) {
  start("keeps_addresses");
  const pid_t host = common_host();
  for (int round = 0; round < 50; ++round) step_the_others();
  EXPECT_EQ(common_host(), host);
  EXPECT_NE(turbines[1].law.digest(), turbines[2].law.digest());

  ASSERT_TRUE(turbines[0].law.restore(checkpoint_of(turbines[3].lone.law)));
  ASSERT_TRUE(turbines[0].lone.law.restore(checkpoint_of(turbines[3].law)));
  step_all(20);
}

TEST_F(SharedHost, ServesTurbinesOfOneGroupThatRunDifferentLaws) {
  start("none");
  turbines.emplace_back(group, install("other", "hardly_loads"), options);
  step_all(50);
  EXPECT_NE(turbines.back().library.identity(), turbines.front().library.identity());
  EXPECT_FALSE(turbines.back().library.runs_alone());
}

struct QuirkInSharedHost : SharedHost, testing::WithParamInterface<const char*> {};

TEST_P(QuirkInSharedHost, EndsAsItWouldAloneAndChangesNoOtherTurbine) {
  if (GetParam() == std::string{"hangs"}) options.call_budget = host_options.call_budget;
  approach_quirk(GetParam());
  for (int round = 0; round < 3; ++round) {
    turbines.front().step();
    step_the_others();
  }
}

INSTANTIATE_TEST_SUITE_P(Each, QuirkInSharedHost,
                         testing::Values("crashes", "overflows", "aborts", "frees_twice", "exits",
                                         "returns_nan", "hangs", "sleeps", "grows",
                                         "touches_many_pages", "scribbles", "writes_to_its_map",
                                         "unprotects", "leaves_errno", "leaves_flags"));

TEST_F(SharedHost, GivesNoVerdictAndTakesTheTurbineBackAfterOne) {
  approach_quirk("crashes");
  GroupedTurbine& faulty = turbines.front();
  EXPECT_FALSE(faulty.attempt());
  step_the_others();
  EXPECT_EQ(faulty.step().fault, LawFault::crashed);
  EXPECT_FALSE(faulty.library.runs_alone());
}

TEST_F(SharedHost, LetsEveryTurbineFailInOneCycle) {
  start("crashes");
  step_all(quirk_at_step - 1);
  for (GroupedTurbine& turbine : turbines) EXPECT_FALSE(turbine.attempt());
  for (GroupedTurbine& turbine : turbines) EXPECT_EQ(turbine.step().fault, LawFault::crashed);
  step_all(3);
}

TEST_F(SharedHost, LeavesATurbineThatWritesOutsideItsStateInAProcessOfItsOwn) {
  approach_quirk("writes_to_its_map");
  turbines.front().step_to(quirk_at_step + 20);
  EXPECT_TRUE(turbines.front().library.runs_alone());
}

TEST_F(SharedHost, IsNotUsedForALibraryThatWritesOutsideItsStateFromTheFirst) {
  start("always_writes_to_its_map");
  for (const GroupedTurbine& turbine : turbines) EXPECT_TRUE(turbine.library.runs_alone());
  step_all(20);
  for (const GroupedTurbine& turbine : turbines) EXPECT_EQ(turbine.times_put_aside, 0);
}

TEST_F(SharedHost, FindsALeakAtTheSameStepAsALoneProcess) {
  start("leaks");
  LawFault fault = LawFault::none;
  while (fault == LawFault::none && !HasFailure()) {
    fault = turbines.front().step().fault;
    if (turbines.front().steps % 50 == 0) turbines.back().step();
  }
  EXPECT_EQ(fault, LawFault::out_of_memory);
  step_all(3);
}

// What is left are the mailbox, the scratch, the thread's variables and the stack.
TEST_F(SharedHost, HasAlmostNoWritableMemoryOutsideTheLibrarysState) {
  start("none");
  step_all(2);
  std::ifstream maps{fmt::format("/proc/{}/maps", common_host())};
  std::vector<std::string> writable;
  for (std::string line; std::getline(maps, line);) {
    const std::uintptr_t begin = std::stoull(line, nullptr, 16);
    const std::uintptr_t end = std::stoull(line.substr(line.find('-') + 1), nullptr, 16);
    if (line[line.find(' ') + 2] != 'w' ||
        (begin >= arena_address && end <= arena_slot(arena_slots)))
      continue;
    writable.push_back(line);
    EXPECT_LE(end - begin, 256 * 1024) << line;
  }
  EXPECT_THAT(writable, testing::SizeIs(testing::AllOf(testing::Ge(4), testing::Le(5))));
}

TEST_F(SharedHost, ThatOneTurbinesCallEndsLosesOnlyThatTurbine) {
  approach_quirk("ends_its_thread");
  EXPECT_TRUE(turbines.front().step().lost);
  step_the_others();
}

TEST_F(SharedHost, ThatIsKilledAgainAndAgainLosesNoState) {
  start("keeps_addresses");
  for (int round = 0; round < 4; ++round) {
    step_all(5);
    turbines.back().step();
    const pid_t host = common_host();
    kill(host, SIGKILL);
    EXPECT_FALSE(turbines[round].step().lost);
    EXPECT_FALSE(turbines[round].library.runs_alone());
    turbines.back().step();
    EXPECT_NE(common_host(), host);
  }
}

TEST_F(SharedHost, WhoseMemoryIsDamagedBetweenCyclesGivesNoResult) {
  start("none");
  step_all(5);
  const pid_t host = common_host();
  const auto address = static_cast<std::streamoff>(heap_address + offsetof(HeapHeader, records) +
                                                   100 * sizeof(float));
  ASSERT_TRUE(std::fstream{fmt::format("/proc/{}/mem", host)}.seekp(address).put(1).flush());
  std::this_thread::sleep_for(1ms);
  step_all(5);
  EXPECT_NE(common_host(), host);
}

TEST_F(SharedHost, MakesNoCallFromAStateThatWasDamagedInTheCaller) {
  start("none");
  step_all(5);
  const_cast<std::byte&>(turbines.front().library.state().back()) ^= std::byte{1};
  EXPECT_TRUE(turbines.front().attempt().value().lost);
  step_the_others();
}

TEST_F(SharedHost, InRealTimePutsAHangAsideLongBeforeItsBudgetIsSpent) {
  if (!os::may_run_in_real_time()) GTEST_SKIP() << "it needs the right to real-time priority";
  options.call_budget = 1h;
  approach_quirk("hangs");
  become_a_controller();
  EXPECT_FALSE(turbines.front().attempt());
  step_the_others();
}

TEST_F(SharedHost, InRealTimeFinishesASlowCallInALaterWake) {
  if (!os::may_run_in_real_time()) GTEST_SKIP() << "it needs the right to real-time priority";
  approach_quirk("dawdles_long");
  become_a_controller();
  EXPECT_FALSE(turbines.front().attempt());
  step_the_others();
  EXPECT_EQ(turbines.front().step().fault, LawFault::none);
}

TEST_F(SharedHost, InRealTimeLetsASlowTurbineMakeNoCallAmongTheOthersAndFewInALaterWake) {
  if (!os::may_run_in_real_time()) GTEST_SKIP() << "it needs the right to real-time priority";
  start("always_dawdles_long");
  become_a_controller();
  GroupedTurbine& slow = turbines.front();
  slow.step_to(2);
  const pid_t host = common_host();
  kill(host, SIGSTOP);  // so that a call would be the end of it
  EXPECT_FALSE(slow.attempt());
  kill(host, SIGCONT);
  EXPECT_FALSE(slow.law.step(reading(2)).is_put_aside);
  EXPECT_FALSE(slow.law.step(reading(3)).is_put_aside);
  EXPECT_TRUE(slow.law.step(reading(4)).is_put_aside);
  EXPECT_EQ(common_host(), host);
}

TEST_F(SharedHost, InRealTimeWaitsForATurbinesOwnProcessOnlyInTurns) {
  if (!os::may_run_in_real_time()) GTEST_SKIP() << "it needs the right to real-time priority";
  const HostOptions quick{.programs = programs, .call_budget = 50ms, .patience = 1h};
  const LawFiles files = install("mine", "keeps_addresses").files();
  HostedLibrary paused{files, quick};
  HostedLibrary lone{files, options};
  paused.run_in_real_time();
  become_a_controller();
  LibraryState state;
  const auto is_put_aside = [&](const DisconInputs& records) {
    return paused.call(state, HostUse::alone_in_turns, records, {}).is_put_aside;
  };
  // In the second round, the caller gives up the paused call for another.
  for (const std::uint32_t calls : {1, 2}) {
    kill(paused.process(), SIGSTOP);
    EXPECT_TRUE(is_put_aside(start_up_records(quick.ratings, quick.cycle, 1)));
    kill(paused.process(), SIGCONT);
    const DisconInputs records = start_up_records(quick.ratings, quick.cycle, calls);
    while (is_put_aside(records)) continue;
    lone.call(records, {});
    EXPECT_TRUE(std::ranges::equal(state.bytes(), lone.state()));
  }
}

TEST_F(SharedHost, InRealTimeIsGivenUpIfItIsPaused) {
  if (!os::may_run_in_real_time()) GTEST_SKIP() << "it needs the right to real-time priority";
  options.patience = 1h;
  start("none");
  become_a_controller();
  step_all(5);
  const pid_t host = common_host();
  kill(host, SIGSTOP);
  step_all(5);
  EXPECT_NE(common_host(), host);
}

}  // namespace
}  // namespace tidal::law
