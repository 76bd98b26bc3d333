#include "core/clock/array_clock.hpp"

#include <algorithm>

#include "core/schedule/clock_steering.hpp"

namespace tidal {
namespace {

// Rate correction: the share of an offset that the rate is set to make up in one cycle. Distant
// clocks are read seldom, and may be ten times as far off as those of the unit.
constexpr double unit_rate_gain = 1;
constexpr double distant_rate_gain = 0.1;
// Offsets within a unit are mostly noise, so that rate is an exponential moving average.
constexpr double unit_rate_smoothing = 0.03;
// Offset correction while only the turbine can prove a replica's clock: see `slew_to_turbine`.
constexpr double turbine_offset_gain = 0.5;

constexpr int reading_lifetime_cycles = 25;
// A clock that has been silent for longer than this no longer counts towards the error bound.
constexpr int silence_limit_cycles = 15;
// Before a clock steps, it listens for this long, to get a reading of every node that is up.
constexpr int listening_cycles = 3;
// Any clock looks right just after a step, even one whose oscillator is far off. So it stays
// unsynchronized for this long, and the bound is tested only then.
constexpr int step_probation_cycles = 2;
// No clock can lose synchronization, take a full step, and be synchronized again within this time.
// A half step (see `resynchronize`) can be quicker, but is at most one bound, towards the turbine.
constexpr int recent_cycles = listening_cycles + step_probation_cycles - 1;
// A replica's proof is void unless a reading this fresh puts it near some clock of its unit. A jump
// back can hide up to one more cycle, which makes the three that P5 allows.
constexpr int fresh_cycles = 2;
// For this long after a step, a clock must reckon that its own oscillator is at fault.
constexpr int suspicion_cycles = 15;
// After this long outside the bound of their turbine, replicas give up their own time.
constexpr int far_from_turbine_limit_cycles = 100;

// Start-up: longer than the latest clock takes to spread across the array.
constexpr int settling_cycles = 30;
// Start-up: how long to wait for peers that have not started, or for clocks that do not settle.
constexpr int startup_timeout_cycles = 300;

double as_ppm(Duration gain, Duration span) { return 1e6 * in_s(gain) / in_s(span); }

}  // namespace

ArrayClock::ArrayClock(const NodeConfig& node_config, LocalTime now, ArrayTime guess,
                       ArrayTime floor, Sync sync)
    : self_(node_config.node()),
      timing_(node_config.timetable.timing),
      floor_(floor),
      sync_(sync),
      ageing_ppm_(2 * timing_.drift_ppm + rate_limit_ppm),
      steered_clock_(now, guess, timing_.cycle) {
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

void ArrayClock::correct(LocalTime now) {
  if (cold_) return start_up(now);
  if (sync_ == Sync::off) return;
  probation_cycles_ = std::max(probation_cycles_ - 1, 0);
  suspect_cycles_ = std::max(suspect_cycles_ - 1, 0);

  const auto to_turbine = turbine_offset(ClockState::unsynchronized, now);
  const bool is_far = to_turbine && abs(*to_turbine) > timing_.clock_bound;
  far_from_turbine_cycles_ =
      is_far ? std::min(far_from_turbine_cycles_ + 1, far_from_turbine_limit_cycles) : 0;
  // A reading from the future shows that the oscillator has jumped back.
  if (near_unit_at_ > now + timing_.clock_bound) near_unit_at_.reset();
  const bool synchronized = has_proof(now);
  unsynchronized_cycles_ =
      synchronized ? 0 : std::min(unsynchronized_cycles_ + 1, listening_cycles);

  if (!synchronized && probation_cycles_ == 0) resynchronize(now);
  steer(now);
}

// ---- Reading remote clocks ----

void ArrayClock::observe(const Delivery& frame, LocalTime arrived) {
  auto* remote = std::ranges::find(remotes_, frame.from, &RemoteClock::node);
  // A delayed or replayed frame must not be taken for the present state of its sender's clock.
  if (remote == remotes_.end() || frame.overtaken) return;
  // A clock may step until it is synchronized, so each change towards that state voids its reading.
  const bool restarted = frame.stamp.state == ClockState::cold && remote->state != ClockState::cold;
  if (frame.stamp.state > remote->state || restarted) remote->reading.reset();
  // Nor may a frame bring back a reading from before a silence, in which anything may have
  // happened.
  if (frame.from.unit == self_.unit && is_silent(*remote, arrived)) remote->reading.reset();
  remote->state = frame.stamp.state;
  // A frame that waited at its sender is dated back by that wait, and must not make newer evidence
  // seem old. But a date far ahead of it shows that the oscillator has jumped back, and is dropped.
  const auto renewed = [&](std::optional<LocalTime> date) {
    return date && is_recent(*date, arrived) ? std::max(*date, arrived) : arrived;
  };
  remote->last_frame = renewed(remote->last_frame);
  remote->no_step_before = renewed(remote->no_step_before);
  if (!frame.round_trip) return;

  // The sender measured its hold time with its own oscillator, which drifts against the local one.
  const Duration hold_error = gain_over(abs(frame.held), 2 * timing_.drift_ppm);
  const bool has_jumped = *frame.round_trip < -hold_error;  // one of the two oscillators has
  const Duration one_way = std::max(*frame.round_trip, 0ns) / 2;
  const Reading reading{.taken = arrived,
                        .offset = frame.stamp.time + one_way - estimate(arrived),
                        .error = one_way + hold_error,
                        .steered = steered_clock_.steered_by(arrived)};
  const bool in_bound = !has_jumped && abs(reading.offset) + reading.error <= timing_.clock_bound;
  if (!in_bound && frame.from.unit == self_.unit) {
    inconclusive_at_ = renewed(inconclusive_at_);
  }
  if (has_jumped) return remote->reading.reset();
  if (frame.from.unit == self_.unit && is_near(abs(reading.offset) + reading.error)) {
    near_unit_at_ = renewed(near_unit_at_);
  }
  // A cold clock keeps stepping, so a narrower reading of it may be out of date.
  if (remote->state == ClockState::cold && reading.error <= timing_.clock_bound)
    remote->reading.reset();
  remote->update(reading, ageing_ppm_);
}

void ArrayClock::assume_synchronized(NodeId node, LocalTime then) {
  for (RemoteClock& remote : remotes_) {
    if (remote.node != node || !is_recent(remote.no_step_before, then)) continue;
    remote.no_step_before = std::max(remote.no_step_before, then);
  }
}

bool ArrayClock::is_usable(const RemoteClock& remote, LocalTime now) const {
  return remote.reading && remote.reading->error <= timing_.clock_bound &&
         remote.reading->age(now) <= reading_lifetime_cycles * timing_.cycle;
}

bool ArrayClock::is_silent(const RemoteClock& remote, LocalTime now) const {
  return abs(now - remote.last_frame) > silence_limit_cycles * timing_.cycle;
}

bool ArrayClock::is_recent(LocalTime then, LocalTime now) const {
  return abs(now - then) <= recent_cycles * timing_.cycle;
}

// The offsets, still to be corrected, of a group's clocks whose state is `at_least` or better.
Offsets ArrayClock::offsets(ClockGroup group, ClockState at_least, LocalTime now,
                            Recency recency) const {
  Offsets found;
  for (const RemoteClock& remote : remotes_) {
    const bool in_group = (remote.node.unit == self_.unit) == (group == ClockGroup::unit);
    if (!in_group || remote.state < at_least || !is_usable(remote, now)) continue;
    if (recency == Recency::recent_frame && !is_recent(remote.last_frame, now)) continue;
    if (recency == Recency::new_reading && remote.reading->age(now) > timing_.cycle) continue;
    found.push_back(remote.reading->offset - remote.reading->corrected);
  }
  return found;
}

// The midpoint of the first two offsets that are within the bound of each other.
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

// ---- Precision ----

// The proofs rest on readings that may be many cycles old, and hold only if no clock has jumped
// since. Silence, or a reading that is too wide, would never show that one has. A turbine's state
// bars nothing, so it needs no fresh reading.
ClockState ArrayClock::state(LocalTime now) const {
  if (cold_) return ClockState::cold;
  const bool is_fresh = near_unit_at_ && abs(now - *near_unit_at_) <= fresh_cycles * timing_.cycle;
  const bool synchronized = (is_fresh || self_.is_turbine()) && has_proof(now);
  return synchronized ? ClockState::synchronized : ClockState::unsynchronized;
}

bool ArrayClock::has_proof(LocalTime now) const {
  return probation_cycles_ == 0 && error_bound(now) <= timing_.clock_bound;
}

// The tighter of the header's two proofs. Proof 2 is needed when a replica is dead: proof 1 then
// needs both other clocks, and one at the edge of the bound would silence the last correct replica.
Duration ArrayClock::error_bound(LocalTime now) const {
  constexpr Duration unknown = Duration::max();
  // Replicas that agree with each other are of no use if their turbine does not follow them, so in
  // the end they follow the turbine. A turbine whose clock merely jumped returns long before that.
  if (far_from_turbine_cycles_ == far_from_turbine_limit_cycles) return unknown;

  const Duration steered = steered_clock_.steered_by(now);
  Duration nearest = unknown;
  Duration second_nearest = unknown;
  Duration turbine = unknown;
  Duration confirmation = unknown;
  bool may_have_stepped = false;
  for (const RemoteClock& remote : remotes_) {
    const bool counts = remote.node.unit == self_.unit && remote.state != ClockState::cold;
    if (!counts || is_silent(remote, now) || !remote.reading) continue;
    const Duration offset = remote.reading->distance(steered);
    const Duration error = remote.reading->error_at(now, ageing_ppm_);
    // Proof 1 counts no unsynchronized clock, which may step at any moment. The exception is at the
    // turbine, since a replica that steps comes nearer to it.
    if (remote.state == ClockState::synchronized || self_.is_turbine()) {
      second_nearest = std::min(second_nearest, std::max(nearest, offset + error));
      nearest = std::min(nearest, offset + error);
    }
    // Proof 2 needs the turbine, and any other replica that is within twice the bound.
    if (remote.node.is_turbine()) {
      turbine = offset + error;
    } else {
      confirmation = std::min(confirmation, std::max(offset - timing_.clock_bound, 0ns) + error);
      may_have_stepped = may_have_stepped || !is_recent(remote.no_step_before, now);
    }
  }
  // If the turbine is out of bound, proof 1 rests on the other two replicas alone. It is void if
  // one of them may have stepped to the turbine since it was last heard.
  // It is also void soon after this clock's own step. Peers' frames are read a cycle after they
  // come, so an oscillator that races can still look right by them when the turbine shows it wrong.
  const bool is_suspect = suspect_cycles_ > 0 && turbine != unknown;
  const bool is_proof_1_void =
      self_.is_replica() && turbine > timing_.clock_bound && (may_have_stepped || is_suspect);
  return is_proof_1_void ? turbine : std::min(second_nearest, std::max(turbine, confirmation));
}

// ---- Offset and rate correction ----

// In each cycle:
//
//   slew = offset_gain * fault-tolerant average of the unit's offsets
//   rate = smoothed(unit_rate_gain * median of the unit's offsets)
//          + distant_rate_gain * median of the distant offsets          (each per cycle, and
//          limited)
void ArrayClock::steer(LocalTime now) {
  // Offset correction prefers clocks that have sent a frame recently. The last reading of a dead
  // clock would hold this one back, and a node that is cut off must not keep slewing by the noise
  // in its last readings. But the average needs two other clocks, so if only one is recent, old
  // readings are used too.
  Offsets others =
      offsets(ClockGroup::unit, ClockState::unsynchronized, now, Recency::recent_frame);
  const bool relies_on_silent_clock = others.size() == 1 && has_proof(now);
  if (others.size() == 1) others = offsets(ClockGroup::unit, ClockState::unsynchronized, now);
  const Duration bound = timing_.clock_bound;
  const Duration behind_unit = std::clamp(fault_tolerant_average(others), -bound, bound);
  const Duration slew = slew_to_turbine(now).value_or(gain_over(behind_unit, offset_gain * 1e6));

  // The fault-tolerant average never moves the middle clock of three, so a replica that its distant
  // peers pull away could not take its unit along. This median leaves the local clock out, and so
  // does move it. Each reading enters the moving average only once.
  const Offsets unit =
      offsets(ClockGroup::unit, ClockState::synchronized, now, Recency::new_reading);
  unit_rate_ppm_ += unit_rate_smoothing * (rate_towards_ppm(unit, unit_rate_gain) - unit_rate_ppm_);
  unit_rate_ppm_ = std::clamp(unit_rate_ppm_, -rate_limit_ppm, rate_limit_ppm);

  // The limit applies to the sum of the two rates. So a replica that is far from the array reaches
  // the full rate, even while its unit pulls the other way. Even a single distant clock is
  // followed: if that clock is wrong, the other replicas of the unit outweigh it.
  const Offsets distant = offsets(ClockGroup::distant, ClockState::synchronized, now);
  const double array_rate_ppm = rate_towards_ppm(distant, distant_rate_gain);
  const double rate_ppm =
      std::clamp(unit_rate_ppm_ + array_rate_ppm, -rate_limit_ppm, rate_limit_ppm);

  // Steering away from a reading that cannot be renewed would only use up the bound sooner.
  steered_clock_.steer(now, relies_on_silent_clock ? 0 : rate_ppm, slew);

  // On a network with jitter, a narrow reading is kept for many cycles, and its offset must not be
  // corrected again in each. Only the part of the slew beyond the rate limit counts as correcting
  // it, since the rest may merely be cancelling drift.
  const Duration drift = gain_over(timing_.cycle, rate_limit_ppm);
  for (RemoteClock& remote : remotes_) {
    if (remote.reading) remote.reading->corrected += slew - std::clamp(slew, -drift, drift);
  }
}

// With fewer than two synchronized clocks to go by, a replica has only proof 2, and so must keep
// well within the bound of its turbine. The average would leave the turbine out, as an extreme. The
// last two replicas would then stay at the edge of the bound, and fall silent in turn.
std::optional<Duration> ArrayClock::slew_to_turbine(LocalTime now) const {
  const Offsets synchronized =
      offsets(ClockGroup::unit, ClockState::synchronized, now, Recency::recent_frame);
  if (synchronized.size() >= 2) return std::nullopt;
  for (const RemoteClock& remote : remotes_) {
    const bool is_running = remote.state != ClockState::cold && is_recent(remote.last_frame, now);
    if (!remote.node.is_turbine() || !is_running || !is_usable(remote, now)) continue;
    const Duration offset = remote.reading->offset - remote.reading->corrected;
    if (!is_near(offset)) continue;
    const Duration bound = timing_.clock_bound;
    return gain_over(std::clamp(offset, -bound, bound), turbine_offset_gain * 1e6);
  }
  return std::nullopt;
}

// The rate that moves this clock towards the median of `others`. Each of the two medians is limited
// before they are averaged: one is enough to reach the rate limit against an opposing term, but a
// faulty one cannot draw this clock far from the other.
double ArrayClock::rate_towards_ppm(const Offsets& others, double gain) const {
  if (others.empty()) return 0;
  constexpr double term_limit_ppm = 4 * rate_limit_ppm;
  const auto towards = [&](Duration offset) {
    return std::clamp(gain * as_ppm(offset, timing_.cycle), -term_limit_ppm, term_limit_ppm);
  };
  const auto [lower, upper] = medians(others);
  return (towards(lower) + towards(upper)) / 2;
}

// ---- Start-up and resynchronization, in which a clock steps ----

// Integration: adopts the time of running nodes, preferring those of the same unit.
void ArrayClock::start_up(LocalTime now) {
  cold_cycles_ = std::min(cold_cycles_ + 1, listening_cycles);
  if (cold_cycles_ < listening_cycles) return;

  Offsets running = offsets(ClockGroup::unit, ClockState::unsynchronized, now);
  if (running.empty()) running = offsets(ClockGroup::distant, ClockState::unsynchronized, now);
  if (running.empty()) return follow_latest(now);

  // If no two clocks agree, pick one of them: their average would match neither.
  const Duration fallback =
      turbine_offset(ClockState::unsynchronized, now).value_or(medians(running).upper);
  const Duration offset = agreeing_pair(running).value_or(fallback);
  // A clock that has settled among the others knows better than one or two wide readings.
  const bool has_settled = settled_with_all_cycles_ >= settling_cycles / 3;
  const bool is_proved_off = std::ranges::any_of(remotes_, [&](const RemoteClock& remote) {
    return remote.state != ClockState::cold && is_usable(remote, now) &&
           abs(remote.reading->offset) > remote.reading->error + timing_.tick();
  });
  if (!has_settled || is_proved_off || abs(offset) > timing_.clock_bound) step(now, offset);
  cold_ = false;
}

// No node is running yet, so all step to the latest clock, as in Lamport's algorithm for physical
// clocks (1978). A turbine's first guess is an hour beyond the last cycle that it used, so array
// time leaps by that much, and no cycle number is used twice. Only a replica that reads its turbine
// may end this phase, because it alone sees both that guess and the rest of the array. The other
// nodes then find it running, and adopt its time.
//
// One oscillator that runs fast keeps every clock of the array stepping after it. So the timeout
// runs whether or not they have settled.
void ArrayClock::follow_latest(LocalTime now) {
  const auto is_wide = [&](const Reading& reading) { return reading.error > timing_.slot / 4; };
  int narrow_lead = 0;  // how many more of its distant readings are narrow than wide
  for (const RemoteClock& remote : remotes_) {
    if (remote.node.unit == self_.unit || !is_usable(remote, now)) continue;
    narrow_lead += is_wide(*remote.reading) ? -1 : 1;
  }
  Duration ahead = 0ns;
  Duration sum = 0ns;
  int clocks = 1;  // its own counts too
  bool reads_all_peers = true;
  for (const RemoteClock& remote : remotes_) {
    if (!is_usable(remote, now)) {
      reads_all_peers = false;
      continue;
    }
    const Reading& reading = *remote.reading;
    const bool may_be_near = abs(reading.offset) - reading.error <= timing_.clock_bound;
    if (is_wide(reading) && narrow_lead > 0 && may_be_near) {
      // Its distant peers would follow each error forward, so it goes only as far as is proved.
      ahead = std::max(ahead, reading.offset - reading.error);
    } else if ((is_wide(reading) || narrow_lead < 0) && may_be_near) {
      sum += reading.offset;
      ++clocks;
    } else if (reading.offset > reading.error) {
      ahead = std::max(ahead, reading.offset);
    }
  }
  // To follow the latest of wide readings would be to follow their errors, so those are averaged.
  step(now, ahead > 0ns ? ahead : sum / clocks);
  if (!turbine_offset(ClockState::cold, now)) {
    settled_with_all_cycles_ = 0;
    return;
  }
  ++cycles_with_turbine_;
  const bool settled = ahead <= std::min(timing_.clock_bound, timing_.slot);
  // A peer that is missing may be the only link to a later clock.
  settled_with_all_cycles_ = settled && reads_all_peers ? settled_with_all_cycles_ + 1 : 0;
  cold_ =
      settled_with_all_cycles_ < settling_cycles && cycles_with_turbine_ < startup_timeout_cycles;
}

// Brings an unsynchronized clock back to the unit's time. That is the time of two synchronized
// clocks that agree or, failing that, the turbine's.
//
//   Far from that time: the clock must have jumped. It listens first, and then takes a full step.
//
//   Near it: the fault may instead lie in the readings or in one of that pair, and a full step
//   could take this clock away from a correct one. If the turbine is near too, a replica takes a
//   half step towards it in each cycle, and so stays near its peers in case the turbine is the one
//   that is wrong. It does not listen first: if another replica is dead, the turbine would stop
//   meanwhile.
//
//   Otherwise it only slews. That includes a turbine that is near, since it has no `to_turbine`.
void ArrayClock::resynchronize(LocalTime now) {
  const auto to_turbine = turbine_offset(ClockState::unsynchronized, now);
  const auto to_pair = agreeing_pair(offsets(ClockGroup::unit, ClockState::synchronized, now));
  const auto to_unit = to_pair ? to_pair : to_turbine;

  if (to_unit && !is_near(*to_unit)) {
    if (unsynchronized_cycles_ < listening_cycles) return;
    step(now, *to_unit);
    unit_rate_ppm_ = 0;
    probation_cycles_ = step_probation_cycles;
    suspect_cycles_ = suspicion_cycles;
  } else if (to_turbine && is_near(*to_turbine)) {
    step(now, *to_turbine / 2);
    probation_cycles_ = 1;  // peers then see this clock unsynchronized, and drop their readings
    suspect_cycles_ = suspicion_cycles;
  }
}

void ArrayClock::step(LocalTime now, Duration by) {
  if (by < 0ns && estimate(now) + by < floor_) return;
  steered_clock_.step(by);
  for (RemoteClock& remote : remotes_) {
    if (remote.reading) remote.reading->offset -= by;
  }
}

}  // namespace tidal
