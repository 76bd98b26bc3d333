// A power limit under a library, in storms. The export limit leaves a turbine 1% above its cap.
#include <fmt/format.h>

#include <deque>

#include "core/base/random.hpp"
#include "law_host/rig.hpp"
#include "plant/closed_loop.hpp"

namespace tidal::law {
namespace {

// It always asks for full load, and for fine pitch except in spells of up to three seconds.
class RecklessDiscon final : public Discon {
 public:
  explicit RecklessDiscon(double share_pitched) : share_pitched_(share_pitched) {}

  [[nodiscard]] Hash identity() const override { return {}; }
  DisconOutcome call(std::span<const DisconRecord> /*inputs*/,
                     std::span<DisconRecord> outputs) override {
    if (calls_left_-- == 0) {
      calls_left_ = random_.below(300);
      pitch_deg_ = random_.chance(share_pitched_) ? 40 : 0;
    }
    answer(outputs, {pitch_deg_, reference_model.torque_nm});
    return {};
  }
  [[nodiscard]] Bytes state() const override { return {}; }
  bool restore(Bytes /*state*/) override { return true; }

 private:
  double share_pitched_;
  Random random_{1};
  std::uint64_t calls_left_ = 0;
  double pitch_deg_ = 0;
};

struct Storm {
  double bandwidth_hz;
  std::int32_t limit_w;
  std::uint64_t seed;
};

// Odd seeds give the limit as the turbine's own, and even ones as its export cap.
void expect_limit_to_hold(Discon& library, const Storm& storm) {
  SCOPED_TRACE(fmt::format("{} Hz, {} W, seed {}", storm.bandwidth_hz, storm.limit_w, storm.seed));
  constexpr std::size_t cycles_per_mean = 1'000;
  LibraryLaw law{library, 10ms};
  law.reset();
  ClosedLoop loop{
      {SeaProfile::storm, 0.1, storm.seed}, 10ms, 0ns, {.pitch_bandwidth_hz = storm.bandwidth_hz}};
  loop.setpoints.power_limit_w = storm.limit_w;
  std::deque<double> window(cycles_per_mean);
  double mean_w = 0;
  double top_mean_w = 0;
  for (Duration left = 200s; left > 0s; left -= 10ms) {
    loop.step([&](LawMemory&, LawInput input) {
      if (storm.seed % 2 == 0) input.export_cap_w = storm.limit_w;
      return law.step(input).actuation;
    });
    window.push_back(loop.rotor().power_w() / cycles_per_mean);
    mean_w += window.back() - window.front();
    window.pop_front();
    top_mean_w = std::max(top_mean_w, mean_w);
  }
  EXPECT_LT(top_mean_w, 1.002 * storm.limit_w);
  EXPECT_GT(top_mean_w, 0.8 * storm.limit_w);
  EXPECT_FALSE(loop.latch().is_set());
}

// Its gains are too high for the slowest drive, so it swings the blades from side to side.
TEST(APowerLimit, HoldsInAStormUnderALibraryThatHunts) {
  HostedLibrary library{gather_files(example_library, example_settings, host_options),
                        host_options};
  for (const std::int32_t limit_w : {50'000, 240'000}) {
    for (std::uint64_t seed = 0; seed < 4; ++seed)
      expect_limit_to_hold(library, {0.5, limit_w, seed});
  }
}

TEST(APowerLimit, HoldsInAStormWithAnyDriveWhateverPitchALibraryAsksFor) {
  for (const double share_pitched : {0.0, 0.4}) {
    for (const double bandwidth_hz : {0.5, 1.0, 10.0}) {
      for (const std::int32_t limit_w : {50'000, 120'000, 240'000}) {
        for (std::uint64_t seed = 0; seed < 20; ++seed) {
          RecklessDiscon library{share_pitched};
          expect_limit_to_hold(library, {bandwidth_hz, limit_w, seed});
        }
      }
    }
  }
}

}  // namespace
}  // namespace tidal::law
