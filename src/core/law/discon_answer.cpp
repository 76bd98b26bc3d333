#include "core/law/discon_answer.hpp"

#include <algorithm>
#include <cmath>

namespace tidal {
namespace {

constexpr double largest_blade_offset_deg = 5;

// The collective pitch is the blades' mean, so that the limits on it hold. Only their differences
// from it are their own. Record 45 is no guide here: most libraries put blade 1's pitch in it.
void take_blades(std::span<const DisconRecord> blades, DisconDemand& demand) {
  double sum_deg = 0;
  for (const DisconRecord& blade : blades) sum_deg += blade.value / rad_per_deg;
  demand.pitch_deg = sum_deg / static_cast<double>(blades.size());
  double widest_deg = largest_blade_offset_deg;
  for (std::size_t index = 0; index < blades.size(); ++index) {
    demand.blade_offsets_deg[index] = blades[index].value / rad_per_deg - demand.pitch_deg;
    widest_deg = std::max(widest_deg, std::fabs(demand.blade_offsets_deg[index]));
  }
  for (double& offset_deg : demand.blade_offsets_deg)
    offset_deg *= largest_blade_offset_deg / widest_deg;
}

// OpenFAST rounds a switch to the nearest integer. A NaN is not zero.
bool is_zero(const DisconRecord& record) { return std::fabs(record.value) < 0.5F; }

DisconAnswer not_finite(std::string_view cause) { return {{LawFault::out_of_range, cause}}; }

}  // namespace

DisconAnswer ask(Discon& library, const DisconMoment& now) {
  namespace output = discon_output;
  std::array<DisconRecord, 8> records{{{output::pitch},
                                       {output::torque},
                                       {output::contactor},
                                       {output::brake},
                                       {output::safety_system},
                                       {output::first_blade},
                                       {output::first_blade + 1},
                                       {output::first_blade + 2}}};
  DisconAnswer answer{library.call(records_of(now), records)};
  if (answer.has_failed()) return answer;

  const auto& [pitch, torque, contactor, brake, safety_system, blade_1, blade_2, blade_3] = records;
  const std::array each_blade{blade_1, blade_2, blade_3};
  const std::span blades =
      std::span{each_blade}.first(has_individual_pitch(now.signals) ? blades_of(now.signals) : 0);
  answer.demand = {pitch.value / rad_per_deg, torque.value};
  // A library that knows only collective pitch never writes the blades' records.
  if (std::ranges::any_of(blades, [](const DisconRecord& blade) { return blade.value != 0; })) {
    take_blades(blades, answer.demand);
    if (!std::isfinite(answer.demand.pitch_deg))
      return not_finite("a blade's pitch (records 42 to 44) is NaN or infinite");
  }
  if (!std::isfinite(answer.demand.pitch_deg))
    return not_finite("its pitch (record 45) is NaN or infinite");
  if (!std::isfinite(torque.value)) return not_finite("its torque (record 47) is NaN or infinite");

  answer.is_contactor_open = is_zero(contactor);
  if (!is_zero(brake))
    answer.stop = "it shut the turbine down, by asking for the brake (record 36)";
  if (!is_zero(safety_system))
    answer.stop = "it shut the turbine down, by triggering a safety system (record 98)";
  return answer;
}

}  // namespace tidal
