#include "apps/cli/law_steppers.hpp"

#include <fmt/format.h>

#include "core/law/library_law.hpp"
#include "record/names.hpp"

namespace tidal {
namespace {

Actuation require_no_fault(const Actuation& actuation, LawFault fault, std::string_view cause) {
  if (fault == LawFault::none) return actuation;
  throw InputError(
      fmt::format("the law failed, as {}{}{}; try it with a plain `tidal law test` first",
                  name_of(fault), cause.empty() ? "" : ": ", cause));
}

}  // namespace

lab::LawStepper built_in_stepper(const InstalledLaw& law) {
  return [&law, memory = LawMemory{}](const LawInput& input) mutable {
    const LawResult result = law.run(memory, input);
    return require_no_fault(result.actuation, result.fault, {});
  };
}

lab::LawStepper library_stepper(const std::string& name, const law::FileSource& files,
                                const law::HostOptions& options) try {
  const auto library = std::make_shared<law::HostedLibrary>(files(options), options);
  const auto law = std::make_shared<LibraryLaw>(*library, options.cycle);
  return [library, law](const LawInput& input) {
    const LawStep result = law->step(input);
    if (result.lost) throw InputError("the library's process was ended or stalled; run it again");
    return require_no_fault(result.actuation, result.fault, result.cause);
  };
} catch (const law::LibraryRefused& refusal) {
  throw InputError(fmt::format("{} does not start: {}", name, refusal.what()));
}

}  // namespace tidal
