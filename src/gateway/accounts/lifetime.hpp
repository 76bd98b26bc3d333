// When a session or a token ends, though any wall clock may be wrong.
//
// A session counts down on the steady clock of the machine that opened it, and no date has a say.
// If no running gateway knows that clock any more, the session has ended.
//
// A token must outlast an outage, so it has a date. It has its full rights only while every wall
// clock in reach is before that date, and none once all are past it. In between it is in doubt, and
// may only restrain. A step of the clocks ends no token for good, as they may be set right again.
#pragma once

#include "gateway/store/ledger.hpp"

namespace tidal::gateway {

// The wall clocks of a gateway and of those that it is connected to.
struct WallClocks {
  // Clocks that nothing synchronizes drift apart by some minutes in a year.
  static constexpr auto tolerance = 1h;

  UtcTime own;
  UtcTime earliest = own;
  UtcTime latest = own;

  // The time from which to count a token's days. None if the clocks disagree.
  [[nodiscard]] std::optional<UtcTime> agreed() const;
};

WallClocks wall_clocks_of(const Ledger& ledger, UtcTime own);

// What a gateway's clocks say at one moment.
struct PresentTime {
  LocalTime now;
  WallClocks wall;
  const SteadyClocks& steady;
  bool has_asked_the_others = false;  // so a steady clock that is unknown here is lost
};

enum class Validity : std::uint8_t { ended, in_doubt, valid };

class Lifetime {
 public:
  // The fields of a credential's ledger entry that say when it ends.
  static nlohmann::json counting_down(Duration length, const SteadyClocks& steady);
  static nlohmann::json until(UtcTime expires, const WallClocks& wall);

  Lifetime() = default;
  Lifetime(const LedgerEntry& entry, LocalTime received);

  // Of a session, this is only what the clock that opened it would show.
  [[nodiscard]] UtcTime expires() const { return expires_; }

  [[nodiscard]] Validity validity(const PresentTime& clocks) const;

  // Whether the end is so sure that it may be recorded as a revocation.
  [[nodiscard]] bool has_run_out(const PresentTime& clocks) const;

  // Call this often, so that a date which the clocks pass without a step counts as sure.
  void follow(const PresentTime& clocks);

  // Up to format 13, a gateway that found a credential's date ahead recorded a *sighting*, from
  // which the lifetime counted for as long as that date had yet to come.
  void apply_sighting(UtcTime sighted, const PresentTime& clocks);

 private:
  std::optional<SteadyMoment> countdown_;
  UtcTime expires_;
  UtcTime::duration length_{};
  LocalTime held_for_its_length_;
  LocalTime runs_out_;
};

}  // namespace tidal::gateway
