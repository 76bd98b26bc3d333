#include "turbine/setup/pinned_maps.hpp"

#include <fmt/format.h>
#include <sys/mman.h>

#include <fstream>
#include <sstream>

#include "config/config.hpp"
#include "core/base/errors.hpp"

namespace tidal {
namespace {

namespace fs = std::filesystem;

std::optional<std::string> content_of(const fs::path& file) {
  std::error_code absent;
  std::ostringstream content;
  if (!is_regular_file(file, absent) || !(content << std::ifstream{file}.rdbuf())) return {};
  return content.str();
}

std::string copy_into_memory(const std::string& content) {
  std::string path = fmt::format("/proc/self/fd/{}", ::memfd_create("tidal-driver", MFD_CLOEXEC));
  if (!(std::ofstream{path} << content << std::flush)) {
    throw std::runtime_error{"cannot copy a driver into memory: raise the service's limits"};
  }
  return path;
}

}  // namespace

PinnedMaps pin_maps(const fs::path& folder, std::span<const TurbineId> turbines,
                    const Ratings& ratings, const SignalCatalog& signals) {
  PinnedFiles files;
  try {
    for (const TurbineId turbine : turbines) {
      const fs::path file = map_file_in(folder, turbine);
      files.emplace(file, read_text_file(file));
    }
    for (const TurbineMap& map : read_pinned_maps(files, folder, turbines, ratings, signals)) {
      const auto* library = std::get_if<DriverLibrary>(&map.device);
      if (library == nullptr || files.contains(library->path)) continue;
      const std::optional<std::string> code = content_of(library->path);
      if (!code) return {std::move(files), false};
      files.emplace(library->path, *code);
    }
  } catch (const InputError&) {
    return {std::move(files), false};
  }
  return {std::move(files), true};
}

std::vector<TurbineMap> read_pinned_maps(const PinnedFiles& files, const fs::path& folder,
                                         std::span<const TurbineId> turbines,
                                         const Ratings& ratings, const SignalCatalog& signals) {
  std::vector<TurbineMap> maps;
  for (const TurbineId turbine : turbines) {
    const fs::path file = map_file_in(folder, turbine);
    const auto text = files.find(file);
    if (text == files.end()) {
      read_text_file(file);  // which says why it cannot be read, if that is still so
      throw InputError{file.string() + " came after the service had started: reload the service"};
    }
    require_fit(maps.emplace_back(parse_turbine_map(text->second, file)), ratings, signals);
  }
  require_separate_devices(maps);
  return maps;
}

void restore_pinned_libraries(const PinnedFiles& files, std::span<TurbineMap> maps) {
  std::map<std::string, std::string> to_load;
  for (TurbineMap& map : maps) {
    auto* library = std::get_if<DriverLibrary>(&map.device);
    if (library == nullptr) continue;
    const auto code = files.find(library->path);
    if (code == files.end()) {
      map.device_section.refuse(
          "path", fmt::format("cannot be loaded: {} could not be read as the service started",
                              library->path));
    }
    const auto [path, is_new] = to_load.try_emplace(library->path, library->path);
    if (is_new && content_of(library->path) != code->second) {
      path->second = copy_into_memory(code->second);
    }
    library->path = path->second;
  }
}

}  // namespace tidal
