#include <fmt/format.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <sys/wait.h>

#include <future>

#include "core/law/shared_discon.hpp"
#include "law/host/layout.hpp"
#include "law_host/rig.hpp"

namespace tidal::law {
namespace {

using testing::HasSubstr;

struct Library : testing::Test {
  LawFiles quirky(const std::string& quirk) const {
    return gather_files(quirky_library, folder.with_quirk(quirk), host_options);
  }

  static std::string refusal_of(const fs::path& library, const fs::path& input,
                                const HostOptions& options = host_options) {
    try {
      gather_files(library, input, options);
    } catch (const LibraryRefused& refusal) {
      return refusal.what();
    }
    return "it started";
  }

  InputFolder folder;
};

TEST_F(Library, IsNamedByAllItsBytesAndNotByWhereTheyLie) {
  const auto name_with = [&](const std::string& torque) {
    const InputFolder other;
    fs::copy(quirky_library, other.path / "renamed.so");
    std::ignore = other.write("tables/torque.txt", torque);
    return gather_files(other.path / "renamed.so", other.with_quirk("reads tables/torque.txt"),
                        host_options)
        .fingerprint();
  };
  std::ignore = folder.write("tables/torque.txt", "8300");
  const LawFiles files = quirky("reads tables/torque.txt");
  EXPECT_EQ(files.inputs().size(), 2);
  EXPECT_EQ(files.fingerprint(), name_with("8300"));
  EXPECT_NE(files.fingerprint(), name_with("8301"));
  EXPECT_NE(LawFiles(example_library, example_settings).fingerprint(),
            LawFiles(quirky_library, example_settings).fingerprint());
}

TEST_F(Library, RunsTheBytesThatWereNamedThoughTheFileChanges) {
  const LawFiles files = quirky("none");
  std::ignore = folder.with_quirk("crashes");
  HostedLaw one{files};
  EXPECT_EQ(run(one.law, 0, 200).fault, LawFault::none);
}

TEST_F(Library, CannotReadAFileThatItsNameWouldNotCover) {
  const InputFolder other;
  const std::string table = other.write("torque.txt", "8300");
  for (const std::string& path : {table, fs::relative(table, folder.path).string()}) {
    EXPECT_THAT(refusal_of(quirky_library, folder.with_quirk("reads " + path)),
                HasSubstr("no table; it had asked for " + path));
  }
}

TEST_F(Library, CannotReachAFileByASystemCallOfItsOwnWhileItStarts) {
  const InputFolder other;
  const std::string keyring = other.write("keyring", "secret");
  EXPECT_THAT(refusal_of(quirky_library, folder.with_quirk("opens_directly " + keyring)),
              HasSubstr("no law may make: open"));
  EXPECT_THAT(refusal_of(quirky_library, folder.with_quirk("measures_directly " + keyring)),
              testing::Not(HasSubstr("it reported a failure")));
}

TEST_F(Library, IsRefusedIfItWouldRunWithoutAFileThatExists) {
  const InputFolder other;
  const std::string table = other.write("derating.txt", "6000");
  for (const std::string& path : {table, fs::relative(table, folder.path).string()}) {
    EXPECT_THAT(refusal_of(quirky_library, folder.with_quirk("may_read " + path)),
                HasSubstr("it had asked for " + path));
  }
  EXPECT_EQ(refusal_of(quirky_library, folder.with_quirk("may_read " + table + ".absent")),
            "it started");
}

TEST_F(Library, IsRefusedIfItWouldRunWithoutAFolderThatExists) {
  std::ignore = folder.write("tables/derating.txt", "6000");
  for (const std::string quirk :
       {"looks tables", "may_read tables", "may_read .", "may_read ./", "may_read /tmp",
        "may_read /tidal-law/", "looks /tidal-law/tables"}) {
    EXPECT_THAT(refusal_of(quirky_library, folder.with_quirk(quirk)), HasSubstr("sees no folder"))
        << quirk;
  }
  EXPECT_EQ(refusal_of(quirky_library, folder.with_quirk("looks absent")), "it started");
  EXPECT_EQ(refusal_of(quirky_library, folder.with_quirk("may_read")), "it started");
}

TEST_F(Library, GetsTheSameAnswersEverywhereToWhatLibcAsksTheKernel) {
  for (const std::string quirk : {"uses_libc", "uses_libc_late"}) {
    const LawFiles files = quirky(quirk);
    HostedLaw first{files};
    HostedLaw second{files};
    expect_same_steps(first.law, second.law, 0, 200);
    HostedLaw joiner{files};
    ASSERT_TRUE(joiner.law.restore(checkpoint_of(first.law)));
    expect_same_steps(first.law, joiner.law, 200, 400);
  }
}

TEST_F(Library, CanUseAbsoluteNamesAndTemporaryFilesWhileItStarts) {
  std::ignore = folder.write("tables/torque.txt", "6000");
  EXPECT_EQ(quirky("reads_roundabout tables/torque.txt").inputs().back().name, "tables/torque.txt");
}

TEST_F(Library, CommandsTheSameHoweverManyValuesItLogs) {
  for (const std::string channels : {"20", "60", "300"}) {
    HostedLaw quiet{quirky("returns_a_log 0")};
    HostedLaw logging{quirky("returns_a_log " + channels)};
    for (int step = 0; step < 300; ++step) {
      const LawStep result = logging.law.step(reading(step));
      ASSERT_EQ(result.cause, "");
      ASSERT_EQ(result.actuation, quiet.law.step(reading(step)).actuation) << channels;
    }
  }
}

// A bit is flipped in the heap, and in each mapping of the code, constants and globals of the
// library, libc and libm. One pass takes fewer than 600 calls.
TEST_F(Library, EndsWithinSecondsOfAFlippedBitInMemoryThatItNeverWrites) {
  const LawFiles files = quirky("none");
  std::vector<std::uintptr_t> places{heap_address + offsetof(HeapHeader, output_name) + 5'000};
  const HostedLaw model{files};
  std::ifstream maps{fmt::format("/proc/{}/maps", model.library.process())};
  for (std::string line; std::getline(maps, line);) {
    const std::uintptr_t begin = std::stoull(line, nullptr, 16);
    const bool is_loaded = begin >= arena_slot(first_object_slot + 1) &&
                           begin < arena_slot(arena_slots) && line.find(" r") == line.find(' ');
    if (is_loaded) places.push_back(begin + page_bytes - 1);
  }
  ASSERT_GE(places.size(), 12);
  for (const std::uintptr_t place : places) {
    HostedLaw damaged{files};
    run(damaged.law, 0, 10);
    std::fstream memory{fmt::format("/proc/{}/mem", damaged.library.process())};
    const auto byte = static_cast<char>(memory.seekg(static_cast<std::streamoff>(place)).get());
    ASSERT_TRUE(memory.seekp(static_cast<std::streamoff>(place)).put(byte ^ 1).flush());
    EXPECT_TRUE(run(damaged.law, 10, 600).lost) << std::hex << place;
  }
}

TEST_F(Library, GetsAFileHoweverItNamesItOrIsRefused) {
  std::ignore = folder.write("derating.txt", "6000");
  EXPECT_EQ(quirky("may_read .//derating.txt").inputs().back().name, "derating.txt");
  EXPECT_EQ(quirky("insists derating.txt").inputs().back().name, "derating.txt");
  EXPECT_THAT(refusal_of(quirky_library, folder.with_quirk("searches derating.txt")),
              HasSubstr("too many absent files"));
}

TEST_F(Library, ThatAsksForAnExecutableStackIsToldHowToLink) {
  EXPECT_THAT(
      refusal_of(programs / "tests/libquirky-executable-stack.so", folder.with_quirk("none")),
      HasSubstr("-z noexecstack"));
}

TEST_F(Library, HasAllOfItsHeapInTablesOfAnySize) {
  for (const std::string count : {"1", "2", "4", "4096", "1048576"}) {
    EXPECT_EQ(refusal_of(quirky_library, folder.with_quirk("has_tables " + count)), "it started");
  }
}

TEST_F(Library, MayAppendTheTimeToALogAndEveryClockShowsItsOwnTime) {
  const LawFiles files = quirky("logs_the_time " + (folder.path / "log").string());
  HostedLaw one{files};
  HostedLaw twin{files};
  expect_same_steps(one.law, twin.law, 0, 300);
  EXPECT_FALSE(fs::exists(folder.path / "log"));
}

// The caller's thread gives up its core of its own accord only to wait for a host that has paused.
std::int64_t pauses_in_twenty_calls(const LawFiles& files) {
  HostedLibrary library{files, {.programs = programs, .call_budget = 1s, .head_start = 100us}};
  LibraryLaw law{library, 10ms};
  run(law, 0, 110);
  library.run_in_real_time();
  rusage before{};
  rusage after{};
  os::raise_to_real_time(os::controller_priority);
  run(law, 110, 112);
  getrusage(RUSAGE_THREAD, &before);
  EXPECT_EQ(run(law, 112, 132).cause, "");
  getrusage(RUSAGE_THREAD, &after);
  os::leave_real_time();
  return after.ru_nvcsw - before.ru_nvcsw;
}

// The second has short calls, but each search for its changes reads 15 MiB, and pauses often.
TEST_F(Library, GivesWayToTheReplicasIfACallOrTheSearchForItsChangesIsSlow) {
  if (!os::may_run_in_real_time()) GTEST_SKIP() << "it needs the right to real-time priority";
  EXPECT_GE(pauses_in_twenty_calls(quirky("plods")), 10);
  EXPECT_GE(pauses_in_twenty_calls(quirky("touches_many_pages")), 60);
}

TEST_F(Library, ThatCannotStartSaysWhy) {
  const fs::path settings = folder.with_quirk("none");
  EXPECT_THAT(refusal_of(settings, settings), HasSubstr("cannot be loaded: invalid ELF header"));
  EXPECT_THAT(refusal_of(programs / "tidal-law-runtime.so", settings),
              HasSubstr("no function named DISCON"));
  EXPECT_THAT(
      refusal_of(example_library, folder.write("comma.txt", "rated_generator_speed_rad_s 63,8")),
      HasSubstr("comma.txt needs a positive number for rated_generator_speed_rad_s"));
  EXPECT_THAT(refusal_of(programs / "tests/libquirky-huge.so", settings), HasSubstr("too large"));
  EXPECT_THAT(refusal_of(programs / "tests/libquirky-thread-local.so", settings),
              HasSubstr("thread-local"));
  EXPECT_THAT(refusal_of(quirky_library, folder.with_quirk("hangs_at_start"),
                         {.programs = programs, .start_up_budget = 200ms}),
              HasSubstr("did not return"));
  EXPECT_THROW(LawFiles(folder.path / "absent.so", settings), InputError);
  EXPECT_THROW(HostedLibrary(quirky("none"), {folder.path}), InputError);
}

TEST_F(Library, OutlivesTheThreadThatStartedIt) {
  const LawFiles files = quirky("none");
  const auto start = [&] { return std::make_unique<HostedLaw>(files); };
  const auto started_elsewhere = std::async(std::launch::async, start).get();
  expect_same_steps(started_elsewhere->law, start()->law, 0, 200);
}

TEST_F(Library, RunsBelowTheServingReplicasUntilItsCallerHasJoinedThem) {
  if (!os::may_run_in_real_time()) GTEST_SKIP() << "it needs the right to real-time priority";
  HostedLaw hosted{quirky("none")};
  hosted.library.run_in_real_time();
  const auto priority_when_called_at = [&](int priority) {
    os::raise_to_real_time(priority);
    run(hosted.law, 0, 2);
    os::leave_real_time();
    return os::priority_of(hosted.library.process());
  };
  const int while_joining = priority_when_called_at(os::joiner_priority);
  EXPECT_GT(while_joining, os::joiner_priority);
  EXPECT_LT(while_joining, os::controller_priority);
  EXPECT_GT(priority_when_called_at(os::controller_priority), os::controller_priority);
}

TEST_F(Library, IsGivenTheSameLibmOnEveryProcessor) {
  EXPECT_EQ(refusal_of(quirky_library, folder.with_quirk("needs_plain_libm")), "it started");
}

// It keeps pointers to its globals, heap, stack, libc and libm, garbage from its stack, the time
// and the state of rand(). The kernel gives each process other addresses.
TEST_F(Library, ContinuesBitForBitInAnotherProcessWhateverItPointsTo) {
  const LawFiles files = quirky("keeps_addresses");
  HostedLaw first{files};
  HostedLaw second{files};
  expect_same_steps(first.law, second.law, 0, 500);
  HostedLaw joiner{files};
  ASSERT_TRUE(joiner.law.restore(checkpoint_of(first.law)));
  EXPECT_EQ(joiner.law.digest(), first.law.digest());
  expect_same_steps(first.law, joiner.law, 500, 1'000);
}

TEST_F(Library, HasTheSameDigestAfterGoingBackAsOneThatNeverWentAhead) {
  const LawFiles files = quirky("keeps_addresses");
  HostedLaw ahead{files};
  HostedLaw behind{files};
  run(ahead.law, 0, 400);
  run(behind.law, 0, 5);
  ASSERT_TRUE(ahead.law.restore(checkpoint_of(behind.law)));
  expect_same_steps(ahead.law, behind.law, 5, 400);
}

TEST_F(Library, HasAStateOfOnlyWhatChanged) {
  HostedLaw one{quirky("none")};
  run(one.law, 0, 1'000);
  EXPECT_THAT(one.library.state().size(), testing::AllOf(testing::Gt(0), testing::Lt(256)));
  EXPECT_LE(one.library.cost().written_pages, 4);
}

TEST_F(Library, RefusesABadCheckpointAndLosesNothing) {
  const LawFiles files = quirky("none");
  HostedLaw one{files};
  HostedLaw twin{files};
  HostedLaw other{quirky("other")};
  expect_same_steps(one.law, twin.law, 0, 50);
  run(other.law, 0, 20);
  EXPECT_FALSE(one.law.restore(checkpoint_of(other.law)));

  const std::vector<std::byte> good = checkpoint_of(one.law);
  for (std::size_t index = 0; index < good.size(); ++index) {
    std::vector<std::byte> damaged = good;
    damaged[index] ^= std::byte{1};
    EXPECT_FALSE(one.law.restore(damaged));
    EXPECT_FALSE(one.law.restore(std::span{good}.first(index)));
  }
  const std::array<std::uint32_t, 4> on_the_stack{0, 1, 7, 7};
  EXPECT_FALSE(one.library.restore(as_bytes(std::span{on_the_stack})));
  EXPECT_EQ(one.law.digest(), twin.law.digest());
  expect_same_steps(one.law, twin.law, 50, 100);
}

TEST_F(Library, ServesManyTurbinesInOneProcessAsItWouldEachAlone) {
  const LawFiles files = quirky("keeps_addresses");
  HostedLibrary library{files, host_options};
  std::array copies{SharedDiscon{library}, SharedDiscon{library}};
  std::array shared{LibraryLaw{copies[0], 10ms}, LibraryLaw{copies[1], 10ms}};
  std::array alone{HostedLaw{files}, HostedLaw{files}};
  for (int step = 0; step < 300; step += 3) {
    expect_same_steps(shared[0], alone[0].law, step, step + 3);
    expect_same_steps(shared[1], alone[1].law, 7'000 + step, 7'001 + step);
  }
  EXPECT_NE(shared[0].digest(), shared[1].digest());
}

struct Failure {
  const char* quirk;
  LawFault fault;
  const char* cause;

  friend std::ostream& operator<<(std::ostream& out, const Failure& one) {
    return out << one.quirk;
  }
};

struct FailingLibrary : Library, testing::WithParamInterface<Failure> {};

TEST_P(FailingLibrary, GivesItsCauseAndIsThenAsNew) {
  const LawFiles files = quirky(GetParam().quirk);
  HostedLaw one{files};
  HostedLaw fresh{files};
  for (int round = 0; round < 2; ++round) {
    const LawStep step = run(one.law, 0, 500);
    EXPECT_EQ(step.fault, GetParam().fault);
    EXPECT_THAT(std::string{step.cause}, HasSubstr(GetParam().cause));
    EXPECT_FALSE(step.lost);
    EXPECT_EQ(one.law.digest(), fresh.law.digest());
  }
  expect_same_steps(one.law, fresh.law, 0, 50);
}

INSTANTIATE_TEST_SUITE_P(
    Each, FailingLibrary,
    testing::Values(Failure{"crashes", LawFault::crashed, "a bad address"},
                    Failure{"divides", LawFault::crashed, "divided an integer by zero"},
                    Failure{"overflows", LawFault::crashed, "overflowed its stack"},
                    Failure{"aborts", LawFault::crashed, "it aborted"},
                    Failure{"frees_twice", LawFault::crashed, "it crashed"},
                    Failure{"exits", LawFault::crashed, "process, after printing: no convergence"},
                    Failure{"fails", LawFault::crashed, "a failure: the estimator diverged"},
                    Failure{"returns_nan", LawFault::out_of_range, "torque (record 47) is NaN"},
                    Failure{"opens_the_contactor", LawFault::shut_down, "record 35"},
                    Failure{"brakes", LawFault::shut_down, "record 36"},
                    Failure{"trips", LawFault::shut_down, "record 98"},
                    Failure{"hangs", LawFault::overran, "did not return"},
                    Failure{"sleeps", LawFault::crashed, "clock_nanosleep"},
                    Failure{"leaks", LawFault::out_of_memory, "filled its heap"},
                    Failure{"grows", LawFault::out_of_memory, "state is too large"}));

TEST_F(Library, ReachesNoFile) {
  const InputFolder other;
  const std::string file = other.write("kept.txt", "kept");
  HostedLaw opener{quirky("opens " + file)};
  EXPECT_THAT(std::string{run(opener.law, 0, 200).cause}, HasSubstr("may make: openat"));
  HostedLaw reader{quirky("reads_late " + file)};
  EXPECT_THAT(std::string{run(reader.law, 0, 200).cause}, HasSubstr("may make: openat"));
  HostedLaw looker{quirky("looks_late " + file)};
  EXPECT_THAT(std::string{run(looker.law, 0, 200).cause}, HasSubstr("after start-up: " + file));

  const LawFiles logs = quirky("logs " + file);
  HostedLaw logger{logs};
  HostedLaw twin{logs};
  expect_same_steps(logger.law, twin.law, 0, 2'000);
  EXPECT_EQ(text_in(file), "kept");

  const fs::path held = fs::path{"/proc"} / std::to_string(logger.library.process()) / "fd";
  for (const fs::directory_entry& each : fs::directory_iterator{held}) {
    EXPECT_THAT(fs::read_symlink(each), testing::StartsWith("pipe:"));
  }
}

TEST_F(Library, ReachesNoSocket) {
  const std::string path = folder.path / "socket";
  sockaddr_un address{.sun_family = AF_UNIX};
  path.copy(address.sun_path, sizeof address.sun_path - 1);
  const os::Descriptor listener{socket(AF_UNIX, SOCK_STREAM, 0)};
  ASSERT_EQ(bind(listener.number(), reinterpret_cast<sockaddr*>(&address), sizeof address), 0);
  ASSERT_EQ(listen(listener.number(), 4), 0);

  EXPECT_THAT(refusal_of(quirky_library, folder.with_quirk("connects_at_start " + path)),
              HasSubstr("may make: socket"));
  HostedLaw one{quirky("connects " + path)};
  EXPECT_THAT(std::string{run(one.law, 0, 200).cause}, HasSubstr("may make: socket"));
  pollfd waiting{listener.number(), POLLIN};
  EXPECT_EQ(poll(&waiting, 1, 0), 0);
}

TEST_F(Library, WhoseProcessIsKilledIsLostAndNotFaulty) {
  const LawFiles files = quirky("none");
  HostedLaw killed{files};
  HostedLaw survivor{files};
  expect_same_steps(killed.law, survivor.law, 0, 50);
  kill(killed.library.process(), SIGKILL);
  for (int step = 50; step < 53; ++step) {
    const LawStep result = killed.law.step(reading(step));
    EXPECT_TRUE(result.lost);
    EXPECT_EQ(result.fault, LawFault::none);
  }
  EXPECT_FALSE(killed.law.restore(checkpoint_of(survivor.law)));
}

TEST_F(Library, WhoseProcessIsPausedForManyBudgetsIsOnlyLate) {
  const LawFiles files = quirky("none");
  HostedLaw paused{files};
  kill(paused.library.process(), SIGSTOP);
  const auto resumed = std::async(std::launch::async, [process = paused.library.process()] {
    std::this_thread::sleep_for(6 * host_options.call_budget);
    kill(process, SIGCONT);
  });
  HostedLaw twin{files};
  expect_same_steps(paused.law, twin.law, 0, 50);
}

TEST_F(Library, WhoseProcessStaysPausedIsLost) {
  HostedLibrary library{quirky("none"), {.programs = programs, .patience = 2s}};
  kill(library.process(), SIGSTOP);
  const DisconOutcome outcome = library.call({}, {});
  EXPECT_TRUE(outcome.lost);
  EXPECT_EQ(outcome.fault, LawFault::none);
}

TEST_F(Library, EndsWhenItsCallerIsKilled) {
  const LawFiles files = quirky("none");
  ASSERT_EQ(prctl(PR_SET_CHILD_SUBREAPER, 1), 0);
  const pid_t caller = fork();
  if (caller == 0) {
    setpgid(0, 0);
    const HostedLibrary library{files, host_options};
    kill(getpid(), SIGKILL);
  }
  int status = 0;
  ASSERT_EQ(waitpid(caller, &status, 0), caller);
  ASSERT_GT(waitpid(-caller, &status, 0), 0);
  EXPECT_EQ(WTERMSIG(status), SIGIO);
  prctl(PR_SET_CHILD_SUBREAPER, 0);
}

}  // namespace
}  // namespace tidal::law
