#include "lab/law/trial.hpp"

#include <fmt/format.h>

#include <cmath>

#include "core/control/arithmetic.hpp"
#include "os/law_guard.hpp"
#include "os/true_clock.hpp"
#include "record/names.hpp"
#include "turbine/closed_loop.hpp"

namespace tidal::lab {
namespace {

constexpr Duration case_length = 240s;

// Some forty replicas share a core, four in each phase, and a leader runs the law twice.
constexpr int steps_per_slot = 20;

// A step that seems slow is timed again, since this machine may have been busy.
constexpr int timings_of_a_slow_step = 20;

constexpr Duration time_to_park = 20s;

constexpr double largest_bump_deg = 1.5;
constexpr double largest_bump_of_rated_torque = 0.1;

struct Case {
  std::string_view name;
  std::string_view story;
  SeaState sea;
  void (*disturb)(ClosedLoop& loop, std::int64_t second) = nullptr;  // as each second begins
  Duration switch_at{};  // until then the law in service steers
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
  if (second == 200) loop.machine.set_sensor_fault(SensorFault::out_of_range);
}

constexpr std::array cases{
    Case{"flood", "From rest, in a flood tide", {SeaProfile::flood, 0.1, 1}},
    Case{"storm", "From rest, in a storm close to cut-out", {SeaProfile::storm, 0.1, 2}},
    Case{"steps",
         "A power limit at 60 s, a speed limit at 110 s and a stop at 170 s, each lifted again",
         {SeaProfile::flood, 0.1, 3},
         step_setpoints},
    Case{"switch",
         "It takes over from the law in service at 120 s, in a storm",
         {SeaProfile::storm, 0.1, 4},
         nullptr,
         120s},
    Case{"faults",
         "Missed cycles, a safe stop at 100 s, a restart at 130 s, and a failed sensor at 200 s",
         {SeaProfile::flood, 0.1, 5},
         interrupt,
         0s,
         true}};

struct Step {
  LawResult result;
  LawMemory memory{};
  Duration took{};
};

Step take_step(const InstalledLaw& law, const LawMemory& memory, const LawInput& input) {
  Step step{.memory = memory};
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

// Runs each step twice, as two replicas would, and says what is wrong with the first bad one.
class Examiner {
 public:
  Examiner(LawRun& run, Duration step_limit) : run_(run), step_limit_(step_limit) {}

  Actuation step(const InstalledLaw& law, LawMemory& memory, const LawInput& input) {
    const Step first = take_step(law, memory, input);
    run_.refusal = fault_in(first.result, input.ratings);
    if (!run_.refusal) run_.refusal = examine(law, memory, input, first);
    memory = first.memory;
    return run_.refusal ? trip_for_faulty_law(input.sensors, input.ratings)
                        : first.result.actuation;
  }

 private:
  std::optional<std::string> examine(const InstalledLaw& law, const LawMemory& memory,
                                     const LawInput& input, const Step& first) {
    Duration took = first.took;
    for (int count = 0; count == 0 || (took > run_.longest_step && count < timings_of_a_slow_step);
         ++count) {
      const Step again = take_step(law, memory, input);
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

void measure(LawRun& run, const Rotor& before, const Rotor& rotor, Duration cycle) {
  const Ratings& rated = rotor.ratings();
  run.energy_kwh += rotor.power_w() * in_s(cycle) / 3.6e6;
  run.top_speed_percent =
      std::max(run.top_speed_percent, 100 * rotor.speed_rad_s() / rated.speed_rad_s());
  run.top_torque_percent =
      std::max(run.top_torque_percent, 100 * rotor.torque_nm() / rated.torque_nm);
  run.pitch_travel_deg += std::abs(rotor.pitch_deg() - before.pitch_deg());
}

LawRun run_case(const Case& one, const InstalledLaw& law, const InstalledLaw& in_service,
                const Timing& timing, const Ratings& ratings) {
  LawRun run;
  Examiner examiner{run, timing.slot / steps_per_slot};
  ClosedLoop loop{one.sea, timing.cycle, 0ns, ratings};
  const InstalledLaw* steering = one.switch_at > 0ns ? &in_service : &law;
  Duration ordered_to_stop{};
  for (Duration time{}; time < case_length && !run.refusal; time += timing.cycle) {
    if (one.disturb != nullptr && time % 1s < timing.cycle) one.disturb(loop, time / 1s);
    const Rotor before = loop.rotor();
    loop.step([&](LawMemory& memory, LawInput input) {
      if (time % trace_period < timing.cycle) {
        run.trace.push_back(input.sensors);
        run.trace.back().rotor_speed_urad_s = rounded(before.speed_rad_s() * 1e6);
      }
      if (time >= one.switch_at && std::exchange(steering, &law) != &law) {
        memory = {};
        input.elapsed = 0ns;
        input.handover = loop.actuation;
      }
      return examiner.step(*steering, memory, input);
    });
    measure(run, before, loop.rotor(), timing.cycle);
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

}  // namespace

LawTrial try_law(const InstalledLaw& candidate, const InstalledLaw& in_service,
                 const Timing& timing, const Ratings& ratings) {
  const os::LawGuard guard{timing.cycle};
  LawTrial trial{candidate.name, in_service.name, timing.slot / steps_per_slot};
  for (const Case& one : cases) {
    TrialCase& tried = trial.cases.emplace_back(TrialCase{one.name, one.story});
    tried.in_service = run_case(one, in_service, in_service, timing, ratings);
    // A law that is to replace a faulty one cannot be blamed for what that does before the switch.
    const InstalledLaw& before = tried.in_service.refusal ? candidate : in_service;
    tried.candidate = run_case(one, candidate, before, timing, ratings);
    if (!trial.refusal && tried.candidate.refusal) {
      trial.refusal = fmt::format("in the case \"{}\", {}", one.name, *tried.candidate.refusal);
    }
  }
  return trial;
}

}  // namespace tidal::lab
