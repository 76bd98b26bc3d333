// Reads what a map says about signals, whichever driver it has.
#pragma once

#include <optional>
#include <vector>

#include "config/toml_table.hpp"
#include "core/sensors/signal_set.hpp"

namespace tidal {

// What becomes of a map whose range for a measurement is too wide to keep its register's last
// digit. A range changes only with the turbine's type, so a plant must go on with the one it has.
enum class RoundedInputs : std::uint8_t { refused, warned_of };

struct SignalDeclarations {
  SignalSet signals;
  Ratings ratings;

  // Each signal's section, in which a driver may have keys too. A standard signal may have none.
  std::vector<std::optional<TomlTable>> channel_sections;
  std::vector<std::optional<TomlTable>> output_sections;

  std::vector<std::string> warnings{};
};

// `poll` is how often the device is read. The caller must refuse the sections' other keys.
SignalDeclarations read_declarations(TomlTable& root, Duration poll);

Duration read_milliseconds(TomlTable& section, std::string_view key, Duration least, Duration most,
                           Duration fallback);

}  // namespace tidal
