#include "lab/scenario/stalls.hpp"

#include <algorithm>
#include <cmath>
#include <map>
#include <numbers>

namespace tidal::lab {
namespace {

// Whole microseconds, so that the last bit of a logarithm cannot make two machines' runs differ.
Duration from_us(double amount) { return std::chrono::microseconds{std::llround(amount)}; }

double draw_exponential(Random& random) { return -std::log(1 - random.fraction()); }

// By the Box-Muller transform.
double draw_normal(Random& random) {
  const double radius = std::sqrt(2 * draw_exponential(random));
  return radius * std::cos(2 * std::numbers::pi * random.fraction());
}

double normal_cdf(double z) { return std::erfc(-z / std::numbers::sqrt2) / 2; }

// The lengths below the maximum add the first term, and those cut down to it the second.
double mean_length_us(const verb::Stall& stall) {
  const double z = std::log(in_us(stall.max) / in_us(stall.median));
  return in_us(stall.median) * std::exp(0.5) * normal_cdf(z - 1) +
         in_us(stall.max) * normal_cdf(-z);
}

}  // namespace

StallSeries::StallSeries(const verb::Stall& stall, Random random, TrueTime from, TrueTime until)
    : stall_(stall), random_(random), running_from_(from), until_(until) {}

std::optional<StallSeries::Pause> StallSeries::next() {
  if (stall_.share_percent == 0) return std::nullopt;
  const double mean_gap_us = mean_length_us(stall_) * (100 / stall_.share_percent - 1);
  const double gap_us = mean_gap_us * draw_exponential(random_);
  const TrueTime at = running_from_ + from_us(std::min(in_us(until_ - running_from_), gap_us));
  if (at + 1us > until_) return std::nullopt;
  const Duration drawn = from_us(in_us(stall_.median) * std::exp(draw_normal(random_)));
  running_from_ = std::min(at + std::min(drawn, stall_.max), until_);
  return Pause{at, running_from_ - at};
}

std::vector<Instances> by_machine(const Instances& instances) {
  std::map<std::size_t, Instances> machines;
  for (const Instance instance : instances) {
    // The plant comes after the hosts, and then the gateways.
    const std::size_t gateway = instance.node.is_gateway() ? 1U + instance.node.unit : 0;
    machines[instance.host + gateway].push_back(instance);
  }
  std::vector<Instances> groups;
  groups.reserve(machines.size());
  for (auto& [machine, group] : machines) groups.push_back(std::move(group));
  return groups;
}

}  // namespace tidal::lab
