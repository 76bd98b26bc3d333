#include "gateway/ledger/standing.hpp"

namespace tidal::gateway {
namespace {

// Nobody gives up on a gateway that has been still for less than this.
constexpr Duration noticeable_pause = courier_patience / 2;

}  // namespace

Standing::Standing(const Loop& loop, std::span<Correspondent> others, const Archive& archive)
    : loop_(loop),
      others_(others),
      archive_(archive),
      doubted_(loop.now()),
      last_turn_(loop.now()) {}

void Standing::start_over() {
  state_ = State::unproven;
  has_opened_ = true;
  held_on_catching_up_ = {};
  doubt();
}

void Standing::notice_pause() {
  if (was_paused()) {
    if (state_ == State::current) state_ = State::lapsed;
    doubt();
  }
  last_turn_ = loop_.now();
}

void Standing::judge(const Watermarks& held) {
  for (Correspondent& other : others_) {
    if (other.catch_up(held, doubted_)) held_on_catching_up_ = held;
  }
  if (has_caught_up()) state_ = State::current;
}

bool Standing::is_whole() const {
  return is_current() && std::ranges::none_of(others_, &Correspondent::may_bring_more) &&
         archive_.holds(held_on_catching_up_);
}

bool Standing::is_catching_up() const {
  const auto is_awaited = [&](const Correspondent& other) {
    return !other.has_nothing_more(doubted_) || other.may_bring_more();
  };
  return !is_current() && (!is_ready() || was_paused() || std::ranges::any_of(others_, is_awaited));
}

std::optional<LocalTime> Standing::caught_up_at() const {
  std::optional<LocalTime> earliest = has_opened_ ? std::optional{loop_.now()} : std::nullopt;
  for (const Correspondent& other : others_) earliest = std::min(earliest, other.caught_up_at());
  return earliest;
}

void Standing::doubt() {
  doubted_ = loop_.now();
  for (Correspondent& other : others_) other.doubt();
}

bool Standing::was_paused() const {
  return !others_.empty() && loop_.now() - last_turn_ > noticeable_pause;
}

// We must have asked everyone, and hold all that those who answered held. One who did not answer
// may be done without only if we, or one who did, have been following it all along.
bool Standing::has_caught_up() const {
  if (others_.empty()) return has_opened_;
  const auto has_nothing_more = [&](const auto& other) { return other.has_nothing_more(doubted_); };
  const auto answered = [&](const auto& other) { return other.caught_up_at() >= doubted_; };
  const auto vouches = [&](const auto& other) {
    return answered(other) && other.progress().is_current;
  };
  return std::ranges::all_of(others_, has_nothing_more) &&
         (std::ranges::all_of(others_, answered) || state_ != State::unproven ||
          std::ranges::any_of(others_, vouches));
}

}  // namespace tidal::gateway
