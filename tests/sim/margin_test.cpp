// What the default timing bears: slow links, distant turbines, a wrong clock, and outages.
#include "sim/play.hpp"

namespace tidal::lab::sim {
namespace {

constexpr Setting a_dozen{.turbines = 12, .duration_s = 4};
constexpr std::string_view host_dies =
    R"({at_s = 1.5, do = "kill", target = "host:0", for_ms = 1000})";

TEST(Margin, HalfAMillisecondMoreWithAsMuchJitterCostsNoCycle) {
  for (const auto* links : {"host:all", "host:1", "plant"}) {
    const auto events = fmt::format(
        R"({{at_s = 0.5, do = "degrade", target = "{}", delay_ms = 0.5, jitter_ms = 0.5}}, {})",
        links, host_dies);
    const sim::Run run = play(events, a_dozen);
    EXPECT_EQ(run.report.figures.unserved, 0) << links;
    EXPECT_EQ(count(run, EventKind::unsynchronized), 0) << links;
  }
}

TEST(Margin, EachCycleIsServedOverTheLongestTripsThatThePlannerAccepts) {
  for (const auto& [cycle, hosts, turbines] : {std::tuple{10ms, 150us, 2000us},
                                               {10ms, 150us, 2656us},
                                               {10ms, 2656us, 2656us},
                                               {4ms, 150us, 1062us},
                                               {4ms, 1062us, 1062us},
                                               {2ms, 150us, 531us},
                                               {2ms, 531us, 531us}}) {
    Scenario scenario = scenario_with(host_dies, a_dozen);
    scenario.timing = {.cycle = cycle, .network_delay = hosts, .turbine_delay = turbines};
    scenario.network = {.delay = hosts - 100us, .jitter = 80us, .turbine_extra = turbines - hosts};
    EXPECT_EQ(play(scenario).report.figures.unserved, 0)
        << cycle.count() << " ms, " << hosts.count() << " and " << turbines.count() << " us";
  }
}

TEST(Margin, AWideBoundLeavesClocksAsCloseAsANarrowOne) {
  Setting setting{.turbines = 60, .hosts = 10};
  const auto wide = play(host_dies, setting).report.figures;
  setting.clock_bound = narrow_bound;
  const auto narrow = play(host_dies, setting).report.figures;
  EXPECT_LE(wide.skew_unit_us_p999, 1.1 * narrow.skew_unit_us_p999.value());
  EXPECT_LE(wide.skew_array_us_p999, 1.1 * narrow.skew_array_us_p999.value());
}

// The twelve units have ten phases, and the host leads some and follows in others.
TEST(Margin, OneWrongClockCostsNoCycle) {
  std::vector<std::string> faults;
  for (const int sign : {-1, 1}) {
    for (const int us : {300, 600, 3'000, 4'100, 6'000, 7'900, 8'500, 10'000, 25'000, 2'000'000}) {
      faults.push_back(fmt::format("step_us = {}", sign * us));
    }
    for (const int ppm : {1'000, 5'000, 15'000, 18'000, 20'000, 50'000, 100'000}) {
      faults.push_back(fmt::format("drift_ppm = {}, for_ms = 1500", sign * ppm));
    }
  }
  for (const Duration bound : {narrow_bound, Timing{}.clock_bound}) {
    for (const std::string& fault : faults) {
      const auto event =
          fmt::format(R"({{at_s = 0.5003, do = "clock", target = "host:0", {}}})", fault);
      const sim::Run run = play(event, {.turbines = 12, .clock_bound = bound});
      EXPECT_EQ(run.report.figures.unserved, 0) << fault << ", bound " << in_us(bound);
      EXPECT_TRUE(run.report.recovered()) << fault << ", bound " << in_us(bound);
    }
  }
}

// A turbine's clock is not replicated: it says which cycle is open.
TEST(Margin, ATurbineWhoseClockJumpsIsServedAgainWithinTenCycles) {
  for (const int us : {-2'000'000, -10'000, -3'000, 3'000, 10'000, 25'000, 2'000'000}) {
    const auto event =
        fmt::format(R"({{at_s = 0.5003, do = "clock", target = "plant", step_us = {}}})", us);
    const auto figures = play(event, a_dozen).report.figures;
    EXPECT_LE(figures.longest_unserved, 10) << us;
    EXPECT_EQ(figures.latched_stops, 0) << us;
  }
}

// From `end` until the last turbine accepts a control command.
Duration time_to_serve_all(const Run& run, TrueTime end) {
  Duration longest{};
  for (const UnitEvidence& unit : run.evidence.units) {
    const auto first = std::ranges::find_if(unit.commands, [&](const Recorded<CommandRecord>& it) {
      return it.at >= end && it.kind == CommandKind::control && it.verdict == Verdict::accepted;
    });
    if (first == unit.commands.end()) return Duration::max();
    longest = std::max(longest, first->at - end);
  }
  return longest;
}

TEST(Margin, ServiceIsBackWithinTenCyclesOfAnOutageThoughTheNetworkStillLosesFrames) {
  for (const auto* outage :
       {R"(do = "pause", target = "host:all")", R"(do = "cut", target = "host:all")",
        R"(do = "cut", target = "plant")"}) {
    for (const int length_ms : {30, 100, 170, 270, 400}) {
      const auto events = fmt::format(R"({{at_s = 0.5, {}, for_ms = {}}},
          {{at_s = 0.5, do = "degrade", target = "host:all", loss_percent = 15, for_ms = 1000}})",
                                      outage, length_ms);
      const sim::Run run = play(events, {.turbines = 100, .duration_s = 2});
      const TrueTime end = *run.report.run.judged_from + 500ms + 1ms * length_ms;
      EXPECT_LE(in_ms(time_to_serve_all(run, end)), 100) << events;
      EXPECT_EQ(run.report.figures.latched_stops, 0) << events;
    }
  }
}

}  // namespace
}  // namespace tidal::lab::sim
