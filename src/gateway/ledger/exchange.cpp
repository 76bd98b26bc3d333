// The half of a Ledger that deals with the other gateways: bringing them what they lack, and
// learning whether we lack anything ourselves.
#include "gateway/json/parsed.hpp"
#include "gateway/ledger/ledger.hpp"

namespace tidal::gateway {
namespace {

using Json = nlohmann::json;

constexpr Duration survey_period = 250ms;
constexpr Duration poll_period = 2ms;  // while someone waits to hear that it has synced

// Nobody gives up on a gateway that has been still for less than this.
constexpr Duration noticeable_pause = courier_patience / 2;

}  // namespace

void Ledger::make_offer(Correspondent& other) {
  if (other.is_being_asked) return;
  const LocalTime now = loop_.now();
  const bool is_survey = now >= other.next_survey || other.backlog;
  if (!is_survey && !other.is_in_touch) return;
  LedgerOffer offer{setup_.gateway, is_survey, {news_for(other)}};
  const bool polls = !waiters_.empty() && now - poll_period >= other.asked;
  if (!is_survey && !polls && offer.stretches.front().rows.empty()) return;

  if (other.backlog) offer.stretches.push_back(*std::exchange(other.backlog, {}));
  if (is_survey) other.next_survey = now + survey_period;
  other.is_being_asked = true;
  other.asked = now;
  setup_.courier(other.gateway, Json(offer).dump(),
                 std::bind_front(&Ledger::hear, this, std::ref(other), is_survey));
}

// Empty if it lacks none of this life's entries, or older ones than are at hand.
Stretch Ledger::news_for(const Correspondent& other) const {
  const std::int64_t after = other.progress.held.of(life_);
  Stretch news{life_, after, after};
  const std::int64_t lacking = last_number_ - after;
  if (!other.is_in_touch || lacking <= 0 || lacking > std::ssize(recent_)) return news;
  std::size_t bytes = 0;
  for (auto row = recent_.end() - lacking; row != recent_.end() && bytes <= stretch_bytes; ++row) {
    bytes += bytes_of(*row);
    news.rows.push_back(*row);
    news.through = row->number;
  }
  return news;
}

std::string Ledger::answer(std::string_view message) {
  std::optional<LedgerOffer> offer = parsed<LedgerOffer>(message);
  if (!offer || !is_ready()) return {};
  const auto sender = std::ranges::find(others_, offer->from, &Correspondent::gateway);
  if (sender == others_.end()) return {};
  if (!std::exchange(sender->is_in_touch, true)) sender->next_survey = loop_.now();

  LedgerProgress progress{.is_current = is_current(), .is_behind = archive_.is_behind()};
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
  return Json(progress).dump();
}

void Ledger::hear(Correspondent& other, bool was_survey, const std::string& reply) {
  std::optional<LedgerProgress> progress = parsed<LedgerProgress>(reply);
  other.is_being_asked = false;
  other.is_in_touch = progress.has_value();
  if (was_survey) other.surveyed = other.asked;
  other.was_away |= !progress;
  if (!progress) return;
  if (!was_survey) {
    progress->held.by_life.merge(other.progress.held.by_life);
    progress->synced.by_life.merge(other.progress.synced.by_life);
  }
  other.progress = std::move(*progress);
  if (!was_survey) return;
  other.survey = {other.asked, other.progress.held};
  if (!other.progress.is_behind) read_backlog(other);
}

void Ledger::read_backlog(Correspondent& other) {
  const auto& marks = archive_.synced().by_life;
  const auto lacking = std::ranges::find_if(marks, [&](const auto& mark) {
    return mark.second > other.progress.held.of(mark.first) &&
           (mark.first != life_ || news_for(other).rows.empty());
  });
  if (lacking == marks.end() || std::exchange(other.is_backlog_being_read, true)) return;
  archive_.read([life = lacking->first, after = other.progress.held.of(lacking->first)](
                    LedgerFile& file) { return file.read(life, after); },
                [&other](Stretch stretch) {
                  other.is_backlog_being_read = false;
                  other.backlog = std::move(stretch);
                },
                [&other](const std::string&) { other.is_backlog_being_read = false; });
}

void Ledger::survey_now() {
  for (Correspondent& other : others_) other.next_survey = loop_.now();
}

std::optional<LocalTime> Ledger::caught_up_at() const {
  std::optional<LocalTime> earliest = has_opened_ ? std::optional{loop_.now()} : std::nullopt;
  for (const Correspondent& other : others_) earliest = std::min(earliest, other.caught_up);
  return earliest;
}

bool Ledger::is_current() const { return is_current_ && !was_paused(); }

bool Ledger::is_catching_up() const {
  const auto is_awaited = [&](const Correspondent& other) {
    return other.surveyed < doubted_ || other.survey || other.may_bring_more();
  };
  return !is_current() && (!is_ready() || was_paused() || std::ranges::any_of(others_, is_awaited));
}

bool Ledger::is_whole() const {
  return is_current() && std::ranges::none_of(others_, &Correspondent::may_bring_more) &&
         archive_.holds(held_on_catching_up_);
}

bool Ledger::was_paused() const {
  return !others_.empty() && loop_.now() - advanced_ > noticeable_pause;
}

void Ledger::doubt() {
  is_current_ = false;
  doubted_ = loop_.now();
  for (Correspondent& other : others_) other.was_away = true;
  survey_now();
}

// We must have asked everyone, and hold all that those who answered held. One who did not answer
// may be done without only if we, or one who did, have been following it all along.
void Ledger::judge_currency() {
  bool lacks_nothing_known = has_opened_ || !others_.empty();
  bool all_answered = true;
  bool is_vouched_for = was_current_;
  for (Correspondent& other : others_) {
    if (other.survey && held_.cover(other.survey->held)) {
      other.caught_up = std::exchange(other.survey, {})->asked;
      if (other.caught_up >= doubted_ && std::exchange(other.was_away, false)) {
        held_on_catching_up_ = held_;
      }
    }
    const bool answered = other.caught_up >= doubted_;
    lacks_nothing_known &= other.surveyed >= doubted_ && !other.survey;
    all_answered &= answered;
    is_vouched_for |= answered && other.progress.is_current;
  }
  if (lacks_nothing_known && (all_answered || is_vouched_for)) assume_current();
}

}  // namespace tidal::gateway
