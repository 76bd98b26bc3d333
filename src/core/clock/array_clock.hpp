// Clock synchronization without masters: one node's estimate of array time, and the bound on its
// error. The terms are those of Kopetz, "Real-Time Systems", chapter 3. journal/time.md has the
// measurements behind each rule and gain. A node has one clock for all the units of its group. So
// here a "replica" is a group's controller, the "turbine" is its station, and a "unit" is all four.
//
// Reading. Each round trip yields a reading of the other clock, as an interval (remote_clock.hpp).
//
// Within a unit. The three replicas and the turbine are an ensemble of four clocks, enough to mask
// one Byzantine clock. Once a cycle, each clock slews towards their fault-tolerant average (offset
// correction), and adjusts its rate towards the other three (rate correction). FlexRay has both
// too, but takes the rate from the change in an offset, where this takes it from the offset itself.
//
// The turbine's clock has one privilege, because it decides whether a command is on time: it breaks
// ties, and if it stays away from all three replicas for a second, they follow it. A replica that
// hears fewer than two synchronized clocks slews towards it, if it is near.
//
// Across the array. Each replica also adjusts its rate towards a few replicas of other units, its
// distant peers, and the rest of its unit follows. This keeps the units' phases apart, so that they
// share their hosts evenly. A unit does not depend on it.
//
// Precision. A clock is synchronized only while its readings prove one of two things:
//
//   1. it is within Timing::clock_bound of two synchronized clocks of its unit; or
//   2. it is within that bound of the turbine, and within twice the bound of another replica.
//
// Old readings cannot show a jump. So a replica also needs a reading from the last two cycles that
// puts it within twice the bound of some clock of its unit. And one that has just had to step
// cannot outvote its turbine by proof 1.
//
// Two synchronized replicas may be twice the bound apart, and that is the precision in Kopetz's
// sense. One replica's faulty clock can neither silence a correct node nor cover for another. A
// replica that is not synchronized casts no ballot.
//
//   cold             Just started. The clock listens, and then steps to the time of the nodes that
//                    are already running. If there are none, it steps to the latest clock that it
//                    can read, and so the latest clock of the array spreads to all.
//   unsynchronized   Neither proof holds. The clock may step, to rejoin its unit.
//   synchronized     The clock only slews, so it never jumps unless its oscillator does.
#pragma once

#include <algorithm>
#include <optional>

#include "core/clock/fault_tolerant_average.hpp"
#include "core/clock/remote_clock.hpp"
#include "core/clock/steered_clock.hpp"

namespace tidal {

enum class Sync : std::uint8_t {
  on,
  off,  // for experiments: the clock is set at start-up and never corrected
  last = off,
};

class ArrayClock {
 public:
  // `guess` is this node's own best guess of array time at `now`. The clock never steps back to a
  // time before `floor`.
  ArrayClock(const NodeConfig& node_config, LocalTime now, ArrayTime guess, ArrayTime floor,
             Sync sync);

  // Changes the set of clocks to read. Readings of those that remain are kept.
  void relink(std::span<const Peer> peers);

  // Takes a reading from any delivered frame.
  void observe(const Delivery& frame, LocalTime arrived);

  // Records evidence from a third node that `node` was synchronized at `then`. A clock that was
  // synchronized in every cycle has not stepped, however seldom its own frames arrive.
  void assume_synchronized(NodeId node, LocalTime then);

  // Recovers from an oscillator that has jumped back to before the first cycle.
  void keep_above_floor(LocalTime now) {
    if (estimate(now) < floor_) step(now, floor_ - estimate(now));
  }
  void raise_floor(ArrayTime floor) { floor_ = std::max(floor_, floor); }

  // For an oscillator that reads `now` where it should have read `due`: keeps array time from
  // jumping with it. No reading can be trusted across the jump.
  void undo_jump(LocalTime due, LocalTime now) {
    steered_clock_.step(estimate(due) - estimate(now));
    for (RemoteClock& remote : remotes_) remote.reading.reset();
  }

  // One round of resynchronization, from the readings so far. Call it once a cycle.
  void correct(LocalTime now);

  [[nodiscard]] ClockState state(LocalTime now) const;
  [[nodiscard]] Stamp stamp(LocalTime now) const { return {estimate(now), state(now)}; }

  // The provable distance of this clock from its unit, or Duration::max() if there is no proof.
  [[nodiscard]] Duration error_bound(LocalTime now) const;

  // Whether a recent reading within the unit was outside the bound. The cause may be a delayed
  // frame or a clock that has jumped, and only new readings can tell which.
  [[nodiscard]] bool wants_readings(LocalTime now) const {
    return inconclusive_at_ && abs(now - *inconclusive_at_) <= 2 * timing_.cycle;
  }

  // The best estimate of array time, whether synchronized or not, and its inverse.
  [[nodiscard]] ArrayTime estimate(LocalTime now) const { return steered_clock_.at(now); }
  [[nodiscard]] LocalTime when(ArrayTime time) const { return steered_clock_.when(time); }

 private:
  // Which readings to use.
  enum class ClockGroup : std::uint8_t { unit, distant };
  enum class Recency : std::uint8_t { any, recent_frame, new_reading };

  void start_up(LocalTime now);
  void follow_latest(LocalTime now);
  void resynchronize(LocalTime now);
  void steer(LocalTime now);
  void step(LocalTime now, Duration by);

  [[nodiscard]] std::optional<Duration> slew_to_turbine(LocalTime now) const;
  [[nodiscard]] double rate_towards_ppm(const Offsets& others, double gain) const;
  [[nodiscard]] bool is_usable(const RemoteClock& remote, LocalTime now) const;
  [[nodiscard]] bool has_proof(LocalTime now) const;
  [[nodiscard]] bool is_near(Duration offset) const {
    return abs(offset) <= 2 * timing_.clock_bound;
  }
  [[nodiscard]] bool is_silent(const RemoteClock& remote, LocalTime now) const;
  [[nodiscard]] bool is_recent(LocalTime then, LocalTime now) const;
  [[nodiscard]] Offsets offsets(ClockGroup group, ClockState at_least, LocalTime now,
                                Recency recency = Recency::any) const;
  [[nodiscard]] std::optional<Duration> agreeing_pair(const Offsets& offsets) const;
  [[nodiscard]] std::optional<Duration> turbine_offset(ClockState at_least, LocalTime now) const;

  NodeId self_;
  Timing timing_;
  ArrayTime floor_;
  Sync sync_;
  // How fast the error of a reading grows: both oscillators drift, and the remote clock corrects
  // its rate.
  double ageing_ppm_;
  SteeredClock steered_clock_;
  Bounded<RemoteClock, replicas_per_unit + limits::distant_peers> remotes_;

  std::optional<LocalTime> inconclusive_at_;  // see wants_readings
  std::optional<LocalTime> near_unit_at_;     // of the last reading that was surely `is_near`
  bool cold_ = true;
  double unit_rate_ppm_ = 0;  // the smoothed rate correction towards the unit
  int probation_cycles_ = 0;  // left after a step, before the clock may be synchronized
  int suspect_cycles_ = 0;    // left after a step, before peers may outvote the turbine again

  int cycles_with_turbine_ = 0;  // at start-up, those in which it could read its turbine

  // Each of these counts consecutive cycles.
  int cold_cycles_ = 0;
  int settled_with_all_cycles_ = 0;  // at start-up, every peer was read, and none was ahead
  int unsynchronized_cycles_ = 0;
  int far_from_turbine_cycles_ = 0;  // the turbine's clock was read, and was outside the bound
};

}  // namespace tidal
