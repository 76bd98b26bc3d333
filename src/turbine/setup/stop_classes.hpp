// The keys of a turbine's map that say what a bad signal, a fault or a threshold does to the
// turbine. docs/restarts.md describes them.
#pragma once

#include "config/toml_table.hpp"
#include "core/sensors/signal_set.hpp"

namespace tidal {

// The key `class`. A signal that the turbine `is_needed` to run by may not merely warn.
StopClass read_stop_class(TomlTable& section, const std::string& name, bool is_needed);

// The keys from `warn_above` to `trip_below`. The input must have its range already.
void read_thresholds(TomlTable& section, InputSignal& input);

}  // namespace tidal
