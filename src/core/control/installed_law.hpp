// A control law as a unit runs it. A law is a site's own code, so it is not trusted: it is called
// through a guard, and its output is range-checked. It is identified by a fingerprint of what it
// computes, so that all replicas of a unit are known to run the same one.
#pragma once

#include "core/base/bounded.hpp"
#include "core/base/ids.hpp"
#include "core/base/limits.hpp"
#include "core/control/law.hpp"

namespace tidal {

// Calls a law, and returns even if the law crashes or hangs. That needs signals and a timer, so
// only a shell can provide one: see os/law_guard.hpp.
using Guard = LawFault (*)(Law law, LawMemory& memory, const LawInput& input, Actuation& result);

inline LawFault unguarded(Law law, LawMemory& memory, const LawInput& input, Actuation& result) {
  result = law(memory, input);
  return LawFault::none;
}

// Raise this with any change to what a law computes. The fingerprint detects most changes by
// itself, but its test inputs do not reach every branch.
inline constexpr std::uint16_t law_version = 2;

// A hash of the version, the law's name and parameters, and everything that the law outputs and
// stores over 2,000 fixed test inputs. Every program computes this at start-up, so a law that fails
// on those inputs must not crash the program. Its fingerprint then covers only its declaration.
Hash fingerprint_of(const ControlLaw& law, Guard guard = unguarded);

struct LawResult {
  Actuation actuation;  // meaningless after a fault
  LawFault fault = LawFault::none;
};

struct InstalledLaw : ControlLaw {
  Hash fingerprint{};  // see fingerprint_of
  LawFamily family_id{};

  [[nodiscard]] bool takes(const Tuning& tuning, LawFamily tuned_for) const {
    return tuning == Tuning{} || (tuned_for == family_id && allows(tuning));
  }

  // Runs one step. The law is given only a tuning that is meant for it, and its output is checked.
  [[nodiscard]] LawResult run(LawMemory& memory, LawInput input, Guard guard = unguarded) const;
};

InstalledLaw install(const ControlLaw& law, Guard guard = unguarded);

// The laws of one build, with the default first. The caller owns the list.
using Laws = std::span<const InstalledLaw>;
using LawFingerprints = Bounded<Hash, limits::laws>;

LawFingerprints fingerprints_of(Laws laws);
bool contains(const LawFingerprints& laws, Hash fingerprint);

// These return null if there is no such law.
const InstalledLaw* find_law(Laws laws, Hash fingerprint);
const InstalledLaw* find_law(Laws laws, std::string_view name);

// What a unit commands in place of a faulty law. It holds pitch and torque where they are until the
// stop is latched, because a rotor that lost its load would overspeed.
Actuation trip_for_faulty_law(const Sensors& sensors, const Ratings& ratings);

}  // namespace tidal
