#include <fmt/format.h>

#include <cstdlib>
#include <mutex>

#include "turbine/fixtures.hpp"
#include "turbine/run/device_turbine.hpp"

namespace {
thread_local std::size_t allocations = 0;
}

// The sanitizers bring their own allocator, and a hook for counting.
#ifdef __clang__
#if __has_feature(address_sanitizer)
#define HAS_ALLOCATION_HOOK
#endif
#endif
// NOLINTBEGIN
#ifdef HAS_ALLOCATION_HOOK
extern "C" void __sanitizer_malloc_hook(const volatile void*, std::size_t) { ++allocations; }
#else
[[gnu::noinline]] void* operator new(std::size_t size) {
  ++allocations;
  return std::malloc(size);
}
[[gnu::noinline]] void operator delete(void* memory) noexcept { std::free(memory); }
[[gnu::noinline]] void operator delete(void* memory, std::size_t) noexcept { std::free(memory); }
#endif
// NOLINTEND

namespace tidal {
namespace {

using std::chrono::steady_clock;

// A device whose reads wait while it hangs, and which lists what was written to it.
struct ScriptedDevice {
  std::atomic<bool> hangs = false;
  std::atomic<bool> is_hanging = false;
  bool needs_two_requests = false;  // of which the first gives one channel
  std::atomic<int> reads = 0;
  std::atomic<int> refusals = 0;
  std::mutex mutex;
  std::string log;

  DeviceProblem note(const std::string& call) {
    const std::scoped_lock lock{mutex};
    log += call + ";";
    return refusals-- > 0 ? DeviceProblem{"refused"} : std::nullopt;
  }
  std::string written() {
    const std::scoped_lock lock{mutex};
    return log;
  }
  bool is_polled_again() {
    const int before = reads;
    return eventually([&] { return reads > before + 3; });
  }
  bool hang() {
    hangs = true;
    return eventually([&] { return is_hanging.load(); });
  }
};

class ScriptedDriver final : public Driver {
 public:
  explicit ScriptedDriver(ScriptedDevice& device) : device_(device) {}

  std::vector<ChannelRead> read() override {
    if (device_.needs_two_requests) between_requests_();
    while (device_.hangs) {
      device_.is_hanging = true;
      std::this_thread::sleep_for(1ms);
    }
    return {standard_input::count + 3, ChannelRead{++device_.reads}};
  }
  void between_requests(const std::function<void()>& work) override { between_requests_ = work; }
  [[nodiscard]] std::vector<ChannelRead> read_so_far() const override {
    return {ChannelRead{device_.reads + 1}};
  }
  DeviceProblem write(std::span<const double> outputs, WriteDeadline /*deadline*/) override {
    return device_.note(fmt::format("{:g}", fmt::join(outputs, " ")));
  }
  DeviceProblem enter_safe_state() override { return device_.note("safe"); }

 private:
  ScriptedDevice& device_;
  std::function<void()> between_requests_;
};

std::unique_ptr<DriverThread> start(ScriptedDevice& device, Duration demand_lifetime = 1h) {
  return std::make_unique<DriverThread>(std::make_unique<ScriptedDriver>(device),
                                        standard_signals(reference_model),
                                        PollTiming{1ms, demand_lifetime});
}

TEST(ScanWatch, TakesOnlyAChangeOfAValidCountForLife) {
  ScanWatch scans;
  Duration at{};
  for (const auto count :
       std::vector<std::optional<double>>{65'535, {}, 65'535, NAN, NAN, 65'535}) {
    scans.observe(count, at += 10ms);
    EXPECT_FALSE(scans.has_changed());
  }
  EXPECT_EQ(scans.unchanged_for(), 50ms);
  scans.observe(0, at + 10ms);
  EXPECT_TRUE(scans.has_changed());
  EXPECT_EQ(scans.unchanged_for(), 0ms);
}

TEST(DriverThread, WritesNothingUnlessThereWasADemand) {
  ScriptedDevice device;
  auto thread = start(device, 1ms);
  EXPECT_TRUE(device.is_polled_again());
  thread.reset();
  EXPECT_EQ(device.written(), "");
}

TEST(DriverThread, WritesADemandOnceWithinItsRangeAndEndsInTheSafeState) {
  ScriptedDevice device;
  auto thread = start(device);
  thread->demand({9'250, -5, 7});
  EXPECT_TRUE(device.is_polled_again());
  thread.reset();
  EXPECT_EQ(device.written(), "9.25 0 1;safe;");
}

TEST(DriverThread, RepeatsARefusedDemandAndSaysSoMeanwhile) {
  ScriptedDevice device;
  device.refusals = INT32_MAX;
  const auto thread = start(device);
  thread->demand({});
  EXPECT_TRUE(eventually([&] { return thread->values().write_failed; }));
  EXPECT_EQ(thread->problem(), "refused");
  device.refusals = 0;
  EXPECT_TRUE(eventually([&] { return !thread->values().write_failed; }));
  EXPECT_EQ(thread->problem(), "");
}

TEST(DriverThread, WritesTheSafeStateAndNotADemandThatWaitedTooLong) {
  ScriptedDevice device;
  device.refusals = 2;
  auto thread = start(device, 5ms);
  EXPECT_TRUE(device.hang());
  thread->demand({1'000});
  std::this_thread::sleep_for(6ms);
  device.hangs = false;
  EXPECT_TRUE(device.is_polled_again());
  EXPECT_TRUE(device.is_polled_again());
  thread.reset();
  EXPECT_EQ(device.written(), "safe;safe;safe;");
}

TEST(DriverThread, WritesTheSafeStateAgainOnceTheDeviceIsBack) {
  Plc plc;
  const TurbineMap map = parsed(plc.map());
  DriverThread thread{open_driver(map), map.declared.signals, map.timing};
  plc.ask("set holding 100 0");
  thread.let_go();
  for (const char* outage : {"next drop", "next drop drop drop drop"}) {
    EXPECT_TRUE(eventually([&] { return plc.ask("get holding 100 1") == "9000"; }));
    plc.ask("set holding 100 0");
    plc.ask(outage);
  }
  EXPECT_TRUE(eventually([&] { return plc.ask("get holding 100 1") == "9000"; }));
}

TEST(DriverThread, SaysSoIfASlowReadHasStarvedTheWatchdog) {
  ScriptedDevice device;
  const auto thread = start(device, 100ms);
  EXPECT_TRUE(eventually([&] {
    device.hangs = true;
    std::this_thread::sleep_for(110ms);
    thread->demand({});
    device.hangs = false;
    std::this_thread::sleep_for(20ms);
    return thread->values().write_failed && thread->problem().ends_with("over 100 ms apart");
  }));
}

TEST(DriverThread, ALostReplyToAReadKeepsNoDemandWaiting) {
  Plc plc;
  plc.ask("next late");
  const TurbineMap map = parsed(replaced(plc.map(), "60000", "3000"));
  DriverThread thread{open_driver(map), map.declared.signals, map.timing};
  EXPECT_TRUE(eventually([&] { return plc.ask("pending") == "0"; }));
  for (int cycle = 0; cycle < 100; ++cycle, std::this_thread::sleep_for(10ms)) thread.demand({});
  EXPECT_NE(plc.ask("get holding 103 1"), "0");
}

TEST(DriverThread, AHungDeviceHoldsUpNeitherTheCycleNorAnotherTurbine) {
  ScriptedDevice hung;
  ScriptedDevice other;
  const auto hung_thread = start(hung);
  const auto other_thread = start(other);
  SensorMonitor monitor{standard_signals(reference_model)};
  EXPECT_TRUE(hung.is_polled_again() && hung.hang());
  const auto since = steady_clock::now();

  const std::size_t before = allocations;
  for (std::int32_t cycle = 1; cycle <= 1'000; ++cycle) {
    hung_thread->demand({cycle});
    monitor.examine(hung_thread->values(), {}, 10ms);
    hung_thread->problem();
  }
  EXPECT_EQ(allocations, before);
  EXPECT_TRUE(other.is_polled_again());
  EXPECT_GT(other_thread->values().channels[0].value, 0);
  const Duration hung_for = steady_clock::now() - since;
  EXPECT_GE(hung_thread->values().channels[0].age, hung_for);

  hung.hangs = false;
  EXPECT_TRUE(hung.is_polled_again());
  EXPECT_EQ(hung.written(), "1 0 0;");
  standard_signals(reference_model);
  EXPECT_GT(allocations, before) << "allocations are not being counted";
}

TEST(DriverThread, FollowsAPlcThroughSlowRepliesDropsAndExceptions) {
  Plc plc;
  const TurbineMap map = parsed(plc.map());
  {
    DriverThread thread{open_driver(map), map.declared.signals, {1ms, 1h}};
    plc.ask("delay 3");
    for (int round = 1; round <= 4; ++round) {
      plc.ask("next drop 6 cut well wrong_id 4 pieces");
      plc.ask(fmt::format("set holding 3 0 {}", round));
      thread.demand({round * 1'000, round, 0});
      EXPECT_TRUE(eventually([&] {
        return thread.values().channels[standard_input::torque].value == round &&
               plc.ask("get holding 100 2") == fmt::format("{}00 {}", round, round);
      }));
    }
    plc.ask("remove holding 2");
    EXPECT_TRUE(eventually([&] { return thread.problem().starts_with("pitch: the device"); }));
    EXPECT_TRUE(eventually([&] { return plc.ask("pending") == "0"; }));
  }
  EXPECT_EQ(plc.ask("get holding 100 4"), "9000 4 0 0");
}

TEST(BackOff, SparesOnlyACallThatIsSlowToFailAndHasStoppedItsTurbine) {
  const BackOff::Instant start{1h};
  BackOff call{200ms};
  EXPECT_EQ(call.on_failure(start, start + 100ms), std::nullopt);
  EXPECT_EQ(call.on_failure(start + 100ms, start + 200ms), start + 1'400ms);
  EXPECT_EQ(call.on_failure(start + 2s, start + 2'001ms), std::nullopt);
  EXPECT_EQ(call.on_failure(start + 3s, start + 9s), start + 11s);
  call.reset();
  EXPECT_EQ(call.on_failure(start + 10s, start + 10'100ms), std::nullopt);
}

// Without pauses there would be 37 requests in three seconds. A stall only makes them fewer.
TEST(DriverThread, SeldomAsksSilentUnitsBehindOneGatewayAndGivesThemTheSafeStateOnceTheyAreBack) {
  Plc gateway;
  std::vector<std::unique_ptr<DriverThread>> units;
  for (const char* unit : {"1", "2", "3"}) {
    const TurbineMap map = parsed(
        replaced(gateway.map(), "timeout_ms", fmt::format("unit_id = {}\ntimeout_ms", unit)));
    units.push_back(
        std::make_unique<DriverThread>(make_driver(map), map.declared.signals, map.timing));
    ASSERT_TRUE(eventually([&] { return units.back()->values().channels[0].value.has_value(); }));
  }
  gateway.ask("silent 1 2 3");
  for (const auto& unit : units) unit->let_go();
  std::this_thread::sleep_for(2s);
  const auto began = steady_clock::now();
  gateway.ask("requests");
  std::this_thread::sleep_for(3s);
  const std::string requests = gateway.ask("requests");
  EXPECT_LE(std::ranges::count(requests, ' '), (steady_clock::now() - began) / 500ms) << requests;

  gateway.ask("set holding 100 0 0 0 5");
  gateway.ask("silent");
  for (const auto& unit : units) EXPECT_TRUE(eventually([&] { return unit->problem().empty(); }));
  EXPECT_EQ(gateway.ask("get holding 100 4"), "9000 0 0 0");
}

TEST(DriverThread, PublishesEachRequestsValuesBeforeThePollEnds) {
  ScriptedDevice device;
  device.needs_two_requests = true;
  DriverThread thread{
      std::make_unique<ScriptedDriver>(device), standard_signals(reference_model), {}};
  EXPECT_TRUE(device.is_polled_again() && device.hang());
  EXPECT_EQ(thread.values().channels[0].value, device.reads + 1);
  EXPECT_EQ(thread.values().channels[1].value, device.reads.load());
  device.hangs = false;
}

TEST(DeviceTurbine, WaitsForItsDeviceButNotForEver) {
  ScriptedDevice device;
  device.hangs = true;
  const auto thread = start(device);
  TripleBuffer<DeviceReport> reports;
  const ProofOrders orders;
  const SignalSet signals = standard_signals(reference_model);
  EXPECT_TRUE(DeviceTurbine(signals, *thread, 0ms, reports, orders).is_ready());
  DeviceTurbine patient{signals, *thread, 1h, reports, orders};
  EXPECT_FALSE(patient.is_ready());
  device.hangs = false;
  EXPECT_TRUE(eventually([&] { return patient.is_ready(); }));
}

class ATurbineBehindAPlc : public testing::Test {
 protected:
  static SignalSet never_stale(SignalSet set) {
    for (InputSignal& input : set.inputs) input.stale_after = 1h;
    set.faults[0].stale_after = set.second_speed.stale_after = 1h;
    set.overspeed_switch.stale_after = 1h;
    return set;
  }

  void start_turbine() {
    thread = std::make_unique<DriverThread>(make_driver(map), signals, map.timing);
    turbine = std::make_unique<DeviceTurbine>(signals, *thread, 1h, reports, orders);
    EXPECT_TRUE(eventually([&] { return turbine->is_ready(); }));
  }

  void show_speed(const std::string& mrad_s) {
    for (const char* address : {"1 ", "9 "}) plc.ask("set holding " + (address + mrad_s));
  }

  std::string heartbeat_after_a_wake(const Demand& demand) {
    const std::size_t before = allocations;
    turbine->advance(10ms, demand);
    turbine->read_sensors();
    EXPECT_EQ(allocations, before);
    std::this_thread::sleep_for(1ms);
    return plc.ask("get holding 103 1");
  }

  Plc plc;
  const TurbineMap map = parsed(plc.map());
  SignalSet signals = never_stale(map.declared.signals);
  TripleBuffer<DeviceReport> reports;
  ProofOrders orders{.is_tested = true};
  std::unique_ptr<DriverThread> thread;
  std::unique_ptr<DeviceTurbine> turbine;
};

TEST_F(ATurbineBehindAPlc, LeavesTheStopToItOnceTheSpeedIsBad) {
  start_turbine();
  EXPECT_TRUE(eventually([&] { return heartbeat_after_a_wake({}) != "0"; }));
  plc.ask("set holding 1 30000");
  EXPECT_TRUE(
      eventually([&] { return heartbeat_after_a_wake({}) == "0" && reports.newest().alarm; }));
  EXPECT_EQ(reports.newest().alarm,
            (SensorAlarm{SensorRule::out_of_range, standard_input::rotor_speed, 30'000'000}));
}

TEST_F(ATurbineBehindAPlc, IsTurnedForATestOnlyWhileThatIsPermittedAndSupervised) {
  orders.is_tested = false;
  start_turbine();
  for (const ProofFailure failure : {ProofFailure::unsupervised, ProofFailure::withheld}) {
    turbine->permit_test({.may_turn = true, .is_saved = true});
    orders.supervised_until = steady_clock::now() + 1h;
    ++orders.tests_asked_for;
    EXPECT_TRUE(eventually([&] { return heartbeat_after_a_wake({}) != "0"; }));
    if (failure == ProofFailure::withheld) turbine->permit_test({.is_saved = true});
    if (failure == ProofFailure::unsupervised) orders.supervised_until = steady_clock::now();
    EXPECT_TRUE(eventually([&] {
      return heartbeat_after_a_wake({}) == "0" && reports.newest().test.failure == failure;
    }));
  }
}

TEST_F(ATurbineBehindAPlc, StopsIfItsRepliesStayTooSlowForTheLoop) {
  plc.ask("delay 25");
  start_turbine();
  EXPECT_TRUE(eventually([&] {
    turbine->advance(100ms, {});
    std::this_thread::sleep_for(1ms);
    return reports.newest().alarm.has_value();
  }));
  const SensorAlarm alarm = reports.newest().alarm.value_or(SensorAlarm{});
  EXPECT_EQ(alarm.rule, SensorRule::slow);
  EXPECT_GT(alarm.counts, 130);
}

TEST_F(ATurbineBehindAPlc, GetsItsSafeValuesThoughItIsNeverDriven) {
  plc.ask("set holding 7 8");
  plc.ask("set holding 100 0");
  start_turbine();
  EXPECT_TRUE(eventually(
      [&] { return heartbeat_after_a_wake({}) == "0" && plc.ask("get holding 100 1") == "9000"; }));
}

TEST_F(ATurbineBehindAPlc, GivesAReceiptOnlyOnceItHasTakenAWriteEvenIfItIsLeftAlone) {
  for (const std::string speed : {"0", "1200"}) {
    show_speed(speed);
    plc.ask("remove holding 103");
    start_turbine();
    turbine->advance(10ms, {});
    turbine->ask_for_receipt();
    EXPECT_FALSE(turbine->has_receipt());
    EXPECT_TRUE(eventually([&] { return thread->values().write_failed; }));
    EXPECT_FALSE(turbine->has_receipt());
    plc.ask("set holding 103 0");
    EXPECT_TRUE(eventually([&] { return turbine->has_receipt(); }));
  }
}

// It has taken no demand yet, so there is no block to fall back on.
TEST_F(ATurbineBehindAPlc, IsParkedByDemandsAndGivesAReceiptThoughItRefusesEverySafeState) {
  plc.ask("blocks");
  plc.ask("write_only");
  plc.ask("set holding 1 30000");
  signals.inputs[standard_input::rotor_speed].stale_after = 1s;
  start_turbine();
  const auto alarm_after_a_wake = [&] {
    heartbeat_after_a_wake({});
    return reports.newest().alarm;
  };
  EXPECT_TRUE(eventually([&] { return alarm_after_a_wake() && thread->values().write_failed; }));
  for (int wake = 0; wake < 200; ++wake) alarm_after_a_wake();
  plc.ask("set holding 1 0");
  EXPECT_TRUE(eventually([&] { return !alarm_after_a_wake(); }));
  turbine->ask_for_receipt();
  EXPECT_TRUE(eventually([&] { return alarm_after_a_wake(), turbine->has_receipt(); }));
  EXPECT_EQ(plc.ask("get holding 100 3"), "9000 0 1");
}

TEST_F(ATurbineBehindAPlc, GivesNoReceiptWhileItsProgramIsFrozen) {
  start_turbine();
  plc.ask("count");
  plc.ask("set holding 103 7");
  turbine->ask_for_receipt();
  EXPECT_TRUE(eventually([&] { return plc.ask("get holding 103 1") == "0"; }));
  plc.ask("set holding 3 0 5");
  EXPECT_TRUE(
      eventually([&] { return thread->values().channels[standard_input::torque].value == 5; }));
  EXPECT_FALSE(turbine->has_receipt());
  plc.ask("count 8");
  EXPECT_TRUE(eventually([&] { return turbine->has_receipt(); }));
}

TEST_F(ATurbineBehindAPlc, IsNotWrittenToForAReceiptUntilItsProgramHasRun) {
  plc.ask("count");
  plc.ask("set holding 103 7");
  thread = std::make_unique<DriverThread>(make_driver(map), map.declared.signals, map.timing);
  thread->let_go();
  EXPECT_TRUE(eventually([&] { return thread->problem().starts_with("the device answers, but"); }));
  EXPECT_FALSE(thread->has_taken(thread->last_demand()));
  thread.reset();
  EXPECT_EQ(plc.ask("get holding 103 1"), "7");
}

TEST_F(ATurbineBehindAPlc, StopsUnderTheDefaultRulesWhenItsProgramFreezesThoughItStillAnswers) {
  signals = map.declared.signals;
  plc.ask("set holding 1 1204 900 0 8300 0x43FA");
  show_speed("1204");
  const Demand running{9, 8'300, false};
  start_turbine();
  const auto runs = [&] {
    return heartbeat_after_a_wake(running) != "0" && !reports.newest().alarm;
  };
  EXPECT_TRUE(eventually(runs));
  plc.ask("count");
  EXPECT_TRUE(eventually([&] {
    return heartbeat_after_a_wake(running) == "0" && reports.newest().alarm &&
           thread->values().channels[standard_input::rotor_speed].age > 500ms &&
           thread->problem().starts_with("the device answers, but its program does not run");
  }));
  EXPECT_EQ(reports.newest().alarm.value_or(SensorAlarm{SensorRule::none}).rule, SensorRule::stale);
  plc.ask("count 8");
  EXPECT_TRUE(eventually(runs));
}

TEST_F(ATurbineBehindAPlc, DoesNotTakeTheTorqueThatItKeepsInItsOwnStopForStuck) {
  plc.ask("set holding 1 500 9000 0 8300 0x4350");
  show_speed("500");
  start_turbine();
  for (int wake = 0; wake < 150; ++wake) EXPECT_EQ(heartbeat_after_a_wake({90, 0, false}), "0");
  EXPECT_EQ(reports.newest().alarm, std::nullopt);
}

TEST_F(ATurbineBehindAPlc, DoesNotTakeWhatChangedDuringAPauseForAJump) {
  show_speed("1200");
  start_turbine();
  heartbeat_after_a_wake({});
  show_speed("600");
  std::this_thread::sleep_for(2 * map.timing.demand_lifetime);
  EXPECT_TRUE(eventually([&] { return thread->values().channels[1].value < 1.0; }));
  EXPECT_FALSE(turbine->read_sensors().is_suspect(standard_input::rotor_speed));
}

TEST(TripleBuffer, NeverGivesATornOrAnOlderValue) {
  constexpr int last = 100'000;
  TripleBuffer<std::array<int, 64>> buffer;
  const std::jthread writer{[&] {
    std::array<int, 64> value{};
    for (int number = 1; number <= last; ++number) {
      value.fill(number);
      buffer.put(value);
    }
  }};
  for (int seen = 0; seen < last; std::this_thread::yield()) {
    const auto& value = buffer.newest();
    ASSERT_GE(value[0], seen);
    seen = value[0];
    ASSERT_EQ(std::count(value.begin(), value.end(), seen), 64);
  }
}

}  // namespace
}  // namespace tidal
