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

constexpr Duration mean_span = 10s;
constexpr double tolerated_excess = 0.005;
constexpr double meter_noise = 1e-4;  // of the farm's rated power, for a limit of zero

bool has_known_format(const TurbineView& turbine) {
  return turbine.condition != Condition::stale && turbine.configuration.format != 0;
}

std::int64_t output_of(std::span<const TurbineView> turbines) {
  std::int64_t output_w = 0;
  for (const TurbineView& turbine : turbines) {
    if (turbine.is_measured()) output_w += turbine.sample.sensors.power_w;
  }
  return output_w;
}

// The most that the saved shares allow.
std::int64_t sum_of_shares(std::span<const TurbineView> turbines, const Ratings& ratings) {
  std::int64_t sum_w = 0;
  for (const TurbineView& turbine : turbines) {
    if (turbine.state == TurbineState::retired) continue;
    sum_w += turbine.newest.setpoints.export_share_w.value.value_or(ratings.power_w);
  }
  return sum_w;
}

std::optional<std::uint32_t> highest_priority(std::span<const TurbineView> turbines) {
  std::optional<std::uint32_t> highest;
  for (const TurbineView& turbine : turbines) {
    if (turbine.allowance) highest = std::max(highest.value_or(0), turbine.allowance->priority);
  }
  return highest;
}

}  // namespace

bool ExportController::is_hearing(const ArrayView& array, LocalTime now) {
  return std::ranges::any_of(turbines_at(array, now), has_known_format);
}

std::optional<TurbineId> ExportController::turbine_in_old_format(const ArrayView& array,
                                                                 LocalTime now) {
  for (const TurbineId id : array.numbers().in_service()) {
    const TurbineView turbine = array.turbine(id, now);
    if (has_known_format(turbine) && !takes_export_limit(turbine)) return id;
  }
  return std::nullopt;
}

// A falling ramp starts from the output, or it would spend its first part above the farm.
ExportOrder ExportController::order_for(const ArrayView& array, std::optional<std::int64_t> limit_w,
                                        std::optional<std::int64_t> ramp_w_s, LocalTime now) const {
  const std::vector<TurbineView> turbines = turbines_at(array, now);
  const std::int64_t end_w = limit_w.value_or(rated_w(array));
  const bool is_known = shares_ && !shares_->is_superseded();
  const std::int64_t old_w = is_known ? target_w(array, now).value_or(rated_w(array))
                                      : sum_of_shares(turbines, array.ratings());
  const std::int64_t output_w = output_of(turbines) + silent_w(array, turbines);
  ExportOrder order{.limit_w = limit_w,
                    .ramp_w_s = ramp_w_s.value_or(order_.ramp_w_s),
                    .from_w = std::min(old_w, std::max(end_w, output_w)),
                    .from_cycle = array.clocks(now, {}).cycle,
                    .in_service = array.numbers().in_service().size(),
                    .numbered = array.turbines()};
  for (const TurbineView& turbine : turbines) {
    order.revisions.push_back(turbine.newest.version.revision);
  }
  return order;
}

void ExportController::follow(const ArrayView& array, ExportOrder order, LocalTime now) {
  order_ = std::move(order);
  shares_.emplace(order_, array, now);
  awaits_shares_ = false;
  if (!allocator_) acts_from_ = now + period(array) * (renewed_within_periods + gateway_);
}

void ExportController::insist(LocalTime now) {
  if (shares_) shares_->insist(now);
  acts_from_ = now;
  if (!allocator_) round_due_ = now;
}

ExportController::Actions ExportController::advance(const ArrayView& array, LocalTime now) {
  Actions actions;
  if (shares_ && now >= round_due_) actions.shares = run_round(array, now);
  for (; !queue_.empty() && queue_.front().due <= now; queue_.pop_front()) {
    actions.allowances.push_back({queue_.front().turbine, {queue_.front().allowance}});
  }
  return actions;
}

void ExportController::conclude(const Result& result) {
  is_writing_ = false;
  if (std::exchange(awaits_shares_, false) && shares_) shares_->conclude(result);
}

std::optional<LocalTime> ExportController::next_due() const {
  if (!shares_) return std::nullopt;
  return queue_.empty() ? round_due_ : std::min(round_due_, queue_.front().due);
}

std::optional<Submission> ExportController::run_round(const ArrayView& array, LocalTime now) {
  ensure(shares_.has_value(), "a round without an order");
  round_due_ = now + (array.turbines() <= small_farm_turbines ? period(array) / 2 : period(array));
  const std::vector<TurbineView> turbines = turbines_at(array, now);
  shares_->review(array.numbers(), turbines);
  const std::optional<std::int64_t> target =
      shares_->is_superseded() ? std::nullopt : target_w(array, now);
  std::erase_if(outputs_, [&](const auto& each) { return !target || now - each.at > mean_span; });
  if (target) outputs_.push_back({now, output_of(turbines), *target});

  const bool was_acting = allocator_.has_value();
  // This gateway's order may be an old one, so it does not begin until the shares bear it out.
  const bool may_act = was_acting || shares_->is_confirmed() || shares_->is_insisting(now);
  if (target && may_act && take_turn(array, turbines, now)) {
    grant(array, turbines, *target, now);
    // The shares are for the end of the ramp, so the first allowances must be in force before them.
    if (!was_acting) return std::nullopt;
  } else {
    allocator_.reset();
  }
  if (is_writing_) return std::nullopt;
  std::optional<Submission> submission = shares_->next(turbines, now);
  is_writing_ = awaits_shares_ = submission.has_value();
  return submission;
}

// Whether this gateway is to act. One that hears less than half the farm leaves it to another.
bool ExportController::take_turn(const ArrayView& array, Turbines turbines, LocalTime now) {
  const std::int64_t fresh_cycles =
      (periods_per_lease - renewed_within_periods) * period_cycles(array);
  const auto is_rival = [&](const TurbineView& turbine) {
    const std::optional<Allowance>& allowance = turbine.allowance;
    return allowance && allowance->until - turbine.cycle > fresh_cycles &&
           (allocator_ ? allowance->priority > priority_ : allowance->priority != priority_);
  };
  const auto measured = std::ranges::count_if(turbines, &TurbineView::is_measured);
  if (2 * measured < std::ssize(array.numbers().in_service()) ||
      std::ranges::any_of(turbines, is_rival)) {
    acts_from_ = now + period(array) * (1 + gateway_);
    return false;
  }
  if (!allocator_ && now < acts_from_) return false;

  // Like a ballot number, a priority belongs to one gateway.
  const std::uint32_t highest = highest_priority(turbines).value_or(0);
  if (!allocator_ || highest > priority_) {
    priority_ = static_cast<std::uint32_t>(
        (std::max(highest, priority_) / limits::gateways + 1) * limits::gateways + gateway_);
  }
  return true;
}

void ExportController::grant(const ArrayView& array, Turbines turbines, std::int64_t target_w,
                             LocalTime now) {
  if (!allocator_) allocator_.emplace();
  const std::vector<std::int32_t> allowances =
      allocator_->allocate(turbines, static_cast<double>(silent_w(array, turbines)),
                           static_cast<double>(target_w), array.ratings());
  granted_.resize(turbines.size());
  queue_.clear();
  const auto batches = static_cast<std::int64_t>(turbines.size() / allowances_per_batch);
  const Duration spacing = period(array) / std::max(batches_per_period, 4 * batches);
  for (std::size_t id = 0; id < turbines.size(); ++id) {
    if (!turbines[id].is_measured() || !takes_export_limit(turbines[id])) continue;
    granted_[id] = {allowances[id], turbines[id].cycle + periods_per_lease * period_cycles(array),
                    priority_};
    const auto batch = static_cast<std::int64_t>(id / allowances_per_batch);
    queue_.push_back({now + spacing * batch, static_cast<TurbineId>(id), granted_[id]});
  }
}

ExportStatus ExportController::status(const ArrayView& array, LocalTime now) const {
  const std::vector<TurbineView> turbines = turbines_at(array, now);
  ExportStatus status{
      .ramp_w_s = ramp_w_s(array), .rated_w = rated_w(array), .output_w = output_of(turbines)};
  const std::optional<std::int32_t> share = share_of(order_, array.turbines(), array.ratings());
  for (const TurbineId id : array.numbers().in_service()) {
    ++status.turbines;
    if (!turbines[id].is_measured()) ++status.silent;
    if (turbines[id].newest.setpoints.export_share_w.value != share) status.lacking.push_back(id);
  }
  if (const auto priority = highest_priority(turbines)) {
    status.gateway = static_cast<std::uint16_t>(*priority % limits::gateways);
  }
  if (shares_ ? shares_->is_superseded() : !status.is_in_force()) {
    status.state = ExportState::unknown;
    return status;
  }

  status.limit_w = order_.limit_w;
  status.target_w = target_w(array, now);
  if (!status.target_w) return status;
  const std::int64_t left_w = std::abs(*status.target_w - order_.limit_w.value_or(status.rated_w));
  status.state = left_w > 0 ? ExportState::ramping : ExportState::limited;
  status.ramp_left = Duration{1ms} * (left_w * 1'000 / status.ramp_w_s);
  if (outputs_.empty()) return status;
  std::int64_t sum_w = 0;
  for (const OutputSample& each : outputs_) sum_w += each.output_w;
  status.mean_w = sum_w / std::ssize(outputs_);
  const std::int64_t highest_w = std::ranges::max(outputs_, {}, &OutputSample::target_w).target_w;
  status.is_exceeded = static_cast<double>(*status.mean_w) >
                       static_cast<double>(highest_w) * (1 + tolerated_excess) +
                           static_cast<double>(status.rated_w) * meter_noise;
  return status;
}

std::vector<TurbineView> ExportController::turbines_at(const ArrayView& array, LocalTime now) {
  std::vector<TurbineView> turbines;
  turbines.reserve(array.turbines());
  for (TurbineId id = 0; id < array.turbines(); ++id) turbines.push_back(array.turbine(id, now));
  return turbines;
}

// The most that the turbines which are not measured may be producing. Any allowance that has not
// lapsed may be in force, or else the share.
std::int64_t ExportController::silent_w(const ArrayView& array, Turbines turbines) const {
  std::int64_t sum_w = 0;
  for (const TurbineId id : array.numbers().in_service()) {
    const TurbineView& turbine = turbines[id];
    if (turbine.is_measured()) continue;
    const bool is_leased = id < granted_.size() && turbine.cycle <= granted_[id].until;
    sum_w += std::max(
        {turbine.newest.setpoints.export_share_w.value.value_or(array.ratings().power_w),
         turbine.allowance.value_or(Allowance{}).power_w, is_leased ? granted_[id].power_w : 0});
  }
  return sum_w;
}

std::int64_t ExportController::rated_w(const ArrayView& array) {
  const TurbineNumbers& numbers = array.numbers();
  return (numbers.count - std::ssize(numbers.retired)) * array.ratings().power_w;
}

std::int64_t ExportController::ramp_w_s(const ArrayView& array) const {
  return order_.ramp_w_s > 0 ? order_.ramp_w_s
                             : std::max<std::int64_t>(rated_w(array) / full_ramp_s, 1);
}

// It depends only on the order and the cycle, so every gateway has the same. None if the farm is
// free.
std::optional<std::int64_t> ExportController::target_w(const ArrayView& array,
                                                       LocalTime now) const {
  if (!shares_) return std::nullopt;
  const std::int64_t end_w = order_.limit_w.value_or(rated_w(array));
  const std::int64_t cycles = array.clocks(now, {}).cycle - order_.from_cycle;
  // Cycles start again from zero if the plant loses its disk, which ends the ramp.
  const double elapsed_s =
      cycles < -limits::request_lifetime_cycles
          ? INFINITY
          : in_s(array.cycle_length()) * static_cast<double>(std::max<std::int64_t>(cycles, 0));
  const double reach_w = elapsed_s * static_cast<double>(ramp_w_s(array));
  if (reach_w >= static_cast<double>(std::abs(end_w - order_.from_w))) return order_.limit_w;
  return order_.from_w + std::llround(end_w > order_.from_w ? reach_w : -reach_w);
}

std::int64_t ExportController::period_cycles(const ArrayView& array) {
  return std::clamp(usual_period / array.cycle_length(), least_period_cycles, most_period_cycles);
}

}  // namespace tidal::gateway
