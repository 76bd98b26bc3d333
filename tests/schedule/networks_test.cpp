// Second addresses and I/O stations, in the config and in the plan.
#include <gmock/gmock.h>

#include "config/config.hpp"
#include "core/schedule/plan.hpp"
#include "core/schedule/stage.hpp"
#include "schedule/refusal.hpp"

namespace tidal {
namespace {

using ::testing::HasSubstr;

ArrayConfig wired_config() {
  ArrayConfig config = with_second_loopback_network(loopback_config(120, 7));
  config.turbines_per_station = 50;
  return config;
}

TEST(Wiring, MovesNoReplica) {
  const Schedule plain = plan(loopback_config(120, 7));
  const Schedule wired = plan(wired_config());
  for (HostId host = 0; host < 7; ++host)
    EXPECT_EQ(wired.replicas_on(host), plain.replicas_on(host));
}

TEST(Wiring, SurvivesTheConfigFile) {
  ArrayConfig config = wired_config();
  config = with_stage(config, {.new_hosts = more_loopback_hosts(config, 1)});
  const Schedule read = plan(parse_config(to_toml(SiteConfig{config})).array);
  EXPECT_EQ(read.fingerprint, plan(config).fingerprint);
  EXPECT_EQ(read.second_ips, plan(config).second_ips);
  EXPECT_EQ(read.second_ips.size(), 11U);
}

TEST(ASecondAddress, CanBeGivenToOneMachineOfARunningSite) {
  const ArrayConfig before = loopback_config(4, 3);
  ArrayConfig config = before;
  config.hosts[1].ports.second_address = "10.1.0.2";
  EXPECT_NO_THROW(require_successor(before, config));
  const Schedule schedule = plan(config);
  EXPECT_EQ(schedule.fingerprint, plan(before).fingerprint);
  const Address first = schedule.address_of(schedule.replicas_on(1).front());
  EXPECT_EQ(schedule.on_network(first, 1), (Address{0x0a010002, first.port}));
  EXPECT_EQ(schedule.on_network(schedule.gateways[0], 1), std::nullopt);
}

TEST(ASecondAddress, BelongsToOneMachine) {
  ArrayConfig config = wired_config();
  const PortRange other = config.hosts[1].ports;
  for (const std::string& taken : {other.address, other.second_address, std::string{"0.0.0.0"}}) {
    config.hosts[0].ports.second_address = taken;
    EXPECT_THAT(refusal_of([&] { plan(config); }), HasSubstr("only that machine has"));
  }
  config = wired_config();
  config.gateways[0].ports = {other.address, 30'000};
  EXPECT_THAT(refusal_of([&] { plan(config); }), HasSubstr("differ in second_address"));
}

TEST(AStation, HasOnePhaseAndGainsNoTurbineInALaterStage) {
  const Schedule schedule = plan(with_stage(wired_config(), {.new_turbines = 5}));
  std::vector<TurbineId> sizes;
  std::ranges::transform(schedule.stations, std::back_inserter(sizes), &StationPlan::turbines);
  EXPECT_THAT(sizes, testing::ElementsAre(50, 50, 20, 5));
  EXPECT_EQ(schedule.units[50].phase, schedule.units[99].phase);
  EXPECT_NE(schedule.units[49].phase, schedule.units[50].phase);
}

TEST(AStation, ChangesItsSizeOnlyInAStopOfTheArray) {
  ArrayConfig next = wired_config();
  next.turbines_per_station = 10;
  EXPECT_TRUE(keeps_placement(wired_config(), next));
  EXPECT_THAT(refusal_of([&] { require_successor(wired_config(), next); }), HasSubstr("stations"));
  EXPECT_NE(plan(next).timing_fingerprint, plan(wired_config()).timing_fingerprint);
}

}  // namespace
}  // namespace tidal
