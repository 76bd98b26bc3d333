#include "lab/drill/crew.hpp"

#include <gtest/gtest.h>

namespace tidal::lab {
namespace {

TEST(Crew, HasDoneEachNodeOnceWhenItReturns) {
  Crew crew{os::allowed_cores()};
  Instances nodes;
  for (TurbineId turbine = 0; turbine < 100; ++turbine) nodes.push_back({NodeId::turbine(turbine)});
  std::vector<int> visits(nodes.size());
  for (int round = 1; round <= 200; ++round) {
    crew.for_each(nodes, [&](Instance each) { ++visits[each.node.unit]; });
    ASSERT_EQ(visits, std::vector(nodes.size(), round));
  }
}

}  // namespace
}  // namespace tidal::lab
