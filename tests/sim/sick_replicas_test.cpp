// Replicas that are heard, and yet cannot do their part.
#include "sim/play.hpp"

namespace tidal::lab::sim {
namespace {

TEST(ADrain, IsRefusedWhileAnotherReplicasDiskHangs) {
  const auto run = play(R"({at_s = 0.5, do = "slow_disk", target = "host:0", delay_ms = 60000},
                           {at_s = 2.5, do = "drain", target = "host:1"})",
                        {.duration_s = 4});
  EXPECT_EQ(count(run, EventKind::drained), 0);
}

TEST(ADrain, IsRefusedIfAnotherReplicasDiskHasBrokenUnused) {
  for (const auto& [host, drains] : {std::pair{0, 0}, {2, 0}, {1, 1}}) {
    const auto run = play(fmt::format(R"({{at_s = 0.5, do = "failing_disk", target = "host:{}"}},
                                         {{at_s = 1, do = "drain", target = "host:1"}})",
                                      host),
                          {.setpoints_per_s = 0});
    EXPECT_EQ(count(run, EventKind::drained), drains) << host;
  }
}

TEST(AMove, DoesNotEvictASoundReplicaBesideADiskThatHasBrokenUnused) {
  const auto run = play(R"({at_s = 0.5, do = "kill", target = "host:0", for_ms = 2000},
                           {at_s = 3, do = "failing_disk", target = "host:1"},
                           {at_s = 3.5, do = "hand_back", target = "host:0"})",
                        {.duration_s = 6, .setpoints_per_s = 0, .spares = 1});
  EXPECT_EQ(run.evidence.units.at(0).configurations.size(), 2);  // the first, and the spare's
  EXPECT_EQ(run.report.figures.unserved, 0);
}

TEST(AColdStart, CanBeForcedWithoutAReplicaThatIsHeardButHasNoSamples) {
  for (int host = 0; host < 3; ++host) {
    const auto run =
        play(fmt::format(R"({{at_s = 0.5, do = "cut", target = "host:{}", from = "plant"}},
                            {{at_s = 1, do = "kill", target = "host:all", for_ms = 200}},
                            {{at_s = 3, do = "reform", target = "turbine:0"}})",
                         host),
             {.duration_s = 4});
    const auto& starts = run.evidence.units.at(0).cold_starts;
    ASSERT_EQ(starts.size(), 2) << host;
    EXPECT_TRUE(starts.back().forced);
  }
}

}  // namespace
}  // namespace tidal::lab::sim
