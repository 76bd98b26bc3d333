// Quantities as people type them: 450kW, 1.2MW, 500ms, 1h30min, 2MW/min, 14rpm, 60%, 2GiB.
#pragma once

#include <limits>
#include <string>
#include <string_view>

namespace tidal {

// What a flag takes.
struct QuantityRule {
  std::string_view unit;  // of the value that is read, and of these bounds
  double least = 0;
  double most = std::numeric_limits<double>::max();
  // What a number means without a unit. If this is empty such a number is refused, unless it is
  // zero, because 300 might be meant as kW or as MW.
  std::string_view bare_unit;

  // Both throw InputError, with a message that begins with `flag`.
  [[nodiscard]] double read(std::string_view flag, std::string_view text) const;
  [[nodiscard]] double within_bounds(std::string_view flag, double value) const;

  // In the unit that suits its size, so that `read` takes it: 90min, and not 5400s.
  [[nodiscard]] std::string text_of(double value) const;

  [[nodiscard]] std::string type_name() const;  // POWER or DURATION, for the help
};

}  // namespace tidal
