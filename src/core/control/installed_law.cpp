#include "core/control/installed_law.hpp"

#include <bit>

#include "core/control/arithmetic.hpp"
#include "core/control/fingerprint.hpp"

namespace tidal {
namespace {

constexpr std::int32_t feathered_mdeg = rounded(Ratings::feathered_deg * 1e3);

// A decoder would refuse a frame with a wrong bool or enum, so those are checked too.
bool is_in_range(const Actuation& actuation, const Ratings& ratings) {
  return 0 <= actuation.pitch_mdeg && actuation.pitch_mdeg <= feathered_mdeg &&
         0 <= actuation.torque_nm && actuation.torque_nm <= rounded(ratings.peak_torque_nm()) &&
         std::bit_cast<std::uint8_t>(actuation.brake) <= 1 && actuation.mode <= Mode::last &&
         actuation.trip < Trip::faulty_law;
}

const InstalledLaw* find_by(Laws laws, const auto& value, auto member) {
  const auto found = std::ranges::find(laws, value, member);
  return found == laws.end() ? nullptr : &*found;
}

}  // namespace

LawResult InstalledLaw::run(LawMemory& memory, LawInput input, Guard guard) const {
  input.setpoints.tuning = input.setpoints.tuning_for(family_id);
  LawResult result;
  result.fault = guard(step, memory, input, result.actuation);
  if (result.fault == LawFault::none && !is_in_range(result.actuation, input.ratings)) {
    result.fault = LawFault::out_of_range;
  }
  return result;
}

InstalledLaw install(const ControlLaw& law, Guard guard) {
  return {law, fingerprint_of(law, guard), law.family()};
}

LawFingerprints fingerprints_of(Laws laws) {
  LawFingerprints fingerprints;
  for (const InstalledLaw& law : laws) fingerprints.push_back(law.fingerprint);
  return fingerprints;
}

bool contains(const LawFingerprints& laws, Hash fingerprint) {
  return std::ranges::find(laws, fingerprint) != laws.end();
}

const InstalledLaw* find_law(Laws laws, Hash fingerprint) {
  return find_by(laws, fingerprint, &InstalledLaw::fingerprint);
}

const InstalledLaw* find_law(Laws laws, std::string_view name) {
  return find_by(laws, name, &InstalledLaw::name);
}

Actuation trip_for_faulty_law(const Sensors& sensors, const Ratings& ratings) {
  return {.pitch_mdeg = std::clamp(sensors.pitch_mdeg, 0, feathered_mdeg),
          .torque_nm = std::clamp(sensors.torque_nm, 0, rounded(ratings.peak_torque_nm())),
          .mode = Mode::stopping,
          .trip = Trip::faulty_law};
}

}  // namespace tidal
