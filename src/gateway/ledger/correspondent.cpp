#include "gateway/ledger/correspondent.hpp"

#include "gateway/json/parsed.hpp"

namespace tidal::gateway {
namespace {

constexpr Duration stocktaking_period = 250ms;
constexpr Duration poll_period = 2ms;

}  // namespace

void Correspondent::advance(bool awaits_sync) {
  if (is_being_asked_) return;
  const LocalTime now = home_.loop.now();
  const bool takes_stock = now >= next_stocktaking_ || backlog_;
  if (!takes_stock && !is_in_touch_) return;
  LedgerOffer offer{home_.gateway, takes_stock, {news()}};
  const bool polls = awaits_sync && now - poll_period >= asked_;
  if (!takes_stock && !polls && offer.stretches.front().rows.empty()) return;

  if (backlog_) offer.stretches.push_back(*std::exchange(backlog_, {}));
  if (takes_stock) next_stocktaking_ = now + stocktaking_period;
  is_being_asked_ = true;
  asked_ = now;
  home_.courier(gateway_, nlohmann::json(offer).dump(),
                std::bind_front(&Correspondent::hear_reply, this, takes_stock));
}

void Correspondent::hear_from() {
  if (!std::exchange(is_in_touch_, true)) take_stock_now();
}

void Correspondent::doubt() {
  was_apart_ = true;
  take_stock_now();
}

bool Correspondent::catch_up(const Watermarks& held, LocalTime doubted) {
  if (!stock_ || !held.cover(stock_->held)) return false;
  caught_up_at_ = stock_->asked;
  stock_.reset();
  return caught_up_at_ >= doubted && std::exchange(was_apart_, false);
}

void Correspondent::hear_reply(bool was_stocktaking, const std::string& reply) {
  std::optional<LedgerProgress> progress = parsed<LedgerProgress>(reply);
  is_being_asked_ = false;
  is_in_touch_ = progress.has_value();
  if (was_stocktaking) stock_taken_ = asked_;
  if (!progress) {
    was_apart_ = true;
  } else if (was_stocktaking) {
    progress_ = std::move(*progress);
    stock_ = {asked_, progress_.held};
    if (!progress_.is_behind) read_backlog();
  } else {
    // It told only of the lives that were offered, so what we knew of the others stands.
    progress->held.by_life.merge(progress_.held.by_life);
    progress->synced.by_life.merge(progress_.synced.by_life);
    progress_ = std::move(*progress);
  }
}

// Fetches from our file the next stretch that it lacks and that the diary cannot supply.
void Correspondent::read_backlog() {
  const auto& marks = home_.archive.synced().by_life;
  const auto lacking = std::ranges::find_if(marks, [&](const auto& mark) {
    return !progress_.held.include(mark.first, mark.second) &&
           (mark.first != home_.diary.life() || news().rows.empty());
  });
  if (lacking == marks.end() || std::exchange(is_backlog_being_read_, true)) return;
  const Life life = lacking->first;
  const std::int64_t after = progress_.held.of(life);
  const auto keep = [this](Stretch stretch) {
    is_backlog_being_read_ = false;
    backlog_ = std::move(stretch);
  };
  home_.archive.read([life, after](LedgerFile& file) { return file.read(life, after); }, keep,
                     [this](const std::string&) { is_backlog_being_read_ = false; });
}

// One that is out of touch is sent no entries until it answers.
Stretch Correspondent::news() const {
  const Life life = home_.diary.life();
  const std::int64_t held = progress_.held.of(life);
  return is_in_touch_ ? home_.diary.after(held) : Stretch{life, held, held};
}

}  // namespace tidal::gateway
