#include "core/clock/array_clock.hpp"

#include <algorithm>

namespace tidal {
namespace {

// The share of its distance from its unit that a clock slews by in each cycle. What its rate cannot
// keep up with, it stands off by, and that comes out of the bound which its readings must fit in.
constexpr double offset_gain = 0.22;

// Other clocks pull on its rate, by these shares of their offsets in each cycle. Distant clocks are
// read seldom, and may lie ten times as far off as those of the unit.
constexpr double unit_pull_gain = 1;
constexpr double distant_pull_gain = 0.1;
// The unit's pull is mostly the noise of its readings, so only this share of it is new each cycle.
constexpr double unit_pull_smoothing = 0.03;
constexpr double rate_limit_ppm = 500;

constexpr int reading_lifetime_cycles = 25;
constexpr int vouching_cycles = 15;        // a clock that is silent for longer may be anything
constexpr int listening_cycles = 3;        // to hear from everyone who is there before stepping
constexpr int settling_cycles = 30;        // longer than a late guess takes to cross the array
constexpr int cold_patience_cycles = 300;  // for peers that have not started
constexpr int step_probation_cycles = 2;
// No clock turns unsure, steps away and is sure again in less.
constexpr int recent_cycles = listening_cycles + step_probation_cycles - 1;
constexpr int estrangement_cycles = 100;

double as_ppm(Duration gain, Duration span) { return 1e6 * in_s(gain) / in_s(span); }

}  // namespace

ArrayClock::ArrayClock(const NodeConfig& node_config, LocalTime now, ArrayTime guess,
                       ArrayTime floor, Sync sync)
    : self_(node_config.self),
      timing_(node_config.timetable.timing),
      floor_(floor),
      sync_(sync),
      ageing_ppm_(2 * timing_.drift_ppm + rate_limit_ppm),
      line_(now, guess, timing_.cycle) {
  relink(node_config.peers);
}

void ArrayClock::relink(std::span<const Peer> peers) {
  remotes_.erase_if([&](const RemoteClock& remote) {
    return std::ranges::find(peers, remote.node, &Peer::id) == peers.end();
  });
  for (const Peer& peer : peers) {
    const bool is_known =
        std::ranges::find(remotes_, peer.id, &RemoteClock::node) != remotes_.end();
    if (!is_known && (peer.id.is_replica() || peer.id.is_turbine())) {
      remotes_.push_back({.node = peer.id});
    }
  }
}

void ArrayClock::observe(const Delivery& frame, LocalTime arrived) {
  auto* remote = std::find_if(remotes_.begin(), remotes_.end(),
                              [&](const RemoteClock& each) { return each.node == frame.from; });
  // A lost frame that somebody replays must not pass for the present state of that clock.
  if (remote == remotes_.end() || frame.overtaken) return;
  // A clock that is not sure may step, so a reading from then is void once it has moved on.
  const bool restarted = frame.stamp.state == ClockState::cold && remote->state != ClockState::cold;
  if (frame.stamp.state > remote->state || restarted) remote->reading.reset();
  remote->state = frame.stamp.state;
  remote->heard = remote->unstepped = arrived;
  if (!frame.round_trip) return;

  // The other side timed its part of the round trip with its own oscillator.
  const Duration hold_error = gain_over(abs(frame.held), 2 * timing_.drift_ppm);
  const bool has_jumped = *frame.round_trip < -hold_error;  // one of the two clocks
  const Duration one_way = std::max(*frame.round_trip, 0ns) / 2;
  const Reading reading{.taken = arrived,
                        .offset = frame.stamp.time + one_way - estimate(arrived),
                        .error = one_way + hold_error,
                        .steered = line_.steered_by(arrived)};
  const bool bears_out = !has_jumped && abs(reading.offset) + reading.error <= timing_.clock_bound;
  if (!bears_out && frame.from.unit == self_.unit) doubted_ = arrived;
  if (has_jumped) return remote->reading.reset();
  remote->offer(reading, ageing_ppm_);
}

void ArrayClock::assume_synchronized(NodeId node, LocalTime then) {
  for (RemoteClock& remote : remotes_) {
    if (remote.node != node || !is_recent(remote.unstepped, then)) continue;
    remote.unstepped = std::max(remote.unstepped, then);
  }
}

void ArrayClock::correct(LocalTime now) {
  if (cold_) return warm_up(now);
  if (sync_ == Sync::off) return;
  probation_cycles_ = std::max(probation_cycles_ - 1, 0);

  const auto to_turbine = turbine_offset(ClockState::unsynchronized, now);
  const bool estranged = to_turbine && abs(*to_turbine) > timing_.clock_bound;
  estranged_cycles_ = estranged ? std::min(estranged_cycles_ + 1, estrangement_cycles) : 0;
  const bool synchronized = state(now) == ClockState::synchronized;
  unsure_cycles_ = synchronized ? 0 : std::min(unsure_cycles_ + 1, listening_cycles);

  if (!synchronized && probation_cycles_ == 0) recover(now);
  steer(now);
}

ClockState ArrayClock::state(LocalTime now) const {
  if (cold_) return ClockState::cold;
  const bool synchronized = probation_cycles_ == 0 && error_bound(now) <= timing_.clock_bound;
  return synchronized ? ClockState::synchronized : ClockState::unsynchronized;
}

// The distance within which two other sure clocks of the unit must lie. Or else the distance to the
// turbine, by whose clock commands are judged, if one more replica bears the two of them out. That
// one may itself be a whole bound off: a clock at the edge must not silence a good one.
Duration ArrayClock::error_bound(LocalTime now) const {
  constexpr Duration unknown = Duration::max();
  // Three replicas that agree are no use if their turbine will not join them, so in the end they
  // yield. A turbine whose clock merely jumped has come back long before.
  if (estranged_cycles_ == estrangement_cycles) return unknown;

  const Duration steered = line_.steered_by(now);
  Duration nearest = unknown;
  Duration second = unknown;
  Duration turbine = unknown;
  Duration witness = unknown;
  bool may_have_stepped = false;
  for (const RemoteClock& remote : remotes_) {
    const bool counts = remote.node.unit == self_.unit && remote.state != ClockState::cold;
    const bool silent = abs(now - remote.heard) > vouching_cycles * timing_.cycle;
    if (!counts || silent || !remote.reading) continue;
    const Duration offset = remote.reading->distance(steered);
    const Duration error = remote.reading->error_at(now, ageing_ppm_);
    // An unsure replica may step away at any moment, but only ever towards its turbine.
    if (remote.state == ClockState::synchronized || self_.is_turbine()) {
      second = std::min(second, std::max(nearest, offset + error));
      nearest = std::min(nearest, offset + error);
    }
    if (remote.node.is_turbine()) {
      turbine = offset + error;
    } else {
      witness = std::min(witness, std::max(offset - timing_.clock_bound, 0ns) + error);
      may_have_stepped = may_have_stepped || !is_recent(remote.unstepped, now);
    }
  }
  // Replicas that agree far from their turbine may go over to it, unheard.
  if (self_.is_replica() && turbine > timing_.clock_bound && may_have_stepped) return turbine;
  return std::min(second, std::max(turbine, witness));
}

void ArrayClock::warm_up(LocalTime now) {
  cold_cycles_ = std::min(cold_cycles_ + 1, listening_cycles);
  if (cold_cycles_ < listening_cycles) return;

  Offsets running = offsets(Tier::unit, ClockState::unsynchronized, now);
  if (running.empty()) running = offsets(Tier::array, ClockState::unsynchronized, now);
  if (running.empty()) return follow_latest(now);

  // Between two clocks that disagree lies nobody's time.
  const Duration fallback =
      turbine_offset(ClockState::unsynchronized, now).value_or(middle_two(running).upper);
  step(now, agreeing_pair(running).value_or(fallback));
  cold_ = false;
}

// Nothing is running yet. Only a replica that hears its turbine may declare the search over, since
// it alone sees both the turbine's saved cycle and the rest of the array.
void ArrayClock::follow_latest(LocalTime now) {
  Duration ahead = 0ns;
  bool hears_everyone = true;
  for (const RemoteClock& remote : remotes_) {
    if (is_usable(remote, now)) {
      // Going only as far as is certain ends the search, but would fall a trip behind at each link.
      const Duration certain = remote.reading->offset - remote.reading->error;
      ahead = std::max(ahead, certain > timing_.clock_bound ? remote.reading->offset : certain);
    } else {
      hears_everyone = false;
    }
  }
  step(now, ahead);
  const bool settled = ahead <= timing_.clock_bound && turbine_offset(ClockState::cold, now);
  settled_cycles_ = settled ? settled_cycles_ + 1 : 0;
  // Calm means little while a peer is missing, for it may be the only way to the rest of the array.
  attended_cycles_ = settled && hears_everyone ? attended_cycles_ + 1 : 0;
  cold_ = attended_cycles_ < settling_cycles && settled_cycles_ < cold_patience_cycles;
}

// The unit's time is that of two sure clocks that agree, or failing that, the turbine's. How an
// unsure clock gets back to it depends only on whether it is near.
//
// From afar it must have jumped, so it listens to everyone and then steps all the way. Nearby, the
// doubt may lie in the readings or in one of that pair, and such a step could take it away from a
// good clock. So there the turbine only slews, which its replicas can follow, and a replica closes
// in on the turbine. It cannot wait to: with another one dead, the turbine would stop first. Half
// the way each cycle is soon enough, and keeps it near its peers if the turbine is the one out.
void ArrayClock::recover(LocalTime now) {
  const auto is_near = [&](Duration offset) { return abs(offset) <= 2 * timing_.clock_bound; };
  const auto to_turbine = turbine_offset(ClockState::unsynchronized, now);
  const auto to_pair = agreeing_pair(offsets(Tier::unit, ClockState::synchronized, now));
  const auto to_unit = to_pair ? to_pair : to_turbine;

  if (to_unit && !is_near(*to_unit)) {
    if (unsure_cycles_ < listening_cycles) return;
    step(now, *to_unit);
    unit_pull_ppm_ = 0;
    // Any clock looks right just after a step, even one whose oscillator is wildly off.
    probation_cycles_ = step_probation_cycles;
  } else if (to_turbine && is_near(*to_turbine)) {
    step(now, *to_turbine / 2);
    probation_cycles_ = 1;  // so that its peers see it unsure, and drop their readings of it
  }
}

void ArrayClock::steer(LocalTime now) {
  const Duration bound = timing_.clock_bound;
  // The last reading of a dead clock would hold this one back for as long as it was kept. And a
  // clock that hears nobody must not go on slewing by the noise in its last readings.
  Offsets near = offsets(Tier::unit, ClockState::unsynchronized, now, Heard::recently);
  const bool sure_by_a_silent_clock = near.size() == 1 && state(now) == ClockState::synchronized;
  if (near.size() == 1) near = offsets(Tier::unit, ClockState::unsynchronized, now);
  const Duration behind_unit = std::clamp(fault_tolerant_average(near), -bound, bound);
  const Duration slew = gain_over(behind_unit, offset_gain * 1e6);

  // The average leaves the middle clock of three alone, so by itself it would outvote a replica
  // that leans towards the array. The pull is by the others only, and takes every clock along.
  // It adds up, so a reading counts once: a kept one would go on pulling after its gap had closed.
  const Offsets unit = offsets(Tier::unit, ClockState::synchronized, now, Heard::in_a_new_reading);
  unit_pull_ppm_ += unit_pull_smoothing * (pull_ppm(unit, unit_pull_gain) - unit_pull_ppm_);
  unit_pull_ppm_ = std::clamp(unit_pull_ppm_, -rate_limit_ppm, rate_limit_ppm);
  // Only the sum is limited, so that a replica that is far from the array leans in full, however
  // its unit holds it back. Even one distant clock counts: if it is wrong, the others outweigh it.
  const double lean_ppm =
      pull_ppm(offsets(Tier::array, ClockState::synchronized, now), distant_pull_gain);
  const double rate_ppm = std::clamp(unit_pull_ppm_ + lean_ppm, -rate_limit_ppm, rate_limit_ppm);
  // Steering away from a reading that cannot be renewed only uses up the bound sooner.
  line_.steer(now, sure_by_a_silent_clock ? 0 : rate_ppm, slew);

  // On a jittery network a narrow reading is kept for many cycles, and must be acted on only once.
  // But as much of a slew as a rate comes to may only be keeping pace, and closes no gap.
  const Duration pace = gain_over(timing_.cycle, rate_limit_ppm);
  for (RemoteClock& remote : remotes_) {
    if (remote.reading) remote.reading->made_up += slew - std::clamp(slew, -pace, pace);
  }
}

// Towards the median of `guides`. Of two in the middle, either is enough to reach the limit of the
// rate against a pull the other way, but cannot draw this clock far from the other.
double ArrayClock::pull_ppm(const Offsets& guides, double gain) const {
  if (guides.empty()) return 0;
  constexpr double pull_limit_ppm = 4 * rate_limit_ppm;
  const auto towards = [&](Duration offset) {
    return std::clamp(gain * as_ppm(offset, timing_.cycle), -pull_limit_ppm, pull_limit_ppm);
  };
  const auto [lower, upper] = middle_two(guides);
  return (towards(lower) + towards(upper)) / 2;
}

void ArrayClock::step(LocalTime now, Duration by) {
  if (by < 0ns && estimate(now) + by < floor_) return;
  line_.step(by);
  for (RemoteClock& remote : remotes_) {
    if (remote.reading) remote.reading->offset -= by;
  }
}

bool ArrayClock::is_usable(const RemoteClock& remote, LocalTime now) const {
  return remote.reading && remote.reading->error <= timing_.clock_bound &&
         remote.reading->age(now) <= reading_lifetime_cycles * timing_.cycle;
}

bool ArrayClock::is_recent(LocalTime then, LocalTime now) const {
  return abs(now - then) <= recent_cycles * timing_.cycle;
}

Offsets ArrayClock::offsets(Tier tier, ClockState at_least, LocalTime now, Heard heard) const {
  Offsets found;
  for (const RemoteClock& remote : remotes_) {
    if (heard == Heard::recently && !is_recent(remote.heard, now)) continue;
    const Tier its_tier = remote.node.unit == self_.unit ? Tier::unit : Tier::array;
    if (its_tier == tier && remote.state >= at_least && is_usable(remote, now)) {
      if (heard == Heard::in_a_new_reading && remote.reading->age(now) > timing_.cycle) continue;
      found.push_back(remote.reading->offset - remote.reading->made_up);
    }
  }
  return found;
}

std::optional<Duration> ArrayClock::agreeing_pair(const Offsets& offsets) const {
  for (std::size_t i = 0; i < offsets.size(); ++i) {
    for (std::size_t j = 0; j < i; ++j) {
      const Duration apart = offsets[i] - offsets[j];
      if (abs(apart) <= timing_.clock_bound) return offsets[j] + apart / 2;
    }
  }
  return std::nullopt;
}

std::optional<Duration> ArrayClock::turbine_offset(ClockState at_least, LocalTime now) const {
  for (const RemoteClock& remote : remotes_) {
    if (remote.node.is_turbine() && remote.state >= at_least && is_usable(remote, now)) {
      return remote.reading->offset;
    }
  }
  return std::nullopt;
}

}  // namespace tidal
