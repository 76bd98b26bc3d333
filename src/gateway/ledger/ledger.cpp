#include "gateway/ledger/ledger.hpp"

#include "os/entropy.hpp"

namespace tidal::gateway {
namespace {

constexpr std::size_t recent_rows = 1'024;

Life draw_life() { return static_cast<Life>(os::random_bits() >> 12U); }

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
      life_(draw_life()),
      doubted_(loop.now()),
      advanced_(loop.now()),
      archive_(loop, setup_.file, setup_.retention, std::bind_front(&Ledger::on_opened, this)) {
  for (std::uint16_t gateway = 0; gateway < setup_.gateways; ++gateway) {
    if (gateway != setup_.gateway) others_.push_back({gateway});
  }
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
  const Place place = write({{tick, life_}, at}, std::move(kind), body, keep);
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
  place.number = ++last_number_;
  const UtcTime expires = place.at + std::chrono::ceil<UtcTime::duration>(keep);
  recent_.push_back({place.number, place.stamp.tick, place.at.time_since_epoch().count(),
                     expires.time_since_epoch().count(), std::move(kind),
                     body.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace)});
  if (recent_.size() > recent_rows) recent_.pop_front();
  take({life_, place.number - 1, place.number, {recent_.back()}});
  place.stamp.life = life_;  // an annex may be of a later life than its entry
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
  if (contents.marks.of(life_) < last_number_) {  // nothing can follow the gap, so go on as another
    strays_.push_back(
        {life_, recent_.front().number - 1, last_number_, {recent_.begin(), recent_.end()}});
    life_ = draw_life();
    last_number_ = 0;
    recent_.clear();
  }
  held_ = contents.marks;
  held_on_catching_up_ = {};
  last_tick_ = std::max(last_tick_, contents.last_tick);
  has_opened_ = true;
  was_current_ = false;
  for (const Stretch& stretch : contents.stretches) {
    for (const LedgerRow& row : stretch.rows) fold(stretch.life, row);
  }
  doubt();
}

void Ledger::advance() {
  if (was_paused()) doubt();
  advanced_ = loop_.now();
  std::erase_if(strays_, [&](const Stretch& stray) {
    return stray.after <= held_.of(stray.life) && take(stray);
  });
  archive_.advance(std::ranges::none_of(others_, &Correspondent::is_in_touch));
  if (is_ready()) {
    for (Correspondent& other : others_) make_offer(other);
    judge_currency();
  }
  if (!waiters_.empty()) settle();
}

void Ledger::settle() {
  for (Waiter& waiter : std::exchange(waiters_, {})) {
    const auto reached = [&](const Watermarks& marks) {
      return marks.of(waiter.place.stamp.life) >= waiter.place.number;
    };
    LedgerReceipt receipt{.copies = reached(archive_.synced()) ? 1 : 0, .everywhere = true};
    bool more_may_sync = receipt.copies == 0 && !archive_.is_failing();
    bool is_on_its_way = false;
    for (const Correspondent& other : others_) {
      receipt.copies += reached(other.progress.synced) ? 1 : 0;
      receipt.everywhere &= reached(other.progress.held);
      more_may_sync |= other.is_in_touch && !reached(other.progress.synced);
      is_on_its_way |= other.is_in_touch && !reached(other.progress.held);
    }
    receipt.saved = receipt.copies >= std::min<int>(2, setup_.gateways);
    if (loop_.now() >= waiter.deadline || (!is_on_its_way && (receipt.saved || !more_may_sync))) {
      waiter.settled(receipt);
    } else {
      waiters_.push_back(std::move(waiter));
    }
  }
}

bool Ledger::outlives_us(Place place) const {
  const auto reached = [&](const Watermarks& marks) {
    return marks.of(place.stamp.life) >= place.number;
  };
  return reached(archive_.synced()) || std::ranges::any_of(others_, [&](const auto& other) {
           return reached(other.progress.held);
         });
}

bool Ledger::is_in_touch(std::uint16_t gateway) const {
  return std::ranges::none_of(others_, [&](const Correspondent& other) {
    return other.gateway == gateway && !other.is_in_touch;
  });
}

}  // namespace tidal::gateway
