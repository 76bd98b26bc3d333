#include "core/schedule/turbine_type.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>

#include "core/base/hash.hpp"

namespace tidal {
namespace {

std::uint32_t hash_of_type(const Ratings& ratings, const SignalCatalog& signals) {
  const Hash of_signals = signals.empty() ? Hash{} : signals.fingerprint();
  return static_cast<std::uint32_t>(hash_of(std::array{hash_of(ratings), of_signals}));
}

}  // namespace

TypeTag TurbineType::tag() const {
  return TypeTag{hash_of_type(ratings, signals) ^ hash_of_type(reference_model, {})};
}

double TurbineType::potential_power_w(double flow_m_s) const {
  if (flow_m_s < ratings.cut_in_m_s || flow_m_s > ratings.cut_out_m_s) return 0;
  if (power_curve.empty()) {
    const double swept_m2 = std::numbers::pi * (ratings.radius_m * ratings.radius_m);
    const double flow_w = 0.5 * ratings.density_kg_m3 * swept_m2 * (flow_m_s * flow_m_s) * flow_m_s;
    return std::min<double>(
        flow_w * ratings.best_power_coefficient * ratings.gearbox_efficiency * ratings.efficiency,
        ratings.power_w);
  }
  const auto above = std::ranges::upper_bound(power_curve, flow_m_s, {}, &PowerPoint::flow_m_s);
  if (above == power_curve.begin()) return 0;
  const PowerPoint& below = *std::prev(above);
  if (above == power_curve.end()) return below.power_w;
  const double share = (flow_m_s - below.flow_m_s) / (above->flow_m_s - below.flow_m_s);
  return below.power_w + share * (above->power_w - below.power_w);
}

std::optional<RatingsFault> fault_in(const Ratings& ratings) {
  if (ratings.lowest_speed_urad_s > ratings.speed_urad_s) {
    return {{"lowest_speed_urad_s", fmt::format("is above the rated speed: lower it to {} or less",
                                                ratings.speed_urad_s)}};
  }
  const double needed_nm =
      ratings.power_w / ratings.watts_per_torque_and_speed() / ratings.speed_rad_s();
  if (std::fabs(ratings.torque_nm / needed_nm - 1) > 0.1) {
    return {{"torque_nm",
             fmt::format("is {}, but rated power at rated speed takes {:.0f} Nm at this gear "
                         "ratio: check all four against the data sheet",
                         ratings.torque_nm, needed_nm)}};
  }
  // The laws wait for the flow to be a tenth inside either limit.
  if (ratings.cut_in_m_s > ratings.cut_out_m_s / 2) {
    return {{"cut_in_m_s", fmt::format("is over half of cut_out_m_s, which is {}: check both",
                                       ratings.cut_out_m_s)}};
  }
  return std::nullopt;
}

const TurbineType* TurbineTypes::named(std::string_view name) const {
  const auto found = std::ranges::find(all, name, &TurbineType::name);
  return found != all.end() ? &*found : nullptr;
}

std::vector<const TurbineType*> TurbineTypes::among(std::span<const TurbineId> turbines) const {
  std::vector<const TurbineType*> found(all.size());
  for (const TurbineId turbine : turbines) found[index_of(turbine)] = &of(turbine);
  std::erase(found, nullptr);
  return found;
}

Ratings TurbineTypes::widest(std::span<const TurbineId> turbines) const {
  Ratings range = turbines.empty() ? own().ratings : of(turbines.front()).ratings;
  for (const TurbineType* type : among(turbines)) {
    const Ratings& its = type->ratings;
    range.power_w = std::max(range.power_w, its.power_w);
    range.speed_urad_s = std::max(range.speed_urad_s, its.speed_urad_s);
    range.lowest_speed_urad_s = std::min(range.lowest_speed_urad_s, its.lowest_speed_urad_s);
  }
  return range;
}

Ratings TurbineTypes::narrowest(std::span<const TurbineId> turbines) const {
  Ratings range = widest(turbines);
  for (const TurbineType* type : among(turbines)) {
    const Ratings& its = type->ratings;
    range.power_w = std::min(range.power_w, its.power_w);
    range.speed_urad_s = std::min(range.speed_urad_s, its.speed_urad_s);
    range.lowest_speed_urad_s = std::max(range.lowest_speed_urad_s, its.lowest_speed_urad_s);
  }
  return range;
}

std::vector<TurbineId> retyped(const TurbineTypes& before, const TurbineTypes& after,
                               std::vector<TurbineId> turbines) {
  std::erase_if(turbines, [&](TurbineId turbine) {
    const TurbineType& one = before.of(turbine);
    const TurbineType& other = after.of(turbine);
    return (one.ratings == other.ratings && one.signals == other.signals) ||
           one.tag() == other.tag();
  });
  return turbines;
}

}  // namespace tidal
