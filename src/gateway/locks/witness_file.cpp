#include "gateway/locks/witness_file.hpp"

#include <fmt/format.h>

namespace tidal::gateway {
namespace {

// A busy farm changes some entry all the time, and the audit trail shares the disk.
constexpr Duration least_save_period = 50ms;
constexpr Duration retry_period = 500ms;
constexpr Duration hung_after = 5s;
constexpr Duration ledger_poll_period = 10ms;

bool is_own(const WitnessEntry& entry) { return !entry.is_inherited && entry != WitnessEntry{}; }

}  // namespace

template <typename Item>
std::filesystem::path TurbinePages<Item>::path_of(std::size_t page) const {
  const char* name = std::is_same_v<Item, WitnessEntry> ? "witness" : "witness-notes";
  return folder_ / fmt::format("{}-{}", name, page);
}

template <typename Item>
auto TurbinePages<Item>::open(std::size_t page) -> PageFile& {
  while (pages_.size() <= page) pages_.emplace_back(path_of(pages_.size()));
  return pages_[page];
}

template <typename Item>
std::vector<Item> TurbinePages<Item>::load() {
  pages_.clear();
  if (!os::make_process_folder(folder_)) {
    throw std::runtime_error(fmt::format("cannot find {}", folder_.string()));
  }
  std::vector<Item> entries;
  for (std::size_t page = 0; page * Page::capacity < limits::turbines; ++page) {
    const std::filesystem::path path = path_of(page);
    if (!exists(symlink_status(path))) continue;
    if (open(page).store.read_error() || open(page).store.foreign_format()) {
      throw std::runtime_error(fmt::format("cannot read {}", path.string()));
    }
    entries.resize(page * Page::capacity);
    std::ranges::copy(open(page).store.found().value_or(Page{}), std::back_inserter(entries));
  }
  return entries;
}

template <typename Item>
bool TurbinePages<Item>::save(const std::vector<Item>& entries) {
  for (std::size_t first = 0; first < entries.size(); first += Page::capacity) {
    Page page;
    for (std::size_t at = first; at < entries.size() && !page.full(); ++at) {
      page.push_back(entries[at]);
    }
    PageFile& file = open(first / Page::capacity);
    if (file.saved == page) continue;
    if (!file.store.write(page) || !file.store.sync()) {
      for (PageFile& each : pages_) each.saved.reset();  // the whole folder may be gone
      return false;
    }
    file.saved = page;
  }
  return true;
}

template class TurbinePages<WitnessEntry>;
template class TurbinePages<WitnessNote>;

WitnessKeeper::WitnessKeeper(Witness& witness, EventLoop& loop, const std::filesystem::path& folder)
    : witness_(witness), loop_(loop), ledger_(folder / "accounts.db") {
  if (folder.empty()) {
    witness_.load({});
  } else {
    file_.emplace(folder);
    note_file_.emplace(folder);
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
  if (std::optional<WitnessEntries> entries = witness_.next_save()) save(std::move(*entries));
}

void WitnessKeeper::load(bool has_ledger_opened) {
  using Found = std::optional<WitnessPages>;
  const auto read = [this, has_ledger_opened]() -> Found {
    WitnessEntries entries = file_->load();
    if (has_ledger_opened || std::ranges::any_of(entries, is_own) || !exists(ledger_))
      return std::pair{std::move(entries), note_file_->load()};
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
        synced_ = std::make_shared<WitnessPages>(*found);
        witness_.load(found->first, found->second);
      },
      [this](const std::string& why) {
        note_failure(why + "; until it can, it vouches for no cold start");
      });
}

void WitnessKeeper::save(WitnessEntries entries) {
  const auto pages = std::make_shared<const WitnessPages>(std::move(entries), witness_.notes());
  const auto finish = [this, pages](bool synced) {
    witness_.save_finished(synced);
    if (!synced) return note_failure("cannot save what it has witnessed; check its disk");
    is_failing_ = false;
    synced_ = pages;
  };
  if (!file_) return finish(true);
  next_turn_ = loop_.now() + least_save_period;
  worker_.run(
      [this, pages] { return note_file_->save(pages->second) && file_->save(pages->first); },
      finish, [finish](const std::string& /*why*/) { finish(false); });
}

WitnessCopy WitnessKeeper::synced(TurbineId turbine) const {
  const auto& [entries, notes] = *synced_;
  return {turbine < entries.size() ? entries[turbine] : WitnessEntry{},
          turbine < notes.size() ? notes[turbine] : WitnessNote{}};
}

void WitnessKeeper::note_failure(const std::string& why) {
  if (!std::exchange(is_failing_, true)) log_error(why);
  next_turn_ = loop_.now() + retry_period;
}

}  // namespace tidal::gateway
