#include "lab/sim/law_replay.hpp"

#include <fmt/format.h>

#include "plant/closed_loop.hpp"
#include "record/names.hpp"

namespace tidal::lab {
namespace {

using StandardValues = std::array<double, standard_input::count>;

// Adds up a run, from the values that `values_at` gives for each cycle in turn.
LawRun measured(double length_s, Duration cycle, const Ratings& rated, auto values_at) {
  using namespace standard_input;
  LawRun run;
  std::optional<double> last_pitch_deg;
  for (Duration time{}; in_s(time) <= length_s; time += cycle) {
    const StandardValues now = values_at(in_s(time));
    run.add_cycle(cycle, now[rotor_speed] / rated.speed_rad_s(), now[torque] / rated.torque_nm,
                  now[power], now[pitch] - last_pitch_deg.value_or(now[pitch]));
    last_pitch_deg = now[pitch];
    if (time % trace_period >= cycle) continue;
    const auto counts = [&](std::size_t input) {
      return SignalCatalog{}.input(input).to_counts(now[input]);
    };
    run.trace.push_back(
        {counts(flow), counts(rotor_speed), counts(pitch), counts(torque), counts(power)});
  }
  return run;
}

LawRun run_in(const RecordedReadings& recorded, const ReplayedLaw& law, Duration cycle,
              const TurbineType& type) {
  ClosedLoop loop{{}, cycle, 0ns, type.ratings, table_of(type.signals)};
  std::optional<std::string> trip;
  const auto step = [&](double time_s) {
    const double flow_m_s = recorded.at(standard_input::flow, time_s);
    loop.model.set_flow(flow_m_s);
    loop.step([&](LawMemory& /*unused*/, const LawInput& input) { return law.step(input); });
    if (const Latch latch = loop.latch(); latch.is_set() && !trip) {
      const std::string reason = describe(latch.reason, type.signals);
      trip = fmt::format("{}, for {}",
                         time_s < 0 ? "while starting" : fmt::format("{:.2f} s in", time_s),
                         reason.empty() ? name_of(latch.cause) : reason);
    }
    const Rotor& rotor = loop.rotor();
    return StandardValues{flow_m_s, rotor.speed_rad_s(), rotor.pitch_deg(), rotor.torque_nm(),
                          rotor.power_w()};
  };
  for (Duration time = -replay_lead_in; time < 0ns; time += cycle) step(in_s(time));
  LawRun run = measured(recorded.length_s, cycle, type.ratings, step);
  run.refusal = trip;
  return run;
}

}  // namespace

LawTrial replay_flow(const RecordedReadings& recorded, const ReplayedLaw& candidate,
                     const ReplayedLaw& in_service, Duration cycle, const TurbineType& type) {
  TrialCase replay{"replay", "In the recorded flow, with no limit on power or speed",
                   run_in(recorded, candidate, cycle, type),
                   run_in(recorded, in_service, cycle, type)};
  if (std::ranges::none_of(recorded.inputs, [](const auto& input) { return input.empty(); })) {
    replay.recorded = measured(recorded.length_s, cycle, type.ratings, [&](double time_s) {
      StandardValues values{};
      for (std::size_t input = 0; input < values.size(); ++input)
        values[input] = recorded.at(input, time_s);
      return values;
    });
  }
  return {.candidate = candidate.name,
          .in_service = in_service.name,
          .cases = {replay},
          .refusal = replay.candidate.refusal,
          .is_replay = true};
}

}  // namespace tidal::lab
