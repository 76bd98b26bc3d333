// One unit whose replicas run two builds. Its gateway asks for a format without first looking at
// the builds, so these tests show what the unit enforces by itself.
#include <gmock/gmock.h>

#include <set>

#include "gateway/link/gateway.hpp"
#include "os/law_guard.hpp"
#include "rig/rig.hpp"

namespace tidal::gateway {
namespace {

using testing::ElementsAre;

constexpr Formats older = older_build;
constexpr Formats newer{};

class AMixedUnit : public testing::Test {
 protected:
  [[nodiscard]] LocalTime now() const { return LocalTime{rig.now().time_since_epoch()}; }
  [[nodiscard]] TurbineView view() const { return gateway.view().turbine(Rig::unit, now()); }
  [[nodiscard]] Format format() const { return view().configuration.format; }

  void run(Duration span) {
    within_unit.clear();
    to_gateway.clear();
    for (; span > 0ms; span -= 10ms) {
      rig.run(10ms, [&](const Rig::Frame& frame) {
        Header header;
        Decoder{frame.bytes}.get(header);
        if (frame.to == NodeId::gateway(0)) {
          to_gateway.insert(header.format);
          gateway.receive(frame.bytes, now());
        } else if (frame.from.is_replica() && frame.to.is_replica() && frame.to.unit == Rig::unit) {
          within_unit.insert(header.format);
        }
        return true;
      });
      gateway.advance(now());
      while (const auto datagram = gateway.transmit(now())) {
        rig.deliver(datagram->to.index, datagram->bytes);
      }
    }
  }

  void restart_all(bool keep_disks, const std::array<Formats, replicas_per_unit>& builds) {
    for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
      rig.restart(index, keep_disks, {}, builds.at(index));
    }
    run(6s);
  }

  void restart(ReplicaIndex index, bool keeps_disk, Formats build) {
    rig.restart(index, keeps_disk, {}, build);
    run(2s);
  }

  bool reaches(Format wanted) {
    gateway.reconfigurer().begin({{.turbine = Rig::unit, .format = wanted}}, now());
    run(4s);
    return gateway.reconfigurer().take_finished().at(0).failures.empty();
  }

  Rig rig;
  Gateway gateway{gateway_node_config_of(0, Rig::schedule(), Rig::site_key, os::installed_laws()),
                  Incarnation{77}};
  std::set<Format> within_unit;  // of the frames in the last run
  std::set<Format> to_gateway;
};

TEST_F(AMixedUnit, FirstColdStartsInTheNewestFormatThatAllThreeSpeak) {
  restart_all(false, {newer, newer, newer});
  EXPECT_EQ(format(), newest_format);
  rig = Rig{};
  gateway = Gateway{gateway_node_config_of(0, Rig::schedule(), Rig::site_key, os::installed_laws()),
                    Incarnation{78}};
  restart_all(false, {newer, newer, older});
  EXPECT_EQ(format(), oldest_format);
  EXPECT_EQ(view().reintegrated_replicas, 3);
}

TEST_F(AMixedUnit, IsRaisedOnlyOnceItsLastReplicaSpeaksTheFormat) {
  restart_all(false, {newer, newer, older});
  EXPECT_FALSE(reaches(newest_format));
  EXPECT_EQ(format(), oldest_format);

  restart(2, true, newer);
  run(1s);
  EXPECT_THAT(within_unit, ElementsAre(oldest_format));
  EXPECT_THAT(to_gateway, ElementsAre(newest_format));

  const std::uint32_t missed = view().sample.feedback.missed_cycles;
  EXPECT_TRUE(reaches(newest_format));
  run(1s);
  EXPECT_THAT(within_unit, ElementsAre(newest_format));
  EXPECT_EQ(view().sample.feedback.missed_cycles, missed);
}

TEST_F(AMixedUnit, IsNeverLowered) {
  restart_all(false, {newer, newer, newer});
  EXPECT_FALSE(reaches(oldest_format));
  EXPECT_EQ(format(), newest_format);
}

TEST_F(AMixedUnit, KeepsItsFormatThroughAColdStart) {
  restart_all(false, {older, older, older});
  restart_all(true, {newer, newer, newer});
  EXPECT_EQ(format(), oldest_format);
  ASSERT_TRUE(reaches(newest_format));
  restart_all(true, {newer, newer, newer});
  EXPECT_EQ(format(), newest_format);
  EXPECT_EQ(view().reintegrated_replicas, 3);
}

TEST_F(AMixedUnit, KeepsOutABuildThatIsTooOldAndSaysWhy) {
  restart_all(false, {newer, newer, newer});
  restart(1, false, older);
  EXPECT_THAT(view().reintegrated, ElementsAre(true, false, true));
  EXPECT_EQ(view().condition, Condition::commanded);
  EXPECT_TRUE(gateway.view().is_refused_for_its_format(Rig::unit, 1, now()));
  EXPECT_FALSE(gateway.view().is_refused_for_its_format(Rig::unit, 0, now()));
  restart(1, false, newer);
  EXPECT_EQ(view().reintegrated_replicas, 3);
}

TEST_F(AMixedUnit, CountsABuildThatIsTooOldAsMissingAtAColdStart) {
  restart_all(false, {newer, newer, newer});
  rig.restart(0, true);
  rig.restart(1, true);
  restart(2, false, older);
  ASSERT_EQ(view().blocked_by, ColdStartBlock::replica_missing);
  ASSERT_TRUE(gateway.force_cold_start(Rig::unit, view().best_available.version, now()));
  run(2s);
  EXPECT_THAT(view().reintegrated, ElementsAre(true, true, false));
  EXPECT_EQ(format(), newest_format);
}

}  // namespace
}  // namespace tidal::gateway
