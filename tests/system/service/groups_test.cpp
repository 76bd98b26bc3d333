// A bug in one unit's replica must cost the other units of its group no more than a restart.
#include <gmock/gmock.h>

#include <csignal>
#include <thread>

#include "core/schedule/plan.hpp"
#include "record/record_reader.hpp"
#include "site/keys.hpp"
#include "site/supervisor/supervisor.hpp"
#include "system/harness/launcher.hpp"

namespace tidal::os {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

ArrayConfig two_groups_of_four() {
  ArrayConfig config = loopback_config(8, 3, 0, 0);
  config.turbines_per_station = config.turbines_per_controller = 4;
  return config;
}

class AGroupWithABug : public testing::Test {
 protected:
  static constexpr TurbineId faulty = 6;

  void SetUp() override {
    ASSERT_TRUE(eventually([&] { return supervisor_.all_commanded_at().has_value(); }));
    for (ReplicaIndex seat = 0; seat < replicas_per_unit; ++seat) {
      ASSERT_TRUE(eventually([&] { return units_with(EventKind::reintegrated, seat).size() == 8; }));
    }
    since_ = true_now();
  }

  [[nodiscard]] Instance controller(ReplicaIndex seat) const {
    return schedule_.planned({4, seat});
  }

  void plant(UnitBug bug, ReplicaIndex seat) {
    lab_.controls(controller(seat)).unit_with_bug = faulty;
    lab_.controls(controller(seat)).bug = bug;
  }

  [[nodiscard]] std::set<TurbineId> units_with(EventKind kind, ReplicaIndex seat) const {
    std::set<TurbineId> units;
    read_records(folder_.path(), [&](const Entry& entry) {
      const auto* event = std::get_if<Event>(&entry.record);
      if (event != nullptr && event->kind == kind && entry.node.index == seat && entry.at > since_)
        units.insert(entry.node.unit);
    });
    return units;
  }

  // Those whose stop needs a person.
  std::set<TurbineId> stopped_turbines() {
    supervisor_.stop();
    std::set<TurbineId> stopped;
    read_records(folder_.path(), [&](const Entry& entry) {
      const auto* change = std::get_if<LatchChanged>(&entry.record);
      if (change != nullptr && entry.at > since_ && change->latch.is_set() &&
          !change->latch.recoverable) {
        stopped.insert(entry.node.unit);
      }
    });
    return stopped;
  }

  void expect_return_without_the_faulty_unit() {
    ASSERT_TRUE(eventually([&] { return units_with(EventKind::reintegrated, 1).size() >= 3; }));
    const auto second = supervisor_.pid_of(controller(1));
    std::this_thread::sleep_for(500ms);
    EXPECT_EQ(supervisor_.pid_of(controller(1)), second);
    EXPECT_THAT(units_with(EventKind::started, 1), ElementsAre(4, 5, 7));
    EXPECT_THAT(stopped_turbines(), IsEmpty());
  }

  const ScratchFolder folder_;
  const LoopbackLease lease_{two_groups_of_four()};
  const Schedule schedule_ = plan(lease_.config());
  const Share share_ = Share::entire(lease_.config());
  const LabMemory lab_{share_.instances(schedule_)};
  TrueTime since_;
  Supervisor supervisor_{{.schedule = schedule_,
                          .share = share_,
                          .keyring = SiteKeys::generate().keyring_for(share_, schedule_),
                          .programs = TIDAL_BINARY_DIR,
                          .data = folder_ / "data",
                          .run = folder_.path(),
                          .restart_dead = true,
                          .lab = &lab_}};
};

TEST_F(AGroupWithABug, StopsOnlyTheUnitThatBreaksAnInvariantOnEveryHost) {
  const auto first = supervisor_.pid_of(controller(1));
  for (ReplicaIndex seat = 0; seat < replicas_per_unit; ++seat) {
    plant(UnitBug::breaks_invariant, seat);
  }
  std::this_thread::sleep_for(1500ms);
  EXPECT_EQ(supervisor_.pid_of(controller(1)), first);
  EXPECT_THAT(units_with(EventKind::corrupt, 1), ElementsAre(faulty));
  EXPECT_THAT(stopped_turbines(), ElementsAre(faulty));
}

TEST_F(AGroupWithABug, ComesBackWithoutTheUnitThatCrashedIt) {
  plant(UnitBug::crashes, 1);
  expect_return_without_the_faulty_unit();
}

TEST_F(AGroupWithABug, ComesBackWithoutTheUnitThatHungIt) {
  plant(UnitBug::hangs, 1);
  expect_return_without_the_faulty_unit();
}

TEST_F(AGroupWithABug, BlamesNoUnitIfItIsKilledInTheMiddleOfOne) {
  plant(UnitBug::hangs, 1);
  std::this_thread::sleep_for(200ms);
  supervisor_.signal(controller(1), SIGSTOP);
  std::this_thread::sleep_for(50ms);
  plant(UnitBug::none, 1);
  supervisor_.signal(controller(1), SIGKILL);
  EXPECT_TRUE(eventually([&] { return units_with(EventKind::reintegrated, 1).size() == 4; }));
}

}  // namespace
}  // namespace tidal::os
