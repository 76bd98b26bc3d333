#include "migration/folders/witness_pages.hpp"

#include <fmt/format.h>

#include "gateway/locks/witness_file.hpp"
#include "migration/folders/store_conversion.hpp"
#include "migration/to_live.hpp"

namespace tidal::migration {
namespace {

namespace fs = std::filesystem;
using gateway::WitnessEntry;
using gateway::WitnessNote;

// The law is renamed just as the unit's is, or the witness would take it for a lost switch.
WitnessEntry item_of(const WitnessEntryV13& old) {
  const VersionedSetpointsV13& values = old.values;
  return {.seal = to_live(old.seal),
          .values = {.version = to_live(values.version),
                     .setpoints = to_live(values.setpoints),
                     .start = {values.start},
                     .locks = to_live(values.locks.value),
                     .generation_id = GenerationId{values.generation_id},
                     .has_restarted = values.has_restarted,
                     .export_order = {values.export_order}},
          .law = successor_of_law(old.law),
          .configured = {old.configured},
          .added = to_live(old.added),
          .is_inherited = old.is_inherited,
          .latched = to_live(old.latched),
          .taken_in = to_live(old.taken_in),
          .added_in = to_live(old.added_in)};
}

WitnessNote item_of(const WitnessNoteV13& old) {
  return {.lineage = {.of = to_live(old.lineage_of), .ancestry = to_live(old.ancestry.value)},
          .latch = {.since = {old.latch.since},
                    .run = RunId{old.latch.run},
                    .is_run_unsaved = old.latch.is_run_unsaved,
                    .restarts = old.latch.restarts,
                    .is_counted = old.latch.is_counted,
                    .seen_at = to_live(old.latch.seen_at)},
          .format = {format_after(old.format.value)},
          .resumption = {Cycle{old.resumption.value}}};
}

template <typename Old, typename Pages>
void migrate_page(const fs::path& file) {
  const StoreConversion conversion{file};
  using Page = typename Pages::Page;
  const auto page = newest_of<Page>(conversion.value<std::vector<Old>>(),
                                    [](const Old& each) { return item_of(each); });
  conversion.finish(Encoded<Page>{page, oldest_format}.bytes(), Pages::PageStore::room_bytes);
}

}  // namespace

std::vector<fs::path> witness_pages_in(const fs::path& folder) {
  std::vector<fs::path> pages;
  std::error_code no_folder;
  for (const fs::path& file : fs::directory_iterator{folder, no_folder}) {
    if (file.filename().string().starts_with("witness-") && !file.has_extension()) {
      pages.push_back(file);
    }
  }
  std::ranges::sort(pages);
  return pages;
}

void migrate_witness(const fs::path& folder) {
  for (const fs::path& page : witness_pages_in(folder)) {
    if (std::ranges::none_of(store_formats(page), is_old_format)) continue;
    try {
      if (page.filename().string().starts_with("witness-notes-")) {
        migrate_page<WitnessNoteV13, gateway::TurbinePages<WitnessNote>>(page);
      } else {
        migrate_page<WitnessEntryV13, gateway::TurbinePages<WitnessEntry>>(page);
      }
    } catch (const InputError& error) {
      os::warn(error.what());
    }
  }
}

}  // namespace tidal::migration
