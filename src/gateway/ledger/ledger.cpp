#include "gateway/ledger/ledger.hpp"

#include "gateway/json/parsed.hpp"

namespace tidal::gateway {
namespace {

bool has(const Watermarks& marks, Ledger::Place place) {
  return marks.include(place.stamp.life, place.number);
}

}  // namespace

nlohmann::json with_receipt(nlohmann::json answer, LedgerReceipt receipt) {
  const char* shortfall = receipt.copies > 0 ? "one_copy" : "memory_only";
  answer["outcome"] = receipt.saved ? "saved" : shortfall;
  answer["copies"] = receipt.copies;
  return answer;
}

Ledger::Ledger(Loop& loop, LedgerSetup setup)
    : loop_(loop),
      setup_(std::move(setup)),
      archive_(loop, setup_.file, setup_.retention, std::bind_front(&Ledger::on_opened, this)) {}

std::vector<Correspondent> Ledger::correspondents() {
  const Correspondent::Home home{setup_.gateway, loop_, setup_.courier, diary_, archive_};
  std::vector<Correspondent> others;
  for (std::uint16_t gateway = 0; gateway < setup_.gateways; ++gateway) {
    if (gateway != setup_.gateway) others.emplace_back(gateway, home);
  }
  return others;
}

void Ledger::follow(std::string kind, Fold fold) {
  folds_.emplace(std::move(kind), std::move(fold));
  archive_.want_stretches();
}

// Ticks keep up with the wall clock, so that of two entries made unseen by each other the later
// usually stands.
Ledger::Place Ledger::append(std::string kind, const nlohmann::json& body, Duration keep,
                             Settled settled, Duration patience) {
  const UtcTime at = loop_.utc();
  const std::int64_t tick =
      std::max(last_tick_ + 1, std::chrono::microseconds{at.time_since_epoch()}.count());
  const Place place = write({{tick}, at}, std::move(kind), body, keep);
  if (settled) waiters_.push_back({place, loop_.now() + patience, std::move(settled)});
  return place;
}

void Ledger::annex(Place earlier, std::string kind, const nlohmann::json& body, Duration keep,
                   Settled settled) {
  const Place place = write(earlier, std::move(kind), body, keep);
  if (settled) waiters_.push_back({place, loop_.now() + usual_patience, std::move(settled)});
}

Ledger::Place Ledger::write(Place place, std::string kind, const nlohmann::json& body,
                            Duration keep) {
  const UtcTime expires = place.at + std::chrono::ceil<UtcTime::duration>(keep);
  Stretch stretch =
      diary_.add({.tick = place.stamp.tick,
                  .utc_ms = milliseconds_of(place.at),
                  .expires_utc_ms = milliseconds_of(expires),
                  .kind = std::move(kind),
                  .body = body.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace)});
  place.stamp.life = stretch.life;  // an annex may be of a later life than its entry
  place.number = stretch.through;
  take(std::move(stretch));
  return place;
}

bool Ledger::take(Stretch stretch) {
  if (!is_plausible(stretch)) return false;
  const std::int64_t had = held_.of(stretch.life);
  if (!held_.extend(stretch)) return stretch.through <= had;
  std::erase_if(stretch.rows, [&](const LedgerRow& row) { return row.number <= had; });
  archive_.add(stretch);  // first, as a fold may append
  for (const LedgerRow& row : stretch.rows) fold(stretch.life, row);
  return true;
}

// An entry that cannot be understood is kept and passed on all the same: a newer build wrote it.
void Ledger::fold(Life life, const LedgerRow& row) try {
  last_tick_ = std::max(last_tick_, row.tick);
  const auto fold = folds_.find(row.kind);
  if (fold == folds_.end()) return;
  fold->second({{row.tick, life},
                UtcTime{UtcTime::duration{row.utc_ms}},
                row.kind,
                nlohmann::json::parse(row.body)});
} catch (const nlohmann::json::exception&) {
}

void Ledger::on_opened(const Archive::Contents& contents) {
  // If the file has lost entries of this life, no more can follow them. So another life begins.
  if (!contents.marks.include(diary_.life(), diary_.last_number())) {
    strays_.push_back(std::exchange(diary_, Diary{}).all_at_hand());
  }
  held_ = contents.marks;
  last_tick_ = std::max(last_tick_, contents.last_tick);
  standing_.start_over();
  for (const Stretch& stretch : contents.stretches) {
    for (const LedgerRow& row : stretch.rows) fold(stretch.life, row);
  }
}

void Ledger::advance() {
  standing_.notice_pause();
  std::erase_if(strays_, [&](const Stretch& stray) {
    return held_.include(stray.life, stray.after) && take(stray);
  });
  archive_.advance(/*in_a_hurry=*/std::ranges::none_of(others_, &Correspondent::is_in_touch));
  if (standing_.is_ready()) {
    for (Correspondent& other : others_) other.advance(/*awaits_sync=*/!waiters_.empty());
    standing_.judge(held_);
  }
  settle();
}

std::string Ledger::answer(std::string_view message) {
  std::optional<LedgerOffer> offer = parsed<LedgerOffer>(message);
  if (!offer || !standing_.is_ready()) return {};
  const auto sender = std::ranges::find(others_, offer->from, &Correspondent::gateway);
  if (sender == others_.end()) return {};
  sender->hear_from();

  LedgerProgress progress{.is_current = standing_.is_current(), .is_behind = archive_.is_behind()};
  for (Stretch& stretch : offer->stretches) {
    const Life life = stretch.life;
    take(std::move(stretch));
    progress.held.by_life[life] = held_.of(life);
    progress.synced.by_life[life] = archive_.synced().of(life);
  }
  if (offer->is_survey) {
    progress.held = held_;
    progress.synced = archive_.synced();
  }
  return nlohmann::json(progress).dump();
}

void Ledger::take_stock_now() {
  for (Correspondent& other : others_) other.take_stock_now();
}

void Ledger::settle() {
  for (Waiter& waiter : std::exchange(waiters_, {})) {
    const LedgerReceipt receipt = receipt_for(waiter.place);
    if (loop_.now() < waiter.deadline && is_worth_waiting(waiter.place, receipt)) {
      waiters_.push_back(std::move(waiter));
    } else {
      waiter.settled(receipt);
    }
  }
}

LedgerReceipt Ledger::receipt_for(Place place) const {
  LedgerReceipt receipt{.copies = has(archive_.synced(), place) ? 1 : 0, .everywhere = true};
  for (const Correspondent& other : others_) {
    receipt.copies += has(other.progress().synced, place) ? 1 : 0;
    receipt.everywhere &= has(other.progress().held, place);
  }
  receipt.saved = receipt.copies >= std::min<int>(2, setup_.gateways);
  return receipt;
}

// Whether a gateway in touch has yet to get the entry, or a disk that is needed may yet sync it.
bool Ledger::is_worth_waiting(Place place, LedgerReceipt receipt) const {
  const auto is_lacking_from = [&](Watermarks LedgerProgress::*marks) {
    return std::ranges::any_of(others_, [&](const Correspondent& other) {
      return other.is_in_touch() && !has(other.progress().*marks, place);
    });
  };
  const bool own_disk_may_sync = !has(archive_.synced(), place) && !archive_.is_failing();
  return is_lacking_from(&LedgerProgress::held) ||
         (!receipt.saved && (own_disk_may_sync || is_lacking_from(&LedgerProgress::synced)));
}

bool Ledger::outlives_us(Place place) const {
  return has(archive_.synced(), place) ||
         std::ranges::any_of(others_, [&](const Correspondent& other) {
           return has(other.progress().held, place);
         });
}

bool Ledger::is_in_touch(std::uint16_t gateway) const {
  return std::ranges::none_of(others_, [&](const Correspondent& other) {
    return other.gateway() == gateway && !other.is_in_touch();
  });
}

}  // namespace tidal::gateway
