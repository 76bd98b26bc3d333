// Each formation's setpoint revisions, rebuilt from the history and from what the clients asked
// for, so that the replay need not take a replica's word for the setpoints.
#pragma once

#include <optional>
#include <vector>

#include "lab/check/history.hpp"

namespace tidal::lab {

struct Amendment {
  RevisionAssigned enrolled;
  std::optional<Change> change;  // unless no client recorded it
};

struct Book {
  std::span<const Step> steps;  // of its formation; never empty
  bool origin_known = false;    // every revision before `amendments` is accounted for
  Revision base;                // the one before the first amendment
  std::vector<Amendment> amendments;
  std::size_t inherited = 0;  // how many of those came from earlier formations

  [[nodiscard]] const ColdStarted* cold_start() const { return steps.front().cold_start; }
  [[nodiscard]] Cycle first_cycle() const { return steps.front().note->cycle; }
  [[nodiscard]] Cycle last_cycle() const { return steps.back().note->cycle; }
};

// Oldest first. They point into the history.
std::vector<Book> rebuild_books(const UnitEvidence& evidence, const History& history);

// Whether an operator's restart of the stop that began in `stop` was in force in `cycle`.
bool is_restarted(std::span<const Book> books, Cycle stop, Cycle cycle);

// What is due in each cycle of a formation, asked in rising order.
class InForce {
 public:
  explicit InForce(const Book& setpoint_state, const Ratings& ratings);

  // Where a change is not on record, the step's own setpoints are believed, that once.
  void advance_to(const Stepped& step);

  // For a cycle without a step, it believes any step that has the same revision in force. Returns
  // whether the setpoints are known.
  bool advance_to(Cycle cycle);

  [[nodiscard]] Revision revision() const {
    return book_.base + static_cast<std::int64_t>(applied_);
  }
  [[nodiscard]] const Setpoints& setpoints() const { return setpoints_; }

  // How many restarts have come into force. A change that is not on record may have been one.
  [[nodiscard]] std::size_t restarts() const { return restarts_; }
  [[nodiscard]] std::size_t unrecorded() const { return unrecorded_; }

 private:
  void apply_through(Cycle cycle);

  const Book& book_;
  std::size_t applied_ = 0;
  std::size_t restarts_ = 0;
  std::size_t unrecorded_ = 0;
  Cycle released_;
  Setpoints setpoints_;
  bool known_;
};

}  // namespace tidal::lab
