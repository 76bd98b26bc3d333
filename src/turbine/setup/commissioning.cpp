#include "turbine/setup/commissioning.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "core/sensors/comparisons.hpp"
#include "core/sensors/loop_contract.hpp"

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

const char* state_of(const std::optional<double>& fault, bool is_switch) {
  if (!fault) return "-";
  if (is_switch) return *fault == 0 ? "TRIPPED" : "closed";
  return *fault == 0 ? "clear" : "PRESENT";
}

bool has_own_word_order(std::optional<TomlTable> section) {
  return section && section->has("word_order");
}

// A device has one word order for all its signals, as a rule. A key that mends one signal alone
// would leave the others swapped.
std::string hints_from(const std::vector<OtherDecoding>& others, const SignalScale& signal,
                       const std::optional<TomlTable>& section) {
  std::string hints;
  for (const OtherDecoding& other : others) {
    if (!signal.is_in_range(other.value) || is_vanishing(other.value)) continue;
    const bool is_for_all = other.setting.starts_with("word_order") && !has_own_word_order(section);
    hints += fmt::format("; with {}{} it would be {}", other.setting,
                         is_for_all ? " under [modbus]" : "", shown(other.value));
  }
  return hints;
}

// `advice` is for a value out of range, if there are no hints.
std::string problem_with_value(const SignalScale& signal, double value, const std::string& hints,
                               const std::string& advice) {
  if (!std::isfinite(value)) return "is invalid, or not a number" + hints;
  if (!signal.is_in_range(value)) {
    return describe_range(signal, value) + (hints.empty() ? advice : hints);
  }
  return is_vanishing(value) ? fmt::format("is {}, which no device means{}", shown(value), hints)
                             : "";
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
  reads_took_.push_back(took);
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

// The check writes nothing, so each request of a write is taken to last as long as one of a read's.
// A library's writes are timed only in service.
void Commissioning::report_loop(CommissioningReport& report) const {
  std::vector<Duration> reads = reads_took_;
  std::ranges::sort(reads);
  const auto [to_read, to_write] = driver_.requests();
  const Duration usual_read = reads.at(reads.size() / 2);
  const Duration read = std::max(usual_read, map_.timing.poll);
  const Duration write = usual_read / to_read * to_write;
  const InputSignal& speed = signals_.inputs[standard_input::rotor_speed];
  const Duration loop = loop_contract::loop_time(speed, read, write);
  const double most_ms = in_ms(loop_contract::longest_loop);
  report.table +=
      fmt::format("The loop takes {:g} ms{}, and may take {:g}.\n", std::ceil(in_ms(loop)),
                  to_write == 0 ? " and two writes" : "", most_ms);
  if (loop <= loop_contract::longest_loop) return;
  report.problems.push_back(located(
      {}, fmt::format("the device is too slow: the speed's update and filter of {:g} ms, two reads "
                      "of {:.0f} ms and two writes of {:.0f} ms come to over {:g}; put the signals "
                      "side by side, or make the device measure and answer sooner",
                      in_ms(speed.lag()), in_ms(read), in_ms(write), most_ms)));
}

// This finds a wrong scale only if the rotor happens to turn.
void Commissioning::report_speeds(CommissioningReport& report) const {
  const std::size_t index = signals_.second_speed_index();
  const WatchedChannel& first = channels_[standard_input::rotor_speed];
  const WatchedChannel& second = channels_[index];
  if (!first.last || !second.last || !first.problem.empty() || !second.problem.empty()) return;
  const InputSignal& first_signal = signals_.inputs[standard_input::rotor_speed];
  if (!SpeedComparison{signals_}.are_apart(first_signal.to_counts(*first.last) / 1e6,
                                           signals_.second_speed.to_counts(*second.last) / 1e6)) {
    return;
  }
  report.problems.push_back(located(
      map_.declared.channel_sections[index],
      fmt::format("second_speed is {}, but rotor_speed is {}: both must be the rotor's speed, so "
                  "divide a generator's by the gear ratio in `scale`",
                  with_unit(signals_.second_speed, *second.last),
                  with_unit(first_signal, *first.last))));
}

std::string Commissioning::problem_with(std::size_t channel, const ChannelRead& read,
                                        Duration took) const {
  if (!read.value) return "cannot be read: " + read.problem;
  if (signals_.input_at(channel) != nullptr) {
    if (std::string problem = problem_with_input(channel, *read.value); !problem.empty()) {
      return problem;
    }
  } else if (!std::isfinite(*read.value)) {
    return "is invalid";
  } else if (channel == signals_.switch_index()) {
    if (*read.value == 0) return "reads 0, which means tripped: reset it, or check its wiring";
  } else if (*read.value != 0) {
    return "is reported by the turbine";
  }
  const double oldest_ms = read.age_ms + in_ms(time_in_use(took));
  const double limit_ms = in_ms(signals_.stale_after(channel));
  if (oldest_ms <= limit_ms) return "";
  return fmt::format(
      "would be stale: the device is too slow for `stale_after_ms`, which is {:g}, and needs {:g}",
      limit_ms, std::ceil(oldest_ms));
}

std::string Commissioning::problem_with_input(std::size_t channel, double value) const {
  const InputSignal& signal = *signals_.input_at(channel);
  const std::string hints =
      hints_from(driver_.other_decodings(channel), signal, map_.declared.channel_sections[channel]);
  return problem_with_value(signal, value, hints, "; check its unit and scale");
}

std::string Commissioning::problem_with_output(std::size_t output, double value) const {
  const OutputSignal& signal = signals_.outputs[output];
  const std::optional<TomlTable>& section = map_.declared.output_sections[output];
  const std::vector<OtherDecoding> others = driver_.other_decodings_of_output(output);
  std::string problem = problem_with_value(signal, value, hints_from(others, signal, section),
                                           "; check that the address is this output's");
  // Zero reads the same in either order, and a parked turbine's torque demand is zero.
  const bool hides_its_order = std::ranges::any_of(others, [&](const OtherDecoding& other) {
    return other.setting.starts_with("word_order") && other.value == value;
  });
  const auto any_has_own = [](const auto& sections) {
    return std::ranges::any_of(sections, has_own_word_order);
  };
  if (!problem.empty() || !hides_its_order || has_own_word_order(section) ||
      !(any_has_own(map_.declared.channel_sections) ||
        any_has_own(map_.declared.output_sections))) {
    return problem;
  }
  return "does not show its word order, and another signal has its own: move that `word_order` "
         "under [modbus], or give this output one too";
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
  report_speeds(report);
  report_scans(report);
  report_outputs(report);
  report.table += fmt::format("\nThe slowest read took {:.1f} ms.\n", in_ms(slowest_));
  if (device_answers()) report_loop(report);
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
    if (signals_.input_at(index) == nullptr) {
      report.table +=
          row("fault", name, state_of(channel.last, index == signals_.switch_index()), "", "");
      continue;
    }
    std::string seen;
    if (channel.extremes) {
      const auto [least, most] = *channel.extremes;
      seen = least == most ? "steady" : fmt::format("{} to {}", shown(least), shown(most));
    }
    report.table += row("input", name, shown(channel.last), signals_.input_at(index)->unit, seen);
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
    } else if (index < outputs) {
      const std::string problem = problem_with_output(index, *read.value);
      if (!problem.empty())
        report.problems.push_back(located(section, signal.name + " " + problem));
    }
  }
}

std::string Commissioning::located(const std::optional<TomlTable>& section,
                                   const std::string& problem, std::string_view key) const {
  return section.value_or(map_.device_section).place(key) + ": " + problem;
}

}  // namespace tidal
