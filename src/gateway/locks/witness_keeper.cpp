#include "gateway/locks/witness_keeper.hpp"

#include <memory>

namespace tidal::gateway {
namespace {

// A busy farm changes some entry all the time, and the audit trail shares the disk.
constexpr Duration least_save_period = 50ms;
constexpr Duration retry_period = 500ms;
constexpr Duration hung_after = 5s;
constexpr Duration ledger_poll_period = 10ms;

bool is_own(const WitnessCopy& copy) {
  return !copy.entry.is_inherited && copy.entry != WitnessEntry{};
}

}  // namespace

WitnessKeeper::WitnessKeeper(Witness& witness, EventLoop& loop, const std::filesystem::path& folder,
                             std::size_t turbines)
    : witness_(witness), loop_(loop), ledger_(folder / "accounts.db") {
  if (folder.empty()) {
    witness_.load({});
  } else {
    file_.emplace(folder, turbines);
  }
}

bool WitnessKeeper::is_failing() const {
  return is_failing_ || (worker_.backlog() > 0 && loop_.now() - last_idle_ > hung_after);
}

void WitnessKeeper::advance(bool has_ledger_opened, bool is_awaited) {
  if (worker_.backlog() == 0) last_idle_ = loop_.now();
  witness_.set_utc(loop_.utc(), loop_.now());
  const bool skips_pause = is_awaited && witness_.is_loaded() && !is_failing_;
  if ((loop_.now() < next_turn_ && !skips_pause) || worker_.backlog() > 0) return;
  if (!witness_.is_loaded()) return load(has_ledger_opened);
  if (std::optional<WitnessChanges> changes = witness_.next_save()) save(std::move(*changes));
}

void WitnessKeeper::load(bool has_ledger_opened) {
  using Found = std::optional<WitnessCopies>;
  const auto read = [this, has_ledger_opened]() -> Found {
    WitnessCopies copies = file_->load();
    if (has_ledger_opened || std::ranges::any_of(copies, is_own) || !exists(ledger_)) return copies;
    return std::nullopt;
  };
  worker_.run(
      read,
      [this](const Found& found) {
        is_failing_ = false;
        if (!found) {
          next_turn_ = loop_.now() + ledger_poll_period;
          return;
        }
        synced_ = *found;
        WitnessEntries entries;
        WitnessNotes notes;
        for (const auto& [entry, note] : synced_) {
          entries.push_back(entry);
          notes.push_back(note);
        }
        witness_.load(entries, notes);
      },
      [this](const std::string& why) {
        note_failure(why + "; until it can, it vouches for no cold start");
      });
}

void WitnessKeeper::save(WitnessChanges changes) {
  const auto shared = std::make_shared<const WitnessChanges>(std::move(changes));
  const auto finish = [this, shared](bool synced) {
    witness_.save_finished(synced);
    if (!synced) return note_failure("cannot save what it has witnessed; check its disk");
    is_failing_ = false;
    for (const auto& [turbine, copy] : *shared) {
      if (turbine >= synced_.size()) synced_.resize(turbine + 1U);
      synced_[turbine] = copy;
    }
  };
  if (!file_) return finish(true);
  next_turn_ = loop_.now() + least_save_period;
  worker_.run([this, shared] { return file_->save(*shared); }, finish,
              [finish](const std::string& /*why*/) { finish(false); });
}

WitnessCopy WitnessKeeper::synced(TurbineId turbine) const {
  return turbine < synced_.size() ? synced_[turbine] : WitnessCopy{};
}

void WitnessKeeper::note_failure(const std::string& why) {
  if (!std::exchange(is_failing_, true)) log_error(why);
  next_turn_ = loop_.now() + retry_period;
}

}  // namespace tidal::gateway
