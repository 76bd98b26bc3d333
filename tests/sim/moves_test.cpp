// Seats that move to spares and back, and arrays that grow and shrink while they run.
#include <gmock/gmock.h>

#include "lab/check/holders.hpp"
#include "sim/play.hpp"

namespace tidal::lab::sim {
namespace {

using testing::IsEmpty;

Scenario with_a_spare(std::string_view events, const Setting& setting) {
  Scenario scenario = scenario_with(events, setting);
  scenario.array.spares = 1;
  scenario.array.spare_after = 500ms;
  return scenario;
}

std::int64_t moves_to(HostId host, const Run& run) {
  std::int64_t moves = 0;
  for (const UnitEvidence& unit : run.evidence.units) {
    moves += std::ranges::count(Holders{unit}.moves(), host, &Move::to);
  }
  return moves;
}

// A candidate is left over from the first takeover, and its time runs out during the second.
TEST(Spares, AReplicaThatHasJustBeenAdmittedIsNotEndedAsAStaleCandidate) {
  for (int at_ms = 2000; at_ms < 2400; at_ms += 10) {
    const auto run = play(with_a_spare(fmt::format(R"(
        {{at_s = 0.1, do = "kill", target = "host:0", for_ms = 900}},
        {{at_s = 1.2, do = "hand_back", target = "host:0"}},
        {{at_s = {}, do = "kill", target = "host:0"}})",
                                                   at_ms / 1e3),
                                       {.duration_s = 4}));
    const auto admissions = count(run, &UnitEvidence::events, [](const Noted<Event>& event) {
      return event.kind == EventKind::admitted && event.host == 3;
    });
    EXPECT_EQ(admissions, 2) << at_ms;
  }
}

// The hand-back waits in its gateway for the host to return. By then the host is being retired.
TEST(Stages, NoSeatGoesBackToAHostThatThePlanTakesItFrom) {
  for (int away_ms = 900; away_ms < 1500; away_ms += 50) {
    const auto run = play(fmt::format(R"(
        {{at_s = 0.1, do = "kill", target = "host:0", for_ms = {}}},
        {{at_s = 0.6, do = "hand_back", target = "host:0"}},
        {{at_s = 0.6, do = "retire", target = "host:0"}})",
                                      away_ms),
                          {.turbines = 4, .hosts = 4, .duration_s = 4});
    EXPECT_EQ(moves_to(0, run), 0) << away_ms;
    EXPECT_THAT(run.report.unwhole_turbines, IsEmpty()) << away_ms;
  }
}

}  // namespace
}  // namespace tidal::lab::sim
