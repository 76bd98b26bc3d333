#include "lab/check/lone_laws.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "law/installed_libraries.hpp"
#include "os/law_guard.hpp"

namespace tidal::lab {

std::vector<RunLibrary> open_libraries(const std::filesystem::path& run, const RunInfo& info,
                                       const LibraryFolders& folders) {
  const auto laws = folders.laws.empty() ? run / law::laws_folder_name : folders.laws;
  if (find_law(os::installed_laws(), info.law) == nullptr && !law::find_library(laws, info.law)) {
    throw InputError(fmt::format(
        "{} ran under the control law {}, which this build cannot replay and {} lacks; check it "
        "with the `tidal` of that law, or put the library back",
        run.string(), info.law, laws.string()));
  }
  const law::HostOptions host{.programs = folders.programs,
                              .ratings = info.ratings,
                              .cycle = info.timing.cycle,
                              .signals = table_of(info.signals)};
  std::vector<RunLibrary> libraries;
  for (const law::InstalledLibrary& each : law::installed_libraries(laws)) {
    libraries.push_back({each.files(), host});
  }
  return libraries;
}

bool LoneLaws::is_library(Hash law) const {
  return std::ranges::count(libraries_, law, &RunLibrary::fingerprint) > 0;
}

RunningLaw* LoneLaws::start(Hash law, const TurbineType& type) {
  if (const InstalledLaw* found = find_law(built_in_, law)) return &running_.emplace(*found);
  const auto library = std::ranges::find(libraries_, law, &RunLibrary::fingerprint);
  if (library == libraries_.end()) return nullptr;
  law::HostOptions options = library->host;
  options.ratings = type.ratings;
  options.signals = table_of(type.signals);
  LibraryLaw& copy =
      started_.try_emplace({law, type.tag()}, library->files, options).first->second.law;
  copy.reset();
  return &copy;
}

}  // namespace tidal::lab
