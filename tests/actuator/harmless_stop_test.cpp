// Which stops the turbine lets its unit end, and what a signal's class and thresholds do.
#include "actuator/actuator_fixture.hpp"
#include "core/sensors/instruments.hpp"

namespace tidal {
namespace {

const SensorAlarm mild{.rule = SensorRule::stale, .channel = 5, .stop_class = StopClass::stop};
const SensorAlarm strict{.rule = SensorRule::stale, .channel = 6};

class AHarmlessStop : public ActuatorTest {
 protected:
  static constexpr Timing timing{.ride_through = 0ns, .restart = RestartRules{}};

  AHarmlessStop() : ActuatorTest(timing) {}

  void flash(const SensorAlarm& alarm) {
    actuator.check_sensors(alarm, cycle, log);
    next_cycle();
    actuator.check_sensors(std::nullopt, cycle, log);
  }
  [[nodiscard]] Command grant() const {
    Command granting = command();
    granting.restart = {latch().since, true};
    return granting;
  }
  void begin_running() {
    boot(timing);
    serve();
  }

  using Events = std::map<std::string, std::function<void()>>;
  const Events harmless{{"lost control", [this] { lose_majority(); }},
                        {"a mild alarm", [this] { flash(mild); }}};
  const Events harmful{
      {"a strict alarm", [this] { flash(strict); }},
      {"an overspeed", [this] { actuator.check_overspeed(too_fast_rad_s, cycle, log); }},
      {"the law's trip", [this] {
         Command tripping = command();
         tripping.actuation.trip = Trip::faulty_law;
         serve(tripping);
       }}};
};

TEST_F(AHarmlessStop, EndsOnTheUnitsGrantOfItsOwnName) {
  for (const auto& [first_name, first] : harmless) {
    for (const auto& [second_name, second] : harmless) {
      SCOPED_TRACE(testing::Message() << first_name << ", then " << second_name);
      begin_running();
      first();
      second();
      Command other = grant();
      other.restart.stop = other.restart.stop - 1;
      EXPECT_EQ(serve(other), Verdict::latched);
      EXPECT_EQ(serve(grant()), Verdict::accepted);
    }
  }
}

TEST_F(AHarmlessStop, KeepsTheStrictestClassInAnyOrder) {
  for (const auto& [mild_name, mild_event] : harmless) {
    for (const auto& [name, event] : harmful) {
      for (const bool is_mild_first : {false, true}) {
        SCOPED_TRACE(testing::Message() << mild_name << ", " << name << ", " << is_mild_first);
        begin_running();
        if (is_mild_first) mild_event();
        event();
        const Latch tripped = latch();
        flash(mild);
        mild_event();
        EXPECT_EQ(serve(grant()), Verdict::latched);
        EXPECT_EQ(latch(), tripped);
      }
    }
  }
}

TEST_F(AHarmlessStop, NeedsAPersonForGoodAfterARefusalAColdStartOrARestartOfThePlant) {
  const auto serve_with = [this](auto change) {
    Command sent = command();
    change(sent);
    serve(sent);
  };
  const Events events{
      {"a refusal", [&] { serve_with([&](Command& it) { it.restart = {latch().since}; }); }},
      {"a cold start", [&] { serve_with([](Command& it) { it.generation = Cycle{99}; }); }},
      {"a refuted run", [&] { serve_with([](Command& it) { it.turbine_run = refuted_run; }); }},
      {"a restart of the plant", [&] { boot(timing, latch()); }}};
  for (const auto& [cause_name, cause] : harmless) {
    for (const auto& [name, event] : events) {
      SCOPED_TRACE(testing::Message() << cause_name << ", then " << name);
      begin_running();
      cause();
      event();
      flash(mild);
      EXPECT_EQ(serve(grant()), Verdict::latched);
    }
  }
}

TEST_F(AHarmlessStop, OutlastsAGrantWhileAnAlarmStandsOrTheTurbineIsLockedOrToldToStop) {
  serve();
  flash(mild);
  Command stopping = grant();
  stopping.stop = true;
  EXPECT_EQ(serve(stopping), Verdict::latched);
  actuator.check_sensors(mild, cycle, log);
  EXPECT_EQ(serve(grant()), Verdict::latched);
  actuator.check_sensors(std::nullopt, cycle, log);
  Command locking = grant();
  locking.locks.changed = cycle;
  locking.locks.held.push_back(LockId{1});
  EXPECT_EQ(serve(locking), Verdict::latched);
  EXPECT_EQ(serve(grant()), Verdict::latched);  // as from a unit that has lost the lock
  EXPECT_TRUE(latch().is_harmless);
}

TEST_F(AHarmlessStop, DoesNotExistAtASiteWithoutAPolicy) {
  for (const auto& [name, event] : harmless) {
    boot({.ride_through = 0ns});
    serve();
    event();
    EXPECT_EQ(serve(grant()), Verdict::latched) << name;
  }
}

// A parked turbine with one input and one fault of its own.
class StopClasses : public testing::Test {
 protected:
  static constexpr std::size_t oil = standard_input::count;
  static constexpr std::size_t leak = oil + 1;

  StopClasses() {
    signals.inputs.push_back({{"oil", "degC", 10, -5, 120}});
    signals.faults.push_back({"leak"});
    for (ChannelValue& channel : device.channels) channel.value = 0;
    device.channels[standard_input::pitch].value = Ratings::feathered_deg;
    device.channels[signals.switch_index()].value = 1;
  }

  // What the strictest alarm or warning does, after a second with this value.
  std::optional<StopClass> after(std::size_t channel, double value) {
    if (!instruments) instruments.emplace(signals);
    device.channels[channel].value = value;
    for (int cycle = 0; cycle < 100; ++cycle) {
      instruments->advance(10ms, {});
      instruments->read(device);
    }
    if (const auto& alarm = instruments->alarm()) return alarm->stop_class;
    const bool warns = instruments->warning().rule != SensorRule::none;
    return warns ? std::optional{StopClass::warn} : std::nullopt;
  }

  SignalSet signals = standard_signals(reference_model);
  DeviceValues device;
  std::optional<Instruments> instruments;
};

TEST_F(StopClasses, OfABadInputAndAFaultAreTheirOwnAndTheStrictestCounts) {
  for (const StopClass of_oil : {StopClass::warn, StopClass::stop, StopClass::trip}) {
    for (const StopClass of_leak : {StopClass::warn, StopClass::stop, StopClass::trip}) {
      signals.inputs[oil].stop_class = of_oil;
      signals.faults[0].stop_class = of_leak;
      instruments.reset();
      EXPECT_EQ(after(oil, 3276.7), of_oil);
      EXPECT_EQ(after(leak, 1), std::max(of_oil, of_leak));
      EXPECT_EQ(after(leak, NAN), std::max(of_oil, of_leak));
      EXPECT_EQ(after(oil, 40), of_leak);
      EXPECT_EQ(after(leak, 0), std::nullopt);
    }
  }
}

TEST_F(StopClasses, OfThresholdsRiseWithTheValueAndNoBadValueEndsOne) {
  InputSignal& input = signals.inputs[oil];
  input.stop_class = StopClass::warn;
  input.thresholds.push_back({StopClass::warn, true, 700});
  input.thresholds.push_back({StopClass::stop, true, 800});
  input.thresholds.push_back({StopClass::stop, false, 0});
  input.thresholds.push_back({StopClass::trip, true, 950});
  EXPECT_EQ(after(oil, 70), std::nullopt);
  EXPECT_EQ(after(oil, 70.1), StopClass::warn);
  EXPECT_EQ(after(oil, 96), StopClass::trip);
  EXPECT_EQ(after(oil, 81), StopClass::stop);
  EXPECT_EQ(describe(instruments->alarm().value(), signals),
            "oil is too high: it is 81 degC, and its threshold is 80 degC");
  EXPECT_EQ(after(oil, NAN), StopClass::stop);
  EXPECT_EQ(after(oil, 40), std::nullopt);
  EXPECT_EQ(after(oil, -1), StopClass::stop);
}

TEST_F(StopClasses, NeverMakeTheSwitchOrTwoSpeedsThatDisagreeHarmless) {
  for (InputSignal& input : signals.inputs) input.stop_class = StopClass::stop;
  signals.second_speed.stop_class = signals.overspeed_switch.stop_class = StopClass::stop;
  signals.second_speed.max_change_per_s.reset();
  EXPECT_EQ(after(signals.switch_index(), NAN), StopClass::stop);
  EXPECT_EQ(after(signals.switch_index(), 0), StopClass::trip);
  EXPECT_EQ(after(signals.switch_index(), 1), std::nullopt);
  EXPECT_EQ(after(signals.second_speed_index(), NAN), StopClass::stop);
  EXPECT_EQ(after(signals.second_speed_index(), 0.5), StopClass::trip);
}

}  // namespace
}  // namespace tidal
