#include "turbine/setup/pinned_maps.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <sstream>

#include "config/config.hpp"
#include "core/base/errors.hpp"

namespace tidal {
namespace {

namespace fs = std::filesystem;

using FileContents = std::map<std::string, std::string>;  // by path

std::optional<std::string> content_of(const fs::path& file) {
  std::error_code absent;
  std::ostringstream content;
  if (!is_regular_file(file, absent) || !(content << std::ifstream{file}.rdbuf())) return {};
  return content.str();
}

// Those that are deployed with the maps, and so with a driver that may link them.
void read_libraries_in(const fs::path& folder, FileContents& files) {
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
    // A service's runtime folder is in memory, so a full disk does not keep it from starting.
    const char* runtime = ::secure_getenv("RUNTIME_DIRECTORY");
    std::string name =
        (runtime != nullptr ? runtime : fs::temp_directory_path()) / "tidal-drivers-XXXXXX";
    if (::mkdtemp(name.data()) == nullptr) {
      throw std::system_error{errno, std::generic_category(), "cannot create " + name};
    }
    top_ = name;
    // systemd's cleaner of old temporary files spares a folder that is locked.
    lock_ = ::open(name.c_str(), O_RDONLY | O_CLOEXEC);
    ::flock(lock_, LOCK_SH);
    fs::create_symlink("/", top_ / "root");
  }
  MirroredFiles(const MirroredFiles&) = delete;
  MirroredFiles& operator=(const MirroredFiles&) = delete;
  ~MirroredFiles() {
    std::error_code ignored;
    fs::remove_all(top_, ignored);
    ::close(lock_);
  }

  // Returns the path of `file` in the mirror.
  fs::path replace(const fs::path& file, const fs::path& copy) {
    fs::path at = top_ / "root";
    for (const fs::path& name :
         (weakly_canonical(file.parent_path()) / file.filename()).relative_path()) {
      make_own_folder(at);
      at /= name;
    }
    fs::remove(at);
    fs::create_symlink(copy, at);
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
  int lock_ = -1;
};

// Keeps a turbine's first reason.
void refuse_on_error(PlantMaps& maps, TurbineId turbine, const std::function<void()>& check) {
  try {
    check();
  } catch (const InputError& error) {
    maps.refused.emplace(turbine, error.what());
  }
}

PlantMaps parse_maps(const PinnedFiles& files, const fs::path& folder,
                     std::span<const TurbineId> turbines) {
  PlantMaps maps;
  for (const TurbineId turbine : turbines) {
    refuse_on_error(maps, turbine, [&] {
      const fs::path file = map_file_in(folder, turbine);
      const auto text = files.find(file);
      if (text == files.end()) {
        read_text_file(file);  // which says why it cannot be read, if that is still so
        throw InputError{file.string() +
                         " came after the service had started: restart the service"};
      }
      maps.sound.emplace(turbine, parse_turbine_map(text->second, file, RoundedInputs::warned_of));
    });
  }
  return maps;
}

void require_pinned_library(const PinnedFiles& files, const TurbineMap& map) {
  const auto* library = std::get_if<DriverLibrary>(&map.device);
  if (library == nullptr || files.contains(library->path)) return;
  map.device_section.refuse(
      "path",
      fmt::format("cannot be loaded: {} could not be read as the service started", library->path));
}

}  // namespace

class LibraryCopies {
 public:
  LibraryCopies() = default;
  LibraryCopies(const LibraryCopies&) = delete;
  LibraryCopies& operator=(const LibraryCopies&) = delete;
  ~LibraryCopies() {
    for (const int descriptor : descriptors_) ::close(descriptor);
  }

  // Returns a path that other processes can open too.
  std::string copy_into_memory(const std::string& content) {
    descriptors_.push_back(::memfd_create("tidal-driver", MFD_CLOEXEC));
    std::string path =
        fmt::format("/proc/{}/fd/{}", fs::read_symlink("/proc/self").string(), descriptors_.back());
    if (!(std::ofstream{path} << content << std::flush)) {
      throw std::runtime_error{"cannot copy a driver into memory: raise the service's limits"};
    }
    return path;
  }

  // Takes and gives the path of each file's copy.
  PinnedFiles mirrored(PinnedFiles copies) {
    MirroredFiles& mirror = mirror_.emplace();
    for (auto& [file, copy] : copies) copy = mirror.replace(file, copy);
    return copies;
  }

 private:
  std::vector<int> descriptors_;
  std::optional<MirroredFiles> mirror_;
};

namespace {

void pin_libraries(const FileContents& libraries, PinnedMaps& pinned) {
  const auto copies = std::make_shared<LibraryCopies>();
  PinnedFiles paths;
  for (const auto& [file, code] : libraries) paths.emplace(file, copies->copy_into_memory(code));
  try {
    paths = copies->mirrored(paths);
  } catch (const std::system_error& error) {
    pinned.warning = fmt::format(
        "a driver that needs files beside it will not find them until there is room for temporary "
        "files and the service is restarted: {}",
        error.what());
  }
  pinned.files.merge(paths);
  pinned.copies.push_back(copies);
}

}  // namespace

PinnedMaps pin_maps(const fs::path& folder, std::span<const TurbineId> turbines,
                    const TurbineTypes& types) {
  PinnedMaps pinned;
  for (PlantMaps unread; const TurbineId turbine : turbines) {
    const fs::path file = map_file_in(folder, turbine);
    refuse_on_error(unread, turbine, [&] { pinned.files.emplace(file, read_text_file(file)); });
  }
  FileContents libraries;
  const PlantMaps parsed = parse_maps(pinned.files, folder, turbines);
  for (const auto& [turbine, map] : parsed.sound) {
    const auto* library = std::get_if<DriverLibrary>(&map.device);
    if (library == nullptr || libraries.contains(library->path)) continue;
    if (const auto code = content_of(library->path)) libraries.emplace(library->path, *code);
    read_libraries_in(absolute(folder) / maps_folder_name, libraries);
  }
  if (!libraries.empty()) pin_libraries(libraries, pinned);
  pinned.are_sound = !read_pinned_maps(pinned.files, folder, turbines, types).sound.empty();
  return pinned;
}

void pin_again(PinnedMaps& pinned, const fs::path& folder, std::span<const TurbineId> turbines,
               const TurbineTypes& types) {
  if (turbines.empty()) return;
  PinnedMaps fresh = pin_maps(folder, turbines, types);
  for (const TurbineId turbine : turbines) pinned.files.erase(map_file_in(folder, turbine));
  pinned.files.merge(fresh.files);
  std::ranges::copy(fresh.copies, std::back_inserter(pinned.copies));
}

PlantMaps read_pinned_maps(const PinnedFiles& files, const fs::path& folder,
                           std::span<const TurbineId> turbines, const TurbineTypes& types) {
  PlantMaps maps = parse_maps(files, folder, turbines);
  for (const auto& one : maps.sound) {
    refuse_on_error(maps, one.first, [&] {
      const TurbineType& type = types.of(one.first);
      require_fit(one.second, type.ratings, type.signals);
      require_pinned_library(files, one.second);
      for (const auto& other : maps.sound) {
        if (other.first != one.first) require_separate_devices(one.second, other.second);
      }
    });
  }
  std::erase_if(maps.sound, [&](const auto& one) { return maps.refused.contains(one.first); });
  return maps;
}

void restore_pinned_libraries(const PinnedFiles& files, PlantMaps& maps) {
  for (auto& [turbine, map] : maps.sound) {
    auto* library = std::get_if<DriverLibrary>(&map.device);
    if (library != nullptr) library->path = files.at(library->path);
  }
}

}  // namespace tidal
