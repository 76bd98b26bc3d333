// The interface that a control engineer implements. docs/control-law.md shows how.
#pragma once

#include <span>
#include <string_view>

#include "base/ids.hpp"
#include "base/time.hpp"
#include "control/signals.hpp"

namespace tidal {

struct LawInput {
  Sensors sensors;
  Setpoints setpoints;
  bool stop_latched = false;  // the actuator is holding a safe stop and ignores commands
  Duration elapsed{};         // since the last step: one cycle, more after a gap, zero at first
};

// A law is a pure function: the same memory and input give the same bits on every host. It may use
// integers and IEEE + - * / but not libm, and must return for any input without trapping.
using Law = Actuation (*)(LawMemory& memory, const LawInput& input);

// A gain or limit that an engineer may change while the turbine runs.
struct Parameter {
  std::string_view name;  // with its unit last
  std::string_view meaning;
  std::uint16_t minimum = 1;  // never zero
  std::uint16_t usual = 1;
  std::uint16_t maximum = 1;

  [[nodiscard]] constexpr bool allows(std::uint16_t value) const {
    return minimum <= value && value <= maximum;
  }
  [[nodiscard]] constexpr std::uint16_t or_usual(std::uint16_t value) const {
    return allows(value) ? value : usual;
  }
};

struct ControlLaw {
  std::string_view name;
  Law step = nullptr;
  std::span<const Parameter> parameters;  // in the order of a Tuning

  // Whether each value is zero, or one that its parameter allows.
  [[nodiscard]] bool allows(const Tuning& tuning) const;

  // A hash of the law's name and its parameters' names. A saved Tuning means the same to all laws
  // that have the same vocabulary.
  [[nodiscard]] Hash vocabulary() const;
};

// The law that Tidal ships: torque below rated flow, pitch above it.
Actuation pitch_and_brake_law(LawMemory& memory, const LawInput& input);
ControlLaw shipped_law();

// The law of this build. It is the shipped one, unless the programs were linked with another.
ControlLaw installed_law();

}  // namespace tidal
