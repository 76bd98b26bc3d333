#include "core/law/library_law.hpp"

#include <bit>
#include <utility>

#include "core/control/arithmetic.hpp"
#include "core/control/power_surplus.hpp"
#include "core/control/protection.hpp"
#include "core/control/shipped_laws.hpp"
#include "core/law/shutdown_check.hpp"

namespace tidal {
namespace {

static_assert(sizeof(Hash) + sizeof(LawMemory) + largest_library_state_bytes <=
              largest_checkpoint_bytes);

constexpr double power_ramp_w_s = shipped_parameters[3].maximum * 1e3;
constexpr double rated_torques_per_s = 4.8;
constexpr double largest_torque_step = 0.09;  // of rated, however many cycles were missed

// How fast a library may take the load off, in rated torques.
constexpr double shed_torques_per_s = 0.3;
constexpr double settling_torques_per_s = 0.02;
constexpr Duration settling_time = 5s;

// No regulator asks for this much pitch of a rotor that is below half speed.
constexpr double stopping_pitch_deg = 80;

// Kept in the law's memory, after the shipped law's own state.
struct OverrideState {
  double pitch_deg;  // the last command
  double torque_nm;
  double power_ceiling_w;
  Protection protection;
  Mode mode;
  std::uint8_t initialized;
  PowerSurplus surplus;
  std::uint32_t unused;  // so that there is no padding
};

// The last offsets of the blades follow that, and then the LibraryRun.
using BladeOffsets = decltype(DisconDemand::blade_offsets_deg);
constexpr std::size_t offsets_at = pitch_and_brake_bytes + sizeof(OverrideState);
constexpr std::size_t run_at = offsets_at + sizeof(BladeOffsets);

void take_over(OverrideState& state, const LawInput& input) {
  const Sensors& sensors = input.sensors;
  const bool handed_over = input.handover && !input.stop_latched;
  state.pitch_deg = (handed_over ? input.handover->pitch_mdeg : sensors.pitch_mdeg) / 1e3;
  state.torque_nm = handed_over ? input.handover->torque_nm : sensors.torque_nm;
  const double shaft_w =
      state.surplus.power_w(state.torque_nm, sensors.rotor_speed_urad_s / 1e6, input.ratings);
  state.power_ceiling_w = std::max<double>({shaft_w, 1.0 * sensors.power_w, 0});
  state.initialized = 1;
}

// The ceiling falls no faster than pitch can shed the load, starting from what is being generated.
void ramp_ceiling(OverrideState& state, const LawInput& input, double step_s) {
  const double wanted_w = std::clamp(
      std::min(input.setpoints.power_limit_w, input.export_cap_w.value_or(input.ratings.power_w)),
      0, input.ratings.power_w);
  const double generated_w =
      state.surplus.power_w(state.torque_nm, input.sensors.rotor_speed_urad_s / 1e6, input.ratings);
  const double from_w = std::min(state.power_ceiling_w, std::max(wanted_w, generated_w));
  state.power_ceiling_w =
      approach(from_w, wanted_w, power_ramp_w_s * ramp_scale(input.ratings) * step_s);
}

// The load falls no faster than pitch can shed it. At first it falls more slowly still: a library
// that begins at full load has the filters and integrators of its start-up, and asks for far less.
double least_torque_nm(const OverrideState& state, std::uint32_t calls, const Ratings& rated,
                       Duration cycle) {
  const double torques_per_s =
      cycle * calls > settling_time ? shed_torques_per_s : settling_torques_per_s;
  return state.torque_nm - torques_per_s * rated.torque_nm * in_s(cycle);
}

// More torque would drag the rotor down in a strong flow, until the blades were at fine pitch. It
// would then come back faster than they can turn, and only power above the ceiling could catch it.
double most_torque_nm(double speed_rad_s, const Actuation& limiter, const Ratings& rated) {
  return std::max<double>(rated.peak_torque_nm() * squared(speed_rad_s / rated.speed_rad_s()),
                          limiter.torque_nm);
}

double limited_torque_nm(double wanted_nm, const Actuation& limiter, const OverrideState& state,
                         const LawInput& input) {
  const Ratings& rated = input.ratings;
  const double speed_rad_s =
      std::max(input.sensors.rotor_speed_urad_s / 1e6, Ratings::braking_speed_rad_s);
  const double allowed_nm =
      std::min(state.surplus.torque_nm(state.power_ceiling_w, speed_rad_s, rated),
               most_torque_nm(speed_rad_s, limiter, rated));
  return std::clamp(wanted_nm, 0.0, allowed_nm) +
         guarding_torque_nm(speed_rad_s, highest_held_speed, rated);
}

void move_towards(OverrideState& state, const DisconDemand& demand, const LawInput& input,
                  double step_s) {
  const Ratings& rated = input.ratings;
  const double torque_step_nm =
      std::min(rated_torques_per_s * step_s, largest_torque_step) * rated.torque_nm;
  state.pitch_deg = demand.pitch_deg;
  state.torque_nm = approach(state.torque_nm, demand.torque_nm, torque_step_nm);
}

// The library is not asked while a reading is bad, so its last demands stand. But as long as the
// speed is good, the limiter goes on guarding the rotor, and stops it if it must.
void go_on_without_library(OverrideState& state, LawMemory& memory, const Actuation& limiter,
                           double last_wanted_deg, const LawInput& input, double step_s) {
  if (state.initialized == 0 || input.stop_latched ||
      input.sensors.is_suspect(standard_input::rotor_speed)) {
    return;
  }
  if (limiter.mode == Mode::stopping)
    move_towards(state, {limiter.pitch_mdeg / 1e3, 1.0 * limiter.torque_nm}, input, step_s);
  if (limiter.mode != Mode::generating) return;
  ramp_ceiling(state, input, step_s);
  const double wanted_deg = std::min(last_wanted_deg, state.pitch_deg);
  const double pitch_deg = choose_pitch(memory, state.pitch_deg, wanted_deg, input).pitch_deg;
  move_towards(state, {pitch_deg, limited_torque_nm(state.torque_nm, limiter, state, input)}, input,
               step_s);
}

// Whether every further input that has a record is good, or else is not declared.
bool are_blades_measured(const DeclaredSignals& signals) {
  using namespace known_signal;
  const auto is_fine = [&](const KnownSignal& one) {
    return signals.good(one.key) || !signals.has(one.key);
  };
  return signals.table == nullptr ||
         (is_fine(azimuth) && std::ranges::all_of(blade_pitch, is_fine) &&
          std::ranges::all_of(root_moment, is_fine));
}

void pitch_each_blade(Actuation& command, const DisconDemand& wanted,
                      const DeclaredSignals& signals) {
  for (std::size_t blade = 0; blade < wanted.blade_offsets_deg.size(); ++blade) {
    const double pitch_deg = command.pitch_mdeg / 1e3 + wanted.blade_offsets_deg[blade];
    signals.write(command, known_signal::blade_demand[blade].key,
                  std::min(pitch_deg, Ratings::feathered_deg));
  }
}

DisconAnswer shut_down(std::string_view cause) { return {{LawFault::shut_down, cause}}; }

double within_travel(double pitch_deg) {
  return std::clamp(pitch_deg, 0.0, Ratings::feathered_deg);
}

}  // namespace

// The library's part in one spell of generating, and in the stop that ends it.
struct LibraryLaw::LibraryRun {
  double pitch_deg;     // that it last asked for
  std::uint32_t calls;  // zero while it is blank
  ShutdownCheck check;
  std::uint8_t has_connected;  // it has had the contactor closed
  std::uint8_t is_ending;      // the turbine may not generate until the library has begun afresh
  std::array<std::uint8_t, 6> unused;

  // Says how the library's records stop the turbine, if they do. It may keep the contactor open
  // until the rotor has reached its own cut-in speed.
  std::string_view stop_in(const DisconAnswer& answer) {
    if (!answer.stop.empty()) return answer.stop;
    if (!answer.is_contactor_open) has_connected = 1;
    if (answer.is_contactor_open && has_connected != 0)
      return "it shut the turbine down, by opening the contactor (record 35)";
    return {};
  }
};

LawStep LibraryLaw::step(const LawInput& input) {
  const LawMemory before = memory_;
  const LawStep result = try_step(input);
  if (result.is_put_aside) memory_ = before;
  return result;
}

LawStep LibraryLaw::try_step(const LawInput& given) {
  auto state = load<OverrideState, pitch_and_brake_bytes>(memory_);
  auto run = load<LibraryRun, run_at>(memory_);
  LawInput input = given;
  if (run.is_ending != 0) input.setpoints.run = false;
  const Assessment assessment = state.protection.examine(input.sensors, input.ratings);
  Actuation command = pitch_and_brake_limiter(memory_, input);
  command.trip = assessment.trip;
  state.mode = command.mode;
  library_had_pitch_ = false;

  DisconDemand wanted{.blade_offsets_deg = load<BladeOffsets, offsets_at>(memory_)};
  const double step_s = in_s(std::clamp<Duration>(input.elapsed, 0ns, 100ms));
  // The library is never shown a reading that is not plausible.
  if (assessment.usable && are_blades_measured(input.signals)) {
    if (state.initialized == 0 || input.stop_latched) take_over(state, input);
    // A safe stop only pauses the library until the rotor is at rest, since it may be ridden
    // through.
    const bool generating = command.mode == Mode::generating && !input.stop_latched;
    if (command.mode != Mode::generating && run.calls > 0) run.is_ending = 1;
    const DisconAnswer answer =
        generating ? regulate(run, input, state.pitch_deg) : end_run(run, input);
    lost_ = lost_ || answer.outcome.lost;
    if (answer.has_failed() || lost_) return give_up_step(answer.outcome);
    wanted = answer.demand;
    DisconDemand demand{command.pitch_mdeg / 1e3, static_cast<double>(command.torque_nm)};
    if (generating) {
      state.surplus.observe(input, state.torque_nm, state.power_ceiling_w, step_s);
      ramp_ceiling(state, input, step_s);
      wanted.torque_nm =
          std::max(wanted.torque_nm, least_torque_nm(state, run.calls, input.ratings, cycle_));
      const ChosenPitch pitch = choose_pitch(memory_, state.pitch_deg, wanted.pitch_deg, input);
      demand = {pitch.pitch_deg, limited_torque_nm(wanted.torque_nm, command, state, input)};
      library_had_pitch_ = !pitch.is_limiters;
    } else {
      state.power_ceiling_w = std::max(input.sensors.power_w, 0);
    }
    move_towards(state, demand, input, step_s);
  } else {
    const double last_wanted_deg = run.calls > 0 ? run.pitch_deg : state.pitch_deg;
    go_on_without_library(state, memory_, command, last_wanted_deg, input, step_s);
  }
  store<pitch_and_brake_bytes>(memory_, state);
  store<offsets_at>(memory_, wanted.blade_offsets_deg);
  store<run_at>(memory_, run);

  if (state.initialized == 1) {
    command.pitch_mdeg = rounded(std::clamp(state.pitch_deg, 0.0, Ratings::feathered_deg) * 1e3);
    command.torque_nm = rounded(std::clamp(state.torque_nm, 0.0, input.ratings.peak_torque_nm()));
  }
  if (has_individual_pitch(input.signals)) pitch_each_blade(command, wanted, input.signals);
  return {.actuation = command, .lost = lost_, .may_hold_stop = run.calls > 0};
}

LawStep LibraryLaw::give_up_step(const DisconOutcome& outcome) {
  if (outcome.is_put_aside && !lost_) return {.is_put_aside = true};
  reset();
  return {{}, outcome.fault, outcome.cause, lost_};
}

DisconAnswer LibraryLaw::regulate(LibraryRun& run, const LawInput& input,
                                  double commanded_pitch_deg) {
  DisconAnswer answer = ask(*library_, {input.sensors, input.ratings, cycle_, ++run.calls,
                                        input.signals, commanded_pitch_deg});
  if (answer.has_failed()) return answer;
  if (const std::string_view stop = run.stop_in(answer); !stop.empty()) return shut_down(stop);
  if (answer.demand.pitch_deg >= stopping_pitch_deg &&
      input.sensors.rotor_speed_urad_s < input.ratings.speed_urad_s / 2) {
    return shut_down("it shut the turbine down, by feathering the blades");
  }
  if (answer.is_contactor_open) answer.demand.torque_nm = 0;
  run.pitch_deg = within_travel(answer.demand.pitch_deg);
  if (has_run_out(run.calls, answer.outcome)) run.is_ending = 1;
  return answer;
}

// The answer has no demand, since all that is now obeyed of the library is a shutdown.
DisconAnswer LibraryLaw::end_run(LibraryRun& run, const LawInput& input) {
  if (run.is_ending == 0) return {};
  if (run.calls == 0) {
    if (input.sensors.rotor_speed_urad_s / 1e6 < Ratings::braking_speed_rad_s) run = {};
    return {};
  }
  Sensors shown = at_half_speed(input.ratings);
  shown.pitch_mdeg = rounded(run.pitch_deg * 1e3);
  const DisconAnswer answer = ask(
      *library_, {shown, input.ratings, cycle_, ++run.calls, {input.signals.table}, run.pitch_deg});
  if (answer.has_failed()) return answer;
  if (const std::string_view stop = run.stop_in(answer); !stop.empty()) return shut_down(stop);
  const double before_deg = std::exchange(run.pitch_deg, within_travel(answer.demand.pitch_deg));
  const double load = std::clamp(answer.demand.torque_nm, 0.0, input.ratings.peak_torque_nm()) /
                      input.ratings.torque_nm;
  const LibraryIntent intent = run.check.observe(before_deg, run.pitch_deg, load, cycle_);
  if (intent == LibraryIntent::to_stop)
    return shut_down("it shut the turbine down, and would not turn the blades back to the flow");
  if (intent == LibraryIntent::to_run) {
    blank_library();
    run.calls = 0;
  }
  return {};
}

bool LibraryLaw::has_run_out(std::uint32_t calls, const DisconOutcome& last) const {
  const auto latest_s = static_cast<float>(in_s(cycle_ * calls + ShutdownCheck::longest));
  const auto next_float_s = std::bit_cast<float>(std::bit_cast<std::uint32_t>(latest_s) + 1);
  const bool is_time_too_coarse = next_float_s - latest_s > in_s(cycle_);
  const bool is_nearly_full =
      last.is_heap_nearly_full || library_->state().size() > largest_library_state_bytes * 7 / 8;
  return is_time_too_coarse || (is_nearly_full && cycle_ * calls >= longest_run_);
}

Hash LibraryLaw::digest() const {
  return LawSnapshot{memory_, library_->state()}.digest(library_->identity());
}

Bytes LibraryLaw::checkpoint(std::span<std::byte> room) const {
  return LawSnapshot{memory_, library_->state()}.write(library_->identity(), room);
}

bool LibraryLaw::restore(Bytes checkpoint) {
  const auto snapshot = LawSnapshot::read(library_->identity(), checkpoint);
  if (!snapshot || !library_->restore(snapshot->library)) return false;
  memory_ = snapshot->memory;
  return true;
}

void LibraryLaw::reset() {
  library_had_pitch_ = false;
  memory_ = {};
  blank_library();
}

void LibraryLaw::interrupt() {
  auto run = load<LibraryRun, run_at>(memory_);
  run.is_ending = 1;
  library_had_pitch_ = false;
  memory_ = {};
  store<run_at>(memory_, run);
}

void LibraryLaw::blank_library() {
  if (!library_->state().empty() && !library_->restore({})) lost_ = true;
}

}  // namespace tidal
