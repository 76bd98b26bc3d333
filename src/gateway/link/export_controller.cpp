#include "gateway/link/export_controller.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "core/control/arithmetic.hpp"

namespace tidal::gateway {
namespace {

// The period of the loop's rounds. It is long enough to see a round's effect in the reports.
constexpr Duration usual_period = 200ms;
constexpr std::int64_t least_period_cycles = limits::report_period_cycles + 4;
constexpr std::int64_t periods_per_lease = 10;
constexpr std::int64_t most_period_cycles = limits::allowance_cycles / periods_per_lease;

// In a small farm one turbine that stops is a large part of the output, so it has two rounds in
// each period.
constexpr TurbineId small_farm_turbines = 50;

// An allowance that is older than this many periods has missed a renewal.
constexpr std::int64_t renewed_within_periods = 2;

// Allowances leave in batches, so that they hold up neither the gateway nor a host's cycle.
constexpr std::size_t allowances_per_batch = 16;
constexpr std::int64_t batches_per_period = 100;

// By default the ramp covers the farm's rated power in this time.
constexpr std::int64_t full_ramp_s = 30;

// If taking over did not reach the turbines either, the gateways must not keep swapping.
constexpr Duration overtaking_period = 30s;

constexpr Duration mean_span = 10s;
constexpr Duration time_to_shed = 5s;  // from rated power, after a step of the target
constexpr double tolerated_excess = 0.005;
constexpr double tolerated_shortfall = 0.02;
constexpr double meter_noise = 1e-4;  // of the farm's rated power, for a limit of zero

std::int64_t output_of(std::span<const TurbineView> turbines) {
  std::int64_t output_w = 0;
  for (const TurbineView& turbine : turbines) output_w += turbine.power_w().value_or(0);
  return output_w;
}

// How far the units' order has come, for a gateway that lacks it. The shares are for the end of its
// ramp, so until then only the allowances tell.
std::int64_t allowed_by_units_w(std::span<const TurbineView> turbines) {
  const bool is_ramping = std::ranges::any_of(turbines, [](const TurbineView& turbine) {
    const Allowance lapsed = turbine.lapsed_allowance.value_or(Allowance{});
    return turbine.is_measured() && turbine.allowance.value_or(lapsed).ramp_left_kw != 0;
  });
  std::int64_t sum_w = 0;
  for (const TurbineView& turbine : turbines) {
    if (turbine.state == TurbineState::retired) continue;
    const std::optional<std::int32_t> cap_w =
        is_ramping ? export_cap_of(turbine) : turbine.newest.setpoints.export_share_w;
    sum_w += std::min(cap_w.value_or(no_export_share), turbine.ratings.power_w);
  }
  return sum_w;
}

// The most that a turbine with a bad power reading may be giving, if that was `last_w` a round ago.
// While it runs it follows its cap. In a safe stop it follows none, and generates until its blades
// have turned. A device that has lost its link makes that stop by itself.
double unmetered_w(const ArrayView& array, const TurbineView& turbine, double last_w,
                   double shed_w) {
  const double rated_w = turbine.ratings.power_w;
  const Latch& latch = turbine.sample.feedback.latch;
  if (!latch.is_set()) {
    return std::max(last_w - shed_w, std::min<double>(power_limit_of(turbine), rated_w));
  }
  const auto torque_nm = turbine.reading(standard_input::torque);
  const auto speed_urad_s = turbine.reading(standard_input::rotor_speed);
  if (torque_nm && speed_urad_s) {
    const double generator_rad_s = 1e-6 * *speed_urad_s * turbine.ratings.gear_ratio;
    return std::clamp(generator_rad_s * *torque_nm, 0.0, rated_w);
  }
  const std::int64_t stopping_cycles = longest_shedding({&turbine, 1}) / array.cycle_length();
  return turbine.sample.cycle - latch.since < stopping_cycles ? last_w : 0;
}

// The turbines as the loop counts them: each bad power reading is replaced by that bound.
std::vector<TurbineView> with_bounds(std::span<const TurbineView> turbines, const auto& unseen) {
  std::vector<TurbineView> counted{turbines.begin(), turbines.end()};
  for (std::size_t id = 0; id < std::min(counted.size(), unseen.size()); ++id) {
    if (counted[id].is_metered()) continue;
    counted[id].sample.sensors = {.power_w = rounded(unseen[id].output_w)};
  }
  return counted;
}

std::optional<std::uint32_t> highest_priority(std::span<const TurbineView> turbines) {
  std::optional<std::uint32_t> highest;
  for (const TurbineView& turbine : turbines) {
    if (turbine.allowance) highest = std::max(highest.value_or(0), turbine.allowance->priority);
  }
  return highest;
}

// What the units' own caps allow, for a gateway that lacks their order. None if the farm is free.
std::optional<std::int64_t> target_by_caps(std::span<const TurbineView> turbines,
                                           SavedShare newest) {
  if (newest.power_w == no_export_share) return std::nullopt;
  double sum_w = 0;
  for (const TurbineView& turbine : turbines) {
    if (turbine.state == TurbineState::retired) continue;
    const Allowance allowance = turbine.allowance.value_or(Allowance{});
    sum_w += std::max(newest.power_w, allowance.order >= newest.order ? allowance.power_w : 0);
  }
  return std::llround(sum_w / export_aim);
}

std::int64_t or_default_ramp(std::int64_t named_w_s, std::int64_t rated_w) {
  return named_w_s > 0 ? named_w_s : std::max<std::int64_t>(rated_w / full_ramp_s, 1);
}

// The law is told its cap, and sheds down to that at the default ramp.
double shedding_w_s(const TurbineView& turbine) { return power_ramp_w_s({}, turbine.ratings); }

// A falling ramp starts from the output, or it would spend its first part above the farm. But a
// farm that keeps to its target is a little under it, and each order must not skip that much.
std::int64_t ramp_start_w(std::int64_t old_w, std::int64_t new_w, std::int64_t output_w,
                          std::int64_t rated_w) {
  const double least_w = (1 - tolerated_shortfall) * static_cast<double>(old_w);
  const bool is_at_target = old_w < rated_w && static_cast<double>(output_w) >= least_w;
  return is_at_target ? old_w : std::min(old_w, std::max(new_w, output_w));
}

bool is_behind(const TurbineView& turbine, const LimitOrder& order) {
  return turbine.newest.export_order < order.ordinal;
}

// A limit that has been lifted leaves such allowances, until another replaces them.
bool is_held_back(const TurbineView& turbine) {
  const Allowance allowance = turbine.allowance.value_or(Allowance{});
  return turbine.is_measured() &&
         (turbine.lapsed_allowance || allowance.hold_cycles > 0 || allowance.ramp_left_kw != 0);
}

bool are_under_half(const ArrayView& array, std::span<const TurbineView> turbines,
                    auto is_counted) {
  return 2 * std::ranges::count_if(turbines, is_counted) < std::ssize(array.numbers().in_service());
}

int replicas_heard(const ArrayView& array, TurbineId turbine, LocalTime now) {
  int heard = 0;
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    if (array.fresh_gist(turbine, index, now) != nullptr) ++heard;
  }
  return heard;
}

// A lone replica passes on its turbine's samples, but not its unit's allowances. So two gateways
// could each measure most of the farm and not see each other. Of the turbines that may be running,
// one that acts must hear the decisions of most, or of half and the first.
bool has_quorum(const ArrayView& array, std::span<const TurbineView> turbines, LocalTime now) {
  std::int64_t lead = 0;
  std::optional<bool> has_first;
  for (const TurbineId id : array.numbers().in_service()) {
    const TurbineView& turbine = turbines[id];
    if (turbine.is_measured() && !is_obeyed(turbine.sample)) continue;
    const bool is_here = turbine.condition == Condition::commanded;
    // Any majority would include one of two replicas.
    if (!is_here && replicas_heard(array, id, now) > 1) continue;
    lead += is_here ? 1 : -1;
    if (!has_first) has_first = is_here;
  }
  return lead > 0 || (lead == 0 && has_first.value_or(true));
}

}  // namespace

bool ExportController::is_hearing(const ArrayView& array, LocalTime now) {
  return std::ranges::any_of(turbines_at(array, now), [](const TurbineView& turbine) {
    return turbine.condition != Condition::stale && turbine.configuration.format != 0;
  });
}

bool ExportController::may_vouch(const ArrayView& array, TurbineId turbine, LocalTime now) const {
  return has_read_orders_ && shares_.has_newest(array, turbine, now);
}

void ExportController::note_share(const VersionedSetpoints& saved, LocalTime now) {
  note_ordinal(saved.export_order, now);
  shares_.note(saved);
}

bool ExportController::raises_shares(const ArrayView& array,
                                     std::optional<std::int64_t> limit_w) const {
  const LimitOrder order{.limit_w = limit_w,
                         .in_service = array.numbers().in_service().size(),
                         .numbered = array.turbines(),
                         .most_share_w = array.widest_ratings().power_w};
  return share_of(order, array.turbines(), array.types().own().ratings).value_or(no_export_share) >
         shares_.newest(array).power_w;
}

// A gap that no gateway can fill, as a restore leaves, hides no rate that could still be learned.
bool ExportController::knows_ramp(const ArrayView& array) const {
  return shares_.newest(array).order <= order_.ordinal &&
         (caught_up_at_ >= followed_since_ || !history_.has_gap_after_last_ramp());
}

std::optional<LimitOrder> ExportController::order_for(const ArrayView& array,
                                                      std::optional<std::int64_t> limit_w,
                                                      std::optional<std::int64_t> ramp_w_s,
                                                      LocalTime arrived, LocalTime now) {
  const std::vector<TurbineView> turbines = turbines_at(array, now);
  note_ordinal(highest_ordinal(turbines), now);
  const Cycle cycle = array.clocks(now, {}).cycle;
  const Cycle arrived_in =
      cycle - std::clamp((now - arrived) / array.cycle_length(), std::int64_t{0}, cycle - Cycle{});
  if (highest_since_ > arrived && tick_of(highest_) > arrived_in) return std::nullopt;

  const std::int64_t new_w = limit_w.value_or(array.rated_w());
  const bool is_known = has_order_ && !shares_.may_be_replaced();
  const std::int64_t old_w = is_known ? target_w(array, turbines, now).value_or(array.rated_w())
                                      : allowed_by_units_w(turbines);
  const std::int64_t output_w = most_output_w(array, turbines, now);
  const double part_of_rated =
      static_cast<double>(new_w) / static_cast<double>(std::max<std::int64_t>(array.rated_w(), 1));
  note_ordinal(ordinal_for(std::max(tick_of(highest_) + 1, arrived_in), part_of_rated, gateway_),
               arrived);
  return LimitOrder{.ordinal = highest_,
                    .limit_w = limit_w,
                    .ramp_w_s = ramp_w_s.value_or(0),
                    .from_w = ramp_start_w(old_w, new_w, output_w, array.rated_w()),
                    .replaces = history_.to_replace(turbines),
                    .outranks_earlier = all_have_vouched(turbines),
                    .in_service = array.numbers().in_service().size(),
                    .numbered = array.turbines(),
                    .given_in = present_generations(turbines),
                    .most_share_w = array.widest_ratings().power_w};
}

bool ExportController::has_order_since(LocalTime time, const ArrayView& array, LocalTime now) {
  note_ordinal(highest_ordinal(turbines_at(array, now)), now);
  return highest_since_ > time;
}

void ExportController::note_ordinal(ExportOrder ordinal, LocalTime at) {
  if (ordinal <= highest_) return;
  highest_ = ordinal;
  highest_since_ = at;
}

// A turbine that is not heard may have the order's share, even if another has replaced it.
void ExportController::add_order(const ArrayView& array, const LimitOrder& order, LocalTime now) {
  note_ordinal(order.ordinal, now);
  const std::int32_t share_w = share_of(order, array.turbines(), array.types().own().ratings)
                                   .value_or(array.widest_ratings().power_w);
  unseen_.resize(array.turbines());
  for (TurbineId id = 0; id < array.turbines(); ++id) {
    // A unit refuses the share of an older order than its own.
    if (order.ordinal < array.turbine(id, now).newest.export_order) continue;
    unseen_[id].share_w = std::max(unseen_[id].share_w, share_w);
  }

  // Before the order changes what the ramp is read from.
  const std::optional<std::int64_t> reached_w =
      has_target_ ? target_w(array, turbines_at(array, now), now) : std::nullopt;
  history_.add(order);
  const LimitOrder& lowest = history_.lowest();
  const bool is_as_before =
      followed_ == lowest.ordinal && order_.ordinal == history_.last_ordinal();
  if (is_as_before && order.ordinal != followed_) {
    // The ramp goes on from where the allowances show it, at the rate that has become known.
    const std::int64_t rate_w_s = history_.ramp_w_s(followed_);
    if (std::exchange(order_.ramp_w_s, rate_w_s) != rate_w_s) ramp_.reset();
    return;
  }
  // An order that names none later than the one before it opens no new gap in the ledger.
  const auto is_later = [&](ExportOrder named) { return named > order_.ordinal; };
  if (caught_up_at_ >= followed_since_ && std::ranges::none_of(order.replaces, is_later)) {
    caught_up_at_ = now;
  }
  followed_ = lowest.ordinal;
  order_ = history_.in_force();
  followed_since_ = now;
  reached_w_ = reached_w;
  shares_.follow(history_, array, now);
  has_order_ = true;
  ramp_.reset();
  if (!allocator_) acts_from_ = now + period(array) * (renewed_within_periods + gateway_);
}

void ExportController::note_caught_up(LocalTime at) {
  caught_up_at_ = std::max(caught_up_at_, at);
  if (at >= followed_since_) shares_.accept_gaps();
}

void ExportController::insist(LocalTime now) {
  shares_.insist(now);
  acts_from_ = now;
  if (!allocator_) round_due_ = now;
}

ExportController::Actions ExportController::advance(const ArrayView& array, LocalTime now) {
  Actions actions;
  if (now >= round_due_) actions.shares = run_round(array, now);
  for (; !queue_.empty() && queue_.front().due <= now; queue_.pop_front()) {
    actions.allowances.push_back({queue_.front().turbine, {queue_.front().allowance}});
  }
  return actions;
}

void ExportController::conclude(const Result& result) {
  is_writing_ = false;
  shares_.conclude(result);
}

// Without an order, the units' reports wake the gateway often enough.
std::optional<LocalTime> ExportController::next_due() const {
  if (!has_order_) return std::nullopt;
  return queue_.empty() ? round_due_ : std::min(round_due_, queue_.front().due);
}

std::optional<Submission> ExportController::run_round(const ArrayView& array, LocalTime now) {
  round_due_ = now + (array.turbines() <= small_farm_turbines ? period(array) / 2 : period(array));
  const std::vector<TurbineView> turbines = turbines_at(array, now);
  note_ordinal(highest_ordinal(turbines), now);
  shares_.review(array, turbines, history_, now);
  const bool is_known = has_order_ && !shares_.may_be_replaced();
  const std::optional<std::int64_t> target =
      is_known ? target_w(array, turbines, now) : std::nullopt;
  has_target_ = target.has_value();
  note_output(array, turbines, is_known ? target : target_by_caps(turbines, shares_.newest()), now);
  note_unseen_caps(array, turbines, now);
  note_shedding(array, turbines, now);

  const bool is_plant_off = are_under_half(array, turbines, [](const TurbineView& turbine) {
    return turbine.condition != Condition::silent && turbine.state != TurbineState::retired;
  });
  const bool is_granted = std::ranges::any_of(turbines, [](const TurbineView& turbine) {
    return turbine.is_measured() && turbine.allowance;
  });
  awaits_plant_ = target && (is_plant_off || (awaits_plant_ && !is_granted));

  const bool has_work = target || (is_known && std::ranges::any_of(turbines, is_held_back));
  if (has_work && take_turn(array, turbines, now)) {
    const bool is_first_grant = !ramp_;
    const Ramp ramp = present_ramp(array, turbines, now);
    // A rise that waits for its rate does not make up for that time afterwards.
    ramp_ = ramp.left_w > 0 && !knows_ramp(array) ? Ramp{ramp.left_w, now} : ramp;
    grant(array, turbines, target.value_or(array.rated_w()), now);
    // The shares are for the end of the ramp, so the first allowances must be in force before them.
    if (is_first_grant) return std::nullopt;
  } else {
    allocator_.reset();
    ramp_ = awaits_plant_ ? std::optional{present_ramp(array, turbines, now)} : std::nullopt;
  }
  if (is_writing_) return std::nullopt;
  std::optional<Submission> submission = shares_.next(turbines, now);
  is_writing_ = submission.has_value();
  return submission;
}

void ExportController::note_output(const ArrayView& array, Turbines turbines,
                                   std::optional<std::int64_t> target_w, LocalTime now) {
  std::erase_if(outputs_, [&](const auto& each) {
    return !target_w || now - each.at > mean_span + time_to_shed;
  });
  if (!target_w) return;
  const bool is_partial = are_under_half(array, turbines, &TurbineView::is_metered);
  const std::int64_t output_w = output_of(turbines);
  const bool was_free = outputs_.empty();
  outputs_.push_back(
      {now, output_w, was_free ? std::max(*target_w, output_w) : *target_w, is_partial});
}

// Another gateway may reach a turbine that this one does not hear. It writes each order's share
// there, and while it acts it grants as much there as it is seen to grant anywhere.
void ExportController::note_unseen_caps(const ArrayView& array, Turbines turbines, LocalTime now) {
  unseen_.resize(turbines.size());
  if (!has_order_) return;
  const std::int32_t share_w = share_of(order_, array.turbines(), array.types().own().ratings)
                                   .value_or(array.widest_ratings().power_w);
  std::optional<std::int32_t> rivals_w;
  for (const TurbineView& turbine : turbines) {
    if (!turbine.is_measured() || !turbine.allowance) continue;
    if (turbine.allowance->priority % limits::gateways == gateway_) continue;
    rivals_w = std::max(rivals_w.value_or(0), turbine.allowance->power_w);
  }
  if (rivals_w && !allocator_) {
    // It may also have given one of them all that the others leave of the target.
    const std::int64_t left_w = target_w(array, turbines, now).value_or(0) - output_of(turbines);
    rivals_w = std::max(*rivals_w, static_cast<std::int32_t>(std::clamp<std::int64_t>(
                                       left_w, 0, array.widest_ratings().power_w)));
  }
  for (std::size_t id = 0; id < turbines.size(); ++id) {
    UnseenCaps& caps = unseen_[id];
    const bool is_heard = turbines[id].is_measured() || turbines[id].has_setpoints;
    if (is_heard && !is_behind(turbines[id], order_)) caps.share_w = 0;
    if (!turbines[id].is_measured()) caps.share_w = std::max(caps.share_w, share_w);
    if (turbines[id].is_measured() || !rivals_w) continue;
    caps.allowance_w = std::max(*rivals_w, now < caps.allowance_until ? caps.allowance_w : 0);
    caps.allowance_until = now + period(array) * periods_per_lease;
  }
}

// When a silent turbine's cap falls, its output follows by so much in each round.
void ExportController::note_shedding(const ArrayView& array, Turbines turbines, LocalTime now) {
  for (TurbineId id = 0; id < array.turbines(); ++id) {
    double& output_w = unseen_[id].output_w;
    const double shed_w = shedding_w_s(turbines[id]) * in_s(round_due_ - now);
    if (const std::optional<std::int32_t> power_w = turbines[id].power_w()) {
      output_w = *power_w;
    } else if (turbines[id].is_measured()) {
      output_w = unmetered_w(array, turbines[id], output_w, shed_w);
    } else {
      output_w = std::max<double>(output_w - shed_w, highest_cap_w(turbines, id, now));
    }
  }
}

// Whether this gateway is to act. One that hears less than half the farm leaves it to another.
bool ExportController::take_turn(const ArrayView& array, Turbines turbines, LocalTime now) {
  const std::int64_t fresh_cycles =
      (periods_per_lease - renewed_within_periods) * period_cycles(array);
  const auto is_rival = [&](const TurbineView& turbine) {
    const std::optional<Allowance>& allowance = turbine.allowance;
    return allowance && allowance->until - turbine.cycle > fresh_cycles &&
           allowance->order >= order_.ordinal &&
           (allocator_ ? allowance->priority > priority_ : allowance->priority != priority_);
  };
  const bool has_rival = std::ranges::any_of(turbines, is_rival);
  const bool overtakes = hears_more_than_rival(array, turbines, now) && has_rival;
  if (are_under_half(array, turbines, &TurbineView::is_measured) ||
      !has_quorum(array, turbines, now) || (has_rival && !overtakes)) {
    acts_from_ = now + period(array) * (1 + gateway_);
    return false;
  }
  if (overtakes) {
    overtakes_from_ = now + overtaking_period;
  } else if (!allocator_ && now < acts_from_) {
    return false;
  }

  // Like a ballot number, a priority belongs to one gateway.
  const std::uint32_t highest = highest_priority(turbines).value_or(0);
  if (!allocator_ || highest > priority_) {
    priority_ = static_cast<std::uint32_t>(
        (std::max(highest, priority_) / limits::gateways + 1) * limits::gateways + gateway_);
  }
  return true;
}

// The acting gateway leaves out more of the turbines that this one hears than this one misses in
// all, and has done so for a second.
bool ExportController::hears_more_than_rival(const ArrayView& array, Turbines turbines,
                                             LocalTime now) {
  std::int64_t lead = 0;
  for (const TurbineId id : array.numbers().in_service()) {
    const TurbineView& turbine = turbines[id];
    if (!turbine.is_measured()) --lead;
    if (turbine.is_measured() && leader_of(turbine) && !turbine.allowance) {
      ++lead;
    }
  }
  if (lead <= 0 || !highest_priority(turbines)) {
    overtakes_from_ = std::max(overtakes_from_, now + period(array) * periods_per_lease / 2);
  }
  return now >= overtakes_from_;
}

void ExportController::grant(const ArrayView& array, Turbines turbines, std::int64_t target_w,
                             LocalTime now) {
  if (!allocator_) allocator_.emplace();
  const std::vector<std::int32_t> allowances = allocator_->allocate(
      with_bounds(turbines, unseen_), static_cast<double>(silent_w(array, turbines, now)),
      static_cast<double>(target_w), now);
  // Once a limit has been lifted, nothing is left to hold back.
  const Duration hold = order_.limit_w ? longest_shedding(turbines) : 0s;
  const auto hold_cycles =
      static_cast<std::uint16_t>(std::min<std::int64_t>(hold / array.cycle_length(), UINT16_MAX));
  queue_.clear();
  const auto batches = static_cast<std::int64_t>(turbines.size() / allowances_per_batch);
  const Duration spacing = period(array) / std::max(batches_per_period, 4 * batches);
  for (std::size_t id = 0; id < turbines.size(); ++id) {
    if (!turbines[id].is_measured()) continue;
    const Allowance allowance{
        .power_w = allowances[id],
        .until = turbines[id].cycle + periods_per_lease * period_cycles(array),
        .priority = priority_,
        .order = order_.ordinal,
        .hold_cycles = hold_cycles,
        .ramp_left_kw = static_cast<std::int32_t>((end_w(array) - target_w) / 1'000)};
    unseen_[id].allowance_w = allowance.power_w;
    unseen_[id].allowance_until = now + period(array) * periods_per_lease;
    const auto batch = static_cast<std::int64_t>(id / allowances_per_batch);
    queue_.push_back({now + spacing * batch, static_cast<TurbineId>(id), allowance});
  }
}

ExportStatus ExportController::status(const ArrayView& array, LocalTime now) const {
  return status(array, turbines_at(array, now), now);
}

ExportStatus ExportController::status(const ArrayView& array, Turbines turbines,
                                      LocalTime now) const {
  const std::vector<TurbineId> in_service = array.numbers().in_service();
  const auto is_unheard = [&](TurbineId id) { return !turbines[id].has_setpoints; };
  const auto unheard = static_cast<std::size_t>(std::ranges::count_if(in_service, is_unheard));
  ExportStatus status{.ramp_w_s = ramp_w_s(array),
                      .rated_w = array.rated_w(),
                      .turbines = in_service.size(),
                      .unheard = 2 * unheard > in_service.size() ? unheard : 0};
  const std::optional<std::int32_t> share =
      share_of(order_, array.turbines(), array.types().own().ratings);
  for (const TurbineId id : in_service) {
    const VersionedSetpoints& saved = turbines[id].newest;
    if (!turbines[id].is_metered()) ++status.silent;
    const bool may_have_higher = share && id < unseen_.size() && unseen_[id].share_w > *share;
    const bool is_in_doubt = is_unheard(id) && (may_have_higher || is_behind(turbines[id], order_));
    if (saved.setpoints.export_share_w != share || is_in_doubt ||
        saved.export_order > order_.ordinal || (status.unheard > 0 && is_unheard(id))) {
      status.lacking.push_back(id);
    }
  }
  if (status.silent < status.turbines) status.output_w = output_of(turbines);
  if (const auto priority = highest_priority(turbines)) {
    status.gateway = static_cast<std::uint16_t>(*priority % limits::gateways);
  }
  add_mean(status);
  // Until the units have been vouched for, they may have lost an order that only a ledger has.
  const bool may_lack_orders = !has_read_orders_ && !all_have_vouched(turbines);
  // A report may have shown a later order since the shares were last reviewed.
  const bool may_be_replaced =
      shares_.may_be_replaced() || highest_ordinal(turbines) > order_.ordinal;
  if (status.unheard > 0 || may_lack_orders || may_be_replaced ||
      (!has_order_ && !status.is_in_force())) {
    status.state = ExportState::unknown;
    return status;
  }

  status.limit_w = order_.limit_w;
  status.conflicting_limits_w = history_.conflicting_limits_w();
  status.target_w = target_w(array, turbines, now);
  if (!status.target_w) return status;
  const bool has_arrived = *status.target_w == order_.limit_w.value_or(status.rated_w);
  status.state = has_arrived ? ExportState::limited : ExportState::ramping;
  status.ramp_left = ramp_left(array, now);
  return status;
}

void ExportController::add_mean(ExportStatus& status) const {
  if (outputs_.empty()) return;
  std::int64_t sum_w = 0;
  const auto recent =
      std::ranges::lower_bound(outputs_, outputs_.back().at - mean_span, {}, &OutputSample::at);
  for (auto each = recent; each != outputs_.end(); ++each) sum_w += each->output_w;
  const std::int64_t mean_w = sum_w / (outputs_.end() - recent);
  const std::int64_t highest_w = std::ranges::max(outputs_, {}, &OutputSample::target_w).target_w;
  const auto is_above = [&](std::int64_t target_w) {
    return static_cast<double>(mean_w) > static_cast<double>(target_w) * (1 + tolerated_excess) +
                                             static_cast<double>(status.rated_w) * meter_noise;
  };
  status.is_exceeded = is_above(highest_w);
  status.is_above_target = is_above(outputs_.back().target_w);
  if (status.is_exceeded ||
      std::ranges::none_of(recent, outputs_.end(), &OutputSample::is_partial)) {
    status.mean_w = mean_w;
  }
}

Duration ExportController::ramp_left(const ArrayView& array, LocalTime now) const {
  const std::int64_t left_w = std::abs(ramp_left_w(array, turbines_at(array, now), now));
  return Duration{1ms} * (left_w * 1'000 / ramp_w_s(array));
}

// A replica that is cut off from both peers still follows its unit, through the turbine, but cannot
// pass an allowance to the leader. So to hear only one follower is not to reach the unit.
std::vector<TurbineView> ExportController::turbines_at(const ArrayView& array, LocalTime now) {
  std::vector<TurbineView> turbines;
  turbines.reserve(array.turbines());
  for (TurbineId id = 0; id < array.turbines(); ++id) {
    TurbineView& turbine = turbines.emplace_back(array.turbine(id, now));
    const bool is_reached =
        array.fresh_gist(id, turbine.leader, now) != nullptr || replicas_heard(array, id, now) > 1;
    if (turbine.condition == Condition::commanded && !is_reached)
      turbine.condition = Condition::no_majority;
  }
  return turbines;
}

// The most that the turbines which are not measured may be producing.
std::int64_t ExportController::silent_w(const ArrayView& array, Turbines turbines,
                                        LocalTime now) const {
  std::int64_t sum_w = 0;
  for (const TurbineId id : array.numbers().in_service()) {
    if (turbines[id].is_measured()) continue;
    sum_w += std::max(highest_cap_w(turbines, id, now),
                      id < unseen_.size() ? rounded(unseen_[id].output_w) : 0);
  }
  return sum_w;
}

std::int64_t ExportController::most_output_w(const ArrayView& array, Turbines turbines,
                                             LocalTime now) const {
  return output_of(with_bounds(turbines, unseen_)) + silent_w(array, turbines, now);
}

// Any allowance that has not lapsed may be in force, or else the share.
std::int32_t ExportController::highest_cap_w(Turbines turbines, TurbineId id, LocalTime now) const {
  const TurbineView& turbine = turbines[id];
  const UnseenCaps unseen = id < unseen_.size() ? unseen_[id] : UnseenCaps{};
  const std::int32_t cap_w =
      std::max({turbine.newest.setpoints.export_share_w.value_or(no_export_share),
                turbine.allowance.value_or(Allowance{}).power_w, unseen.share_w,
                now <= unseen.allowance_until ? unseen.allowance_w : 0});
  return std::min(cap_w, turbine.ratings.power_w);
}

std::int64_t ExportController::ramp_w_s(const ArrayView& array) const {
  return or_default_ramp(order_.ramp_w_s, array.rated_w());
}

std::int64_t ExportController::kept_ramp_w_s(const ArrayView& array) const {
  return or_default_ramp(history_.ramp_after_w_s(followed_), array.rated_w());
}

// The gateway that acts keeps the ramp, and the others read it from the freshest allowance. A
// turbine that has only the order's share is free to go to the limit, so with no allowance left the
// ramp is over, but for a rise that no turbine has yet outrun. So it is after a cold start, which
// may have taken the order from the units.
ExportController::Ramp ExportController::present_ramp(const ArrayView& array, Turbines turbines,
                                                      LocalTime now) const {
  if (followed_ != order_.ordinal) return {0, now};  // the allowances tell of another limit's ramp
  if (ramp_) return *ramp_;
  const bool is_new = shares_.is_insisting(now);
  std::optional<Ramp> granted;
  bool is_over = false;
  for (const TurbineView& turbine : turbines) {
    const std::optional<Allowance>& last =
        turbine.allowance ? turbine.allowance : turbine.lapsed_allowance;
    is_over |= !last &&
               (turbine.newest.export_order == order_.ordinal || (turbine.awaits_locks && !is_new));
    if (!last || last->order != order_.ordinal) continue;
    const std::int64_t age = turbine.cycle - last->until + periods_per_lease * period_cycles(array);
    const Ramp ramp{last->ramp_left_kw * std::int64_t{1'000}, now - array.cycle_length() * age};
    if (!granted || ramp.at > granted->at) granted = ramp;
  }
  if (granted) return *granted;
  if (is_over) return {rise_left_w(array, turbines, now), now};
  const std::int64_t to_w = end_w(array);
  // The order may be an old one by now, so a falling ramp begins no higher than the output.
  const std::int64_t from_w =
      is_new
          ? order_.from_w
          : ramp_start_w(order_.from_w, to_w, most_output_w(array, turbines, now), array.rated_w());
  const Duration lease = period(array) * periods_per_lease;
  if (!reached_w_ || now - followed_since_ > lease) return {to_w - from_w, now};
  // The last order's ramp went on while this one was on its way, which takes less than a lease.
  const std::int64_t most_w = std::llround(static_cast<double>(ramp_w_s(array)) * in_s(lease));
  const std::int64_t furthest_w = std::clamp(to_w, from_w - most_w, from_w + most_w);
  return {
      to_w - std::clamp(*reached_w_, std::min(from_w, furthest_w), std::max(from_w, furthest_w)),
      followed_since_};
}

// Until some turbine generates on its share, a rise has come only as far as the order's age allows.
// A cold start may have changed the cycles that tell that age.
std::int64_t ExportController::rise_left_w(const ArrayView& array, Turbines turbines,
                                           LocalTime now) const {
  // While the plant is off no unit decides, so what they last had must do.
  const auto has_gone_on = [&](const TurbineView& turbine) {
    return order_.given_in.contains(turbine.newest.generation_id);
  };
  const std::int64_t age_cycles = array.clocks(now, {}).cycle - tick_of(order_.ordinal);
  if (age_cycles < 0 || std::ranges::none_of(turbines, has_gone_on) ||
      std::ranges::count(turbines, TurbineState::generating, &TurbineView::state) > 0) {
    return 0;
  }
  const double risen_w = static_cast<double>(ramp_w_s(array)) * in_s(array.cycle_length()) *
                         static_cast<double>(age_cycles);
  return std::llround(std::max(static_cast<double>(end_w(array) - order_.from_w) - risen_w, 0.0));
}

// The target never rises at a rate that is only a guess.
std::int64_t ExportController::ramp_left_w(const ArrayView& array, Turbines turbines,
                                           LocalTime now) const {
  const auto [left_w, at] = present_ramp(array, turbines, now);
  if (left_w > 0 && !knows_ramp(array)) return left_w;
  const double reach_w = static_cast<double>(ramp_w_s(array)) * in_s(std::max(now - at, 0ns));
  const auto before_w = static_cast<double>(left_w);
  return std::llround(before_w - std::clamp(before_w, -reach_w, reach_w));
}

// None if the farm is free.
std::optional<std::int64_t> ExportController::target_w(const ArrayView& array, Turbines turbines,
                                                       LocalTime now) const {
  const std::int64_t left_w = has_order_ ? ramp_left_w(array, turbines, now) : 0;
  return left_w == 0 ? order_.limit_w : end_w(array) - left_w;
}

std::int64_t ExportController::period_cycles(const ArrayView& array) {
  return std::clamp(usual_period / array.cycle_length(), least_period_cycles, most_period_cycles);
}

}  // namespace tidal::gateway
