#include "lab/sim/law_trial.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "core/control/arithmetic.hpp"
#include "os/clocks.hpp"
#include "os/law_guard.hpp"
#include "plant/closed_loop.hpp"
#include "record/names.hpp"

namespace tidal::lab {
namespace {

constexpr Duration case_length = 240s;

// A step that seems slow is timed again, since this machine may have been busy.
constexpr int timings_of_a_slow_step = 20;

constexpr Duration time_to_park = 20s;

constexpr double largest_bump_deg = 1.5;
constexpr double largest_bump_of_rated_torque = 0.1;

struct TrialSetup {
  std::string_view name;
  std::string_view description;
  SeaState sea;
  void (*disturb)(ClosedLoop& loop, std::int64_t second) = nullptr;  // as each second begins
  Duration switch_at{};  // until then the law in service is in control
  bool may_trip = false;
};

void step_setpoints(ClosedLoop& loop, std::int64_t second) {
  const Ratings& rated = loop.rotor().ratings();
  if (second == 60) loop.setpoints.power_limit_w = rated.power_w * 2 / 5;
  if (second == 110) loop.setpoints.speed_limit_urad_s = rated.lowest_speed_urad_s;
  if (second == 170) loop.setpoints.run = false;
  if (second == 85 || second == 140 || second == 195) loop.setpoints = unlimited(rated);
}

void interrupt(ClosedLoop& loop, std::int64_t second) {
  if (second % 10 == 5) loop.miss();
  if (second == 100) loop.stop_safely();
  if (second == 130) loop.release_stop();
  if (second == 200) loop.model.set_sensor_fault(SensorFault::out_of_range);
}

constexpr std::array cases{
    TrialSetup{"flood", "From rest, in a flood tide", {SeaProfile::flood, 0.1, 1}},
    TrialSetup{"storm", "From rest, in a storm close to cut-out", {SeaProfile::storm, 0.1, 2}},
    TrialSetup{
        "steps",
        "A power limit at 60 s, a speed limit at 110 s and a stop at 170 s, each lifted again",
        {SeaProfile::flood, 0.1, 3},
        step_setpoints},
    TrialSetup{"switch",
               "It takes over from the law in service at 120 s, in a storm",
               {SeaProfile::storm, 0.1, 4},
               nullptr,
               120s},
    TrialSetup{
        "faults",
        "Missed cycles, a safe stop at 100 s, a restart at 130 s, and a failed sensor at 200 s",
        {SeaProfile::flood, 0.1, 5},
        interrupt,
        0s,
        true}};

struct TimedStep {
  LawResult result;
  LawMemory memory{};
  Duration took{};
};

TimedStep take_step(const InstalledLaw& law, const LawMemory& memory, const LawInput& input) {
  TimedStep step{.memory = memory};
  const TrueTime began = os::true_now();
  step.result = law.run(step.memory, input, os::LawGuard::call);
  step.took = os::true_now() - began;
  return step;
}

std::optional<std::string> fault_in(const LawResult& result, const Ratings& rated) {
  if (result.fault == LawFault::none) return std::nullopt;
  if (result.fault == LawFault::crashed) return "it crashed";
  if (result.fault == LawFault::overran)
    return "it is too slow for its slot: a step did not return";
  return fmt::format(
      "it returned a value out of range: pitch {} degrees, torque {} Nm; they may be 0 to {} and 0 "
      "to {:.0f}, with a valid mode and trip",
      result.actuation.pitch_mdeg / 1e3, result.actuation.torque_nm, Ratings::feathered_deg,
      rated.peak_torque_nm());
}

std::optional<std::string> bump_in(const Actuation& first, const LawInput& input) {
  if (!input.handover) return std::nullopt;
  const double pitch_deg = std::abs(first.pitch_mdeg - input.handover->pitch_mdeg) / 1e3;
  const int torque_nm = std::abs(first.torque_nm - input.handover->torque_nm);
  if (pitch_deg <= largest_bump_deg &&
      torque_nm <= largest_bump_of_rated_torque * input.ratings.torque_nm) {
    return std::nullopt;
  }
  return fmt::format("it took over with a bump of {} degrees and {} Nm; start from `handover`",
                     pitch_deg, torque_nm);
}

// Runs each step twice, as two replicas would, and reports what is wrong with the first bad step.
class StepChecker {
 public:
  StepChecker(LawRun& run, Duration step_limit) : run_(run), step_limit_(step_limit) {}

  Actuation step(const InstalledLaw& law, LawMemory& memory, const LawInput& input) {
    const TimedStep first = take_step(law, memory, input);
    run_.refusal = fault_in(first.result, input.ratings);
    if (!run_.refusal) run_.refusal = examine(law, memory, input, first);
    memory = first.memory;
    return run_.refusal ? trip_for_faulty_law(input.sensors, input.ratings)
                        : first.result.actuation;
  }

 private:
  std::optional<std::string> examine(const InstalledLaw& law, const LawMemory& memory,
                                     const LawInput& input, const TimedStep& first) {
    Duration took = first.took;
    for (int count = 0; count == 0 || (took > run_.longest_step && count < timings_of_a_slow_step);
         ++count) {
      const TimedStep again = take_step(law, memory, input);
      if (auto fault = fault_in(again.result, input.ratings)) return fault;
      if (again.memory != first.memory || again.result.actuation != first.result.actuation) {
        return "it is not deterministic: the same memory and input gave two results";
      }
      took = std::min(took, again.took);
    }
    run_.longest_step = std::max(run_.longest_step, took);
    if (took <= step_limit_) return bump_in(first.result.actuation, input);
    return fmt::format("it is too slow for its slot: a step took {:.0f} us, and may take {:.0f}",
                       in_us(took), in_us(step_limit_));
  }

  LawRun& run_;
  Duration step_limit_;
};

LawRun run_case(const TrialSetup& one, const InstalledLaw& law, const InstalledLaw& in_service,
                const Timing& timing, const Ratings& ratings, const SignalTable& signals) {
  LawRun run;
  StepChecker checker{run, timing.slot / steps_per_slot};
  ClosedLoop loop{one.sea, timing.cycle, 0ns, ratings, signals};
  const InstalledLaw* in_control = one.switch_at > 0ns ? &in_service : &law;
  Duration ordered_to_stop{};
  for (Duration time{}; time < case_length && !run.refusal; time += timing.cycle) {
    if (one.disturb != nullptr && time % 1s < timing.cycle) one.disturb(loop, time / 1s);
    const Rotor before = loop.rotor();
    loop.step([&](LawMemory& memory, LawInput input) {
      if (time % trace_period < timing.cycle) {
        run.trace.push_back(input.sensors);
        run.trace.back().rotor_speed_urad_s = rounded(before.speed_rad_s() * 1e6);
      }
      if (time >= one.switch_at && std::exchange(in_control, &law) != &law) {
        memory = {};
        input.elapsed = 0ns;
        input.handover = loop.actuation;
      }
      return checker.step(*in_control, memory, input);
    });
    const Rotor& rotor = loop.rotor();
    run.add_cycle(timing.cycle, rotor.speed_rad_s() / ratings.speed_rad_s(),
                  rotor.torque_nm() / ratings.torque_nm, rotor.power_w(),
                  rotor.pitch_deg() - before.pitch_deg());
    if (const StopCause cause = loop.latch().cause;
        !run.refusal && is_trip(cause) && !one.may_trip) {
      run.refusal = fmt::format("a healthy turbine tripped, for {}", name_of(cause));
    }
    ordered_to_stop = loop.setpoints.run ? 0s : ordered_to_stop + timing.cycle;
    const bool turns = loop.rotor().speed_rad_s() >= Ratings::braking_speed_rad_s;
    if (!run.refusal && turns && ordered_to_stop > time_to_park) {
      run.refusal =
          fmt::format("the rotor still turned, {} s after an order to stop", time_to_park / 1s);
    }
    if (run.refusal) run.refusal = fmt::format("at {:.2f} s {}", in_s(time), *run.refusal);
  }
  return run;
}

struct PlottedQuantity {
  std::string_view label;
  std::int32_t Sensors::*reading;
  double per;
};

constexpr std::array quantities{
    PlottedQuantity{"Flow, m/s", &Sensors::flow_mm_s, 1e3},
    PlottedQuantity{"Power, kW", &Sensors::power_w, 1e3},
    PlottedQuantity{"Rotor speed, rad/s", &Sensors::rotor_speed_urad_s, 1e6},
    PlottedQuantity{"Pitch, degrees", &Sensors::pitch_mdeg, 1e3}};

// The plot area's size within its SVG, on which the style sheet and the labels rely.
constexpr double plot_width = 300;
constexpr double plot_height = 130;
constexpr std::int64_t tick_s = 60;

constexpr std::string_view style = R"(
body { font: 15px system-ui, sans-serif; color: #222; margin: 1.5em 2em }
h2 { font-size: 1em; margin: 1.2em 0 0.2em } h2 span { font-weight: normal; color: #555 }
svg { width: 25%; min-width: 280px } text { font-size: 11px; fill: #555 }
line { stroke: #ddd } polyline { fill: none; stroke: currentColor }
.service { color: #999; stroke-width: 2.5 } .candidate { color: #0b5cad } .refused { color: #b3261e }
.recorded { color: #b36b00; stroke-dasharray: 4 2 })";

// The least of 1, 2 or 5 times a power of ten that divides `top` into at most five.
double grid_step(double top) {
  const double power = std::pow(10, std::floor(std::log10(top / 5)));
  for (const double factor : {1, 2, 5}) {
    if (5 * factor * power >= top) return factor * power;
  }
  return 10 * power;
}

std::string plot(const TrialCase& tried, const PlottedQuantity& quantity) {
  std::vector<std::pair<std::string_view, const std::vector<Sensors>*>> runs{
      {"service", &tried.in_service.trace}, {"candidate", &tried.candidate.trace}};
  if (tried.recorded) runs.emplace_back("recorded", &tried.recorded->trace);
  double top = 0.1;
  std::size_t points = 1;
  for (const auto& [kind, trace] : runs) {
    points = std::max(points, trace->size());
    for (const Sensors& each : *trace) top = std::max(top, each.*quantity.reading / quantity.per);
  }
  const auto x_of = [&](auto point) {
    return plot_width * static_cast<double>(point) / static_cast<double>(points);
  };
  const auto y_of = [&](double value) { return plot_height * (1 - value / top); };

  std::string svg =
      fmt::format(R"(<svg viewBox="-36 -24 352 176"><text y="-10">{}</text>)", quantity.label);
  const double step = grid_step(top);
  for (int line = 0; line * step <= top; ++line) {
    svg += fmt::format(R"(<line x2="{0}" y1="{1:.1f}" y2="{1:.1f}"/>)"
                       R"(<text x="-5" y="{1:.1f}" dy="4" text-anchor="end">{2:g}</text>)",
                       plot_width, y_of(line * step), line * step);
  }
  for (std::int64_t second = 0; x_of(second * 1s / trace_period) <= plot_width; second += tick_s) {
    svg += fmt::format(R"(<text x="{:.1f}" y="{}" dy="15" text-anchor="middle">{} s</text>)",
                       x_of(second * 1s / trace_period), plot_height, second);
  }
  for (const auto& [kind, trace] : runs) {
    svg += fmt::format(R"(<polyline class="{}" points=")", kind);
    for (std::size_t point = 0; const Sensors& each : *trace) {
      svg +=
          fmt::format("{:.1f},{:.1f} ", x_of(point++), y_of(each.*quantity.reading / quantity.per));
    }
    svg += R"("/>)";
  }
  return svg + "</svg>";
}

std::string row(const LawTrial& trial, std::string_view name, std::string_view law,
                const LawRun& run) {
  std::string text =
      fmt::format("{:8}{:20}{:10.1f}{:12.1f}{:13.1f}{:17.0f}", name, law, run.energy_kwh,
                  run.top_speed_percent, run.top_torque_percent, run.pitch_travel_deg);
  if (trial.is_replay) return text + (run.refusal ? "  trips " + *run.refusal : "") + '\n';
  return fmt::format("{}{:16.2f}{}\n", text, in_us(run.longest_step),
                     run.refusal ? "  ended early" : "");
}

std::string verdict(const LawTrial& trial) {
  if (trial.is_replay) {
    return trial.refusal ? fmt::format("{} trips {}.", trial.candidate, *trial.refusal)
                         : fmt::format("{} does not trip in this flow.", trial.candidate);
  }
  if (trial.refusal) return fmt::format("{} is refused: {}.", trial.candidate, *trial.refusal);
  return fmt::format(
      "{} passes: it is deterministic, in range, bumpless, and within {:.0f} us a step.",
      trial.candidate, in_us(trial.step_limit));
}

}  // namespace

void LawRun::add_cycle(Duration cycle, double speed, double torque, double power_w,
                       double pitch_change_deg) {
  energy_kwh += power_w * in_s(cycle) / 3.6e6;
  top_speed_percent = std::max(top_speed_percent, 100 * speed);
  top_torque_percent = std::max(top_torque_percent, 100 * torque);
  pitch_travel_deg += std::abs(pitch_change_deg);
}

LawTrial try_law(const InstalledLaw& candidate, const InstalledLaw& in_service,
                 const Timing& timing, const Ratings& ratings, const SignalTable& signals) {
  const os::LawGuard guard{timing.cycle};
  LawTrial trial{candidate.name, in_service.name, timing.slot / steps_per_slot};
  for (const TrialSetup& one : cases) {
    TrialCase& tried = trial.cases.emplace_back(TrialCase{one.name, one.description});
    tried.in_service = run_case(one, in_service, in_service, timing, ratings, signals);
    // If the law in service is faulty, the candidate runs before the switch too, so that it is not
    // blamed for the other's fault.
    const InstalledLaw& before = tried.in_service.refusal ? candidate : in_service;
    tried.candidate = run_case(one, candidate, before, timing, ratings, signals);
    if (!trial.refusal && tried.candidate.refusal) {
      trial.refusal = fmt::format("in the case \"{}\", {}", one.name, *tried.candidate.refusal);
    }
  }
  return trial;
}

std::string trial_table(const LawTrial& trial) {
  std::string text =
      fmt::format("{:8}{:20}{:>10}{:>12}{:>13}{:>17}{}\n", "case", "law", "kWh", "top speed %",
                  "top torque %", "pitch travel deg", trial.is_replay ? "" : " longest step us");
  for (const TrialCase& each : trial.cases) {
    text += row(trial, each.name, trial.candidate, each.candidate) +
            row(trial, "", trial.in_service, each.in_service);
    if (each.recorded) text += row(trial, "", "as recorded", *each.recorded);
  }
  return text + verdict(trial) + '\n';
}

std::string trial_html(const LawTrial& trial) {
  std::string html = fmt::format(
      R"(<!doctype html><meta charset="utf-8"><title>Trial of {0}</title><style>{1}</style>)"
      R"(<h1><span class="candidate">{0}</span> beside <span class="service">{2}</span>, in service</h1>)"
      R"(<p class="{3}">{4}</p>)",
      trial.candidate, style, trial.in_service, trial.refusal ? "refused" : "", verdict(trial));
  for (const TrialCase& each : trial.cases) {
    html += fmt::format("<h2>{} <span>{}.{}</span></h2>", each.name, each.description,
                        each.recorded ? " The dashed line is the recording." : "");
    for (const PlottedQuantity& quantity : quantities) html += plot(each, quantity);
  }
  return html + fmt::format("<pre>{}</pre>\n", trial_table(trial));
}

}  // namespace tidal::lab
