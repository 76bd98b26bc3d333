#include "core/law/library_law.hpp"

#include <bit>
#include <cmath>

#include "core/control/arithmetic.hpp"
#include "core/control/power_surplus.hpp"
#include "core/control/protection.hpp"
#include "core/control/shipped_laws.hpp"

namespace tidal {
namespace {

static_assert(sizeof(Hash) + sizeof(LawMemory) + largest_library_state_bytes <=
              largest_checkpoint_bytes);

constexpr double power_ramp_w_s = shipped_parameters[3].maximum * 1e3;
constexpr double rated_torques_per_s = 4.8;
constexpr double largest_torque_step = 0.09;  // of rated, however many cycles were missed
constexpr double largest_blade_offset_deg = 5;

// How fast a library may take the load off, in rated torques.
constexpr double shed_torques_per_s = 0.3;
constexpr double settling_torques_per_s = 0.02;
constexpr Duration settling_time = 5s;

// Kept in the law's memory, after the shipped law's own state.
struct OverrideState {
  double pitch_deg;  // the last command
  double torque_nm;
  double power_ceiling_w;
  Protection protection;
  std::uint32_t calls;  // of the library, since its start-up
  Mode mode;
  std::uint8_t initialized;
  PowerSurplus surplus;
};

// From format 13, the last offsets of the blades follow that.
using BladeOffsets = decltype(DisconDemand::blade_offsets_deg);
constexpr std::size_t offsets_at = pitch_and_brake_bytes + sizeof(OverrideState);

void take_over(OverrideState& state, const LawInput& input) {
  const Sensors& sensors = input.sensors;
  const bool handed_over = input.handover && !input.stop_latched;
  state.pitch_deg = (handed_over ? input.handover->pitch_mdeg : sensors.pitch_mdeg) / 1e3;
  state.torque_nm = handed_over ? input.handover->torque_nm : sensors.torque_nm;
  state.power_ceiling_w = std::max(sensors.power_w, 0);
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
  state.power_ceiling_w = approach(from_w, wanted_w, power_ramp_w_s * step_s);
}

// The load falls no faster than pitch can shed it. At first it falls more slowly still: a library
// that begins at full load has the filters and integrators of its start-up, and asks for far less.
double least_torque_nm(const OverrideState& state, const Ratings& rated, Duration cycle) {
  const double torques_per_s =
      cycle * state.calls > settling_time ? shed_torques_per_s : settling_torques_per_s;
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

// Only the blades' differences from their mean are theirs, so the limits on the collective pitch
// hold. A library that pitches each blade need not give a collective pitch at all.
bool take_blades(std::span<const DisconRecord> blades, DisconDemand& demand) {
  if (blades.empty()) return true;
  double sum_deg = 0;
  for (const DisconRecord& blade : blades) sum_deg += blade.value / rad_per_deg;
  if (!std::isfinite(sum_deg)) return false;
  const double mean_deg = sum_deg / static_cast<double>(blades.size());
  double widest_deg = largest_blade_offset_deg;
  for (std::size_t index = 0; index < blades.size(); ++index) {
    demand.blade_offsets_deg[index] = blades[index].value / rad_per_deg - mean_deg;
    widest_deg = std::max(widest_deg, std::fabs(demand.blade_offsets_deg[index]));
  }
  for (double& offset_deg : demand.blade_offsets_deg)
    offset_deg *= largest_blade_offset_deg / widest_deg;
  demand.pitch_deg = std::max(demand.pitch_deg, mean_deg);
  return true;
}

void pitch_each_blade(Actuation& command, const DisconDemand& wanted,
                      const DeclaredSignals& signals) {
  for (std::size_t blade = 0; blade < wanted.blade_offsets_deg.size(); ++blade) {
    const double pitch_deg = command.pitch_mdeg / 1e3 + wanted.blade_offsets_deg[blade];
    signals.write(command, known_signal::blade_demand[blade].key,
                  std::min(pitch_deg, Ratings::feathered_deg));
  }
}

}  // namespace

LawStep LibraryLaw::step(const LawInput& input) {
  auto state = load<OverrideState, pitch_and_brake_bytes>(memory_);
  const Assessment assessment = state.protection.examine(input.sensors, input.ratings);
  Actuation command = pitch_and_brake_limiter(memory_, input);
  command.trip = assessment.trip;
  state.mode = command.mode;
  library_had_pitch_ = false;

  DisconDemand wanted;
  if (input.format >= 13) wanted.blade_offsets_deg = load<BladeOffsets, offsets_at>(memory_);
  // The library is never shown a reading that is not plausible. The last command is held instead.
  if (assessment.usable && are_blades_measured(input.signals)) {
    wanted = {};
    const double step_s = in_s(std::clamp<Duration>(input.elapsed, 0ns, 100ms));
    if (state.initialized == 0 || input.stop_latched) take_over(state, input);
    const bool generating = command.mode == Mode::generating && !input.stop_latched;
    if (!generating || has_run_out(state.calls, input.format)) {
      blank_library();
      state.calls = 0;
    }
    DisconDemand demand{command.pitch_mdeg / 1e3, static_cast<double>(command.torque_nm)};
    if (generating) {
      const DisconOutcome outcome = ask_library(input, state.calls, wanted);
      lost_ = lost_ || outcome.lost;
      if (outcome.fault != LawFault::none || lost_) {
        reset();
        return {{}, outcome.fault, outcome.cause, lost_};
      }
      state.surplus.observe(input, state.torque_nm, state.power_ceiling_w, step_s);
      ramp_ceiling(state, input, step_s);
      wanted.torque_nm = std::max(wanted.torque_nm, least_torque_nm(state, input.ratings, cycle_));
      const ChosenPitch pitch = choose_pitch(memory_, state.pitch_deg, wanted.pitch_deg, input);
      demand = {pitch.pitch_deg, limited_torque_nm(wanted.torque_nm, command, state, input)};
      library_had_pitch_ = !pitch.is_limiters;
    } else {
      state.power_ceiling_w = std::max(input.sensors.power_w, 0);
    }
    move_towards(state, demand, input, step_s);
  }
  store<pitch_and_brake_bytes>(memory_, state);
  if (input.format >= 13) store<offsets_at>(memory_, wanted.blade_offsets_deg);

  if (state.initialized == 1) {
    command.pitch_mdeg = rounded(std::clamp(state.pitch_deg, 0.0, Ratings::feathered_deg) * 1e3);
    command.torque_nm = rounded(std::clamp(state.torque_nm, 0.0, input.ratings.peak_torque_nm()));
  }
  if (has_individual_pitch(input.signals)) pitch_each_blade(command, wanted, input.signals);
  return {.actuation = command, .lost = lost_};
}

bool LibraryLaw::has_run_out(std::uint32_t calls, Format format) const {
  const bool is_long = cycle_ * calls >= longest_run_;
  if (format < 13) return is_long;
  const auto next_s = static_cast<float>(in_s(cycle_ * (calls + 1)));
  const auto next_float_s = std::bit_cast<float>(std::bit_cast<std::uint32_t>(next_s) + 1);
  const bool is_time_too_coarse = next_float_s - next_s > in_s(cycle_);
  return is_time_too_coarse ||
         (is_long && library_->state().size() > largest_library_state_bytes * 7 / 8);
}

DisconOutcome LibraryLaw::ask_library(const LawInput& input, std::uint32_t& calls,
                                      DisconDemand& demand) {
  std::array<DisconRecord, discon_outputs.size() + known_signal::blade_demand.size()> room;
  const std::size_t blades = has_individual_pitch(input.signals) ? blades_of(input.signals) : 0;
  const std::span outputs = std::span{room}.first(discon_outputs.size() + blades);
  for (std::size_t index = 0; index < outputs.size(); ++index) {
    outputs[index].number =
        index < discon_outputs.size()
            ? discon_outputs[index].number
            : static_cast<std::uint32_t>(first_blade_record + index - discon_outputs.size());
  }
  const DisconOutcome outcome = library_->call(
      records_of({input.sensors, input.ratings, cycle_, ++calls, input.signals}), outputs);
  if (outcome.fault != LawFault::none || outcome.lost) return outcome;
  for (std::size_t index = 0; const DisconOutput& output : discon_outputs) {
    const float value = outputs[index++].value;
    if (!std::isfinite(value)) return {LawFault::out_of_range, output.if_not_finite};
    demand.*output.demand = value * output.scale;
  }
  if (!take_blades(outputs.last(blades), demand)) {
    return {LawFault::out_of_range, "a blade's pitch (records 42 to 44) is NaN or infinite"};
  }
  return {};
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

void LibraryLaw::blank_library() {
  if (!library_->state().empty() && !library_->restore({})) lost_ = true;
}

}  // namespace tidal
