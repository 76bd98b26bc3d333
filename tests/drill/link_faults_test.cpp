// A drill's network faults on real sockets, and the pool of threads that applies them.
#include <gtest/gtest.h>

#include <algorithm>

#include "core/schedule/array_config.hpp"
#include "core/schedule/plan.hpp"
#include "core/wire/header.hpp"
#include "lab/drill/link_faults.hpp"
#include "lab/drill/threads.hpp"
#include "os/clocks.hpp"
#include "os/port.hpp"
#include "site/machines.hpp"

namespace tidal::lab {
namespace {

constexpr NodeId near = NodeId::replica(0, 0);
constexpr NodeId far = NodeId::turbine(0);
constexpr NodeId bystander = NodeId::replica(0, 1);

class LinkFaultsTest : public testing::Test {
 protected:
  void impair(Impairment impairment, bool one_way = false) {
    LinkTable links;
    links.add({.target = {schedule_.planned(near)},
               .others = {{far}},
               .one_way = one_way,
               .impairment = impairment});
    link_faults_.set_links(links, pool_);
  }

  os::LinkRoute route(NodeId from, NodeId to) const {
    return lab_.route(schedule_.planned(from), schedule_.planned(to));
  }

  void send() { near_.send(near, frame_); }

  // When each of the next `count` copies of the frame arrived; fewer if they never do.
  std::vector<TrueTime> arrivals(std::size_t count) {
    std::vector<TrueTime> times;
    for (const TrueTime end = os::true_now() + 10s; times.size() < count && os::true_now() < end;) {
      far_.await(std::min(end, delayed_.next_due()));
      for (const os::ReceivedDatagram& arrival : delayed_.receive(far_, inbox_)) {
        if (std::ranges::equal(arrival.bytes, frame_.bytes)) times.push_back(arrival.at);
      }
    }
    return times;
  }

  LoopbackLease lease_{loopback_config(1, 3)};
  Schedule schedule_ = plan(lease_.config());
  os::LabMemory lab_{all_instances(schedule_)};
  LinkFaults link_faults_{{&schedule_, 1}, lab_, {}, Random{1}};
  os::Port near_{os::PortAddress::of(schedule_.planned(near), schedule_), 1, &lab_};
  os::UdpSocket far_{schedule_.address_of(far)};
  os::DelayQueue delayed_{4096};
  WorkerPool pool_{{}};
  os::Inbox inbox_;
  Encoded<Header> header_{{.from = near, .to = far}};
  Datagram frame_{far, schedule_.address_of(far), header_.bytes()};
};

TEST_F(LinkFaultsTest, ACutIsMadeAtTheSenderAndLeavesOtherLinksAlone) {
  impair(Impairment::cut(), true);
  EXPECT_TRUE(lab_.impairment(route(near, far).impairment).is_cut());
  EXPECT_EQ(route(far, near), os::LinkRoute{});
  EXPECT_EQ(route(near, bystander), os::LinkRoute{});

  link_faults_.set_links({}, pool_);
  EXPECT_EQ(route(near, far), os::LinkRoute{});
}

TEST_F(LinkFaultsTest, ADegradedLinkDelaysAndDuplicates) {
  impair({.delay = 30ms, .duplicate_percent = 100});
  const TrueTime sent = os::true_now();
  send();
  const auto times = arrivals(2);
  ASSERT_EQ(times.size(), 2U);
  EXPECT_GE(times.front() - sent, 29ms);
}

// Loopback stamps a datagram while it is being sent, so no margin is left for a hop or a queue.
TEST_F(LinkFaultsTest, ADelayIsExactAndIsThatOfTheMomentOfSending) {
  impair({.delay = 30ms});
  os::sleep_until(os::true_now() + 100ms);  // the kernel turns stamping on in the background
  const TrueTime before = os::true_now();
  send();
  const TrueTime after = os::true_now();
  link_faults_.set_links({}, pool_);
  const auto times = arrivals(1);
  ASSERT_EQ(times.size(), 1U);
  EXPECT_GE(os::true_now(), times[0]);
  EXPECT_GE(times[0], before + 30ms - 10us);
  EXPECT_LE(times[0], after + 30ms + 10us);
}

TEST_F(LinkFaultsTest, ALinkWithTargetsAtBothEndsLosesItsShareOnce) {
  LinkTable links;
  const Instances all = all_instances(schedule_);
  links.add({.target = all, .others = all, .impairment = {.loss_percent = 20}});
  link_faults_.set_links(links, pool_);
  std::size_t arrived = 0;
  for (int sent = 0; sent < 5000; ++sent) {
    send();
    arrived += delayed_.receive(far_, inbox_).size();
  }
  EXPECT_NEAR(static_cast<double>(arrived), 4000, 100);
}

TEST_F(LinkFaultsTest, GarbageReplaysWhatItsVictimWasSent) {
  link_faults_.set_garbage({far}, {2000, 0});
  send();
  EXPECT_GE(arrivals(3).size(), 3U);

  link_faults_.set_garbage({far}, {});
  EXPECT_EQ(route(near, far), os::LinkRoute{});
}

TEST(WorkerPool, HasDoneEachNodeOnceWhenItReturns) {
  WorkerPool pool{os::allowed_cores()};
  Instances nodes;
  for (TurbineId turbine = 0; turbine < 100; ++turbine) nodes.push_back({NodeId::turbine(turbine)});
  std::vector<int> visits(nodes.size());
  for (int round = 1; round <= 200; ++round) {
    pool.for_each(nodes, [&](Instance each) { ++visits[each.node.unit]; });
    ASSERT_EQ(visits, std::vector(nodes.size(), round));
  }
}

}  // namespace

}  // namespace tidal::lab
