#include "turbine/setup/commissioning.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

namespace tidal {
namespace {

constexpr Duration longest_watch = 5s;

bool must_keep_moving(const InputSignal& input) {
  return input.stuck_after != 0ns && input.cross_checks.empty();
}

// A float whose words are swapped is often so small that it passes for zero.
bool is_vanishing(double value) { return value != 0 && std::fabs(value) < 1e-20; }

std::string shown(const std::optional<double>& value) {
  return value ? fmt::format("{:.7g}", *value + 0.0) : "-";  // adding zero turns -0 into 0
}

std::string row(std::string_view kind, std::string_view name, std::string_view value,
                std::string_view unit, std::string_view remark) {
  std::string text = fmt::format("{:<7} {:<20} {:>12} {:<6} {}", kind, name, value, unit, remark);
  return text.erase(text.find_last_not_of(' ') + 1) + '\n';
}

}  // namespace

Duration commissioning_time(const SignalSet& signals) {
  Duration time = 1s;
  for (const InputSignal& input : signals.inputs) {
    if (must_keep_moving(input) && input.stuck_after <= longest_watch) {
      time = std::max(time, input.stuck_after);
    }
  }
  return time;
}

Commissioning::Commissioning(const TurbineMap& map, Driver& driver)
    : map_(map), signals_(map.declared.signals), driver_(driver), channels_(signals_.channels()) {}

void Commissioning::add(const std::vector<ChannelRead>& reads, Duration took, Duration at) {
  slowest_ = std::max(slowest_, took);
  quickest_ = std::min(quickest_, took);
  watched_ = at;
  const ChannelRead& counter = reads.at(channels_.size());
  scans_.observe(counter.value, at);
  longest_scan_ = std::max(longest_scan_, scans_.unchanged_for());
  if (scans_unread_.empty()) scans_unread_ = counter.problem;
  for (std::size_t index = 0; index < channels_.size(); ++index) {
    WatchedChannel& channel = channels_[index];
    ChannelRead read = reads.at(index);
    if (read.value) {
      channel.last_read = read;
      channel.last_read_at = at;
    } else if (read.is_left_out && channel.last_read.value) {
      read = channel.last_read;
      read.age_ms += in_ms(at - channel.last_read_at);
    } else if (read.is_left_out) {
      channel.last_read = read;
      if (at <= signals_.stale_after(index)) continue;
    }
    if (channel.problem.empty()) channel.problem = problem_with(index, read, took);
    if (!read.value || !std::isfinite(*read.value)) continue;
    channel.last = read.value;
    const auto [least, most] = channel.extremes.value_or(std::pair{*read.value, *read.value});
    channel.extremes = {std::min(least, *read.value), std::max(most, *read.value)};
  }
}

// A value is in use from the start of its own read until the end of the next. In service, demands
// come in between, and each of their requests is taken to last as long as one of a read's.
Duration Commissioning::time_in_use(Duration read) const {
  const auto [to_read, to_write] = driver_.requests();
  const Duration reply = read / to_read;
  RequestSchedule schedule{map_.timing.demand_lifetime};
  schedule.on_poll(reply);
  RequestSchedule::Instant now;
  for (int request = 0; request < to_read; ++request, now += reply) {
    if (request > 0 && !schedule.is_write_due(now)) continue;
    schedule.on_demand_taken(now, now + to_write * reply);
    now += to_write * reply;
  }
  return std::max(std::max(read, map_.timing.poll) + read, now.time_since_epoch() + reply);
}

void Commissioning::report_heartbeat(CommissioningReport& report) const {
  const auto [to_read, to_write] = driver_.requests();
  const Duration beat = quickest_ / to_read * (1 + to_write);
  const Duration limit = RequestSchedule{map_.timing.demand_lifetime}.longest_beat();
  if (beat <= limit) return;
  report.problems.push_back(located(
      {},
      fmt::format("the device is too slow for its watchdog: demands would be {:g} ms apart, and "
                  "the most is {:g}; put the outputs side by side, or make it answer sooner",
                  std::ceil(in_ms(beat)), in_ms(limit))));
}

std::string Commissioning::problem_with(std::size_t channel, const ChannelRead& read,
                                        Duration took) const {
  if (!read.value) return "cannot be read: " + read.problem;
  if (channel < signals_.inputs.size()) {
    if (std::string problem = problem_with_value(channel, *read.value); !problem.empty()) {
      return problem;
    }
  } else if (*read.value != 0) {
    return std::isfinite(*read.value) ? "is reported by the turbine" : "is invalid";
  }
  const double oldest_ms = read.age_ms + in_ms(time_in_use(took));
  const double limit_ms = in_ms(signals_.stale_after(channel));
  if (oldest_ms <= limit_ms) return "";
  return fmt::format(
      "would be stale: the device is too slow for `stale_after_ms`, which is {:g}, and needs {:g}",
      limit_ms, std::ceil(oldest_ms));
}

std::string Commissioning::problem_with_value(std::size_t input, double value) const {
  const InputSignal& signal = signals_.inputs[input];
  std::string hints;
  for (const OtherDecoding& other : driver_.other_decodings(input)) {
    if (!signal.is_in_range(other.value) || is_vanishing(other.value)) continue;
    hints += fmt::format("; with {} it would be {}", other.setting, shown(other.value));
  }
  if (!std::isfinite(value)) return "is invalid, or not a number" + hints;
  if (!signal.is_in_range(value)) {
    return describe_range(signal, value) + (hints.empty() ? "; check its unit and scale" : hints);
  }
  return is_vanishing(value) ? fmt::format("is {}, which no sensor measures{}", shown(value), hints)
                             : "";
}

std::string Commissioning::stuck_problem(std::size_t channel) const {
  const auto& extremes = channels_[channel].extremes;
  if (channel >= signals_.inputs.size() || !extremes || extremes->first != extremes->second) {
    return "";
  }
  const InputSignal& input = signals_.inputs[channel];
  if (!must_keep_moving(input) || watched_ < input.stuck_after) return "";
  return fmt::format("is stuck: it did not change within {:g} ms", in_ms(input.stuck_after));
}

CommissioningReport Commissioning::finish() {
  CommissioningReport report{row("KIND", "NAME", "VALUE", "UNIT", "SEEN")};
  report_channels(report);
  report_scans(report);
  report_outputs(report);
  if (device_answers()) report_heartbeat(report);
  report.table += fmt::format("\nThe slowest read took {:.1f} ms.\n", in_ms(slowest_));
  return report;
}

void Commissioning::report_channels(CommissioningReport& report) const {
  std::vector<std::string> problems;
  for (std::size_t index = 0; index < channels_.size(); ++index) {
    const WatchedChannel& channel = channels_[index];
    const std::string& name = signals_.channel_name(index);
    problems.push_back(channel.problem.empty() ? stuck_problem(index) : channel.problem);
    if (channel.last_read.is_left_out)
      problems.back() = problem_with(index, channel.last_read, 0ns);
    if (index >= signals_.inputs.size()) {
      const char* state = channel.last == 0.0 ? "clear" : "PRESENT";
      report.table += row("fault", name, channel.last ? state : "-", "", "");
      continue;
    }
    std::string seen;
    if (channel.extremes) {
      const auto [least, most] = *channel.extremes;
      seen = least == most ? "steady" : fmt::format("{} to {}", shown(least), shown(most));
    }
    report.table += row("input", name, shown(channel.last), signals_.inputs[index].unit, seen);
  }

  // A device that is down or slow is one problem, and not one for each signal.
  if (!problems[0].empty() && std::equal(problems.begin() + 1, problems.end(), problems.begin())) {
    report.problems.push_back(located({}, "every input " + problems[0]));
    return;
  }
  for (std::size_t index = 0; index < problems.size(); ++index) {
    if (problems[index].empty()) continue;
    report.problems.push_back(located(map_.declared.channel_sections[index],
                                      signals_.channel_name(index) + " " + problems[index]));
  }
}

bool Commissioning::device_answers() const {
  return std::any_of(channels_.begin(), channels_.end(),
                     [](const WatchedChannel& channel) { return channel.last; });
}

std::string Commissioning::scans_problem() const {
  if (!scans_unread_.empty()) return "cannot be read: " + scans_unread_;
  if (!scans_.has_changed()) {
    return "does not change: check where the map reads it, and that the device's program runs and "
           "adds 1 to it in every scan";
  }
  Duration limit = signals_.stale_after(0);
  for (std::size_t index = 1; index < channels_.size(); ++index) {
    limit = std::min(limit, signals_.stale_after(index));
  }
  const Duration oldest = longest_scan_ + time_in_use(slowest_);
  if (longest_scan_ == 0ns || oldest <= limit) return "";
  return fmt::format(
      "changes too seldom: values would be up to {:g} ms old, but `stale_after_ms` is {:g}",
      std::ceil(in_ms(oldest)), in_ms(limit));
}

void Commissioning::report_scans(CommissioningReport& report) const {
  report.table += row("input", "scan_counter", shown(scans_.count()), "",
                      scans_.has_changed() ? "changing" : "");
  const std::string problem = device_answers() ? scans_problem() : "";
  if (problem.empty()) return;
  report.problems.push_back(located({}, "the scan counter " + problem, "scan_counter_address"));
}

void Commissioning::report_outputs(CommissioningReport& report) {
  const std::vector<ChannelRead> reads =
      device_answers() ? driver_.read_back() : std::vector<ChannelRead>{};
  const std::size_t outputs = signals_.outputs.size();
  const OutputSignal heartbeat{{"heartbeat"}};
  for (std::size_t index = 0; index < std::max(outputs, reads.size()); ++index) {
    const OutputSignal& signal = index < outputs ? signals_.outputs[index] : heartbeat;
    if (reads.empty()) {
      report.table += row("output", signal.name, "-", signal.unit, "not read back");
      continue;
    }
    const ChannelRead& read = reads[index];
    report.table += row("output", signal.name, shown(read.value), signal.unit, "");
    const auto section = index < outputs ? map_.declared.output_sections[index] : std::nullopt;
    if (!read.value) {
      report.problems.push_back(
          located(section, fmt::format("{} cannot be read back: {}", signal.name, read.problem),
                  section ? "" : "heartbeat_address"));
    } else if (index < outputs && !signal.is_in_range(*read.value)) {
      report.problems.push_back(
          located(section, fmt::format("{} {}; check that the address is this output's",
                                       signal.name, describe_range(signal, *read.value))));
    }
  }
}

std::string Commissioning::located(const std::optional<TomlTable>& section,
                                   const std::string& problem, std::string_view key) const {
  return section.value_or(map_.device_section).place(key) + ": " + problem;
}

}  // namespace tidal
