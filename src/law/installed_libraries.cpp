#include "law/installed_libraries.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <unistd.h>

#include <algorithm>

#include "core/base/errors.hpp"
#include "core/base/limits.hpp"
#include "core/control/law.hpp"
#include "os/law_guard.hpp"

namespace tidal::law {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t longest_name = 20;

std::optional<InstalledLibrary> find_by(const fs::path& laws, const auto& value, auto member) {
  const std::vector<InstalledLibrary> all = installed_libraries(laws);
  const auto found = std::ranges::find(all, value, member);
  return found != all.end() ? std::optional{*found} : std::nullopt;
}

bool is_good_name(std::string_view name) {
  return !name.empty() && name.size() <= longest_name && name.front() >= 'a' &&
         name.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789.-_") == std::string::npos;
}

void require_room(const fs::path& laws, const std::string& name, Hash fingerprint) {
  if (!is_good_name(name)) {
    throw InputError(fmt::format(
        "a law's name is a small letter, and then up to {} small letters, digits, '.', '-' or '_'",
        longest_name - 1));
  }
  if (std::ranges::count(linked_laws(), name, &ControlLaw::name) > 0) {
    throw InputError(name + " is the name of a built-in law; choose another");
  }
  std::size_t others = 0;
  for (const InstalledLibrary& each : installed_libraries(laws)) {
    const bool is_same_law = each.fingerprint == fingerprint;
    if (each.name == name && !is_same_law) {
      throw InputError(name + " is installed already, with other files; give this law a new name");
    }
    if (each.name == name) continue;
    if (is_same_law) throw InputError("these files are installed already; use " + each.name);
    ++others;
  }
  if (others + linked_laws().size() >= limits::laws) {
    throw InputError(fmt::format("there is room for {} libraries; `tidal law remove` one first",
                                 limits::laws - linked_laws().size()));
  }
}

// Changes to one folder take turns, and share its scratch folder. That is hidden, so it is no law.
void change_folder(const fs::path& laws, const auto& change) {
  std::error_code ignored;
  fs::create_directories(laws, ignored);
  const os::Descriptor folder{open(laws.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)};
  const auto require = [&](bool has_worked) {
    if (!has_worked) os::fail_to("change " + laws.string(), "check its permissions and the disk");
  };
  require(folder.is_open() && flock(folder.number(), LOCK_EX) == 0);
  const fs::path scratch = laws / ".changing";
  fs::remove_all(scratch, ignored);
  require(change(scratch) == 0 && fsync(folder.number()) == 0);
  fs::remove_all(scratch, ignored);
}

}  // namespace

LawFiles InstalledLibrary::files() const {
  LawFiles found{folder};
  if (found.fingerprint() != fingerprint) {
    throw InputError(folder.string() + " now holds another law; install the earlier one again");
  }
  return found;
}

std::vector<InstalledLibrary> installed_libraries(const fs::path& laws) {
  std::vector<InstalledLibrary> all;
  std::error_code error;
  for (fs::directory_iterator each{laws, error}, end; each != end; each.increment(error)) {
    const std::string name = each->path().filename();
    const Hash fingerprint = is_good_name(name) ? claimed_fingerprint(*each) : Hash{};
    if (fingerprint != Hash{}) all.push_back({name, fingerprint, *each});
  }
  std::ranges::sort(all, {}, &InstalledLibrary::name);
  return all;
}

std::optional<InstalledLibrary> find_library(const fs::path& laws, Hash fingerprint) {
  return find_by(laws, fingerprint, &InstalledLibrary::fingerprint);
}

std::optional<InstalledLibrary> find_library(const fs::path& laws, std::string_view name) {
  return find_by(laws, name, &InstalledLibrary::name);
}

std::optional<Hash> fingerprint_named(std::string_view name, const std::filesystem::path& laws) {
  if (const InstalledLaw* built_in = find_law(os::installed_laws(), name))
    return built_in->fingerprint;
  const std::optional<InstalledLibrary> library = find_library(laws, name);
  return library ? std::optional{library->fingerprint} : std::nullopt;
}

InstalledLibrary install_library(const fs::path& laws, const std::string& name,
                                 const LawFiles& files) {
  InstalledLibrary library{name, files.fingerprint(), laws / name};
  change_folder(laws, [&](const fs::path& scratch) {
    require_room(laws, name, library.fingerprint);
    files.save(scratch);
    if (!sync_saved(scratch)) return -1;
    const char* const target = library.folder.c_str();
    return renameat2(AT_FDCWD, scratch.c_str(), AT_FDCWD, target,
                     access(target, F_OK) == 0 ? RENAME_EXCHANGE : 0);
  });
  return library;
}

void remove_library(const InstalledLibrary& library) {
  change_folder(library.folder.parent_path(), [&](const fs::path& scratch) {
    return std::rename(library.folder.c_str(), scratch.c_str());
  });
}

}  // namespace tidal::law
