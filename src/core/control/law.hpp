// The interface that a control engineer implements. A control law turns sensor readings and
// setpoints into one command, once a cycle. Every replica runs the law and they compare results, so
// it must be deterministic (replica determinism). docs/control-law.md is the guide.
#pragma once

#include <cstring>
#include <optional>
#include <span>
#include <string_view>

#include "core/base/hash.hpp"
#include "core/base/ids.hpp"
#include "core/base/time.hpp"
#include "core/control/declared_signals.hpp"

namespace tidal {

struct LawInput {
  Sensors sensors;
  Setpoints setpoints;
  bool stop_latched = false;  // the actuator is holding a safe stop and ignores commands
  Duration elapsed{};         // since the last step: one cycle, more after a gap, zero at first
  Ratings ratings;
  std::optional<Actuation> handover;  // the previous law's last command, just after a switch
  // The export limit's cap, which `setpoints.power_limit_w` already allows for. The grid cannot
  // wait for a slow ramp, so a law sheds what is above this as fast as is safe.
  std::optional<std::int32_t> export_cap_w;
  DeclaredSignals signals{};
};

// A law is a pure function: the same memory and input give the same bits on every host. It may use
// integers and IEEE + - * / but not libm, and it must return for any input without trapping.
using Law = Actuation (*)(LawMemory& memory, const LawInput& input);

// Reads a struct that a law keeps at `offset` in its memory. Any bit pattern must be a valid State.
template <typename State, std::size_t offset = 0>
State load(const LawMemory& memory) {
  static_assert(std::is_trivially_copyable_v<State> && offset + sizeof(State) <= sizeof memory);
  State state;
  std::memcpy(static_cast<void*>(&state), std::as_bytes(std::span{memory}).data() + offset,
              sizeof state);
  return state;
}

// Writes that struct back. It must have no padding, whose bits would differ between replicas.
template <std::size_t offset = 0, typename State>
void store(LawMemory& memory, const State& state) {
  static_assert(std::is_trivially_copyable_v<State> && offset + sizeof(State) <= sizeof memory);
  std::memcpy(std::as_writable_bytes(std::span{memory}).data() + offset, &state, sizeof state);
}

// A gain or limit that an engineer may change while the turbine runs.
struct Parameter {
  std::string_view name;  // ends in its unit of measure
  std::string_view meaning;
  std::uint16_t minimum = 1;  // never zero
  std::uint16_t default_value = 1;
  std::uint16_t maximum = 1;

  [[nodiscard]] constexpr bool allows(std::uint16_t value) const {
    return minimum <= value && value <= maximum;
  }
  [[nodiscard]] constexpr std::uint16_t or_default(std::uint16_t value) const {
    return allows(value) ? value : default_value;
  }
};

struct ControlLaw {
  std::string_view name;
  Law step = nullptr;
  std::span<const Parameter> parameters;  // in the order of a Tuning
  // The name of another law whose tuned values this one inherits, if any. That law's parameters
  // must come first in `parameters`.
  std::string_view tuned_like;

  // Whether each value is either zero or within the range of its parameter.
  [[nodiscard]] bool allows(const Tuning& tuning) const {
    for (std::size_t index = 0; index < tuning.size(); ++index) {
      if (tuning[index] == 0) continue;
      if (index >= parameters.size() || !parameters[index].allows(tuning[index])) return false;
    }
    return true;
  }

  [[nodiscard]] LawFamily family() const {
    const std::string_view root = tuned_like.empty() ? name : tuned_like;
    return static_cast<LawFamily>(
        static_cast<std::uint16_t>(hash_bytes(as_bytes(std::span{root}))));
  }
};

// The laws in this build. A unit that has never run starts with the first. A site with its own laws
// defines this function itself: see examples/own_law.
std::span<const ControlLaw> linked_laws();

}  // namespace tidal
