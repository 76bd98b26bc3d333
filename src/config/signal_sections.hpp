// The [[input]], [[output]] and [[fault]] sections of a site's config or a scenario. A turbine's
// map has the same sections, with more keys.
#pragma once

#include "config/toml_table.hpp"
#include "core/schedule/signal_catalog.hpp"

namespace tidal {

inline constexpr double largest_signal_value = 1e12;

// The signals that are declared here, after those that were `inherited`.
SignalCatalog read_catalog(TomlTable& root, const SignalCatalog& inherited = {});
// Text to append to such a file. Each section's name begins with `within`.
std::string to_toml(const SignalCatalog& catalog, std::string_view within = "");

// "Rotor speed" and "rotor-speed" both name rotor_speed.
std::string read_signal_name(TomlTable& section, std::string_view key);
// The unit and range of a signal that has its name already, and is not a standard one.
void read_declared_scale(TomlTable& section, SignalScale& signal);
void require_a_range(const TomlTable& section, const SignalScale& signal);

// Whether a person who typed this meant that unit, as "°" means "deg".
bool spells_unit(std::string_view typed, std::string_view unit);

}  // namespace tidal
