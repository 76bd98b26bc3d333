// A controller that abuses its host, and junk at a port, must cost no other turbine anything. One
// of the three hosts is dead, so that every turbine depends on its replica on the host that is
// abused.
#include <gmock/gmock.h>

#include <csignal>
#include <thread>

#include "core/schedule/plan.hpp"
#include "lab/scenario/network_faults.hpp"
#include "record/record_reader.hpp"
#include "site/keys.hpp"
#include "site/supervisor/supervisor.hpp"
#include "system/harness/launcher.hpp"

namespace tidal::os {
namespace {

using testing::IsEmpty;
using testing::IsSubsetOf;

// Several times as long as a stop can ride through.
constexpr Duration fault_length = 2s;

class AnAbusedHost : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(eventually([&] { return supervisor_.all_commanded_at().has_value(); }));
    ASSERT_TRUE(eventually([&] { return have_all_replicas_joined(); }));
    for (const Instance each : supervisor_.processes()) {
      if (each.host == (babbler_.host + 1) % 3) supervisor_.kill_for(each, 1h);
    }
  }

  [[nodiscard]] bool have_all_replicas_joined() const {
    std::set<NodeId> joined;
    read_records(folder_.path(), [&](const Entry& entry) {
      const auto* event = std::get_if<Event>(&entry.record);
      if (event != nullptr && event->kind == EventKind::reintegrated) joined.insert(entry.node);
    });
    return joined.size() == schedule_.units.size() * replicas_per_unit;
  }

  void babble(Babbling how) { lab_.controls(babbler_).babbling = how; }

  void send_junk_to(Instance victim) {
    lab::GarbageGenerator generator{schedule_, victim.node, Random{1}};
    const UdpSocket socket{{.ip = INADDR_LOOPBACK}};
    const TrueTime start = true_now();
    for (TrueTime burst = start; burst < start + fault_length; sleep_until(burst += 1ms)) {
      for (int sent = 0; sent < 100; ++sent) {
        socket.send(schedule_.address_of(victim), generator.next());
      }
    }
  }

  bool is_restarted_after(Instance process, const std::function<void(pid_t)>& fault) {
    const pid_t first = supervisor_.pid_of(process).value();
    fault(first);
    return eventually([&] { return supervisor_.pid_of(process).value_or(first) != first; });
  }

  // Those whose stop needs a person.
  std::set<TurbineId> stopped_turbines() {
    supervisor_.stop();
    std::set<TurbineId> stopped;
    read_records(folder_.path(), [&](const Entry& entry) {
      const auto* change = std::get_if<LatchChanged>(&entry.record);
      if (change != nullptr && entry.at > supervisor_.all_commanded_at() &&
          change->latch.is_set() && !change->latch.recoverable) {
        stopped.insert(entry.node.unit);
      }
    });
    return stopped;
  }

  const ScratchFolder folder_;
  const LoopbackLease lease_{loopback_config(20, 3, 0, 0)};
  const Schedule schedule_ = plan(lease_.config());
  const Share share_ = Share::entire(lease_.config());
  const LabMemory lab_{share_.instances(schedule_)};
  // It has the highest priority of all.
  const Instance babbler_ = schedule_.planned({0, 0});
  Supervisor supervisor_{{.schedule = schedule_,
                          .share = share_,
                          .keyring = SiteKeys::generate().keyring_for(share_, schedule_),
                          .programs = TIDAL_BINARY_DIR,
                          .data = folder_ / "data",
                          .run = folder_.path(),
                          .restart_dead = true,
                          .lab = &lab_}};
};

TEST_F(AnAbusedHost, ServesTheOthersBesideAReplicaThatFloodsOrScribbles) {
  for (const Babbling how : {Babbling::floods, Babbling::scribbles}) {
    babble(how);
    std::this_thread::sleep_for(fault_length);
  }
  EXPECT_THAT(stopped_turbines(), IsSubsetOf({0}));
}

TEST_F(AnAbusedHost, ServesTheOthersBesideAReplicaThatSpinsUntilThatIsRestarted) {
  EXPECT_TRUE(is_restarted_after(babbler_, [&](pid_t) { babble(Babbling::spins); }));
  EXPECT_THAT(stopped_turbines(), testing::ElementsAre(0));
}

TEST_F(AnAbusedHost, ServesAllThroughAHundredThousandJunkDatagramsASecond) {
  send_junk_to(babbler_);
  send_junk_to({NodeId::turbine(0)});
  EXPECT_THAT(stopped_turbines(), IsEmpty());
}

TEST_F(AnAbusedHost, RestartsAControllerThatHangsAndNoOther) {
  const Instance neighbour = schedule_.planned(schedule_.controllers_on(babbler_.host).back());
  const auto process = supervisor_.pid_of(neighbour);
  EXPECT_TRUE(is_restarted_after(babbler_, [](pid_t pid) { ::kill(pid, SIGSTOP); }));
  EXPECT_EQ(supervisor_.pid_of(neighbour), process);
  EXPECT_THAT(stopped_turbines(), testing::ElementsAre(0));
}

}  // namespace
}  // namespace tidal::os
