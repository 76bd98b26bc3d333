// The commissioning check, with each driver, and the program around it.
#include <fmt/format.h>
#include <netinet/in.h>
#include <poll.h>
#include <sys/stat.h>

#include <fstream>

#include "os/scratch_folder.hpp"
#include "os/system.hpp"
#include "turbine/fixtures.hpp"
#include "turbine/run/driver_process.hpp"
#include "turbine/run/stuck_file.hpp"
#include "turbine/setup/commissioning.hpp"
#include "turbine/setup/pinned_maps.hpp"

namespace tidal {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::StartsWith;
using testing::ThrowsMessage;

// Two reads, whose times are given and not measured.
CommissioningReport check(const std::string& text, Duration each_took = 1ms) {
  const TurbineMap map = parsed(text);
  const auto driver = open_driver(map);
  Commissioning commissioning{map, *driver};
  commissioning.add(driver->read(), each_took, 0s);
  commissioning.add(driver->read(), each_took, commissioning_time(map.declared.signals));
  return commissioning.finish();
}

TEST(Check, ShowsEverySignalInItsUnitAndOnlyReads) {
  Plc plc;
  const CommissioningReport report = check(plc.map());
  EXPECT_THAT(report.problems, IsEmpty());
  EXPECT_EQ(report.table, R"(KIND    NAME                        VALUE UNIT   SEEN
input   flow                         -2.1 m/s    steady
input   rotor_speed                 0.001 rad/s  steady
input   pitch                          90 deg    steady
input   torque                        -40 Nm     steady
input   power                          -2 kW     steady
input   gearbox_oil                  41.5 degC   steady
fault   leak                        clear
input   second_speed                0.001 rad/s  steady
fault   overspeed_switch           closed
input   scan_counter                    3        changing
output  pitch_demand                   90 deg
output  torque_demand                   0 Nm
output  brake                           1
output  heartbeat                       0

The slowest read took 1.0 ms.
The loop takes 41 ms, and may take 130.
)");
  EXPECT_EQ(plc.ask("requests"),
            "ff030000000b ff0400140001 ff030000000b ff0400140001 ff0300640004");
}

TEST(Check, SuggestsTheSignOrWordOrderThatFits) {
  Plc plc;
  plc.ask("set holding 3 8300 0 0 0xC000");
  EXPECT_THAT(
      check(replaced(plc.map(), "\"int16\"", "\"uint16\"")).problems,
      ElementsAre(
          "map.toml:10: flow is out of range: 63.436 m/s is not within -9 to 9 m/s; with "
          "type = \"int16\" it would be -2.1",
          AllOf(StartsWith("map.toml:31: torque is out of range"),
                HasSubstr("with word_order = \"low_first\" under [modbus] it would be 8300")),
          AllOf(HasSubstr("which no device means"),
                HasSubstr("with word_order = \"low_first\" under [modbus] it would be -2"))));
}

TEST(Check, NamesMissingAddressesAFaultAndAnOutputInTheWrongPlace) {
  Plc plc;
  plc.ask("set holding 7 8");
  plc.ask("set holding 101 40000");
  plc.ask("remove holding 103");
  EXPECT_THAT(check(replaced(plc.map(), "address = 20", "address = 30021")).problems,
              ElementsAre(AllOf(StartsWith("map.toml:42: gearbox_oil cannot be read"),
                                HasSubstr("usually table = \"input\", address = 20")),
                          "map.toml:53: leak is reported by the turbine",
                          StartsWith("map.toml:64: torque_demand is out of range"),
                          StartsWith("map.toml:7: heartbeat cannot be read back")));
}

TEST(Check, FindsAnOutputWhoseWordsAreSwappedOrMayBe) {
  Plc plc;
  plc.ask("set holding 104 0 0x42B4 0 0");
  const std::string pitch =
      replaced(plc.map(), "100\ntype = \"int16\"\nscale = 0.01", "104\ntype = \"float32\"\n#");
  EXPECT_THAT(check(pitch).problems,
              ElementsAre(HasSubstr(R"("low_first" under [modbus] it would be 90)")));
  plc.ask("set holding 104 9000 0");
  EXPECT_THAT(check(replaced(plc.map(), "100\ntype = \"int16\"", "104\ntype = \"int32\"")).problems,
              ElementsAre(HasSubstr(R"("low_first" under [modbus] it would be 90)")));

  const std::string torque = replaced(plc.map(), "101\ntype = \"uint16\"", "106\ntype = 'int32'");
  EXPECT_THAT(check(torque).problems, IsEmpty());
  plc.ask("set holding 5 0 0xC000");
  EXPECT_THAT(
      check(replaced(torque, "\"float32\"", "'float32'\nword_order = 'low_first'")).problems,
      ElementsAre(HasSubstr("torque_demand does not show its word order")));
}

TEST(Check, FindsATrippedSwitchAndSpeedsThatDiffer) {
  Plc plc;
  plc.ask("set holding 1 50");
  plc.ask("set holding 9 2650 0");
  EXPECT_THAT(check(plc.map()).problems,
              ElementsAre(StartsWith("map.toml:82: overspeed_switch reads 0, which means tripped"),
                          StartsWith("map.toml:74: second_speed is 2.65 rad/s, but rotor_speed")));
}

TEST(Check, SaysOnceThatTheDeviceIsDown) {
  const Plc plc{"--down"};
  EXPECT_THAT(check(plc.map()).problems,
              ElementsAre(StartsWith("map.toml:3: every input cannot be read: cannot connect")));
}

TEST(Check, FindsADeviceThatIsTooSlowAndACounterThatStandsStill) {
  const Plc plc;
  EXPECT_THAT(check(plc.map(), 36ms).problems, IsEmpty());
  EXPECT_THAT(check(plc.map(), 37ms).problems, ElementsAre(HasSubstr("come to over 130")));
  EXPECT_THAT(check(plc.map(), 70ms).problems, testing::Contains(HasSubstr("come to over 130")));
  EXPECT_THAT(check(plc.map(), 60ms).problems,
              testing::Contains(HasSubstr("flow would be stale: the device is too slow")));
  EXPECT_THAT(check(replaced(plc.map(), "max = 120", "max = 120\nstuck_after_ms = 4000")).problems,
              ElementsAre("map.toml:42: gearbox_oil is stuck: it did not change within 4000 ms"));
}

TEST(Check, CountsTheRequestsOfADemand) {
  Plc plc;
  plc.ask("set holding 50 0 0 0");
  const std::string apart = replaced(replaced(plc.map(), "= 103", "= 50"), "= 101", "= 52");
  EXPECT_THAT(check(apart, 18ms).problems, IsEmpty());
  EXPECT_THAT(check(apart, 20ms).problems, ElementsAre(HasSubstr("two writes of 40 ms")));
  EXPECT_THAT(check(apart, 40ms).problems, testing::Contains(HasSubstr("flow would be stale")));
  EXPECT_THAT(check(apart, 80ms).problems, testing::Contains(HasSubstr("two writes of 160 ms")));
}

TEST(Check, FindsAProgramThatDoesNotRunAndAScanCounterThatIsNotThere) {
  Plc plc;
  plc.ask("count");
  EXPECT_THAT(check(plc.map()).problems,
              ElementsAre(StartsWith("map.toml:8: the scan counter does not change")));
  plc.ask("remove holding 8");
  EXPECT_THAT(check(plc.map()).problems,
              ElementsAre(StartsWith("map.toml:8: the scan counter cannot be read")));
}

TEST(Check, PassesAScanEvery20MsButNotOneEverySecond) {
  const Plc plc;
  const TurbineMap map = parsed(plc.map());
  const auto driver = open_driver(map);
  std::vector<ChannelRead> reads = driver->read();
  const auto problems_with = [&](Duration scan) {
    Commissioning commissioning{map, *driver};
    for (Duration at{}; at <= 1s; at += map.timing.poll) {
      reads.back().value = static_cast<double>(at / scan);
      commissioning.add(reads, 1ms, at);
    }
    return commissioning.finish().problems;
  };
  EXPECT_THAT(problems_with(20ms), IsEmpty());
  EXPECT_THAT(problems_with(1s),
              ElementsAre(HasSubstr("too seldom: values would be up to 1001 ms")));
}

// The example's driver, over a folder of files.
class FilesDriver : public testing::Test {
 protected:
  FilesDriver() {
    for (const char* name : {"flow", "rotor_speed", "pitch", "torque", "leak"}) put(name, "0");
    put("second_speed", "0");
    put("overspeed_switch", "1");
    put("power", "-2000");
    put("scan_counter", "7");
  }

  void put(const char* name, const std::string& text) const {
    std::ofstream{folder / name} << text;
  }
  [[nodiscard]] std::string get(const char* name) const { return read_text_file(folder / name); }
  [[nodiscard]] std::string map(const std::string& library = "libfiles.so") const {
    const std::string example = read_text_file(TIDAL_SOURCE_DIR "/examples/driver/files.toml");
    return replaced(replaced(example, "libfiles.so", TIDAL_DRIVERS "/" + library), "/run/turbine",
                    folder.path().string());
  }
  static std::unique_ptr<Driver> in_process(const TurbineMap& map) {
    return driver_in_process(TIDAL_TURBINE, 0, std::get<DriverLibrary>(map.device),
                             map.declared.signals);
  }
  // Returns the problem. The driver waits for a pipe's other end.
  std::string read_that_hangs_for(Duration span, Driver& driver) const {
    remove(folder / "leak");
    ::mkfifo((folder / "leak").c_str(), 0600);
    const std::jthread opener{[&] {
      std::this_thread::sleep_for(span);
      const std::fstream other_end{folder / "leak"};
      remove(folder / "leak");
    }};
    driver.give_up_waiting_at(std::chrono::steady_clock::now() + 50ms);
    std::string problem = driver.read().at(0).problem;
    driver.give_up_waiting_at(WriteDeadline::max());
    return problem;
  }

  ScratchFolder folder;
};

TEST_F(FilesDriver, ReadsWritesAndEntersItsSafeState) {
  const auto driver = open_driver(parsed(map()));
  EXPECT_EQ(driver->read().at(standard_input::power).value, -2'000);
  EXPECT_EQ(driver->write(std::vector{9.25, 8300.0, 0.0}, WriteDeadline::max()), std::nullopt);
  EXPECT_EQ(get("pitch_demand") + get("torque_demand") + get("heartbeat"), "9.25\n8300\n1\n");
  EXPECT_EQ(driver->enter_safe_state(), std::nullopt);
  EXPECT_EQ(get("heartbeat"), "0\n");
  remove_all(folder.path());
  EXPECT_EQ(driver->enter_safe_state(),
            "cannot write the file heartbeat: No such file or directory");
}

TEST_F(FilesDriver, GetsNoDemandAfterItsDeadline) {
  const auto driver = open_driver(parsed(map()));
  EXPECT_TRUE(driver->write(std::vector{9.25, 8300.0, 0.0}, std::chrono::steady_clock::now()));
  EXPECT_FALSE(exists(folder / "heartbeat"));
}

TEST_F(FilesDriver, FeathersInTheSafeStateButLeavesTheTorque) {
  const auto driver = open_driver(parsed(map()));
  driver->write(std::vector{9.25, 8300.0, 0.0}, WriteDeadline::max());
  EXPECT_EQ(driver->enter_safe_state(), std::nullopt);
  EXPECT_EQ(get("pitch_demand") + get("torque_demand"), "90\n8300\n");
}

// The driver's draft is a pipe, so it waits there until the test opens the other end.
TEST_F(FilesDriver, IsEndedIfADemandExpiresInsideIt) {
  ASSERT_EQ(::mkfifo((folder / ".tidal-draft").c_str(), 0600), 0);
  const auto driver = in_process(parsed(map()));
  driver->read();
  const WriteDeadline deadline = std::chrono::steady_clock::now() + 50ms;
  std::fstream other_end;
  std::jthread opener{[&] {
    std::this_thread::sleep_until(deadline + 50ms);
    other_end.open(folder / ".tidal-draft");
  }};
  EXPECT_TRUE(driver->write(std::vector{9.25, 8300.0, 0.0}, deadline));
  opener.join();
  EXPECT_FALSE(exists(folder / "pitch_demand") || exists(folder / "heartbeat"));
  EXPECT_TRUE(eventually([&] { return !driver->enter_safe_state(); }));
}

// The driver waits for the pipe's other end. A busy machine may start it too slowly to be replaced.
TEST_F(FilesDriver, IsReplacedIfAReadHangsThatWouldKeepADemandWaiting) {
  EXPECT_TRUE(eventually([&] {
    const auto driver = in_process(parsed(map()));
    driver->read();
    std::this_thread::sleep_for(1s);
    remove(folder / "leak");
    ::mkfifo((folder / "leak").c_str(), 0600);
    const std::jthread opener{[&] {
      std::this_thread::sleep_for(500ms);
      const std::fstream other_end{folder / "leak"};
      remove(folder / "leak");
    }};
    driver->give_up_waiting_at(std::chrono::steady_clock::now() + 50ms);
    return driver->read().at(0).problem.ends_with("kept a demand waiting") &&
           !driver->write(std::vector{9.25, 8300.0, 0.0}, WriteDeadline::max());
  }));
}

// As above, but with no second's wait, and twice over.
TEST_F(FilesDriver, IsReplacedIfAReadHangsEvenJustAfterItsStart) {
  EXPECT_TRUE(eventually([&] {
    const auto driver = in_process(parsed(map()));
    const auto is_replaced = [&] {
      driver->read();
      return read_that_hangs_for(500ms, *driver).ends_with("kept a demand waiting") &&
             !driver->write(std::vector{9.25, 8300.0, 0.0}, WriteDeadline::max());
    };
    const bool is_first_replaced = is_replaced();
    return is_first_replaced && is_replaced();
  }));
}

// No deadline is near, so the process's own timer cannot end it.
TEST_F(FilesDriver, IsReplacedIfItsProcessIsPaused) {
  const auto driver = in_process(parsed(map("libpauses_in_a_write.so")));
  EXPECT_THAT(driver->write(std::vector{9.25, 8300.0, 0.0}, WriteDeadline::max()),
              testing::Optional(HasSubstr("was paused")));
  EXPECT_TRUE(eventually([&] { return driver->read().at(0).value.has_value(); }));
  EXPECT_THAT(driver->enter_safe_state(), testing::Optional(HasSubstr("was paused")));
}

// No process is replaced here, as none would be if its driver were slow to open.
TEST_F(FilesDriver, ThatHangsInAReadIsNamedByTheStopRatherThanASensor) {
  const TurbineMap files = parsed(map());
  DriverThread thread{make_driver(files), files.declared.signals, files.timing};
  int scans = 0;
  ASSERT_TRUE(eventually([&] {
    put("next_count", std::to_string(++scans));
    rename(folder / "next_count", folder / "scan_counter");
    return thread.values().channels[standard_input::power].value.has_value();
  }));
  ::mkfifo((folder / "pipe").c_str(), 0600);
  std::fstream other_end{folder / "pipe"};
  rename(folder / "pipe", folder / "leak");
  EXPECT_TRUE(eventually([&] { return thread.values().does_read_hang; }));

  SensorMonitor monitor{files.declared.signals};
  std::optional<SensorAlarm> alarm;
  EXPECT_TRUE(
      eventually([&] { return (alarm = monitor.examine(thread.values(), {}, 1ms).alarm); }));
  EXPECT_THAT(describe(alarm.value_or(SensorAlarm{}), files.declared.signals),
              HasSubstr("too slow to control the rotor: a read of the driver hangs"));
  remove(folder / "leak");
}

// The server reads nothing until the write is over. Then it must find a reset, and not the rest.
TEST_F(FilesDriver, LeavesNoPartOfAFailedDemandInItsSocket) {
  for (const char* ending : {"hang", "fail", "close"}) {
    const os::Descriptor server{::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)};
    sockaddr_in address{.sin_family = AF_INET, .sin_addr{htonl(INADDR_LOOPBACK)}};
    socklen_t size = sizeof address;
    auto* any = reinterpret_cast<sockaddr*>(&address);
    ASSERT_EQ(::bind(server.number(), any, size) | ::listen(server.number(), 1), 0);
    ::getsockname(server.number(), any, &size);
    ::setenv("TIDAL_TEST_PORT", std::to_string(ntohs(address.sin_port)).c_str(), 1);
    ::setenv("TIDAL_TEST_ENDING", ending, 1);
    const auto driver = in_process(parsed(map("libsends_in_a_write.so")));
    driver->read();
    EXPECT_TRUE(
        driver->write(std::vector{9.25, 8300.0, 0.0}, std::chrono::steady_clock::now() + 2s));

    const os::Descriptor link{::accept(server.number(), nullptr, nullptr)};
    pollfd reset{.fd = link.number()};
    EXPECT_EQ(::poll(&reset, 1, 5'000), 1) << ending;
  }
}

// `tidal-turbine check` and the check before an upgrade load the driver, and `tidal init` does not.
TEST_F(FilesDriver, ThatCannotWriteSafeValuesIsRefusedEverywhere) {
  const std::string text = map("libof_the_last_release.so");
  const auto lack = HasSubstr("lacks tidal_driver_write_safe_values");
  EXPECT_THAT(in_process(parsed(text))->write(std::vector{9.25, 8300.0, 0.0}, WriteDeadline::max()),
              testing::Optional(lack));
  EXPECT_FALSE(exists(folder / "heartbeat"));
  EXPECT_THAT([&] { make_driver(parsed(text)); }, testing::ThrowsMessage<InputError>(lack));

  create_directory(folder / "maps");
  const auto read_for_init = [&] {
    read_fitting_map(folder.path(), 0, reference_model, catalog_of(parsed(text).declared.signals));
  };
  put("maps/0.toml", text);
  EXPECT_THAT(read_for_init, testing::ThrowsMessage<InputError>(lack));
  for (const char* library : {"libfiles.so", "only_on_the_plant.so"}) {
    put("maps/0.toml", map(library));
    EXPECT_NO_THROW(read_for_init());
  }
}

TEST_F(FilesDriver, WorksTheSameInAProcessOfItsOwn) {
  put("pitch", "broken");
  const auto driver = in_process(parsed(map()));
  EXPECT_EQ(driver->read().at(standard_input::power).value, -2'000);
  EXPECT_THAT(driver->read().at(standard_input::pitch).value, testing::Optional(testing::IsNan()));
  EXPECT_EQ(driver->write(std::vector{9.25, 8300.0, 0.0}, WriteDeadline::max()), std::nullopt);
  EXPECT_TRUE(driver->write(std::vector{1.0, 2.0, 0.0}, std::chrono::steady_clock::now()));
  EXPECT_EQ(driver->enter_safe_state(), std::nullopt);
  EXPECT_EQ(get("pitch_demand") + get("torque_demand") + get("heartbeat"), "90\n8300\n0\n");
  EXPECT_THAT(in_process(parsed(map("libno_safe_state.so")))->read().at(0).problem,
              HasSubstr("lacks tidal_driver_safe_state"));
}

TEST_F(FilesDriver, ThatCrashesIsStartedAgainAndHarmsNoOther) {
  const auto other = in_process(parsed(map()));
  const auto driver = in_process(parsed(map("libcrashes_in_a_write.so")));
  const auto answers = [](Driver& one) { return one.read().at(0).value.has_value(); };
  EXPECT_TRUE(answers(*other) && answers(*driver));
  EXPECT_EQ(driver->enter_safe_state(), "the driver crashed (Aborted)");
  EXPECT_TRUE(answers(*other));
  EXPECT_TRUE(eventually([&] { return answers(*driver); }));
}

TEST_F(FilesDriver, ServesBesideMapsThatAreBrokenMissingOrForOneDevice) {
  create_directory(folder / "maps");
  put("maps/0.toml", replaced(map(), "settings", "setings"));
  put("maps/2.toml", map("absent.so"));
  put("maps/3.toml", map());
  for (const char* twin : {"maps/4.toml", "maps/5.toml"}) {
    put(twin, replaced(map(), folder.path().string(), "/run/twins"));
  }
  const SignalCatalog signals = catalog_of(parsed(map()).declared.signals);
  const std::array<TurbineId, 6> turbines{0, 1, 2, 3, 4, 5};
  const PinnedMaps pinned = pin_maps(folder.path(), turbines, one_type(reference_model, signals));
  EXPECT_TRUE(pinned.are_sound);
  const PlantMaps maps =
      read_pinned_maps(pinned.files, folder.path(), turbines, one_type(reference_model, signals));
  EXPECT_THAT(maps.sound, ElementsAre(testing::Key(3)));
  EXPECT_THAT(maps.refused.at(0), HasSubstr("setings"));
  EXPECT_THAT(maps.refused.at(4), HasSubstr("is the same device as in"));
}

TEST_F(FilesDriver, IsLoadedAsItWasPinnedWhateverIsDeployedLater) {
  const SignalCatalog signals = catalog_of(parsed(map()).declared.signals);
  const std::array<TurbineId, 1> turbines{0};
  const auto pin = [&] {
    return pin_maps(folder.path(), turbines, one_type(reference_model, signals));
  };
  EXPECT_FALSE(pin().are_sound);
  create_directory(folder / "maps");
  put("maps/0.toml", replaced(map(), TIDAL_DRIVERS "/", ""));
  EXPECT_FALSE(pin().are_sound);
  copy_file(TIDAL_DRIVERS "/libfiles.so", folder / "maps/libfiles.so");
  const PinnedMaps pinned = pin();
  EXPECT_TRUE(pinned.are_sound);

  auto in_service =
      read_pinned_maps(pinned.files, folder.path(), turbines, one_type(reference_model, signals));
  restore_pinned_libraries(pinned.files, in_service);

  put("maps/0.toml", "not a map");
  put("maps/libfiles.so", "not a library");
  auto maps =
      read_pinned_maps(pinned.files, folder.path(), turbines, one_type(reference_model, signals));
  restore_pinned_libraries(pinned.files, maps);
  EXPECT_EQ(open_driver(maps.sound.at(0))->read().at(standard_input::power).value, -2'000);
  EXPECT_EQ(in_process(in_service.sound.at(0))->read().at(standard_input::power).value, -2'000);
}

TEST_F(FilesDriver, IsLoadedAsItWasPinnedThoughNoTemporaryFileCanBeMade) {
  create_directory(folder / "maps");
  put("maps/0.toml", map());
  const SignalCatalog signals = catalog_of(parsed(map()).declared.signals);
  const std::array<TurbineId, 1> turbines{0};
  const std::string usual = std::filesystem::temp_directory_path();
  ::setenv("TMPDIR", "/proc", 1);
  const PinnedMaps pinned = pin_maps(folder.path(), turbines, one_type(reference_model, signals));
  EXPECT_THAT(pinned.warning, testing::Optional(HasSubstr("room for temporary files")));
  auto maps =
      read_pinned_maps(pinned.files, folder.path(), turbines, one_type(reference_model, signals));
  EXPECT_NO_THROW(restore_pinned_libraries(pinned.files, maps));
  ::setenv("TMPDIR", usual.c_str(), 1);
  EXPECT_EQ(in_process(maps.sound.at(0))->read().at(standard_input::power).value, -2'000);
}

TEST_F(FilesDriver, FindsWhatLayBesideItThoughNoTemporaryFileCanBeMade) {
  create_directory(folder / "maps");
  put("maps/0.toml", replaced(map(), TIDAL_DRIVERS "/", ""));
  for (const char* file : {"maps/libfiles.so", "maps/libvendor.so.1"}) put(file, "code");
  const PinnedMaps pinned =
      pin_maps(folder.path(), std::array<TurbineId, 1>{},
               one_type(reference_model, catalog_of(parsed(map()).declared.signals)));
  PlantMaps maps{{{0, parse_turbine_map(pinned.files.begin()->second, folder / "maps/0.toml")}}};
  const std::string usual = std::filesystem::temp_directory_path();
  ::setenv("TMPDIR", "/proc", 1);
  restore_pinned_libraries(pinned.files, maps);
  ::setenv("TMPDIR", usual.c_str(), 1);
  const std::filesystem::path loaded = std::get<DriverLibrary>(maps.sound.at(0).device).path;
  EXPECT_TRUE(exists(loaded.parent_path() / "libvendor.so.1"));
}

TEST_F(FilesDriver, FindsWhatLayBesideItThoughItsServiceBeganWithNoRoomForTemporaryFiles) {
  create_directory(folder / "run");
  create_directory(folder / "maps");
  put("maps/0.toml", map());
  put("maps/libvendor.so.1", "code");
  const std::string usual = std::filesystem::temp_directory_path();
  ::setenv("TMPDIR", "/proc", 1);
  ::setenv("RUNTIME_DIRECTORY", (folder / "run").c_str(), 1);
  const PinnedMaps pinned =
      pin_maps(folder.path(), std::array<TurbineId, 1>{},
               one_type(reference_model, catalog_of(parsed(map()).declared.signals)));
  ::unsetenv("RUNTIME_DIRECTORY");
  ::setenv("TMPDIR", usual.c_str(), 1);
  const std::filesystem::path copy = pinned.files.at(folder / "maps/libvendor.so.1");
  EXPECT_TRUE(exists(copy.parent_path() / "../maps/0.toml"));
}

TEST_F(FilesDriver, FindsWhatLayAroundItWhenItIsLoadedAsItWasPinned) {
  create_directory(folder / "maps");
  put("maps/0.toml", replaced(map(), TIDAL_DRIVERS "/", ""));
  for (const char* file : {"maps/libfiles.so", "maps/libvendor.so.1", "licence"}) put(file, "old");
  const PinnedMaps pinned =
      pin_maps(folder.path(), std::array<TurbineId, 1>{},
               one_type(reference_model, catalog_of(parsed(map()).declared.signals)));
  put("maps/libvendor.so.1", "new");
  put("maps/libfiles.so", "new");
  PlantMaps maps{{{0, parse_turbine_map(pinned.files.begin()->second, folder / "maps/0.toml")}}};
  restore_pinned_libraries(pinned.files, maps);

  const auto word_in = [](const std::filesystem::path& file) {
    std::string word;
    std::ifstream{file} >> word;
    return word;
  };
  const std::filesystem::path loaded = std::get<DriverLibrary>(maps.sound.at(0).device).path;
  for (const char* file : {"libfiles.so", "libvendor.so.1", "../licence"}) {
    EXPECT_EQ(word_in(loaded.parent_path() / file), "old") << file;
  }
  EXPECT_EQ(word_in(folder / "maps/libvendor.so.1"), "new");
}

TEST_F(FilesDriver, NeverChangesAFileThatTheDeviceIsReading) {
  const auto driver = open_driver(parsed(map()));
  driver->write(std::vector{9.25, 8300.0, 0.0}, WriteDeadline::max());
  std::ifstream opened{folder / "pitch_demand"};
  driver->write(std::vector{10.0, 8300.0, 0.0}, WriteDeadline::max());
  std::string line;
  std::getline(opened, line);
  EXPECT_EQ(line, "9.25");
}

TEST_F(FilesDriver, IsCheckedWithoutAWrite) {
  put("pitch", "broken");
  remove(folder / "leak");
  EXPECT_THAT(check(map()).problems,
              ElementsAre("map.toml:3: pitch is invalid, or not a number",
                          "map.toml:20: leak cannot be read: the driver gave no value",
                          StartsWith("map.toml:3: the scan counter does not change")));
  EXPECT_FALSE(exists(folder / "heartbeat") || exists(folder / "pitch_demand"));
}

TEST_F(FilesDriver, MayLeaveOutAnInputInACheckUntilItIsStale) {
  const TurbineMap slow = parsed(map() + "[[input]]\nname = 'power'\nupdate_ms = 1000");
  const auto driver = open_driver(slow);
  const std::vector<ChannelRead> whole = driver->read();
  remove(folder / "power");
  const std::vector<ChannelRead> without = driver->read();
  const auto problems_with = [&](Duration between) {
    Commissioning commissioning{slow, *driver};
    for (Duration at{}; at <= 5s; at += 10ms) {
      std::vector<ChannelRead> reads = at % between == 500ms ? whole : without;
      reads.back().value = in_ms(at);
      commissioning.add(reads, 1ms, at);
    }
    return commissioning.finish().problems;
  };
  EXPECT_THAT(problems_with(1s), IsEmpty());
  EXPECT_THAT(problems_with(4s), ElementsAre(HasSubstr("power would be stale")));
}

TEST_F(FilesDriver, MayLeaveOutAnInputInServiceUntilItIsStale) {
  for (const bool goes_stale : {false, true}) {
    put("power", "-2000");
    const TurbineMap files = parsed(map());
    SignalSet signals = files.declared.signals;
    for (InputSignal& input : signals.inputs) input.stale_after = 1h;
    if (goes_stale) signals.inputs[standard_input::power].stale_after = 100ms;
    DriverThread thread{make_driver(files), signals, files.timing};
    const auto shows = [&](std::size_t input, double value) {
      return thread.values().channels[input].value == value;
    };
    int scans = 0;
    EXPECT_TRUE(eventually([&] {
      put("next_count", std::to_string(++scans));
      rename(folder / "next_count", folder / "scan_counter");
      return shows(standard_input::power, -2'000);
    }));
    remove(folder / "power");
    for (const int flow_m_s : {1, 2}) {
      put("flow", std::to_string(flow_m_s));
      EXPECT_TRUE(eventually([&] { return shows(standard_input::flow, flow_m_s); }));
    }
    EXPECT_TRUE(eventually([&] { return thread.problem().starts_with("power") == goes_stale; }));
  }
}

TEST(AStuckFile, KeepsEachInputByItsNameUntilItMoves) {
  const ScratchFolder folder;
  SignalSet signals = standard_signals(reference_model);
  signals.inputs.push_back({{"oil"}});
  StuckValues stuck;
  stuck[standard_input::power] = -2'000;
  stuck[standard_input::count] = 3'700'000;
  StuckFile(folder.path(), 4, signals).keep(stuck);
  EXPECT_EQ(StuckFile(folder.path(), 5, signals).read(), StuckValues{});

  signals.inputs.insert(signals.inputs.end() - 1, InputSignal{{"new"}});
  std::swap(stuck[standard_input::count], stuck[standard_input::count + 1]);
  StuckFile file{folder.path(), 4, signals};
  EXPECT_EQ(file.read(), stuck);
  file.keep({});
  EXPECT_EQ(StuckFile(folder.path(), 4, signals).read(), StuckValues{});
}

TEST_F(FilesDriver, GivesNoValueUntilItsScanCounterHasChanged) {
  const TurbineMap files = parsed(map());
  DriverThread thread{make_driver(files), files.declared.signals, files.timing};
  const auto power = [&] { return thread.values().channels[standard_input::power].value; };
  EXPECT_TRUE(eventually([&] { return thread.problem().ends_with("scan counter is still 7"); }));
  EXPECT_EQ(power(), std::nullopt);
  put("scan_counter", "8");
  EXPECT_TRUE(eventually([&] { return power() == -2'000; }));
}

TEST_F(FilesDriver, ReportsInServiceThatItCannotOpenItsDevice) {
  const auto driver = make_driver(parsed(replaced(map(), "settings", "#")));
  EXPECT_THAT(driver->read().at(0).problem, HasSubstr("give the device's folder"));
  EXPECT_NE(driver->enter_safe_state(), std::nullopt);
}

TEST_F(FilesDriver, IsRefusedWithTheReason) {
  EXPECT_THAT([&] { check(map("absent.so")); },
              ThrowsMessage<InputError>(StartsWith("map.toml:4: `library.path` cannot be loaded")));
  EXPECT_THAT([&] { check(map("libno_safe_state.so")); },
              ThrowsMessage<InputError>(HasSubstr("lacks tidal_driver_safe_state")));
  EXPECT_THAT([&] { check(replaced(map(), "settings", "#")); },
              ThrowsMessage<std::runtime_error>(HasSubstr("give the device's folder")));
}

// The exit status, and then all that was printed.
std::string run_program(std::vector<std::string> words) {
  words.insert(words.begin(), TIDAL_TURBINE);
  TalkingChild program{words};
  const std::string output = program.read_until('\0');
  return std::to_string(program.finish()) + " " + output;
}

TEST(TurbineProgram, NamesItsDriversAndSaysHowToRun) {
  EXPECT_THAT(run_program({"--help"}), AllOf(StartsWith("0 "), HasSubstr("Modbus TCP"),
                                             HasSubstr("library"), HasSubstr("tidal host")));
  EXPECT_THAT(run_program({"run", "map.toml"}),
              AllOf(StartsWith("2 "), HasSubstr("tidal host --plant")));
}

TEST(TurbineProgram, ExitsByWhatTheCheckFound) {
  Plc plc;
  const ScratchFolder folder;
  const auto run_check = [&](const std::string& text) {
    std::ofstream{folder / "map.toml"} << text;
    return run_program({"check", folder / "map.toml"});
  };
  // This measures real reads, so no value may count as stale however busy the machine is.
  std::string patient = plc.map();
  for (const std::string name :
       {"flow", "rotor_speed", "pitch", "torque", "power", "gearbox_oil", "leak"}) {
    const std::string quoted = fmt::format("\"{}\"", name);
    patient = replaced(patient, quoted, fmt::format("{}\nstale_after_ms = 60000", quoted));
  }
  for (const std::string table : {"[second_speed]", "[overspeed_switch]"}) {
    patient = replaced(patient, table, fmt::format("{}\nstale_after_ms = 60000", table));
  }
  EXPECT_THAT(run_check("\xEF\xBB\xBF" + patient),
              AllOf(StartsWith("0 KIND"), HasSubstr("41.5 degC"), HasSubstr("No problem found")));
  plc.ask("set holding 7 8");
  EXPECT_THAT(run_check(patient), AllOf(StartsWith("1 "), HasSubstr("1 problem found")));
  EXPECT_THAT(plc.ask("requests"), testing::MatchesRegex("(ff0[34][0-9a-f]{8} ?)+"));
  EXPECT_THAT(run_check("[modbus"), AllOf(StartsWith("2 "), HasSubstr("map.toml:1: not valid")));
}

}  // namespace
}  // namespace tidal
