// Gateways whose disks are replaced in turn end up with what their twins have, which kept theirs.
#include "core/base/random.hpp"
#include "gateway/locks_fixture.hpp"

namespace tidal::gateway {
namespace {

class ReplacedGatewayDisks : public MaintenanceLocks {
 protected:
  explicit ReplacedGatewayDisks(std::uint16_t gateways = 2) : MaintenanceLocks(gateways) {}

  void order(Json values, int gateway = 0) {
    values["turbines"] = {1};
    ASSERT_EQ(post(olga, "setpoints", values, gateway).status, 200);
    pass(300ms);
  }

  void let_hosts_report(bool reports) {
    for (Machine& machine : machines) {
      for (const TurbineId turbine : every_turbine(2))
        machine.array.for_unit(turbine, [&](auto& each) { each.reports = reports; });
    }
  }

  Departure leave(int gateway) {
    Api& api = *machines[gateway].api;
    api.leave();
    while (api.departure() == Departure::under_way) serve(1ms);
    return api.departure();
  }

  void restart(int gateway, bool keeps_disk) {
    kill(gateway);
    if (!keeps_disk) remove_all(folder(gateway));
    start(gateway, /*waits=*/false);
    for (int left = 5'000; left > 0 && !is_current(gateway); --left) serve(1ms);
    ASSERT_TRUE(is_current(gateway));
  }

  Json confirm(int gateway, const std::vector<int>& without = {}) {
    Json body{{"turbines", {1}}, {"if_generation", {generation()}}, {"reason", "permits checked"}};
    if (!without.empty()) body["without_gateways"] = without;
    const auto answer = begin(site_token, "confirm-locks", body, gateway);
    while (answer->status == 0) serve(10ms);
    return answer->body;
  }

  const SealedState old_disks = disks();
};

// A seed chooses what the old disks lack, and when and how each gateway's disk is replaced.
class ReplacedAtRandom : public ReplacedGatewayDisks, public testing::WithParamInterface<int> {
 protected:
  ReplacedAtRandom() : ReplacedGatewayDisks(GetParam() % 4 == 3 ? 3 : 2) {}

  void replace_all_in_turn(bool are_hosts_up) {
    let_hosts_report(are_hosts_up);
    const int first = static_cast<int>(random.below(machines.size()));
    for (int turn = 0; turn < std::ssize(machines); ++turn) {
      const int gateway = (first + turn) % static_cast<int>(machines.size());
      if (random.below(2) == 0) restart(gateway, /*keeps_disk=*/true);
      serve(1500ms);
      // A disk may also die unannounced.
      if (random.below(3) > 0) {
        ASSERT_EQ(leave(gateway), Departure::done);
      }
      restart(gateway, /*keeps_disk=*/false);
    }
    let_hosts_report(true);
  }

  Random random{static_cast<std::uint64_t>(GetParam())};
};

TEST_P(ReplacedAtRandom, StillHoldOldDisksAndGiveThemBackEveryOrder) {
  const auto lost = 1 + random.below(7);
  const bool is_limited = (lost & 1U) != 0;
  const bool is_stopped = (lost & 2U) != 0;
  const bool is_locked = (lost & 4U) != 0;
  if (is_limited) order({{"power_limit_w", 100'000}});
  if (is_stopped) order({{"run", false}});
  if (is_locked) {
    ASSERT_EQ(lock(olga, "divers").status, 200);
  }
  pass(300ms);

  const auto moments = 1 + random.below(7);
  if ((moments & 1U) != 0) replace_all_in_turn(/*are_hosts_up=*/random.below(2) == 0);
  cold_start_from(old_disks);
  serve(1s);
  if ((moments & 2U) != 0) replace_all_in_turn(/*are_hosts_up=*/true);
  if ((moments & 4U) != 0) replace_all_in_turn(/*are_hosts_up=*/false);
  serve(2s);
  ASSERT_TRUE(is_held());

  EXPECT_EQ(confirm(static_cast<int>(random.below(machines.size())))["confirmed"], Json({1}));
  EXPECT_EQ(unit().newest.setpoints.power_limit_w == 100'000, is_limited);
  EXPECT_EQ(unit().newest.setpoints.run, !is_stopped && !is_locked);
  EXPECT_EQ(holds("olga"), is_locked);
}

INSTANTIATE_TEST_SUITE_P(, ReplacedAtRandom, testing::Range(0, 12));

TEST_F(ReplacedGatewayDisks, KeepTheLatchOfATurbineThatHasFallenSilent) {
  report(1, [](Report& it) { it.sample.feedback.latch = {Cycle{950}, StopCause::turbine_fault}; });
  pass(300ms);
  let_hosts_report(false);
  for (const int gateway : {0, 1}) {
    ASSERT_EQ(leave(gateway), Departure::done);
    restart(gateway, /*keeps_disk=*/false);
    pass(1500ms);
  }
  for (const int gateway : {0, 1}) {
    EXPECT_EQ(WitnessFile{folder(gateway)}.load().at(1).entry.latched, StopCause::turbine_fault);
  }
}

// Gateway 1 was away when the order was saved, and no replica is left to tell it.
class TheOnlyWitness : public ReplacedGatewayDisks, public testing::WithParamInterface<int> {};

TEST_P(TheOnlyWitness, KeepsItsDiskUntilTheOtherHasACopy) {
  kill(1);
  if (GetParam() == 0) order({{"run", false}});
  if (GetParam() == 1) order({{"power_limit_w", 100'000}});
  if (GetParam() == 2) lock(olga, "divers");
  if (GetParam() == 3) {
    report(1, [](Report& it) { it.sample.feedback.latch = {Cycle{950}, StopCause::overspeed}; });
  }
  pass(300ms);
  let_hosts_report(false);
  start(1);
  restart(0, /*keeps_disk=*/true);
  pass(1500ms);
  EXPECT_EQ(leave(0), Departure::failed);

  restart(0, /*keeps_disk=*/true);
  pass(1500ms);
  ASSERT_EQ(leave(1), Departure::done);
  restart(1, /*keeps_disk=*/false);
  pass(1500ms);
  EXPECT_EQ(leave(0), Departure::done);
}

INSTANTIATE_TEST_SUITE_P(, TheOnlyWitness, testing::Range(0, 4));

TEST_F(ReplacedGatewayDisks, VouchForNothingBeforeTheyHaveAskedTheOther) {
  order({{"run", false}});
  kill(0);
  kill(1);
  remove_all(folder(0));
  cold_start_from(old_disks);
  start(0, /*waits=*/false);
  serve(3s);
  EXPECT_FALSE(unit().seal.vouched.contains(0));
  start(1, /*waits=*/false);
  serve(2s);
  EXPECT_EQ(unit().seal.objected, GatewaySet::first(2));
}

// Gateway 0 is the only one to see the order, and has yet to vouch when the disks go back.
class AwaitingACopy : public ReplacedGatewayDisks, public testing::WithParamInterface<int> {};

TEST_P(AwaitingACopy, AGatewayWitnessesTheOrdersOfTheHold) {
  kill(0);
  kill(1);
  remove_all(folder(0));
  cut_power();
  start(0, /*waits=*/false);
  serve(3s);
  report(1, [&](Report& it) {
    if (GetParam() == 0) it.newest.setpoints.run = false;
    if (GetParam() == 1) it.newest.setpoints.power_limit_w = 100'000;
    if (GetParam() == 2) it.newest.locks.held.push_back(lock_id_of("olga"));
    it.seal.top = it.seal.top + 1;
  });
  serve(1s);
  kill(0);
  cold_start_from(old_disks);
  start(0, /*waits=*/false);
  start(1, /*waits=*/false);
  serve(3s);
  EXPECT_TRUE(is_held());
  EXPECT_TRUE(unit().seal.objected.contains(0));
}

INSTANTIATE_TEST_SUITE_P(, AwaitingACopy, testing::Range(0, 3));

TEST_F(ReplacedGatewayDisks, NeedNoGatewayThatAnEngineerLeavesOut) {
  kill(0);
  kill(1);
  remove_all(folder(0));
  cut_power();
  start(0, /*waits=*/false);
  serve(3s);
  EXPECT_EQ(confirm(0, {1})["confirmed"], Json({1}));
}

TEST_F(ReplacedGatewayDisks, ThatAreAllLostInAHoldConfirmOnlyIfTheyAreLeftOutByName) {
  ASSERT_EQ(lock(olga, "divers").status, 200);
  cold_start_from(old_disks);
  serve(1s);
  lose_the_accounts();
  for (const int gateway : {0, 1}) {
    const Json answer = confirm(gateway);
    EXPECT_EQ(answer["unknown"], Json({1}));
    EXPECT_EQ(answer["forgotten"], Json({1}));
    EXPECT_EQ(answer["awaits_gateways"], Json({0, 1}));
  }
  EXPECT_EQ(confirm(0, {0})["awaits_gateways"], Json({1}));
  ASSERT_TRUE(is_held());
  EXPECT_EQ(confirm(1, {1})["confirmed"], Json({1}));
}

}  // namespace
}  // namespace tidal::gateway
