#include "lab/openfast/openfast_trial.hpp"

#include <fmt/format.h>

#include <cmath>
#include <limits>
#include <nlohmann/json.hpp>

#include "core/actuator/device_control.hpp"
#include "record/names.hpp"
#include "recording/tape.hpp"

namespace tidal::lab {
namespace {

constexpr Duration cycle = OpenFastTurbine::step;
constexpr double never = std::numeric_limits<double>::infinity();

// ---- The script ----

// The turbine reaches rated power at 2.0 m/s, where its blades have the least hold on the rotor.
constexpr double strong_flow_ends_s = 65;
constexpr double gust_s = 110;
constexpr double storm_s = 135;
constexpr double calm_s = 160;
constexpr double stop_s = 195;
constexpr double end_s = 210;
constexpr auto flow = std::to_array<FlowPoint>({{0, 2.5},
                                                {strong_flow_ends_s, 2.5},
                                                {strong_flow_ends_s + 10, 2.0},
                                                {gust_s, 2.0},
                                                {gust_s + 2, 2.9},
                                                {storm_s, 2.9},
                                                {storm_s + 5, 3.3},
                                                {calm_s, 3.3},
                                                {calm_s + 2, 2.3},
                                                {end_s, 2.3}});

// ---- The turbine's side ----

// An ordinary PLC measures every 20 ms, to these steps, and its answer takes a cycle to arrive.
constexpr Duration plc_update = 20ms;
constexpr std::array plc_steps{0.001, 0.001, 0.01, 1.0, 10.0};

class TurbineSide {
 public:
  TurbineSide(const Ratings& ratings, double control_lost_s)
      : ratings_(ratings),
        control_lost_s_(control_lost_s),
        control_(standard_signals(ratings)),
        actuator_({.cycle = cycle}, ratings, {}, {}) {}

  OpenFastStep step(const RotorState& rotor, const LawStepper& law) {
    control_.observe(values_);
    measure(rotor);
    const Actuation actuation = command(law, rotor.time_s < stop_s, rotor.time_s < control_lost_s_);
    // A device that is given no demand stops the rotor by itself.
    const bool is_slow = rotor.speed_rad_s < Ratings::braking_speed_rad_s;
    Demand demand = is_slow ? Demand{} : Demand{Ratings::feathered_deg, rotor.torque_nm, false};
    if (const auto outputs = control_.advance(cycle, actuator_.demand(control_.speed_rad_s()))) {
      using namespace standard_output;
      demand = {(*outputs)[pitch_demand] / 1e3, 1.0 * (*outputs)[torque_demand],
                (*outputs)[brake] != 0};
    }
    return {rotor, demand, actuation.mode};
  }

  [[nodiscard]] Latch latch() const { return actuator_.feedback().latch; }

  // As `tidal recordings --export` prints it, but a run in virtual time has no date.
  std::string recording_csv() {
    const Cycle stop = latch().since;
    const auto table = recording::read_recording_file(tape_.file_of({0, stop}).value());
    nlohmann::ordered_json json = table_json(table.value());
    json.update({{"cycle", stop.value}, {"utc_ms", nullptr}});
    return recording::table_csv_header(json) + recording::table_csv_rows(json);
  }

 private:
  void measure(const RotorState& rotor) {
    if (cycle * cycles_ % plc_update != 0ns) return;
    const std::array truth{rotor.flow_m_s, rotor.speed_rad_s, rotor.pitch_deg, rotor.torque_nm,
                           rotor.power_w};
    for (std::size_t input = 0; input < truth.size(); ++input) {
      values_.channels[input] = {std::round(truth[input] / plc_steps[input]) * plc_steps[input],
                                 cycle};
    }
    const SignalSet& signals = control_.instruments().signals();
    const bool is_switch_closed = rotor.speed_rad_s < ratings_.trip_speed_rad_s();
    values_.channels[signals.second_speed_index()] = values_.channels[standard_input::rotor_speed];
    values_.channels[signals.switch_index()] = {is_switch_closed ? 1.0 : 0.0, cycle};
  }

  // As from a unit whose replicas agree.
  Actuation command(const LawStepper& law, bool is_to_run, bool is_heard) {
    const Cycle now = Cycle{} + ++cycles_;
    TurbineLogEntries log;
    actuator_.check_overspeed(control_.speed_rad_s(), now, log);
    actuator_.open(now, true, log);
    actuator_.check_sensors(control_.instruments().alarm(), now, log);
    LawInput input{.sensors = control_.sensors(),
                   .setpoints = unlimited(ratings_),
                   .stop_latched = latch().is_set(),
                   .elapsed = cycles_ == 1 ? 0ns : cycle,
                   .ratings = ratings_};
    input.setpoints.run = is_to_run;
    const Command command{
        .cycle = now, .actuation = law(input), .generation = Cycle{1}, .stop = !is_to_run};
    for (ReplicaIndex voter = 0; is_heard && voter < 2; ++voter)
      actuator_.receive(Ballot{command, Epoch{1}}, {voter, now}, log);
    actuator_.close(log);
    tape_.add(
        {now, input.sensors, {is_heard, is_heard, is_heard}, actuator_.obeyed_in(now), latch()},
        nullptr);
    return command.actuation;
  }

  Ratings ratings_;
  double control_lost_s_;
  DeviceControl control_;
  Actuator actuator_;
  DeviceValues values_;
  recording::Tape tape_{{}, cycle};
  std::int64_t cycles_ = 0;
};

// ---- The figures ----

using OpenFastSteps = std::span<const OpenFastStep>;

OpenFastSteps between(const OpenFastRun& run, double from_s, double to_s) {
  const auto at = [&](double time_s) {
    return std::ranges::partition_point(
        run.steps, [=](const OpenFastStep& step) { return step.rotor.time_s < time_s; });
  };
  return {at(from_s), at(to_s)};
}

// From the first of the steps.
double seconds_until(OpenFastSteps steps, auto holds) {
  const auto found = std::ranges::find_if(steps, holds);
  return found == steps.end() ? never : found->rotor.time_s - steps.front().rotor.time_s;
}

double highest_mean_w(OpenFastSteps steps) {
  constexpr std::size_t window = 10s / cycle;
  double sum_w = 0;
  double highest_w = 0;
  for (std::size_t index = 0; index < steps.size(); ++index) {
    sum_w += steps[index].rotor.power_w;
    if (index >= window) sum_w -= steps[index - window].rotor.power_w;
    highest_w = std::max(highest_w, sum_w / window);
  }
  return highest_w;
}

double travel_deg_s(OpenFastSteps steps) {
  double travel_deg = 0;
  for (std::size_t index = 1; index < steps.size(); ++index)
    travel_deg += std::fabs(steps[index].rotor.pitch_deg - steps[index - 1].rotor.pitch_deg);
  return travel_deg / (steps.back().rotor.time_s - steps.front().rotor.time_s);
}

// Over a stretch that the blades cross in every stop, and in which they have got up to speed.
double feathering_deg_s(OpenFastSteps steps) {
  const auto passing_s = [&](double pitch_deg) {
    return seconds_until(steps, [=](auto& step) { return step.rotor.pitch_deg >= pitch_deg; });
  };
  const double took_s = passing_s(80) - passing_s(30);
  return took_s > 0 ? 50 / took_s : 0;
}

}  // namespace

OpenFastRun run_in_openfast(const LawStepper& law, const Ratings& ratings,
                            const OpenFastFolders& folders, std::optional<double> control_lost_s) {
  OpenFastRun run{ratings};
  OpenFastTurbine turbine{folders, flow, ratings};
  TurbineSide side{ratings, control_lost_s.value_or(never)};
  for (double until_s = end_s; turbine.state().time_s < until_s;) {
    run.steps.push_back(side.step(turbine.state(), law));
    if (const Latch latch = side.latch(); latch.is_set() && !run.trip) {
      until_s = std::min(end_s, turbine.state().time_s + in_s(recording::time_after + 1s));
      const std::string reason = describe(latch.reason, {});
      run.trip = fmt::format("At {:.2f} s the turbine tripped: {}.", turbine.state().time_s,
                             reason.empty() ? name_of(latch.cause) : reason);
    }
    turbine.advance(run.steps.back().demand);
  }
  if (run.trip) run.recording = side.recording_csv();
  return run;
}

std::vector<OpenFastFigure> figures_of(const OpenFastRun& run) {
  if (run.trip) return {};
  const Ratings& rated = run.ratings;
  const auto is_loaded = [&](auto& step) { return step.rotor.power_w > 0.5 * rated.power_w; };
  const auto is_braked = [](auto& step) { return step.demand.brake; };
  const auto speed_rad_s = [](auto& step) { return step.rotor.speed_rad_s; };
  const double top_rad_s = speed_rad_s(std::ranges::max_element(run.steps, {}, speed_rad_s)[0]);
  const OpenFastSteps strong = between(run, strong_flow_ends_s - 20, strong_flow_ends_s);
  const OpenFastSteps cut_out = between(run, storm_s, calm_s);
  const OpenFastSteps stop = between(run, stop_s, end_s);
  const double full_deg_s = 0.99 * rated.pitch_rate_deg_s;
  return {
      {"start to half of rated power, s", seconds_until(run.steps, is_loaded), 0, 20},
      {"top speed, % of rated", 100 * top_rad_s / rated.speed_rad_s(), 0, 120},
      {"highest 10 s mean, % of the limit", 100 * highest_mean_w(run.steps) / rated.power_w, 0,
       101},
      {"pitch travel in 2.5 m/s, deg/s", travel_deg_s(strong), 0, 0.3},
      {"pitch travel in 2.0 m/s, deg/s", travel_deg_s(between(run, gust_s - 20, gust_s)), 0, 0.3},
      {"pitch travel in 2.9 m/s, deg/s", travel_deg_s(between(run, storm_s - 10, storm_s)), 0, 0.3},
      {"feathering at cut-out, deg/s", feathering_deg_s(cut_out), full_deg_s, never},
      {"storm to brake, s", seconds_until(cut_out, is_braked), 0, 20},
      {"calm to half of rated power, s", seconds_until(between(run, calm_s, stop_s), is_loaded), 0,
       30},
      {"feathering at a stop, deg/s", feathering_deg_s(stop), full_deg_s, never},
      {"stop to brake, s", seconds_until(stop, is_braked), 0, 12},
  };
}

bool has_passed(const OpenFastRun& run) {
  return !run.trip && std::ranges::all_of(figures_of(run), &OpenFastFigure::is_met);
}

std::string summary_of(const OpenFastRun& run) {
  std::string text = fmt::format("With a pitch drive of {} Hz:\n", run.ratings.pitch_bandwidth_hz);
  if (run.trip) return fmt::format("{}  {}\n", text, *run.trip);
  for (const OpenFastFigure& figure : figures_of(run)) {
    const bool has_most = figure.most != never;
    text += fmt::format("  {:36}{:7.2f}   at {} {:g}{}\n", figure.name, figure.value,
                        has_most ? "most" : "least", has_most ? figure.most : figure.least,
                        figure.is_met() ? "" : "   MISSED");
  }
  return text;
}

std::string csv_of(const OpenFastRun& run) {
  std::string text =
      "time_s,flow_m_s,speed_rad_s,pitch_deg,torque_nm,power_w,pitch_demand_deg,brake,mode\n";
  for (const auto& [rotor, demand, mode] : run.steps) {
    text += fmt::format("{:.2f},{:.3f},{:.4f},{:.3f},{:.0f},{:.0f},{:.3f},{:d},{}\n", rotor.time_s,
                        rotor.flow_m_s, rotor.speed_rad_s, rotor.pitch_deg, rotor.torque_nm,
                        rotor.power_w, demand.pitch_deg, demand.brake, name_of(mode));
  }
  return text;
}

}  // namespace tidal::lab
