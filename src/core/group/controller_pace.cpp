#include "core/group/controller_pace.hpp"

#include <utility>

namespace tidal {
namespace {

constexpr Duration load_period = 500ms;

// A short frame costs a datagram, just as a long one does.
constexpr std::size_t least_charge_bytes = 192;

// The two peers' votes may come before a late sample. Anything more could be junk.
constexpr int most_wakes_by_datagram = 4;

// One pause makes only one wake that late.
constexpr int late_wakes_that_show_shedding = 3;

LocalTime on_next_tick(LocalTime time, Duration tick) {
  return time + (tick - time.time_since_epoch() % tick) % tick;
}

}  // namespace

ControllerPace::Rest ControllerPace::plan_rest(LocalTime now, bool is_flooded) {
  is_flooded_ = is_flooded;
  const LocalTime next_look = now + timing_.tick();
  if (now < at_) return {is_flooded ? std::min(at_, next_look) : at_};
  if (due() <= now) return {due()};
  if (is_flooded || ++waits_for_sample_ > most_wakes_by_datagram) {
    return {std::min(latest_, next_look)};
  }
  return {latest_, true};
}

void ControllerPace::note_rest_ended(LocalTime planned, LocalTime now) {
  note_lateness(now - planned, now);
  is_behind_ = now - planned > 2 * timing_.cycle;
}

void ControllerPace::note_lateness(Duration lateness, LocalTime now) {
  if (lateness > 2 * timing_.slot) late_until_ = now + late_for;
}

bool ControllerPace::may_send(std::size_t frame_bytes, LocalTime now) {
  const auto charged = static_cast<std::int64_t>(std::max(frame_bytes, least_charge_bytes));
  const std::size_t quotas = 1 + (units_ - 1) / units_per_quota;
  const Duration cost =
      timing_.cycle * charged / static_cast<std::int64_t>(quotas * bytes_per_cycle);
  if (bytes_.affordable_at(cost) > now) return false;
  bytes_.spend(cost, now, timing_.cycle);
  return true;
}

void ControllerPace::finish_wake(const Wake& next, LocalTime now) {
  note_lateness(now - due(), now);
  measure(now - due(), now);
  const Duration cost = timing_.cycle / wakes_per_cycle;
  wakes_.spend(cost, now, timing_.cycle);
  const LocalTime soonest = std::max(now, wakes_.affordable_at(cost));
  const LocalTime furthest = soonest + 2 * timing_.cycle;
  at_ = std::clamp(next.at, soonest, furthest);
  if (at_ > now) at_ = on_next_tick(at_, timing_.tick());
  latest_ = std::max(at_, std::min(next.latest.value_or(at_), furthest));
  sample_at_ = LocalTime::max();
  waits_for_sample_ = 0;
  is_behind_ = false;
}

void ControllerPace::measure(Duration taken, LocalTime now) {
  busy_ += std::clamp(taken, 0ns, timing_.cycle);
  if (taken > timing_.cycle) ++wakes_a_cycle_late_;
  const Duration span = now - measured_from_;
  if (span < load_period) return;
  const bool is_shed = std::exchange(wakes_a_cycle_late_, 0) >= late_wakes_that_show_shedding;
  load_ = {static_cast<std::uint8_t>(100 * std::min(std::exchange(busy_, {}), span) / span),
           static_cast<std::uint8_t>(is_shed ? units_ : 0)};
  measured_from_ = now;
}

}  // namespace tidal
