// The rules for each promise, in files named for it. replay.hpp holds one more of P1's and one of
// P3's.
#pragma once

#include "lab/check/books.hpp"
#include "lab/check/findings.hpp"
#include "lab/check/outages.hpp"
#include "lab/check/service.hpp"

namespace tidal::lab {

// From a restarted replica's start, or a seat's move, until it is whole.
struct Rejoin {
  TrueTime started;
  std::optional<TrueTime> whole;
};

// Those that began in the window.
std::vector<Rejoin> find_rejoins(const UnitRun& run, const Wholeness& wholeness);

// The latest moment at which a command can have left its sender.
TrueTime latest_sending(const UnitRun& run, const Noted<Judged>& command);

void check_fence(const UnitRun& run, std::span<const Book> books, std::span<const Stop> stops,
                 Findings& findings);
void check_agreement(const UnitRun& run, const History& history, Findings& findings);
void check_setpoints(const UnitRun& run, std::span<const Book> books, Findings& findings);
void check_secured(const UnitRun& run, std::span<const Book> books, const Wholeness& wholeness,
                   const std::vector<Outage>& outages, Findings& findings);

// Of the request that made the last of `amendments`, and of one that was refused for a conflict.
void check_terms(const Requested& request, std::span<const Amendment> amendments,
                 Findings& findings);
void check_conflict(const Requested& request, std::span<const Book> books, Cycle answered,
                    Findings& findings);

// Of the requests that start a turbine, against the stops that came after they were sent.
void check_starts(const UnitRun& run, std::span<const Book> books, Findings& findings);

void check_continuity(const Service& service, Findings& findings);
void check_silence(const UnitRun& run, const std::vector<Outage>& outages, Findings& findings);
void check_safe_stops(const UnitRun& run, const std::vector<Outage>& outages, const Votes& votes,
                      std::span<const Stop> stops, Findings& findings);
void check_admission(const UnitRun& run, const History& history, const Wholeness& wholeness,
                     Findings& findings);
void check_moves(const UnitRun& run, const Wholeness& wholeness, Findings& findings);
void check_recovery(const UnitRun& run, const History& history, const Wholeness& wholeness,
                    Findings& findings);

// `rejoins` are the whole array's.
void check_rejoin_cost(const UnitRun& run, const std::vector<Outage>& outages,
                       const Service& service, std::span<const Rejoin> rejoins, Findings& findings);

}  // namespace tidal::lab
