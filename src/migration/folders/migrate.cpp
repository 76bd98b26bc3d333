#include "migration/folders/migrate.hpp"

#include <fcntl.h>
#include <sys/file.h>

#include <set>

#include "migration/folders/gateway_files.hpp"
#include "migration/folders/stores.hpp"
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

// Throws InputError if some of the folder is neither old nor readable as it is.
bool needs_migration(const fs::path& folder) {
  std::set<int> formats;
  if (has_store(folder)) formats = store_formats(folder);
  if (is_of("gateway-", folder)) formats = database_formats(folder);
  for (const int format : formats) {
    if (is_old_format(format) || os::these_formats().reads_file(format)) continue;
    os::require_readable(folder, static_cast<std::uint16_t>(format));
  }
  return std::ranges::any_of(formats, is_old_format);
}

// A machine's services start together, and each converts every folder. So they take turns, and
// look again once it is theirs.
void convert(const fs::path& folder) {
  const os::Descriptor turn{::open((folder / "..").c_str(), O_RDONLY | O_CLOEXEC)};
  ::flock(turn.number(), LOCK_EX);
  if (!needs_migration(folder)) return;
  if (is_of("turbine-", folder)) migrate_replica_store(folder);
  if (is_of("plant-", folder)) migrate_plant_store(folder);
  if (is_of("gateway-", folder)) migrate_databases(folder);
}

}  // namespace

void migrate_machine(const fs::path& data) {
  std::set<fs::path> old;
  std::error_code no_folder;
  for (const fs::path& folder : fs::directory_iterator{data, no_folder}) {
    if (needs_migration(folder)) old.insert(folder);
  }
  std::ranges::for_each(old, convert);
}

void migrate_folder(const fs::path& folder) {
  if (needs_migration(folder)) convert(folder);
}

}  // namespace tidal::migration
