#include <gmock/gmock.h>

#include <set>

#include "core/link/whole_rows.hpp"
#include "core/schedule/link_budget.hpp"
#include "link/linked_nodes.hpp"

namespace tidal {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

constexpr TurbineId first = LinkedNodes::first;
constexpr TurbineId units = 50;

template <typename T>
std::vector<TurbineId> units_with(const std::vector<Row>& rows) {
  std::vector<TurbineId> found;
  for (const Row& row : rows) {
    if (std::holds_alternative<T>(row.delivery.message)) found.push_back(row.unit);
  }
  return found;
}

// With the budget that the planner gives it.
struct PlannedLink : LinkedNodes {
  PlannedLink(Instance from, Instance to)
      : LinkedNodes(from, to, units, link_budget({}, units, from.node, to.node)) {}

  void post_samples(const Posting& posting = {}, std::size_t note_bytes = 0) {
    ++cycle;
    for (TurbineId unit = first; unit < first + units; ++unit) {
      SampleFrame sample = sample_of(unit, cycle);
      fill_at_random(sample.poll.note, note_bytes, random);
      sender.post(unit, sample, posting);
    }
  }

  void post_bulk(TurbineId unit, int rows = 1, bool is_urgent = false) {
    for (int row = 0; row < rows; ++row) {
      Backlog backlog;
      fill_at_random(backlog.extract.entries, limits::bulk_bytes, random);
      sender.post(unit, backlog, {.twice = true, .is_urgent = is_urgent});
    }
  }

  [[nodiscard]] LinkBudget budget() const { return sender.peers[0].budget; }

  Random random{1};
  std::uint64_t cycle = 0;
};

class StationsLink : public testing::Test, protected PlannedLink {
 protected:
  StationsLink() : PlannedLink(station, controller(0)) {}

  void send_samples(int cycles) {
    for (int count = 0; count < cycles; ++count) {
      post_samples({.twice = true});
      run_cycle();
    }
  }
};

TEST_F(StationsLink, KeepsToItsBudgetWithAllItsSamplesWhateverElseIsPosted) {
  constexpr std::size_t cycles = 200;
  constexpr std::size_t saved_cycles = 3;  // two, and a frame of debt
  send_samples(5);
  std::size_t bytes = 0;
  std::size_t datagrams = 0;
  for (std::size_t count = 1; count <= cycles; ++count) {
    for (TurbineId unit = first; unit < first + units; ++unit) post_bulk(unit, 3);
    post_samples({.twice = true});
    loses_frames = count % 10 == 0;
    const std::vector<Row> rows = run_cycle();
    if (!loses_frames) {
      ASSERT_THAT(units_with<SampleFrame>(rows), SizeIs(units));
      ASSERT_TRUE(std::holds_alternative<SampleFrame>(rows[units - 1].delivery.message));
    }
    bytes += last_bytes();
    for (const SentFrame& frame : last_frames) datagrams += frame.datagram.twice ? 2 : 1;
    ASSERT_LE(bytes, (count + saved_cycles) * budget().bytes);
    ASSERT_LE(datagrams, (count + saved_cycles) * budget().datagrams);
  }
  EXPECT_GT(bytes, cycles * budget().bytes * 3 / 4);
  EXPECT_GT(sender.links->row_counts().over_budget, 0);
}

TEST_F(StationsLink, SendsNoBacklogAgainWhileTheLastIsOnItsWay) {
  send_samples(5);
  std::size_t backlogs = 0;
  for (int count = 0; count < 3; ++count) {
    post_samples();
    post_bulk(first);
    for (const SentFrame& frame : sender.transmit(now += LinkedNode::cycle))
      backlogs += units_with<Backlog>(receiver.receive(frame.bytes, now)).size();
  }
  EXPECT_EQ(backlogs, 1);
}

TEST_F(StationsLink, SpendsItsUnusedCreditOnlyOnUrgentBacklogsAndOnlyOnce) {
  const auto backlogs_in = [&](int cycles, bool is_urgent) {
    std::size_t backlogs = 0;
    for (int count = 0; count < cycles; ++count) {
      post_samples();
      for (TurbineId unit = first; unit < first + units; ++unit) post_bulk(unit, 1, is_urgent);
      backlogs += units_with<Backlog>(run_cycle()).size();
    }
    return backlogs;
  };
  send_samples(200);
  const std::size_t in_budget = 6 * budget().bytes / limits::datagram_bytes;
  EXPECT_LE(backlogs_in(5, false), in_budget);
  EXPECT_GE(backlogs_in(5, true), 80);
  backlogs_in(20, true);
  EXPECT_LE(backlogs_in(5, true), in_budget);
}

TEST_F(StationsLink, SendsEverySampleAndSomeBacklogEvenIfTheSamplesAloneExceedItsBudget) {
  std::size_t backlogs = 0;
  for (int count = 0; count < 50; ++count) {
    post_bulk(first);
    post_samples({}, 200);
    const std::vector<Row> rows = run_cycle();
    ASSERT_THAT(units_with<SampleFrame>(rows), SizeIs(units));
    if (count >= 10) backlogs += units_with<Backlog>(rows).size();
  }
  EXPECT_EQ(backlogs, 10);
}

TEST(Transfers, FinishOneAfterAnother) {
  constexpr int parts = 20;
  PlannedLink link{LinkedNodes::controller(0), LinkedNodes::controller(1)};
  std::array<int, units> received{};
  std::vector<TurbineId> order;
  while (std::ranges::min(received) < parts && link.now < LocalTime{10s}) {
    for (TurbineId unit = 0; unit < units; ++unit)
      link.post_bulk(first + unit, std::min(parts - received[unit], 3));
    for (const TurbineId unit : units_with<Backlog>(link.run_cycle())) {
      ++received[unit - first];
      order.push_back(unit);
    }
    const auto is_under_way = [](int count) { return count > 0 && count < parts; };
    ASSERT_LE(std::ranges::count_if(received, is_under_way), 4);
  }
  EXPECT_THAT(order, SizeIs(units * parts));
}

TEST(Transfers, ThatNeverFinishStarveNoOther) {
  PlannedLink link{LinkedNodes::controller(0), LinkedNodes::controller(1)};
  std::set<TurbineId> served;
  for (int cycle = 0; cycle < 110; ++cycle) {
    for (const int unit : {0, 1, 20, 49}) link.post_bulk(static_cast<TurbineId>(first + unit), 12);
    for (const TurbineId unit : units_with<Backlog>(link.run_cycle())) served.insert(unit);
  }
  EXPECT_THAT(served, SizeIs(4));
}

TEST(Searches, TakeOneFrameACycleAndTheSameUnitsHaveTheirTurnOnEveryLink) {
  PlannedLink one{LinkedNodes::controller(0), LinkedNodes::controller(1)};
  PlannedLink other{LinkedNodes::controller(2), LinkedNodes::controller(1)};
  const auto search = [](PlannedLink& link) {
    for (TurbineId unit = first; unit < first + units; ++unit) {
      DiskReport report;
      while (!report.earlier_generations.full()) report.earlier_generations.push_back({});
      report.run.turbine = Incarnation{link.random.next()};
      report.latest = report.assigned = Cycle{link.random.next()};
      report.resumption.value = Cycle{link.random.next()};
      link.sender.post(unit, report);
    }
    return units_with<DiskReport>(link.run_cycle());
  };
  for (int cycle = 0; cycle < 7; ++cycle) {
    search(one);
    other.run_cycle();
  }
  std::set<TurbineId> served;
  for (int cycle = 0; cycle < 200; ++cycle) {
    const std::vector<TurbineId> turn = search(one);
    ASSERT_THAT(one.last_frames, SizeIs(1));
    ASSERT_LT(turn.size(), units);
    ASSERT_EQ(turn.front(), search(other).front());
    served.insert(turn.begin(), turn.end());
  }
  EXPECT_THAT(served, SizeIs(units));
}

TEST(Searches, ThatNeedSeveralFramesGetAllTheirRowsThroughInTheirTurn) {
  PlannedLink link{LinkedNodes::controller(0), LinkedNodes::controller(1)};
  const auto largest_state = [&] {
    GroundState state;
    auto& receipts = state.setpoint_state.receipts;
    while (!receipts.full()) receipts.push_back({RequestId{link.random.next()}});
    return state;
  };
  std::set<TurbineId> served;
  std::size_t bytes = 0;
  constexpr std::size_t cycles = 200;
  for (std::size_t cycle = 0; cycle < cycles; ++cycle) {
    for (TurbineId unit = first; unit < first + units; ++unit) {
      for (int report = 0; report < 5; ++report)
        link.sender.post(unit, MemberReport{.state = largest_state()});
      link.sender.post(unit, BaseOffer{.state = largest_state()});
    }
    for (const TurbineId unit : units_with<BaseOffer>(link.run_cycle())) served.insert(unit);
    bytes += link.last_bytes();
  }
  EXPECT_THAT(served, SizeIs(units));
  EXPECT_LE(bytes, (cycles + 4) * link.budget().bytes);
}

TEST(Reports, ThatDoNotFitGoFirstTheNextTime) {
  PlannedLink link{LinkedNodes::controller(0), LinkedNodes::gateway};
  std::array<int, units> received{};
  for (int cycle = 0; cycle < 200; ++cycle) {
    for (TurbineId unit = first; unit < first + units; ++unit) {
      Report report;
      while (!report.recorded.full()) report.recorded.push_back({Cycle{link.random.next()}});
      link.sender.post(unit, report);
    }
    for (const TurbineId unit : units_with<Report>(link.run_cycle())) ++received[unit - first];
  }
  EXPECT_GT(link.sender.links->row_counts().over_budget, 0);
  EXPECT_LE(std::ranges::max(received) - std::ranges::min(received), 1);
}

RecordingPart noisy_part(Random& random) {
  RecordingPart part;
  fill_at_random(part.content, recording_part_bytes, random);
  return part;
}

TEST(LinkToAGateway, SendsRecordingsOnlyInWhatReportsLeave) {
  const auto reports_and_parts = [](int parts_per_cycle) {
    PlannedLink link{LinkedNodes::controller(0), LinkedNodes::gateway};
    std::pair<std::size_t, std::size_t> arrived;
    for (int cycle = 0; cycle < 500; ++cycle) {
      Random noise{static_cast<std::uint64_t>(cycle)};
      for (int part = 0; part < parts_per_cycle; ++part)
        link.sender.post(first, noisy_part(link.random));
      for (TurbineId unit = first; cycle % 10 == 0 && unit < first + units; ++unit) {
        SignalReport report;
        fill_at_random(report.latest.inputs, 120, noise);
        link.sender.post(unit, report);
      }
      const std::vector<Row> rows = link.run_cycle();
      arrived.first += units_with<SignalReport>(rows).size();
      arrived.second += units_with<RecordingPart>(rows).size();
    }
    return arrived;
  };
  const auto [reports, parts] = reports_and_parts(20);
  EXPECT_EQ(reports, 50 * units);
  EXPECT_EQ(reports, reports_and_parts(0).first);
  EXPECT_GT(parts, 100);
}

TEST_F(StationsLink, SendsRecordingsBesideSamplesButNoneWhileReplicasCatchUp) {
  const auto parts_in_100_cycles = [&](int backlogs) {
    std::size_t parts = 0;
    for (int count = 0; count < 100; ++count) {
      for (int part = 0; part < 20; ++part) sender.post(first, noisy_part(random));
      post_bulk(first, backlogs);
      post_samples();
      const std::vector<Row> rows = run_cycle();
      EXPECT_THAT(units_with<SampleFrame>(rows), SizeIs(units));
      parts += units_with<RecordingPart>(rows).size();
    }
    return parts;
  };
  send_samples(5);
  EXPECT_THAT(
      parts_in_100_cycles(0),
      testing::AllOf(testing::Ge(100), testing::Le(100 * budget().bytes / recording_part_bytes)));
  EXPECT_EQ(parts_in_100_cycles(1), 0);
}

// A gateway that heard of no stop could restart none of the turbines.
TEST(Reports, GetThroughThoughAnswersWouldUseUpTheBudget) {
  PlannedLink link{LinkedNodes::controller(0), LinkedNodes::gateway};
  std::set<TurbineId> reported;
  for (int cycle = 0; cycle < 100; ++cycle) {
    for (int order = 0; order < 300; ++order)
      link.sender.post(first, Request{.id = RequestId{link.random.next()}});
    for (TurbineId unit = first; unit < first + units; ++unit) link.sender.post(unit, Report{});
    const std::vector<Row> rows = link.run_cycle();
    if (cycle < 50) continue;
    for (const TurbineId unit : units_with<Report>(rows)) reported.insert(unit);
  }
  EXPECT_THAT(reported, SizeIs(units));
}

TEST(AGatewaysFrames, ToALoneUnitStayShortInABurstOfOrders) {
  LinkedNodes link{LinkedNodes::gateway, LinkedNodes::controller(0), 1};
  for (int order = 0; order < 40; ++order) link.sender.post(first, Request{});
  EXPECT_THAT(link.run_cycle(), SizeIs(40));
  EXPECT_LT(link.last_frames.size(), 40U);
  for (const SentFrame& frame : link.last_frames) EXPECT_LE(frame.bytes.size(), 548U);
}

TEST(AStop, GoesAheadOfOrdersThatUseUpTheBudget) {
  PlannedLink link{LinkedNodes::gateway, LinkedNodes::controller(0)};
  for (int cycle = 0; cycle < 30; ++cycle) {
    for (int order = 0; order < 1000; ++order)
      link.sender.post(first, Request{.id = RequestId{link.random.next()}});
    link.sender.post(first + 1, Request{.change = {.run = false}});
    const std::vector<TurbineId> served = units_with<Request>(link.run_cycle());
    ASSERT_THAT(served, testing::Not(IsEmpty()));
    ASSERT_EQ(served.front(), first + 1);
  }
  EXPECT_GT(link.sender.links->row_counts().over_budget, 0);
}

class StationWithThreeControllers : public testing::Test {
 protected:
  StationWithThreeControllers() {
    for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
      const Instance self = LinkedNodes::controller(index);
      controllers.emplace_back(self, std::vector{peer_of(self, station.self, group)});
      shake_hands(station, controllers.back(), now);
    }
  }

  static std::vector<Peer> peers() {
    std::vector<Peer> all;
    for (ReplicaIndex index = 0; index < replicas_per_unit; ++index)
      all.push_back(peer_of(LinkedNodes::station, LinkedNodes::controller(index), group));
    return all;
  }

  // Returns the rows that each controller got in the last cycle.
  std::array<std::size_t, replicas_per_unit> run(int cycles, const std::set<int>& unheard,
                                                 bool do_they_vote = true) {
    std::array<std::size_t, replicas_per_unit> rows{};
    for (int cycle = 0; cycle < cycles; ++cycle) {
      now += LinkedNode::cycle;
      for (const LinkedNode& each : controllers)
        station.links->post({&each.self, 1}, first, {}, SampleFrame{}, {.twice = true});
      const std::vector<SentFrame> frames = station.transmit(now);
      EXPECT_THAT(frames, SizeIs(replicas_per_unit));
      for (const SentFrame& frame : frames) {
        const ReplicaIndex index = frame.datagram.to.index;
        twice[index] = frame.datagram.twice;
        if (index == cut_off) continue;
        rows[index] = controllers[index].receive(frame.bytes, now).size();
        if (do_they_vote) controllers[index].post(first, Vote{});
        for (const SentFrame& answer : controllers[index].transmit(now)) {
          if (!unheard.contains(index)) station.receive(answer.bytes, now);
        }
      }
    }
    return rows;
  }

  static constexpr Group group{first, 2};
  LocalTime now;
  LinkedNode station{LinkedNodes::station, peers()};
  std::vector<LinkedNode> controllers;
  std::optional<ReplicaIndex> cut_off;
  std::array<bool, replicas_per_unit> twice{};  // of the last cycle's frames
};

TEST_F(StationWithThreeControllers, SendsASilentOneOnlyTheTimeUntilItAnswers) {
  EXPECT_THAT(run(30, {1}), ElementsAre(1, 1, 1));
  EXPECT_THAT(run(30, {1}), ElementsAre(1, 0, 1));
  EXPECT_THAT(run(2, {}, false), ElementsAre(1, 1, 1)) << "a learner votes only after a sample";
}

TEST_F(StationWithThreeControllers, SendsCopiesOnlyToOneThatLosesSingleFrames) {
  for (const auto& [index, cycles] : {std::pair{0, 3}, std::pair{2, 1}}) {
    run(10, {});
    EXPECT_THAT(twice, ElementsAre(false, false, false));
    cut_off = static_cast<ReplicaIndex>(index);
    run(cycles, {});
    cut_off.reset();
  }
  run(2, {});
  EXPECT_THAT(twice, ElementsAre(false, false, true));
}

TEST_F(StationWithThreeControllers, SendsCopiesToTwoThatAreAlone) {
  run(60, {1});
  EXPECT_THAT(twice, ElementsAre(true, false, true));
}

TEST_F(StationWithThreeControllers, KeepsSendingSamplesIfItIsTheOneThatIsDeaf) {
  EXPECT_THAT(run(100, {0, 1}), ElementsAre(1, 1, 1));
  EXPECT_THAT(run(100, {0, 1, 2}), ElementsAre(1, 1, 1));
}

}  // namespace
}  // namespace tidal
