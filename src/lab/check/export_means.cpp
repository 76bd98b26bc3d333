#include "lab/check/export_means.hpp"

#include <algorithm>

#include "gateway/link/export_allocator.hpp"
#include "lab/check/unit_run.hpp"
#include "plant/rotor.hpp"

namespace tidal::lab {
namespace {

constexpr Duration bin_length = 200ms;
constexpr std::int64_t bins_per_mean = 10s / bin_length;
constexpr Duration settling_time = 30s;
constexpr double ample_offer = 1.1;
// A turbine connects while its blades are still turning into the flow, which takes nine seconds.
constexpr Duration run_up_time = 9s;
// An error is a percentage of the limit, or of this part of one turbine's rated power if that is
// more.
constexpr double least_base = 0.01;

std::int64_t bin_of(TrueTime at) { return at.time_since_epoch() / bin_length; }

}  // namespace

double offered_power_w(const Ratings& ratings, const Setpoints& setpoints, double flow_m_s) {
  const double speed_rad_s =
      std::min(flow_m_s / ratings.matching_flow_m_s(1), setpoints.speed_limit_urad_s / 1e6);
  const double torque_nm =
      std::min(water_torque_nm(ratings, flow_m_s, speed_rad_s, 0) / ratings.load_factor(),
               ratings.torque_nm);
  return std::min<double>(ratings.watts_per_torque_and_speed() * torque_nm * speed_rad_s,
                          setpoints.power_limit_w);
}

FarmOutput::FarmOutput(const UnitEvidence& evidence, const Ratings& ratings) : ratings_(ratings) {
  std::map<Revision, Setpoints> setpoints;
  for (const Stepped& step : evidence.steps) setpoints[step.revision] = step.setpoints;
  std::map<Cycle, const Setpoints*> generating;
  for (const CommandRecord& command : evidence.commands) {
    const auto known = setpoints.find(command.revision);
    if (!is_accepted_control(command) || known == setpoints.end()) continue;
    generating[command.cycle] =
        command.actuation.mode == Mode::generating ? &known->second : nullptr;
  }
  for (const Recorded<SampleRecord>& sample : evidence.samples) {
    const auto next = generating.upper_bound(sample.cycle);
    const bool is_commanded = next != generating.begin() && sample.latched_stop == Cycle{};
    const Setpoints* obeyed = is_commanded ? std::prev(next)->second : nullptr;
    add(sample.at, sample.sensors.power_w,
        obeyed != nullptr ? offered_power_w(ratings, *obeyed, sample.sensors.flow_mm_s / 1e3) : 0,
        obeyed != nullptr ? *obeyed : unlimited(ratings));
  }
}

void FarmOutput::add(TrueTime at, double power_w, double offered_w, const Setpoints& setpoints) {
  if (offered_w <= 0) last_idle_ = at;
  if (at < last_idle_ + run_up_time) offered_w = std::min(offered_w, power_w);
  const double limit_w = setpoints.power_limit_w;
  const double rise_w = last_added_
                            ? gateway::power_ramp_w_s(setpoints, ratings_) * in_s(at - *last_added_)
                            : limit_w;
  ceiling_w_ = std::min(ceiling_w_ + rise_w, limit_w);
  last_added_ = at;
  PowerBin& bin = bins_[bin_of(at)];
  bin = {bin.power_w + power_w, bin.offered_w + offered_w,
         bin.reachable_w + std::min(offered_w, ceiling_w_), bin.samples + 1};
}

void FarmOutput::merge(const FarmOutput& turbine) {
  for (const auto& [number, bin] : turbine.bins_) {
    PowerBin& sum = bins_[number];
    sum.power_w += bin.power_w / std::max(bin.samples, 1);
    sum.offered_w += bin.offered_w / std::max(bin.samples, 1);
    sum.reachable_w += bin.reachable_w / std::max(bin.samples, 1);
  }
}

ExportErrors FarmOutput::errors(std::span<const ExportPeriod> periods, TrueTime end,
                                const Ratings& ratings) const {
  ExportErrors worst;
  const auto note = [](std::optional<double>& figure, double percent) {
    figure = std::max(figure.value_or(percent), percent);
  };
  for (std::size_t index = 0; index < periods.size(); ++index) {
    const ExportPeriod& period = periods[index];
    if (!period.limit_w) continue;
    const auto limit_w = static_cast<double>(*period.limit_w);
    const double percent_w = std::max(limit_w, least_base * ratings.power_w) / 100;
    const std::int64_t until =
        bin_of(index + 1 < periods.size() ? periods[index + 1].ordered : end);
    for (auto last = bins_.lower_bound(bin_of(period.ramped + settling_time));
         last != bins_.end() && last->first < until; ++last) {
      double mean_w = 0;
      double due_w = 0;
      std::int64_t ample_bins = 0;
      for (auto bin = bins_.upper_bound(last->first - bins_per_mean); bin != std::next(last);
           ++bin) {
        mean_w += bin->second.power_w / bins_per_mean;
        due_w += std::min(bin->second.reachable_w, limit_w) / bins_per_mean;
        if (bin->second.offered_w >= ample_offer * limit_w) ++ample_bins;
      }
      note(worst.over_percent, (mean_w - limit_w) / percent_w);
      if (ample_bins == bins_per_mean) note(worst.under_percent, (due_w - mean_w) / percent_w);
    }
  }
  return worst;
}

}  // namespace tidal::lab
