// A built-in law or a library as a plain function, for a command that only wants to run it. Each
// keeps its own memory, and throws an InputError if the law fails.
#pragma once

#include "core/control/installed_law.hpp"
#include "lab/openfast/openfast_trial.hpp"
#include "law/trial.hpp"

namespace tidal {

lab::LawStepper built_in_stepper(const InstalledLaw& law);
lab::LawStepper library_stepper(const std::string& name, const law::FileSource& files,
                                const law::HostOptions& options);

}  // namespace tidal
