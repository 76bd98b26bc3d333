#include "turbine/setup/pinned_maps.hpp"

#include <fmt/format.h>
#include <sys/mman.h>

#include <algorithm>
#include <fstream>
#include <list>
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

// Those that are deployed with the maps, and so with a driver that may link them.
void pin_libraries_in(const fs::path& folder, PinnedFiles& files) {
  std::error_code unreadable;
  for (const fs::path& file : fs::directory_iterator{folder, unreadable}) {
    if ((file.filename().string() + '.').find(".so.") == std::string::npos) continue;
    if (const std::optional<std::string> code = content_of(file)) files.emplace(file, *code);
  }
}

// A temporary tree of links that looks like the whole file system, but for the files that are
// replaced in it. A library finds others relative to the path by which it was loaded ($ORIGIN).
class MirroredFiles {
 public:
  MirroredFiles() {
    std::string name = fs::temp_directory_path() / "tidal-drivers-XXXXXX";
    if (::mkdtemp(name.data()) == nullptr) {
      throw std::system_error{errno, std::generic_category(), "cannot create " + name};
    }
    top_ = name;
    fs::create_symlink("/", top_ / "root");
  }
  MirroredFiles(const MirroredFiles&) = delete;
  MirroredFiles& operator=(const MirroredFiles&) = delete;
  ~MirroredFiles() {
    std::error_code ignored;
    fs::remove_all(top_, ignored);
  }

  // Returns the path of `file` in the mirror.
  fs::path replace(const fs::path& file, const std::string& content) {
    fs::path at = top_ / "root";
    for (const fs::path& name :
         (weakly_canonical(file.parent_path()) / file.filename()).relative_path()) {
      make_own_folder(at);
      at /= name;
    }
    fs::remove(at);
    fs::create_symlink(copy_into_memory(content), at);
    return at;
  }

 private:
  // Turns a link to a folder into a folder of links, so that no change reaches the original.
  static void make_own_folder(const fs::path& at) {
    std::error_code absent;
    const fs::path original = fs::read_symlink(at, absent);
    if (is_symlink(at)) fs::remove(at);
    if (!fs::create_directory(at)) return;
    for (const fs::path& entry : fs::directory_iterator{original, absent}) {
      fs::create_symlink(entry, at / entry.filename());
    }
  }

  fs::path top_;
};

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
      pin_libraries_in(absolute(folder) / maps_folder_name, files);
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
    maps.push_back(parse_turbine_map(text->second, file, RoundedInputs::warned_of));
    require_fit(maps.back(), ratings, signals);
  }
  require_separate_devices(maps);
  return maps;
}

void restore_pinned_libraries(const PinnedFiles& files, std::span<TurbineMap> maps) {
  const auto is_map = [](const fs::path& file) { return file.extension() == ".toml"; };
  const bool has_changed = std::ranges::any_of(files, [&](const auto& file) {
    return !is_map(file.first) && content_of(file.first) != file.second;
  });
  std::map<std::string, std::string> copies;
  if (has_changed) {
    static std::list<MirroredFiles> mirrors;  // a driver may load a library at any time
    MirroredFiles& mirror = mirrors.emplace_back();
    for (const auto& [file, content] : files) {
      if (!is_map(file)) copies.emplace(file, mirror.replace(file, content));
    }
  }
  for (TurbineMap& map : maps) {
    auto* library = std::get_if<DriverLibrary>(&map.device);
    if (library == nullptr) continue;
    if (!files.contains(library->path)) {
      map.device_section.refuse(
          "path", fmt::format("cannot be loaded: {} could not be read as the service started",
                              library->path));
    }
    if (has_changed) library->path = copies.at(library->path);
  }
}

}  // namespace tidal
