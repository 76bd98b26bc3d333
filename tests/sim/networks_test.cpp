// Two networks, and frames that share datagrams.
#include "sim/play.hpp"

namespace tidal::lab::sim {
namespace {

Scenario wired(std::string_view events, NetworkIndex networks, TurbineId turbines_per_station = 1) {
  Scenario scenario = scenario_with(events, {.turbines = 8, .duration_s = 4});
  scenario.array.networks = networks;
  scenario.array.turbines_per_station = turbines_per_station;
  return scenario;
}

void add_failure(Scenario& scenario, NetworkIndex network, Duration at, Duration lasts,
                 const char* target = "host:all", Impairment impairment = Impairment::cut()) {
  scenario.events.push_back({at,
                             verb::Degrade{.impairment = impairment, .network = network},
                             {parse_selector(target, scenario.array)},
                             lasts});
}

void expect_no_cost(const Scenario& scenario) {
  const auto figures = play(scenario).report.figures;
  EXPECT_EQ(figures.unserved, 0) << to_toml(scenario);
  EXPECT_GT(figures.setpoints_saved, 40U);
  EXPECT_EQ(figures.setpoints_refused + figures.setpoints_unknown, 0U);
}

constexpr const char* a_host_dies = R"({at_s = 0.3, do = "kill", target = "host:1"})";

class EitherNetwork : public testing::TestWithParam<NetworkIndex> {};
INSTANTIATE_TEST_SUITE_P(, EitherNetwork, testing::Values(0, 1));

TEST_P(EitherNetwork, MayBeLostForAnyTimeAtNoCostEvenWithAHostDead) {
  for (const char* events : {"", a_host_dies}) {
    for (const Duration lasts : {3ms, 45ms, 600ms, 10'000ms}) {
      Scenario scenario = wired(events, 2, lasts < 100ms ? 1 : 4);
      add_failure(scenario, GetParam(), 1'001'300us, lasts);
      expect_no_cost(scenario);
    }
  }
}

TEST_P(EitherNetwork, MayBeSlowLossyOrFloodedAtNoCost) {
  Scenario scenario = wired(a_host_dies, 2);
  add_failure(scenario, GetParam(), 500ms, 1s, "host:all", {.loss_percent = 30, .jitter = 15ms});
  add_failure(scenario, GetParam(), 1500ms, 1s, "host:all", {.delay = 900ms});
  scenario.events.push_back(
      {2s, verb::Garbage{20'000, GetParam()}, {parse_selector("host:all", scenario.array)}});
  expect_no_cost(scenario);
}

// Whichever comes first, it is the host that counts as failed, and only while both faults last.
TEST_P(EitherNetwork, ExcusesOnlyAHostThatHasLostTheOtherToo) {
  for (const Duration host_at : {500ms, 1500ms}) {
    Scenario scenario = wired("", 2);
    add_failure(scenario, GetParam(), 1s, 1s);
    add_failure(scenario, 1 - GetParam(), host_at, 1s, "host:2");
    const auto run = play(scenario);
    const auto is_the_overlap = [](const Recorded<Fault>& fault) {
      return !fault.masked && fault.host == 2 && fault.until == fault.at + 500ms;
    };
    EXPECT_EQ(count(run, &UnitEvidence::faults, is_the_overlap), 8);
    EXPECT_EQ(count(run, &UnitEvidence::faults, std::not_fn(&Fault::masked)), 8);
  }
}

TEST(OneNetwork, LatchesEveryTurbineIfItIsLostForLong) {
  Scenario scenario = wired("", 1);
  add_failure(scenario, 0, 1s, 600ms);
  EXPECT_EQ(play(scenario).report.figures.latched_stops, 8U);
}

TEST(Packing, AGroupSavesDatagramsAndASecondNetworkDoublesThem) {
  const auto datagrams = [](NetworkIndex networks, TurbineId group_size) {
    Scenario scenario = wired("", networks, group_size);
    scenario.array.turbines_per_controller = group_size;
    return play(scenario).report.figures.datagrams_per_turbine_cycle;
  };
  const double unpacked = datagrams(1, 1);
  EXPECT_LT(datagrams(1, 8), unpacked / 2);
  EXPECT_NEAR(datagrams(2, 1), 2 * unpacked, 0.5);
}

TEST(Packing, RowsStillShareDatagramsWhenJitterScattersTheWakes) {
  Scenario scenario = scenario_with("", {.turbines = 100, .setpoints_per_s = 0});
  scenario.array.hosts = 3;
  scenario.array.turbines_per_station = scenario.array.turbines_per_controller = 50;
  scenario.duration = 2s;
  scenario.timing.network_delay = scenario.timing.turbine_delay = 2ms;
  scenario.network = {.delay = 600us, .jitter = 2500us};
  const auto figures = play(scenario).report.figures;
  EXPECT_EQ(figures.unserved, 0);
  EXPECT_LT(figures.datagrams_per_turbine_cycle, 2.75);
}

}  // namespace
}  // namespace tidal::lab::sim
