// Another gateway, as one ledger knows it. We offer it the entries that it lacks, one offer at a
// time, and it replies with how far it has come. It does the same for us.
#pragma once

#include <optional>

#include "base/time.hpp"
#include "gateway/ledger/rows.hpp"

namespace tidal::gateway {

struct LedgerOffer {
  std::uint16_t from = 0;
  bool is_survey = false;  // so the reply is about every life, and not just those offered
  std::vector<Stretch> stretches;
};

struct LedgerProgress {
  Watermarks held;
  Watermarks synced;
  bool is_current = false;
  bool is_behind = false;
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LedgerOffer, from, is_survey, stretches)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LedgerProgress, held, synced, is_current, is_behind)

struct Correspondent {
  // What it held at some moment after `asked`.
  struct Inventory {
    LocalTime asked;
    Watermarks held;
  };

  std::uint16_t gateway = 0;
  bool is_in_touch = false;
  bool is_being_asked = false;
  LocalTime asked = LocalTime::min();     // when the last offer left
  LocalTime surveyed = LocalTime::min();  // when the last survey that is over left
  LocalTime next_survey = LocalTime::min();
  LedgerProgress progress;

  std::optional<Inventory> survey;     // the last that it answered, until we hold as much
  std::optional<LocalTime> caught_up;  // we hold all that it held then
  bool was_away = true;                // and we have not caught up with it since

  bool is_backlog_being_read = false;
  std::optional<Stretch> backlog;  // from the file, for the next offer

  [[nodiscard]] bool may_bring_more() const { return is_in_touch && was_away; }
};

}  // namespace tidal::gateway
