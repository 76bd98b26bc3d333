// The part of `tidal law` that concerns DISCON libraries: installing, removing and testing them.
#pragma once

#include <CLI/CLI.hpp>

#include "core/schedule/tdma.hpp"
#include "law/trial.hpp"

namespace tidal {

void add_law_install(CLI::App& command);
void add_law_remove(CLI::App& command);

// The type of this name or, with no name, the only one that these turbines have. Throws InputError.
const TurbineType& chosen_type(const TurbineTypes& types, const std::string& name,
                               std::span<const TurbineId> turbines);
void add_type_option(CLI::App& command, std::string& name);

law::LibraryTrial try_library_at(const Timing& timing, const TurbineType& type,
                                 const law::FileSource& files);

law::HostOptions host_options(const Timing& timing, const TurbineType& type);

}  // namespace tidal
