// The shell of the witness (gateway/link/witness.hpp): it loads and saves the entries, and decides
// nothing. Another gateway sees them only through witness_handover.hpp.
#pragma once

#include <deque>
#include <filesystem>
#include <memory>

#include "gateway/http/event_loop.hpp"
#include "gateway/link/witness.hpp"
#include "os/store.hpp"

namespace tidal::gateway {

// One store for each 250 turbines, so that a save rewrites only those that changed. Calls block.
template <typename Item>
class TurbinePages {
 public:
  using Page = Bounded<Item, 250>;
  using PageStore = os::StoreOf<Page, 77'824>;

  explicit TurbinePages(std::filesystem::path folder) : folder_(std::move(folder)) {}

  // A store that is missing or damaged is empty. Throws if one is there and cannot be read.
  std::vector<Item> load();

  // Returns whether all of them are now on the disk.
  bool save(const std::vector<Item>& entries);

 private:
  struct PageFile {
    explicit PageFile(const std::filesystem::path& path)
        : file(path, PageStore::file_bytes()), store(file) {}

    os::DiskFile file;
    PageStore store;
    std::optional<Page> saved;
  };

  [[nodiscard]] std::filesystem::path path_of(std::size_t page) const;
  PageFile& open(std::size_t page);

  std::filesystem::path folder_;
  std::deque<PageFile> pages_;
};

extern template class TurbinePages<WitnessEntry>;
extern template class TurbinePages<WitnessNote>;
using WitnessFile = TurbinePages<WitnessEntry>;
using WitnessNoteFile = TurbinePages<WitnessNote>;

// Runs both files off the event loop. A disk that fails is tried again and again.
class WitnessKeeper {
 public:
  // With no folder, the entries are only in memory.
  WitnessKeeper(Witness& witness, EventLoop& loop, const std::filesystem::path& folder);

  // An earlier release kept locks in its ledger, which opens only once src/migration has copied
  // them here. So a witness with no entry of its own waits for that.
  // While a copy `is_awaited`, there is no pause between saves.
  void advance(bool has_ledger_opened, bool is_awaited);

  // Whether the last load or save failed, or this one has hung.
  [[nodiscard]] bool is_failing() const;

  // Whether all is saved, or the disk has refused it.
  [[nodiscard]] bool is_idle() const {
    return is_failing_ || witness_.saved_changes() == witness_.changes();
  }

  // What the disk had when it was read, or last synced.
  [[nodiscard]] WitnessCopy synced(TurbineId turbine) const;

 private:
  using WitnessPages = std::pair<WitnessEntries, WitnessNotes>;

  void load(bool has_ledger_opened);
  void save(WitnessEntries entries);
  void note_failure(const std::string& why);

  Witness& witness_;
  EventLoop& loop_;
  std::filesystem::path ledger_;
  std::optional<WitnessFile> file_;           // only the worker touches it
  std::optional<WitnessNoteFile> note_file_;  // likewise
  std::shared_ptr<const WitnessPages> synced_ = std::make_shared<WitnessPages>();
  LocalTime next_turn_ = LocalTime::min();
  LocalTime last_idle_ = loop_.now();
  bool is_failing_ = false;
  Worker worker_{loop_};
};

}  // namespace tidal::gateway
