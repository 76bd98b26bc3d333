#include "lab/law/trial_pages.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

namespace tidal::lab {
namespace {

struct Quantity {
  std::string_view label;
  std::int32_t Sensors::*reading;
  double per;
};

constexpr std::array quantities{Quantity{"Flow, m/s", &Sensors::flow_mm_s, 1e3},
                                Quantity{"Power, kW", &Sensors::power_w, 1e3},
                                Quantity{"Rotor speed, rad/s", &Sensors::rotor_speed_urad_s, 1e6},
                                Quantity{"Pitch, degrees", &Sensors::pitch_mdeg, 1e3}};

// A plot's area within its picture, which style sheet and labels go by.
constexpr double plot_width = 300;
constexpr double plot_height = 130;
constexpr std::int64_t tick_s = 60;

constexpr std::string_view style = R"(
body { font: 15px system-ui, sans-serif; color: #222; margin: 1.5em 2em }
h2 { font-size: 1em; margin: 1.2em 0 0.2em } h2 span { font-weight: normal; color: #555 }
svg { width: 25%; min-width: 280px } text { font-size: 11px; fill: #555 }
line { stroke: #ddd } polyline { fill: none; stroke: currentColor }
.service { color: #999; stroke-width: 2.5 } .candidate { color: #0b5cad } .refused { color: #b3261e })";

// The least of 1, 2 or 5 times a power of ten that divides `top` into at most five.
double grid_step(double top) {
  const double power = std::pow(10, std::floor(std::log10(top / 5)));
  for (const double factor : {1, 2, 5}) {
    if (5 * factor * power >= top) return factor * power;
  }
  return 10 * power;
}

std::string plot(const TrialCase& tried, const Quantity& quantity) {
  const std::array runs{std::pair{"service", &tried.in_service.trace},
                        std::pair{"candidate", &tried.candidate.trace}};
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

std::string row(std::string_view name, std::string_view law, const LawRun& run) {
  return fmt::format("{:8}{:20}{:10.1f}{:12.1f}{:13.1f}{:17.0f}{:16.2f}{}\n", name, law,
                     run.energy_kwh, run.top_speed_percent, run.top_torque_percent,
                     run.pitch_travel_deg, in_us(run.longest_step),
                     run.refusal ? "  ended early" : "");
}

std::string verdict(const LawTrial& trial) {
  if (trial.refusal) return fmt::format("{} is refused: {}.", trial.candidate, *trial.refusal);
  return fmt::format(
      "{} passes: it is deterministic, in range, bumpless, and within {:.0f} us a step.",
      trial.candidate, in_us(trial.step_limit));
}

}  // namespace

std::string trial_table(const LawTrial& trial) {
  std::string text =
      fmt::format("{:8}{:20}{:>10}{:>12}{:>13}{:>17}{:>16}\n", "case", "law", "kWh", "top speed %",
                  "top torque %", "pitch travel deg", "longest step us");
  for (const TrialCase& each : trial.cases) {
    text += row(each.name, trial.candidate, each.candidate) +
            row("", trial.in_service, each.in_service);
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
    html += fmt::format("<h2>{} <span>{}.</span></h2>", each.name, each.story);
    for (const Quantity& quantity : quantities) html += plot(each, quantity);
  }
  return html + fmt::format("<pre>{}</pre>\n", trial_table(trial));
}

}  // namespace tidal::lab
