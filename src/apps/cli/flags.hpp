// The kinds of flag that commands share, so that each kind reads alike in all of them.
// docs/command-line.md says how their values are typed, and journal/command-line.md says why.
//
// The help, the checks and the completion go by an option's type name: FILE, DIR, N, TURBINES and
// HOSTS, or TURBINE and HOST where only one makes sense.
#pragma once

#include <CLI/CLI.hpp>
#include <cmath>
#include <filesystem>

#include "apps/cli/command_tree.hpp"
#include "apps/cli/quantity.hpp"
#include "apps/cli/selection.hpp"
#include "config/config.hpp"
#include "core/base/time.hpp"

namespace tidal {

// `value` is a double in the quantity's unit, or an optional one. A plain double is the default.
template <typename Value>
CLI::Option* add_quantity_option(CLI::App& command, const std::string& flag, Value& value,
                                 const QuantityRule& quantity, const std::string& help) {
  const std::string name = flag.substr(flag.rfind(',') + 1);
  CLI::Option* option = command.add_option_function<std::string>(
      flag, [=, &value](const std::string& text) { value = quantity.read(name, text); }, help);
  if constexpr (std::is_same_v<Value, double>) option->default_str(quantity.text_of(value));
  return option->type_name(quantity.type_name());
}

inline Duration from_seconds(double seconds) {
  return std::chrono::round<Duration>(std::chrono::duration<double>{seconds});
}

// Keeps an earlier name of `current` working. If that name implied a unit, give it.
inline void add_old_flag(CLI::App& command, const std::string& flag, CLI::Option* current,
                         const std::string& unit = "") {
  const auto forward = [=](const std::string& text) {
    const bool is_bare = text.find_last_of("0123456789.") + 1 == text.size();
    current->get_callback()({is_bare ? text + unit : text});
  };
  command.add_option_function<std::string>(flag, forward)->group(old_flags)->excludes(current);
}

// `kind` is one of the four type names for turbines and hosts.
inline CLI::Option* add_selection_option(CLI::App& command, const std::string& flag,
                                         const std::string& kind, IdSelection& selection,
                                         const std::string& help) {
  const std::map<std::string, std::string> forms{{"TURBINE", "7 or A07"},
                                                 {"TURBINES", "7, A07, 3-9 or A01..A20,B02"},
                                                 {"HOST", "2 or ctl-03"},
                                                 {"HOSTS", "2, ctl-03, 0-3 or 1,4"}};
  return command.add_option(flag, selection.words, help + ", like " + forms.at(kind))
      ->type_name(kind)
      ->allow_extra_args(false);
}

// For a command that has the array's config, and asks no gateway.
inline Selectable turbines_of(const SiteConfig& site) {
  return {"turbine", site.array.turbines, site.names.turbines, site.array.retired_turbines};
}

inline Selectable hosts_of(const SiteConfig& site) {
  return {"host", site.array.hosts.size(), site.names.hosts,
          site.array.hosts_that_are(HostRole::retired)};
}

}  // namespace tidal
