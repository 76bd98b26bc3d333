// A library that shuts its turbine down, while Tidal stops and starts that turbine too.
#include <functional>
#include <regex>

#include "core/control/installed_law.hpp"
#include "law_host/rig.hpp"
#include "plant/closed_loop.hpp"

namespace tidal::law {
namespace {

// Once it is told to, it feathers as far as `end_deg`, and only the loss of its state undoes that.
class LatchingDiscon final : public Discon {
 public:
  [[nodiscard]] Hash identity() const override { return {}; }
  DisconOutcome call(std::span<const DisconRecord> inputs,
                     std::span<DisconRecord> outputs) override {
    const double measured_deg =
        std::ranges::find(inputs, 4U, &DisconRecord::number)->value / rad_per_deg;
    const double from_deg = steps_from_reading ? measured_deg : demand_.pitch_deg;
    demand_ = is_latched ? DisconDemand{std::min(from_deg + rate_deg_s / 100, end_deg),
                                        std::max(demand_.torque_nm - 4, 0.0)}
                         : DisconDemand{2, 8'300};
    answer(outputs, demand_);
    const auto contactor = std::ranges::find(outputs, 35U, &DisconRecord::number);
    contactor->value = ++calls_ > calls_to_connect ? 1 : 0;
    return {};
  }
  [[nodiscard]] Bytes state() const override {
    return as_bytes(std::span{&calls_, calls_ == 0 ? 0U : 1U});
  }
  bool restore(Bytes /*state*/) override {
    calls_ = 0;
    is_latched = false;
    return true;
  }

  double rate_deg_s = 1.25;  // ROSCO's
  double end_deg = 90;
  bool steps_from_reading = false;  // as NREL's baseline controller does
  int calls_to_connect = 0;
  bool is_latched = false;

 private:
  int calls_ = 0;
  DisconDemand demand_;
};

// Once it is told to, it leaves the blades alone, ramps the torque away, and then sets one record.
class UnloadingDiscon final : public Discon {
 public:
  UnloadingDiscon(DisconRecord last_word, Duration ramp) : last_word_(last_word), ramp_(ramp) {}

  [[nodiscard]] Hash identity() const override { return {}; }
  DisconOutcome call(std::span<const DisconRecord> /*inputs*/,
                     std::span<DisconRecord> outputs) override {
    if (is_latched) ramped_ = std::min<Duration>(ramped_ + 10ms, ramp_);
    answer(outputs, {2, 8'300 * (1 - in_s(ramped_) / in_s(ramp_))});
    if (ramped_ == ramp_)
      *std::ranges::find(outputs, last_word_.number, &DisconRecord::number) = last_word_;
    return {};
  }
  [[nodiscard]] Bytes state() const override { return as_bytes(std::span{&ramped_, 1}); }
  bool restore(Bytes /*state*/) override {
    ramped_ = 0ns;
    is_latched = false;
    return true;
  }

  bool is_latched = false;

 private:
  DisconRecord last_word_;
  Duration ramp_;
  Duration ramped_{};
};

// It holds a fault as a unit does.
struct Turbine {
  explicit Turbine(Discon& library) : law(library, 10ms) {}

  void run_for(Duration span) {
    for (; span > 0ns; span -= 10ms) {
      loop.step([&](LawMemory&, LawInput input) {
        if (is_stormy) input.sensors.flow_mm_s = 5'000;
        const LawStep step = fault == LawFault::none ? law.step(input) : LawStep{.fault = fault};
        fault = step.fault;
        return fault == LawFault::none ? step.actuation
                                       : trip_for_faulty_law(input.sensors, input.ratings);
      });
    }
  }

  LibraryLaw law;
  ClosedLoop loop{{SeaProfile::flood, 0.05, 1}, 10ms, 500ms};
  LawFault fault = LawFault::none;
  bool is_stormy = false;
};

void stop_for(Turbine& turbine, Duration span) {
  turbine.loop.setpoints.run = false;
  turbine.run_for(span);
  turbine.loop.setpoints.run = true;
}

// After each of these, Tidal would have the turbine generate again with no restart.
const std::map<std::string, std::function<void(Turbine&)>> interruptions{
    {"nothing", [](Turbine&) {}},
    {"a ride-through",
     [](Turbine& turbine) {
       for (int cycle = 0; cycle < 20; ++cycle) turbine.loop.miss();
       ASSERT_TRUE(turbine.loop.latch().is_set());
     }},
    {"a stop of one cycle", [](Turbine& turbine) { stop_for(turbine, 10ms); }},
    {"a whole stop", [](Turbine& turbine) { stop_for(turbine, 40s); }},
    {"a storm", [](Turbine& turbine) {
       turbine.is_stormy = true;
       turbine.run_for(30s);
       turbine.is_stormy = false;
     }}};

void expect_to_be_down_for_good(Turbine& turbine) {
  turbine.run_for(4min);
  EXPECT_EQ(turbine.fault, LawFault::shut_down);
  EXPECT_TRUE(turbine.loop.latch().is_set());
  EXPECT_EQ(turbine.loop.rotor().speed_rad_s(), 0);
}

TEST(ALibrarysShutdown, LatchesAStopWhateverInterruptsIt) {
  for (const auto& [name, interrupt] : interruptions) {
    for (const double rate_deg_s : {0.5, 1.25, 1e4}) {
      for (const Duration after : {10ms, 3'000ms, 20'000ms}) {
        SCOPED_TRACE(testing::Message() << name << ", " << rate_deg_s << ", " << in_s(after));
        LatchingDiscon library;
        library.rate_deg_s = rate_deg_s;
        Turbine turbine{library};
        turbine.run_for(30s);
        library.is_latched = true;
        turbine.run_for(after);
        interrupt(turbine);
        expect_to_be_down_for_good(turbine);
      }
    }
  }
}

TEST(ALibrarysShutdown, ByARecordLatchesAStopWhateverInterruptsTheRampBeforeIt) {
  for (const auto& [name, interrupt] : interruptions) {
    for (const DisconRecord last_word : {DisconRecord{35, 0}, {36, 1}, {98, 1}}) {
      for (const Duration ramp : {2s, 20s, 120s}) {
        SCOPED_TRACE(testing::Message() << name << ", " << last_word.number << ", " << in_s(ramp));
        UnloadingDiscon library{last_word, ramp};
        Turbine turbine{library};
        turbine.run_for(30s);
        library.is_latched = true;
        turbine.run_for(1s);
        interrupt(turbine);
        expect_to_be_down_for_good(turbine);
      }
    }
  }
}

TEST(ALibrarysShutdown, IsFoundAtTheNextStopIfItOnlyIdlesTheRotor) {
  for (const bool steps_from_reading : {false, true}) {
    LatchingDiscon library;
    library.end_deg = 40;
    library.steps_from_reading = steps_from_reading;
    Turbine turbine{library};
    turbine.run_for(30s);
    library.is_latched = true;
    turbine.run_for(steps_from_reading ? 1s : 1min);
    stop_for(turbine, 1s);
    expect_to_be_down_for_good(turbine);
  }
}

TEST(ALibrarysShutdown, IsNotSeenInALibraryThatOnlyRegulates) {
  HostedLibrary library{gather_files(example_library, example_settings, host_options),
                        host_options};
  Turbine turbine{library};
  turbine.run_for(30s);
  for (const auto& [name, interrupt] : interruptions) {
    interrupt(turbine);
    turbine.run_for(1min);
    EXPECT_EQ(turbine.fault, LawFault::none) << name;
    EXPECT_GT(turbine.loop.rotor().power_w(), 400'000) << name;
  }
}

TEST(ALibrarysShutdown, IsNotSeenInAContactorThatItHasYetToClose) {
  LatchingDiscon library;
  library.calls_to_connect = 3'000;
  Turbine turbine{library};
  turbine.run_for(30s);
  EXPECT_EQ(turbine.loop.rotor().power_w(), 0);
  turbine.run_for(40s);
  EXPECT_GT(turbine.loop.rotor().power_w(), 400'000);
}

// Its shutdown is set for 40 s after it begins to run, or is off.
TEST(ALibrarysShutdown, OfRoscoLatchesAStopWhateverInterruptsIt) {
  const fs::path rosco = TIDAL_SOURCE_DIR "/build/rosco";
  if (!fs::exists(rosco)) GTEST_SKIP() << "ROSCO is not installed; run scripts/install-rosco";
  for (const bool shuts_down : {true, false}) {
    const InputFolder folder;
    fs::copy(rosco / "rm1/MHK_RM1_Cp_Ct_Cq.txt", folder.path);
    std::string text = text_in(rosco / "rm1/DISCON.IN");
    text = std::regex_replace(text, std::regex{"\n0( +! SD_(Mode|EnableTime) )"}, "\n1$1");
    if (shuts_down) text = std::regex_replace(text, std::regex{"9999.0+( +! SD_Time )"}, "40$1");
    HostedLibrary library{
        gather_files(rosco / "lib/libdiscon.so", folder.write("DISCON.IN", text), host_options),
        host_options};
    for (const auto& [name, interrupt] : interruptions) {
      SCOPED_TRACE(name);
      ASSERT_TRUE(library.restore({}));
      Turbine turbine{library};
      while (library.state().empty()) turbine.run_for(10ms);
      turbine.run_for(41s);
      interrupt(turbine);
      if (shuts_down) {
        expect_to_be_down_for_good(turbine);
      } else {
        turbine.run_for(1min);
        EXPECT_GT(turbine.loop.rotor().power_w(), 400'000);
      }
    }
  }
}

}  // namespace
}  // namespace tidal::law
