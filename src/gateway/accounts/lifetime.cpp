#include "gateway/accounts/lifetime.hpp"

#include "gateway/http/fields.hpp"

namespace tidal::gateway {
namespace {

constexpr auto usual_clock_error = 1min;
constexpr auto longest_length = std::chrono::floor<std::chrono::seconds>(forever);
constexpr std::int64_t last_date_ms = std::int64_t{1} << 43;

}  // namespace

std::optional<UtcTime> WallClocks::agreed() const {
  if (latest - earliest > tolerance) return std::nullopt;
  return own - earliest <= usual_clock_error ? own : earliest;
}

WallClocks wall_clocks_of(const Ledger& ledger, UtcTime own) {
  WallClocks clocks{own};
  for (const LedgerPeer& peer : ledger.peers()) {
    const UtcTime theirs = peer.utc().value_or(own);
    clocks.earliest = std::min(clocks.earliest, theirs);
    clocks.latest = std::max(clocks.latest, theirs);
  }
  return clocks;
}

nlohmann::json Lifetime::counting_down(Duration length, const SteadyClocks& steady) {
  return {{"lifetime_s", length / 1s}, {"ends", steady.after(length)}};
}

// The length is the most that any clock in reach gives it.
nlohmann::json Lifetime::until(UtcTime expires, const WallClocks& wall) {
  const auto length =
      std::chrono::ceil<std::chrono::seconds>(expires - wall.agreed().value_or(wall.earliest));
  return {{"lifetime_s", std::clamp(length, 0s, longest_length).count()},
          {"expires_utc_ms", milliseconds_of(expires)}};
}

// An entry from before format 14 has only its own date and a length, whether or not it is a
// token's.
Lifetime::Lifetime(const LedgerEntry& entry, LocalTime received)
    : length_(std::min(std::chrono::seconds{entry.body.at("lifetime_s").get<std::uint32_t>()},
                       longest_length)),
      held_for_its_length_(received + length_),
      runs_out_(held_for_its_length_) {
  if (entry.body.contains("ends")) countdown_ = entry.body["ends"].get<SteadyMoment>();
  const auto date_ms = entry.body.value("expires_utc_ms", milliseconds_of(entry.at + length_));
  expires_ = UtcTime{1ms * std::clamp<std::int64_t>(date_ms, 0, last_date_ms)};
}

// If every clock is before the time of its making, then either all are behind or it is dated ahead.
Validity Lifetime::validity(const PresentTime& clocks) const {
  if (has_run_out(clocks)) return Validity::ended;
  if (countdown_) return Validity::valid;
  const WallClocks& wall = clocks.wall;
  if (wall.earliest >= expires_) return Validity::ended;
  const bool is_dated_ahead = wall.latest + WallClocks::tolerance < expires_ - length_;
  return wall.latest >= expires_ || is_dated_ahead ? Validity::in_doubt : Validity::valid;
}

bool Lifetime::has_run_out(const PresentTime& clocks) const {
  if (clocks.now >= runs_out_) return true;
  if (!countdown_) return false;
  const std::optional<Duration> left = clocks.steady.time_until(*countdown_);
  return left ? *left == 0s : clocks.has_asked_the_others;
}

// Clocks that are stepped past the date leave `runs_out_` where it was before the step.
void Lifetime::follow(const PresentTime& clocks) {
  if (countdown_ || clocks.now >= runs_out_ || clocks.wall.earliest >= expires_) return;
  const auto left = std::min(expires_ - clocks.wall.earliest, length_);
  runs_out_ = std::min(held_for_its_length_, clocks.now + left);
}

void Lifetime::apply_sighting(UtcTime sighted, const PresentTime& clocks) {
  const UtcTime latest = clocks.wall.latest;
  const bool is_dated_ahead = latest + usual_clock_error < expires_ - length_;
  if (is_dated_ahead && latest >= sighted + length_) runs_out_ = clocks.now;
}

}  // namespace tidal::gateway
