// A node's estimate of array time, and how far it may be trusted. There are no masters.
//
// Tier one holds a unit together: its three replicas and its turbine each follow the fault-tolerant
// average of the four. A node is sure while two of the other three are provably within the bound,
// so no single clock can silence a good node or vouch for a bad one. Tier two holds the array
// together: each replica leans, by a clamped rate, towards a few replicas of distant units, and
// the rest of its unit goes along. No promise of a unit depends on it.
//
// A sure clock only slews. A cold one steps to whatever is already running; if nothing is, to the
// latest clock that it can hear, which spreads through the array until all agree.
#pragma once

#include <algorithm>
#include <optional>

#include "core/clock/average.hpp"
#include "core/clock/remote_clock.hpp"
#include "core/clock/steered_clock.hpp"

namespace tidal {

enum class Sync : std::uint8_t {
  on,
  off,  // an experiment: the clock is set once and never corrected
  last = off,
};

class ArrayClock {
 public:
  // `guess` is array time at `now` as far as this node alone can tell. The clock never steps to a
  // time before `floor`.
  ArrayClock(const NodeConfig& node_config, LocalTime now, ArrayTime guess, ArrayTime floor,
             Sync sync);

  void relink(std::span<const Peer> peers);

  // Takes a reading from any delivered frame.
  void observe(const Delivery& frame, LocalTime arrived);

  // For word through a third node that this one was sure. One that is so in every cycle has not
  // stepped, however seldom it is heard.
  void assume_synchronized(NodeId node, LocalTime then);

  // For an oscillator that has jumped back so far that there is no cycle left to wake in.
  void keep_above_floor(LocalTime now) {
    if (estimate(now) < floor_) step(now, floor_ - estimate(now));
  }
  void raise_floor(ArrayTime floor) { floor_ = std::max(floor_, floor); }

  // Steers by the readings so far. Call once a cycle. A clock that is not sure may step.
  void correct(LocalTime now);

  [[nodiscard]] ClockState state(LocalTime now) const;
  [[nodiscard]] Duration error_bound(LocalTime now) const;
  // Whether a round trip in the unit has just failed to bear this clock out. A jump looks like that
  // at first, and only new round trips can tell it from a delay.
  [[nodiscard]] bool wants_readings(LocalTime now) const {
    return doubted_ && abs(now - *doubted_) <= 2 * timing_.cycle;
  }
  [[nodiscard]] Stamp stamp(LocalTime now) const { return {estimate(now), state(now)}; }

  // The best estimate, sure or not, and its inverse.
  [[nodiscard]] ArrayTime estimate(LocalTime now) const { return line_.at(now); }
  [[nodiscard]] LocalTime when(ArrayTime time) const { return line_.when(time); }

 private:
  enum class Tier : std::uint8_t { unit, array };
  enum class Heard : std::uint8_t { ever, recently, in_a_new_reading };

  void warm_up(LocalTime now);
  void follow_latest(LocalTime now);
  void recover(LocalTime now);
  void steer(LocalTime now);
  void step(LocalTime now, Duration by);

  [[nodiscard]] double pull_ppm(const Offsets& guides, double gain) const;
  [[nodiscard]] bool is_usable(const RemoteClock& remote, LocalTime now) const;
  [[nodiscard]] bool is_recent(LocalTime then, LocalTime now) const;
  [[nodiscard]] Offsets offsets(Tier tier, ClockState at_least, LocalTime now,
                                Heard heard = Heard::ever) const;
  [[nodiscard]] std::optional<Duration> agreeing_pair(const Offsets& offsets) const;
  [[nodiscard]] std::optional<Duration> turbine_offset(ClockState at_least, LocalTime now) const;

  NodeId self_;
  Timing timing_;
  ArrayTime floor_;
  Sync sync_;
  // How fast another clock may leave this oscillator: both drift, and the other steers its rate.
  double ageing_ppm_;
  SteeredClock line_;
  Bounded<RemoteClock, replicas_per_unit + limits::distant_peers> remotes_;

  std::optional<LocalTime> doubted_;
  bool cold_ = true;
  double unit_pull_ppm_ = 0;
  int probation_cycles_ = 0;  // still to pass before it may be sure
  // Counts of corrections in a row.
  int cold_cycles_ = 0;
  int settled_cycles_ = 0;
  int attended_cycles_ = 0;  // settled, and with every peer heard
  int unsure_cycles_ = 0;
  int estranged_cycles_ = 0;  // out of bound with a turbine that it can read
};

}  // namespace tidal
