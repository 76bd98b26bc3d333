// A second opinion on the rotor's speed, on whose reading control depends most.
//
// A reading that freezes or fails low makes a law drop the load and turn the blades into the flow.
// The rotor then runs away in less time than a slow sensor takes to measure again, so no rule about
// the reading alone can be both quick and right.
//
// So the speed is also reckoned (reckoned_speed.hpp), and a rotor in doubt is *restrained*. The
// model is rough, so it earns only pitch, which breaks no limit on power. Load is added only when
// the reading itself has fallen suddenly, stood still or been disproved.
//
// A reading that stands still is also *tested*: the blades turn slowly until it moves.
#pragma once

#include <optional>

#include "core/sensors/reckoned_speed.hpp"

namespace tidal {

[[nodiscard]] bool shows_rest(const InputMeasurements& all);
// Whether the blades are turned so far that no flow drives the rotor at a working speed.
[[nodiscard]] bool shows_idle_blades(const InputMeasurements& all);

// What a rotor needs, whatever the law says, while it may be running away unseen.
struct Restraint {
  double least_torque_nm = 0;
  double least_pitch_deg = 0;
};

class SpeedEvidence {
 public:
  explicit SpeedEvidence(const SignalSet& signals) : now_(signals) {}

  // Call this once for each sample. The answers below are for the last one.
  void observe(const InputMeasurements& all, const OutputCounts& demands, Duration elapsed);

  // The brake is off, the blades are at work and the flow is strong. Then only the generator slows
  // the rotor much, so its speed cannot fall by more than this.
  [[nodiscard]] bool is_driven() const { return run_.is_driven; }
  [[nodiscard]] double deepest_fall_rad_s(Duration within) const;

  // The generator was far above the reading, whenever that may have been measured. Or the reading
  // has long been lower than any error of the model explains. This lasts until the rotor is
  // stopped.
  [[nodiscard]] bool is_too_low() const { return run_.is_too_low; }
  [[nodiscard]] bool was_below_generator() const { return run_.was_below_generator; }
  [[nodiscard]] bool has_dropped() const { return reckoned_.has_dropped(); }
  // It has kept one value, while the rotor's speed has changed by more than its sensor can miss.
  [[nodiscard]] bool should_have_moved() const { return run_.should_have_moved; }
  // It stays at rest, or far below the reckoning, though a strong flow drives the rotor.
  [[nodiscard]] bool fails_to_start(Duration patience) const;
  [[nodiscard]] const std::optional<Restraint>& restraint() const { return run_.restraint; }

  [[nodiscard]] double carried_rad_s() const { return reckoned_.carried_rad_s(); }
  [[nodiscard]] bool is_more_than_noise(double from_urad_s, double to_urad_s) const;

 private:
  struct SteadyPoint {
    double torque_nm = 0;
    double power_w = 0;
    double flow_m_s = 0;
    double pitch_deg = 0;
  };
  // All that is forgotten under the brake.
  struct SinceStart {
    RecentRange witnessed_rad_s;
    Duration dropped_for{};
    Duration far_below_for{};
    Duration steady_for{};
    Duration dawdled_for{};
    Duration unchanged_for{};
    Duration doubted_for{};  // since the reading last moved by more than noise
    std::optional<double> tested_from_deg;
    std::optional<Restraint> restraint;
    bool is_driven = false;
    bool is_too_low = false;
    bool was_below_generator = false;
    bool is_test_due = false;
    bool has_ignored_load = false;
    bool should_have_moved = false;
  };

  void watch_level(Duration step);
  void watch_steadiness(Duration step);
  void watch_start(Duration step);
  void test_reading(bool is_restrained, Duration step);
  void restrain(Duration step);
  [[nodiscard]] double needed_load_nm() const;
  [[nodiscard]] double needed_pitch_pace() const;
  [[nodiscard]] bool has_water_changed() const;
  [[nodiscard]] double telling_rad_s() const;

  RotorInputs now_;
  ReckonedSpeed reckoned_;
  SinceStart run_;
  SteadyPoint steady_at_;
  double dawdles_at_rad_s_ = 0;
  double moved_to_rad_s_ = 0;
  bool was_out_of_reach_ = true;
};

}  // namespace tidal
