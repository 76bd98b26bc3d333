#include "migration/folders/stores.hpp"

#include <xxhash.h>

#include "core/control/law.hpp"
#include "migration/folders/store_conversion.hpp"
#include "migration/format_2.hpp"
#include "migration/records.hpp"
#include "migration/to_live.hpp"
#include "os/pack.hpp"
#include "os/shell/programs.hpp"
#include "os/store.hpp"
#include "record/file_format.hpp"

namespace tidal::migration {
namespace {

namespace fs = std::filesystem;

// Format 2 knew a law by a hash of its name and of its parameters' names. Zero if no law of this
// build has them: the parameters are then kept, but no law uses them.
std::uint16_t family_with(std::uint64_t vocabulary) {
  const auto hash_of_text = [](std::string_view text) {
    return XXH3_64bits(text.data(), text.size());
  };
  for (const ControlLaw& law : linked_laws()) {
    std::uint64_t hash = hash_of_text(law.name);
    for (const Parameter& each : law.parameters) {
      const std::array<std::uint64_t, 2> both{hash, hash_of_text(each.name)};
      hash = XXH3_64bits(both.data(), sizeof both);
    }
    if (hash == vocabulary) return static_cast<std::uint16_t>(law.family());
  }
  return 0;
}

DiskState disk_state_in(const OldStore& store) {
  if (store.format() >= 12) return to_live(store.value<DiskStateV13>());
  if (store.format() != 2) return to_live(store.value<DiskStateV11>());
  const auto book = store.value<OrderBookV2>();
  return to_live(lifted(book, family_with(book.vocabulary)));
}

os::SavedTurbine take_turbine(OldDecoder& decoder, int format) {
  const auto live = [](const auto& old) { return os::SavedTurbine{old.turbine, to_live(old)}; };
  if (format >= 12) return live(decoder.take<SavedTurbineV13>());
  if (format != 2) return live(decoder.take<SavedTurbineV11>());
  return live(lifted(decoder.take<SavedTurbineV2>()));
}

std::vector<os::SavedTurbine> turbines_in(const OldStore& store) {
  return store.decode([&](OldDecoder& decoder) {
    std::vector<os::SavedTurbine> turbines;
    for (auto left = decoder.take<std::uint64_t>(); left > 0 && !decoder.has_failed(); --left) {
      turbines.push_back(take_turbine(decoder, store.format()));
    }
    return turbines;
  });
}

// Before format 12 a store did not show whether its plant was killed, and so may lack a stop.
// Its records do. They are beside its folder, or one level up under `tidal up`.
void keep_proofs_on_record(std::vector<os::SavedTurbine>& turbines, const fs::path& folder) {
  const fs::path data = fs::absolute(folder).parent_path();
  const auto shutdowns =
      shutdowns_on_record(exists(records_folder(data)) ? data : data.parent_path());
  for (auto& [turbine, state] : turbines) {
    const auto found = shutdowns.find(turbine);
    if (found == shutdowns.end() || found->second != OldShutdown{state.used, state.latch.since}) {
      state.proof.reset();
    }
  }
}

}  // namespace

DiskState read_old_replica_store(const fs::path& folder) {
  return disk_state_in(OldStore{folder / os::store_file_name});
}

std::vector<os::SavedTurbine> read_old_plant_store(const fs::path& folder) {
  return turbines_in(OldStore{folder / os::store_file_name});
}

void migrate_replica_store(const fs::path& folder) {
  const StoreConversion conversion{folder / os::store_file_name};
  conversion.finish(Encoded<DiskState>{disk_state_in(conversion), oldest_format}.bytes(),
                    max_encoded_bytes<DiskState>());
}

// A plant sizes its slots by all the turbines that it ever had, and retired ones are not in its
// store. The value goes into the first slot, so the file only has to be long enough.
void migrate_plant_store(const fs::path& folder, const Regrouping* regrouping) {
  const StoreConversion conversion{folder / os::store_file_name};
  std::vector<os::SavedTurbine> turbines = turbines_in(conversion);
  if (conversion.format() < 12) keep_proofs_on_record(turbines, folder);
  if (regrouping != nullptr) {
    for (auto& [turbine, state] : turbines) {
      state.assignment.hosts = regrouping->reseated(turbine, state.assignment.hosts);
    }
  }
  std::vector<std::byte> value;
  os::pack(turbines, value, oldest_format);
  const std::size_t had_room_for = conversion.file_bytes() / 2 / plant_bytes_per_turbine_v11;
  conversion.finish(value, os::plant_store_bytes(std::max(turbines.size(), had_room_for)));
}

}  // namespace tidal::migration
