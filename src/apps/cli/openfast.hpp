// `tidal law openfast` tries a law or a library on a rotor that NREL's OpenFAST simulates.
#pragma once

#include <CLI/CLI.hpp>

namespace tidal {

void add_law_openfast(CLI::App& command);

}  // namespace tidal
