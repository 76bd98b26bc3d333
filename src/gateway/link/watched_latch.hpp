// What one gateway knows of one turbine's latched stop. The turbine's disk may lose a latch, and
// its unit keeps no copy (core/actuator/proof.hpp). So a latch that is merely absent has not ended.
// It has ended only if:
//
//  - the run of the turbine that showed it shows it no more, or
//  - the unit has counted a restart since it was first seen, or
//  - the unit has lifted that very stop, or has had it latched again (ended_stops.hpp), or
//  - the unit had saved that run, and so has refused every proof that lacks the latch.
//
// The last three count only while the unit is on the history in which the latch was seen. An
// `unproven` stop that takes the place of a latch that has not ended keeps that latch's cause.
#pragma once

#include <optional>
#include <utility>

#include "core/wire/frames.hpp"

namespace tidal::gateway {

// What is stored of a latch, besides its cause.
struct LatchNote {
  Cycle since;
  RunId run{};                            // the last that showed it
  bool is_run_unsaved = false;            // the unit may know of no run that showed it
  std::optional<std::uint32_t> restarts;  // the unit's count, which stands still during a latch
  bool is_counted = false;                // that count came with the latch, from a deciding replica
  HistoryPoint seen_at;

  friend bool operator==(const LatchNote&, const LatchNote&) = default;
};

// How a report stands to what its gateway knew before.
struct ReportStanding {
  bool is_deciding = false;
  bool is_behind = false;        // the unit has lost orders
  bool is_same_history = false;  // the unit has come from `seen_at` by itself
};

class WatchedLatch {
 public:
  void load(StopCause cause, const LatchNote& note);
  void observe(const Report& report, const ReportStanding& standing);
  // Another gateway's `cause()`, while it saw the stop that began in this cycle.
  void hear(GatewayIndex gateway, Cycle since, StopCause cause);
  // Whether a gateway has seen the noted stop end, in the unit's present history.
  void set_ended(bool has_ended) { ended_ = has_ended ? stop_id_of(note_.since) : StopId{}; }
  void note_silence() { has_missed_nothing_ = false; }
  void forget();

  // None unless a latch was seen, and is not known to have ended.
  [[nodiscard]] StopCause cause() const { return cause_; }
  [[nodiscard]] const LatchNote& note() const { return note_; }
  [[nodiscard]] const Latch& shown() const { return shown_; }

  [[nodiscard]] bool is_absent() const { return cause_ != StopCause::none && !shown_.is_set(); }
  [[nodiscard]] bool may_be_lost(bool is_same_history) const;
  // False if the unit still names the stops that it did while the latch was in sight.
  [[nodiscard]] bool may_have_missed_an_end() const {
    return named_in_sight_ != std::pair{relatched_, released_};
  }
  // False until a restarted turbine has checked its proof, and for a sample that came late.
  [[nodiscard]] bool is_sample_conclusive() const { return is_conclusive_; }

  // Of these gateways, those that have yet to say what an `unproven` stop took the place of.
  [[nodiscard]] GatewaySet unheard_of(GatewaySet gateways) const;
  // Whether every replica has been heard ever since the turbine last had no latch.
  [[nodiscard]] bool has_missed_nothing() const { return has_missed_nothing_; }

 private:
  void follow_unit(const Report& report, bool is_deciding);
  void note_sighting(const Report& report, const ReportStanding& standing);
  [[nodiscard]] bool has_counted_a_restart() const;

  StopCause cause_ = StopCause::none;
  LatchNote note_;
  GatewaySet heard_;  // about `note_.since`

  Latch shown_;  // only one that needs a restart
  Cycle newest_sample_;
  bool is_conclusive_ = false;
  bool has_missed_nothing_ = false;

  std::optional<std::uint32_t> restarts_;  // as last decided
  StopId relatched_{}, released_{};        // likewise
  StopId ended_{};
  std::optional<std::pair<StopId, StopId>> named_in_sight_;
  HistoryPoint saved_at_;
  RunId run_{};
  Cycle run_shown_in_;
  bool is_run_saved_ = false;  // by `saved_at_`
};

}  // namespace tidal::gateway
