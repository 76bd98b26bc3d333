// The interface that a control engineer implements. docs/control-law.md shows how.
#pragma once

#include <cstring>
#include <optional>
#include <span>
#include <string_view>

#include "core/base/ids.hpp"
#include "core/base/time.hpp"
#include "core/control/signals.hpp"

namespace tidal {

struct LawInput {
  Sensors sensors;
  Setpoints setpoints;
  bool stop_latched = false;  // the actuator is holding a safe stop and ignores commands
  Duration elapsed{};         // since the last step: one cycle, more after a gap, zero at first
  Ratings ratings;
  std::optional<Actuation> handover;  // in the first step after a switch: the last law's command
};

// A law is a pure function: the same memory and input give the same bits on every host. It may use
// integers and IEEE + - * / but not libm, and must return for any input without trapping.
using Law = Actuation (*)(LawMemory& memory, const LawInput& input);

// A law keeps one struct in its memory, `offset` bytes in. Any bits must make a valid one.
template <typename State, std::size_t offset = 0>
State load(const LawMemory& memory) {
  static_assert(std::is_trivially_copyable_v<State> && offset + sizeof(State) <= sizeof memory);
  State state;
  std::memcpy(static_cast<void*>(&state), std::as_bytes(std::span{memory}).data() + offset,
              sizeof state);
  return state;
}

// The struct must have no padding, whose bits would differ between replicas.
template <std::size_t offset = 0, typename State>
void store(LawMemory& memory, const State& state) {
  static_assert(std::is_trivially_copyable_v<State> && offset + sizeof(State) <= sizeof memory);
  std::memcpy(std::as_writable_bytes(std::span{memory}).data() + offset, &state, sizeof state);
}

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
  // The law whose tuned values it takes over, if any. It must list that law's parameters first.
  std::string_view tuned_like;

  // Whether each value is zero, or one that its parameter allows.
  [[nodiscard]] bool allows(const Tuning& tuning) const;

  [[nodiscard]] LawFamily family() const;
};

// The laws that a build holds. A unit that has never run starts with the first. A build with laws
// of its own defines this anew: see core/control/shipped_laws.hpp and examples/own_law.
std::span<const ControlLaw> linked_laws();

}  // namespace tidal
