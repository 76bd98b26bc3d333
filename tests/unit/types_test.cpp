// A unit whose parts disagree about its type.
#include "unit/running_unit.hpp"

namespace tidal {
namespace {

constexpr TypeTag other_type{7};

void retype(Rig& rig, ReplicaIndex index) {
  rig.give_type(index, other_type);
  rig.restart(index, true);
}

TEST(AReplicaOfAnotherType, StepsNothingAndSaysWhyWhileTheOthersGoOn) {
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    Rig rig = running_unit();
    retype(rig, index);
    Report last;
    const int missed = cycles_missed(rig, 500, [&](Rig::Frame& frame) {
      if (frame.from.index != index) return true;
      last = frame.as<Report>().value_or(last);
      EXPECT_FALSE(frame.as<Vote>().value_or(Vote{}).ballot);
      return true;
    });
    EXPECT_EQ(missed, 0);
    EXPECT_EQ(rig.last_step(index).cycle, Cycle{});
    EXPECT_EQ(last.type, other_type);
    EXPECT_TRUE(last.hears_other_type);
  }
}

TEST(ATurbine, IsCommandedAgainOnlyOnceItsWholeUnitHasItsNewType) {
  std::array<ReplicaIndex, 4> order{0, 1, 2, turbine_node_index};
  do {
    Rig rig = running_unit();
    retype(rig, order[0]);
    rig.run(1s);
    retype(rig, order[1]);
    rig.run(1s);
    const Cycle stopped = rig.last_obeyed().cycle;
    retype(rig, order[2]);
    rig.run(3s);
    EXPECT_EQ(rig.last_obeyed().cycle, stopped);
    retype(rig, order[3]);
    rig.run(5s);
    for (ReplicaIndex index = 0; index < replicas_per_unit; ++index)
      EXPECT_GT(rig.last_step(index).cycle, stopped + 300);
  } while (std::ranges::next_permutation(order).found);
}

}  // namespace
}  // namespace tidal
