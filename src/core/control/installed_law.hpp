// A law as a unit runs it: known by its fingerprint, and not trusted to behave.
#pragma once

#include "core/base/bounded.hpp"
#include "core/base/limits.hpp"
#include "core/control/law.hpp"

namespace tidal {

// Calls a law, and returns even if the law does not. That takes signals and a clock, so only a
// shell can provide one: see os/law_guard.hpp.
using Guard = LawFault (*)(Law law, LawMemory& memory, const LawInput& input, Actuation& result);

inline LawFault unguarded(Law law, LawMemory& memory, const LawInput& input, Actuation& result) {
  result = law(memory, input);
  return LawFault::none;
}

struct LawResult {
  Actuation actuation;  // means nothing after a fault
  LawFault fault = LawFault::none;
};

struct InstalledLaw : ControlLaw {
  Hash fingerprint{};  // see core/control/fingerprint.hpp
  LawFamily family_id{};

  [[nodiscard]] bool takes(const Tuning& tuning, LawFamily tuned_for) const {
    return tuning == Tuning{} || (tuned_for == family_id && allows(tuning));
  }

  // One step. The law sees only a tuning that is meant for it, and its result is checked.
  [[nodiscard]] LawResult run(LawMemory& memory, LawInput input, Guard guard = unguarded) const;
};

InstalledLaw install(const ControlLaw& law, Guard guard = unguarded);

// The laws of one build, the default first. Whoever made the list keeps it.
using Laws = std::span<const InstalledLaw>;
using LawFingerprints = Bounded<Hash, limits::laws>;

LawFingerprints fingerprints_of(Laws laws);
bool contains(const LawFingerprints& laws, Hash fingerprint);

// Null if there is none.
const InstalledLaw* find_law(Laws laws, Hash fingerprint);
const InstalledLaw* find_law(Laws laws, std::string_view name);

// What a unit commands in place of a faulty law. Until the stop is latched it holds the machine as
// it is, since a rotor that lost its load would overspeed.
Actuation trip_for_faulty_law(const Sensors& sensors, const Ratings& ratings);

}  // namespace tidal
