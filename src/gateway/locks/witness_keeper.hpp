// The shell of the witness (gateway/link/witness.hpp): it loads and saves the entries, and decides
// nothing. Another gateway sees them only through witness_handover.hpp.
#pragma once

#include <filesystem>

#include "gateway/http/event_loop.hpp"
#include "gateway/link/witness.hpp"
#include "gateway/locks/witness_file.hpp"

namespace tidal::gateway {

// Runs the file off the event loop. A disk that fails is tried again and again.
class WitnessKeeper {
 public:
  // With no folder, the entries are only in memory.
  WitnessKeeper(Witness& witness, EventLoop& loop, const std::filesystem::path& folder,
                std::size_t turbines);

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
  void load(bool has_ledger_opened);
  void save(WitnessChanges changes);
  void note_failure(const std::string& why);

  Witness& witness_;
  EventLoop& loop_;
  std::filesystem::path ledger_;
  std::optional<WitnessFile> file_;  // only the worker touches it
  WitnessCopies synced_;
  LocalTime next_turn_ = LocalTime::min();
  LocalTime last_idle_ = loop_.now();
  bool is_failing_ = false;
  Worker worker_{loop_};
};

}  // namespace tidal::gateway
