// The shipped law, which also writes each output `echo_N` as the sum of the good inputs whose names
// end in that digit. So a device can see what the law was told. See all_signals_test.py.
#include "core/control/law.hpp"
#include "core/control/shipped_laws.hpp"

namespace tidal {
namespace {

constexpr std::string_view digits = "0123456789";

Actuation echoing_law(LawMemory& memory, const LawInput& input) {
  Actuation actuation = pitch_and_brake_law(memory, input);
  for (const char last : digits) {
    double sum = 0;
    for (const char first : digits) {
      const std::array name{'p', 'r', 'o', 'b', 'e', '_', first, last};
      sum += input.signals.good(signal_key({name.data(), name.size()}, "bar")).value_or(0);
    }
    const std::array name{'e', 'c', 'h', 'o', '_', last};
    input.signals.write(actuation, signal_key({name.data(), name.size()}, "bar"), sum);
  }
  return actuation;
}

}  // namespace

std::span<const ControlLaw> linked_laws() {
  static constexpr std::array laws{ControlLaw{"echo", echoing_law}};
  return laws;
}

}  // namespace tidal
