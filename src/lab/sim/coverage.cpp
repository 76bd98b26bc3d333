#include "lab/sim/coverage.hpp"

#include <fmt/format.h>

#include "lab/check/holders.hpp"
#include "record/names.hpp"

namespace tidal::lab::sim {
namespace {

template <typename Enum>
using Counts = std::array<std::uint64_t, static_cast<std::size_t>(Enum::last) + 1>;

void count(Coverage& coverage, std::string branch, std::uint64_t times) {
  Reached& reached = coverage[std::move(branch)];
  reached.times += times;
  reached.seeds = reached.times > 0 ? 1 : 0;
}

template <typename Enum>
void count_each(Coverage& coverage, std::string_view group, const Counts<Enum>& counts) {
  for (std::size_t index = 0; index < counts.size(); ++index) {
    count(coverage, fmt::format("{}: {}", group, name_of(static_cast<Enum>(index))),
          counts.at(index));
  }
}

// Sorts one kind of note, over all units, by the enum that `kind_of` finds in it.
template <typename T>
void count_notes(Coverage& coverage, std::string_view group, const Evidence& evidence,
                 Notes<T> UnitEvidence::*notes, auto kind_of) {
  using Enum = std::remove_cvref_t<std::invoke_result_t<decltype(kind_of), const T&>>;
  Counts<Enum> counts{};
  for (const UnitEvidence& unit : evidence.units) {
    for (const T& note : unit.*notes) {
      ++counts.at(static_cast<std::size_t>(std::invoke(kind_of, note)));
    }
  }
  count_each<Enum>(coverage, group, counts);
}

void count_reformations(Coverage& coverage, const Run& run) {
  std::uint64_t unaided = 0;
  std::uint64_t forced = 0;
  for (const UnitEvidence& unit : run.evidence.units) {
    for (const Noted<ColdStarted>& cold_started : unit.cold_starts) {
      if (cold_started.at > run.report.run.judged_from) ++(cold_started.forced ? forced : unaided);
    }
  }
  count(coverage, "re-formed: by itself", unaided);
  count(coverage, "re-formed: by override", forced);
}

void count_law_switches(Coverage& coverage, const Evidence& evidence) {
  std::uint64_t switches = 0;
  for (const UnitEvidence& unit : evidence.units) {
    for (std::size_t each = 1; each < unit.configurations.size(); ++each) {
      if (unit.configurations[each].configuration.law !=
          unit.configurations[each - 1].configuration.law)
        ++switches;
    }
  }
  count(coverage, "law: switch proposed", switches);
}

void count_raises(Coverage& coverage, const Run& run) {
  std::uint64_t raises = 0;
  for (const UnitEvidence& unit : run.evidence.units) {
    const auto format_of = [](const Configured& each) { return each.configuration.format; };
    if (unit.configurations.empty()) continue;
    const auto [lowest, highest] = std::ranges::minmax(unit.configurations, {}, format_of);
    if (format_of(lowest) != format_of(highest)) ++raises;
  }
  count(coverage, "format: raised", raises);
}

void count_terms(Coverage& coverage, const Evidence& evidence) {
  const auto count_if = [&](std::string_view what, auto is_one) {
    std::uint64_t times = 0;
    for (const UnitEvidence& unit : evidence.units) {
      times += std::ranges::count_if(unit.requests, is_one);
    }
    count(coverage, fmt::format("request: {}", what), times);
  };
  count_if("conflict", [](const Requested& one) { return one.conflict; });
  count_if("parameters", [](const Requested& one) { return one.change.tuning != Tuning{}; });
  count_if("told what was before", [](const Requested& one) { return one.before.has_value(); });
  count_if("started as named", [](const Requested& one) {
    return one.named_start != Cycle{} && one.start == one.named_start;
  });
  count_if("started late", [](const Requested& one) {
    return one.named_start != Cycle{} && one.start > one.named_start;
  });
}

void count_service(Coverage& coverage, const Figures& figures) {
  count(coverage, "command: a deputy's obeyed", figures.deputy_commands);
  count(coverage, "ride-through: released", figures.released_stops);
  for (const Obstacle reason : {Obstacle::trip, Obstacle::new_plant, Obstacle::new_formation,
                                Obstacle::budget, Obstacle::age}) {
    count(coverage, fmt::format("ride-through: ended by {}", name_of(reason)),
          figures.ride_throughs_ended.at(static_cast<std::size_t>(reason)));
  }
}

void count_moves(Coverage& coverage, const Run& run) {
  std::array<std::uint64_t, 3> moves{};
  auto& [to_spare, ordered, undone] = moves;
  for (const UnitEvidence& unit : run.evidence.units) {
    const Holders holders{unit};
    for (const Move& move : holders.moves()) {
      const bool is_spare = std::ranges::count(run.report.run.spares, move.to) > 0;
      ++(move.is_by_founding ? undone : is_spare ? to_spare : ordered);
    }
  }
  count(coverage, "move: to a spare", to_spare);
  count(coverage, "move: ordered", ordered);
  count(coverage, "move: undone by a cold start", undone);
}

void count_run(Coverage& coverage, const Run& run) {
  const Evidence& evidence = run.evidence;
  count_notes(coverage, "command", evidence, &UnitEvidence::commands, &Judged::verdict);
  count_notes(coverage, "event", evidence, &UnitEvidence::events, &Event::kind);
  count_notes(coverage, "fault", evidence, &UnitEvidence::faults, &Fault::kind);
  count_notes(coverage, "request", evidence, &UnitEvidence::requests, &Requested::outcome);
  count_notes(coverage, "latch", evidence, &UnitEvidence::latches,
              [](const LatchChanged& changed) { return changed.latch.cause; });
  for (std::size_t index = 0; index < branch_names.size(); ++index) {
    count(coverage, fmt::format("replica: {}", branch_names.at(index)), run.branches.at(index));
  }
  count_reformations(coverage, run);
  count_moves(coverage, run);
  count_raises(coverage, run);
  count_terms(coverage, evidence);
  count_law_switches(coverage, evidence);
  count_service(coverage, run.report.figures);
  count(coverage, "checker: left a part not judged", run.report.not_judged.size());
  count(coverage, "fault: on a leader", run.report.figures.leader_faults);
}

}  // namespace

Coverage coverage_of(const std::vector<Run>& runs) {
  Coverage coverage;
  for (const Run& run : runs) count_run(coverage, run);
  return coverage;
}

}  // namespace tidal::lab::sim
