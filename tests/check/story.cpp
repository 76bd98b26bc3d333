#include "check/story.hpp"

#include "base/hash.hpp"

namespace tidal::lab {
namespace {

constexpr Epoch epoch{900};  // seat 0's

}  // namespace

Actuation summing_law(LawMemory& memory, const LawInput& input) {
  memory[0] += input.sensors.flow_mm_s + input.elapsed / 1ms + (input.stop_latched ? 1 : 0);
  return {.pitch_mdeg = static_cast<std::int32_t>(memory[0]),
          .torque_nm = input.setpoints.power_limit_w,
          .trip = input.sensors.flow_mm_s < 0 ? Trip::bad_sensor : Trip::none};
}

Story::Story() {
  for (Seat seat = 0; seat < replicas_per_unit; ++seat) start(seat);
  form({});
  info.judged_from = now();
  serve(10);
}

void Story::serve(int cycles) {
  for (; cycles > 0; --cycles, sleep(1)) {
    sample();
    step();
    const Duration elapsed = 10ms * (cycle - last_step_.value_or(cycle));
    const Actuation actuation = summing_law(
        memory_, {{.flow_mm_s = flow_mm_s}, in_force_.setpoints, latched_ != Cycle{}, elapsed});
    last_step_ = cycle;
    if (latched_ != Cycle{} && in_force_.released_stop != latched_) continue;
    add(turbine_seat, 10ms,
        Judged{cycle, cycle, 3ms, epoch, 0, CommandKind::control, Verdict::accepted, actuation,
               revision_});
    latched_ = {};
    if (actuation.trip != Trip::none) latch(StopCause::bad_sensor);
  }
}

void Story::idle(int cycles) {
  for (; cycles > 0; --cycles, sleep(1)) sample();
}

void Story::stop(CommandKind kind) {
  const bool asked = kind == CommandKind::safe_stop;
  sample();
  add(turbine_seat, 10ms, Judged{cycle, cycle, 3ms, epoch, asked ? Seat{0} : turbine_seat, kind});
  latch(asked ? StopCause::no_majority : StopCause::watchdog);
  sleep(1);
}

void Story::event(Seat seat, EventKind kind) { add(seat, 0ms, Event{cycle, kind, seat}); }

void Story::start(Seat seat) {
  add(seat, 0ms, Event{{}, EventKind::started, seat});
  event(seat, EventKind::sure);
  voting.at(seat) = false;
}

void Story::admit(Seat seat) {
  event(seat, EventKind::admitted);
  voting.at(seat) = true;
}

void Story::form(Version from, bool overridden) {
  hash_ = hash_of(cycle);
  add(0, 0ms, Founded{hash_, cycle, from, overridden});
  version = {cycle, from.revision};
  orders_.resize(from.revision.value);
  memory_ = {};
  last_step_.reset();
  for (Seat seat = 0; seat < replicas_per_unit; ++seat) admit(seat);
}

Fault& Story::fault(Seat seat, FaultKind kind, std::optional<Duration> lasts) {
  if (seat < replicas_per_unit && (kind == FaultKind::kill || kind == FaultKind::pause)) {
    voting.at(seat) = false;
  }
  Fault& fault = add(seat, 100us, Fault{.kind = kind});
  if (lasts) fault.until = now() + *lasts;
  return fault;
}

Requested& Story::request(const Change& change) {
  version.revision = version.revision + 1;
  const Enrolled enrolled{{}, RequestId{++requests_}, version.revision, cycle + 3};
  orders_.push_back({enrolled, change});
  return add(turbine_seat, 15ms,
             Requested{enrolled.request, change, false, RequestOutcome::saved, enrolled.revision,
                       enrolled.start, now(), now() + 1ms});
}

void Story::sample() {
  add(turbine_seat, 0ms, Sampled{cycle, {.flow_mm_s = flow_mm_s}, latched_, 0ms, on_time, secured});
  for (Seat seat = 0; seat <= turbine_seat && cycle.value % 5 == 0; ++seat) {
    const ArrayTime time{now().time_since_epoch() + clock_errors.at(seat)};
    add(seat, 0ms, ClockProbe{time, ClockState::sure});
  }
}

void Story::step() {
  in_force_ = {};
  revision_ = {};
  for (const auto& [enrolled, change, noted] : orders_) {
    if (enrolled.start > cycle) break;
    revision_ = enrolled.revision;
    Setpoints& setpoints = in_force_.setpoints;
    setpoints.power_limit_w = change.power_limit_w.value_or(setpoints.power_limit_w);
    in_force_.released_stop = change.release_stop.value_or(in_force_.released_stop);
  }
  const Hash parent = std::exchange(hash_, hash_of(hash_));
  add(0, 1ms, Stepped{cycle, parent, hash_, revision_, in_force_.setpoints});
  for (Order& order : orders_) {
    if (!std::exchange(order.noted, true)) add(0, 1ms, order.enrolled).step = hash_;
  }
  for (Seat seat = 0; seat < replicas_per_unit; ++seat) {
    if (voting.at(seat)) add(seat, 2ms, Decided{cycle, epoch, hash_, revision_, true});
  }
}

void Story::latch(StopCause cause) {
  latched_ = cycle;
  add(turbine_seat, 10ms, LatchChanged{cycle, {cycle, cause}});
}

Report Story::report() {
  info.judged_until = now() + 6ms;
  Evidence evidence;
  for (const Entry& entry : entries) evidence.add(entry);
  return check(info, evidence, summing_law);
}

std::string broken_in(const Report& verdict) {
  std::string names;
  for (const PromiseId promise : all_promises) {
    if (verdict.tally(promise).broken == 0) continue;
    names += (names.empty() ? "" : " ") + name_of(promise);
  }
  return names;
}

}  // namespace tidal::lab
