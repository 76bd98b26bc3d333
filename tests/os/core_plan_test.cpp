#include <gtest/gtest.h>

#include <numeric>
#include <set>

#include "core/schedule/array_config.hpp"
#include "core/schedule/plan.hpp"
#include "os/supervisor/core_plan.hpp"

namespace tidal::os {
namespace {

constexpr TurbineId turbines = 60;

// The machine has only the odd cores, as under an affinity mask.
CorePlan plan_for(int core_count) {
  static const Schedule schedule = plan(loopback_config(turbines, 6));
  std::vector<NodeId> nodes;
  for (TurbineId unit = 0; unit < turbines; ++unit) {
    for (ReplicaIndex index = 0; index <= turbine_node_index; ++index)
      nodes.push_back({unit, index});
  }
  std::vector<Core> cores(core_count);
  for (int i = 0; i < core_count; ++i) cores[i] = 2 * i + 1;
  return plan_cores(schedule, nodes, cores);
}

TEST(CorePlan, AUnitsReplicasShareACoreOnlyIfThereAreFewerThanThree) {
  for (int core_count = 1; core_count <= 64; ++core_count) {
    const CorePlan plan = plan_for(core_count);
    EXPECT_FALSE(plan.spare.empty());
    for (TurbineId unit = 0; unit < turbines; ++unit) {
      const std::set used{plan.core_of.at({unit, 0}), plan.core_of.at({unit, 1}),
                          plan.core_of.at({unit, 2})};
      ASSERT_EQ(std::ssize(used), std::min(core_count, 3)) << core_count;
    }
  }
}

TEST(CorePlan, HostsThatShareAllOfAMachineLoadItsCoresAlike) {
  const Schedule schedule = plan(loopback_config(400, 40));
  std::vector<Core> cores(32);
  std::iota(cores.begin(), cores.end(), 0);
  std::map<Core, int> tenants;
  for (HostId host = 0; host < 40; ++host) {
    const CorePlan own = plan_cores(schedule, schedule.replicas_on(host), cores);
    for (const auto& [node, core] : own.core_of) ++tenants[core];
  }
  for (const auto& [core, replicas] : tenants) EXPECT_LE(replicas, 56) << core;
}

TEST(CorePlan, HostsThatShareAMachineKeepAUnitsReplicasApartWithoutAWord) {
  const Schedule schedule = plan(loopback_config(turbines, 6));
  std::map<TurbineId, std::set<Core>> used;
  for (HostId host = 0; host < 6; ++host) {
    const std::vector<NodeId> nodes = schedule.replicas_on(host);
    const CorePlan own = plan_cores(schedule, nodes, {host, host + 1, host + 2, host + 3});
    for (const auto& [node, core] : own.core_of) used[node.unit].insert(core);
    // Each has a refuge, though only the first core and the last are of one third.
    EXPECT_EQ(own.refuge_of.size(), nodes.size());
    for (const auto& [node, home] : own.core_of) {
      if (home % 3 != host % 3) continue;
      EXPECT_EQ(own.refuge_of.at(node) % 3, home % 3);
    }
  }
  for (const auto& [unit, cores] : used) EXPECT_EQ(cores.size(), replicas_per_unit) << unit;
}

TEST(CorePlan, ReplicasTurbinesAndTheRestKeepApartWithinTheMask) {
  for (int core_count = 5; core_count <= 64; ++core_count) {
    const CorePlan plan = plan_for(core_count);
    std::map<Core, std::set<std::string_view>> users;
    for (const Core core : plan.spare) users[core].insert("spare");
    for (const auto& [node, core] : plan.core_of) {
      users[core].insert(node.is_turbine() ? "turbine" : "replica");
    }
    EXPECT_EQ(std::ssize(users), core_count);
    for (const auto& [core, kinds] : users) ASSERT_TRUE(core % 2 == 1 && kinds.size() == 1);
  }
}

TEST(CorePlan, NoRefugeIsOnACoreThatTheRestOfItsUnitMayUse) {
  for (int core_count = 3; core_count <= 64; ++core_count) {
    const CorePlan plan = plan_for(core_count);
    std::set<std::pair<TurbineId, Core>> used;
    for (const auto& [node, core] : plan.core_of) used.emplace(node.unit, core);
    for (const auto& [node, core] : plan.refuge_of) {
      ASSERT_TRUE(used.emplace(node.unit, core).second) << core_count;
    }
    if (core_count < 7) continue;
    EXPECT_EQ(plan.refuge_of.size(), turbines * replicas_per_unit) << core_count;
  }
}

TEST(CorePlan, AFewReplicasLeaveMostOfALargeMachineSpare) {
  EXPECT_EQ(plan_for(64).spare.size(), 64U - 8 - 7);  // 8 for the turbines, 7 for 180 replicas
}

}  // namespace
}  // namespace tidal::os
