#include "migration/folders/migrate.hpp"

#include <fcntl.h>
#include <sys/file.h>

#include "migration/folders/gateway_files.hpp"
#include "migration/folders/store_conversion.hpp"
#include "migration/folders/stores.hpp"
#include "migration/folders/witness_pages.hpp"
#include "migration/old_codec.hpp"
#include "os/store.hpp"
#include "os/this_build.hpp"

namespace tidal::migration {
namespace {

namespace fs = std::filesystem;

// A name with a dot is that of a folder which was set aside, or of somebody's copy.
bool is_of(std::string_view kind, const fs::path& folder) {
  return folder.filename().string().starts_with(kind) && !folder.has_extension();
}

bool has_store(const fs::path& folder) {
  return is_of("turbine-", folder) || is_of("plant-", folder);
}

// Throws InputError if a format is neither old nor readable as it is.
std::set<int> checked(std::set<int> formats, const fs::path& folder) {
  for (const int format : formats) {
    if (is_old_format(format) || os::these_formats().reads_file(format)) continue;
    os::require_readable(folder, static_cast<std::uint16_t>(format));
  }
  return formats;
}

bool has_old_store(const fs::path& folder) {
  std::set<int> formats;
  if (has_store(folder)) formats = store_formats(folder / os::store_file_name);
  if (is_of("gateway-", folder)) {
    for (const fs::path& page : witness_pages_in(folder)) formats.merge(store_formats(page));
  }
  return std::ranges::any_of(checked(formats, folder), is_old_format);
}

bool needs_migration(const fs::path& folder) {
  const bool has_old_database = is_of("gateway-", folder) &&
                                checked(database_formats(folder), folder).contains(unmarked_format);
  return has_old_store(folder) || has_old_database;
}

std::set<fs::path> folders_in(const fs::path& data, bool (*is_wanted)(const fs::path&)) {
  std::set<fs::path> wanted;
  std::error_code no_folder;
  for (const fs::path& folder : fs::directory_iterator{data, no_folder}) {
    if (is_wanted(folder)) wanted.insert(folder);
  }
  return wanted;
}

// A machine's services start together, and each converts every folder. So they take turns, and
// look again once it is theirs.
void convert(const fs::path& folder) {
  const os::Descriptor turn{::open((folder / "..").c_str(), O_RDONLY | O_CLOEXEC)};
  ::flock(turn.number(), LOCK_EX);
  if (!needs_migration(folder)) return;
  if (is_of("turbine-", folder)) migrate_replica_store(folder);
  if (is_of("plant-", folder)) migrate_plant_store(folder);
  if (is_of("gateway-", folder)) {
    migrate_witness(folder);
    migrate_databases(folder);  // which may add to the witness
  }
}

}  // namespace

bool has_old_stores(const fs::path& data) { return !folders_in(data, has_old_store).empty(); }

std::map<fs::path, Hash> laws_after_migration(const fs::path& data) {
  std::map<fs::path, Hash> laws;
  for (const fs::path& folder : folders_in(data, has_old_store)) {
    if (is_of("plant-", folder)) read_old_plant_store(folder);
    if (!is_of("turbine-", folder)) continue;
    const Hash law = read_old_replica_store(folder).setpoint_state.configuration.law;
    if (law != Hash{}) laws[folder] = law;
  }
  return laws;
}

void migrate_machine(const fs::path& data) {
  std::ranges::for_each(folders_in(data, needs_migration), convert);
}

void migrate_folder(const fs::path& folder) {
  if (needs_migration(folder)) convert(folder);
}

void migrate_if_gateway(const fs::path& folder) {
  if (is_of("gateway-", folder)) migrate_folder(folder);
}

std::set<fs::path> old_plant_folders(const fs::path& data) {
  return folders_in(data, [](const fs::path& folder) {
    return is_of("plant-", folder) && has_old_store(folder);
  });
}

}  // namespace tidal::migration
