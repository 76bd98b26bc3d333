// Units that share their nodes. Whatever befalls one of them, the others miss no cycle.
#include <gmock/gmock.h>

#include <set>

#include "core/link/array_links.hpp"
#include "core/schedule/plan.hpp"
#include "core/unit/note.hpp"
#include "rig/rig.hpp"

namespace tidal {
namespace {

using testing::Each;
using testing::Field;

constexpr TurbineId units = 3;
constexpr TurbineId victim = 1;
constexpr std::array<TurbineId, 2> others{0, 2};
constexpr HostId spare = 3;
constexpr NodeId gateway_id = NodeId::gateway(0);

const Schedule& one_group() {
  static const Schedule planned = [] {
    ArrayConfig config = with_loopback_spares(loopback_config(units, 3), 1);
    config.turbines_per_station = config.turbines_per_controller = units;
    return plan(config);
  }();
  return planned;
}

// A group, a gateway's links to it, and the last that each unit has sent. No unit's cycles may go
// back.
struct WatchedGroup {
  void run(Duration span, const Rig::Network& network = Rig::delivers) {
    for (; span > 0ms; span -= 1ms) {
      rig.run(1ms, [&](Rig::Frame& frame) {
        watch(frame);
        return network(frame);
      });
      while (const auto frame = gateway.transmit(now())) {
        const bool is_planned = frame->host == one_group().planned(frame->to).host;
        rig.deliver(is_planned ? frame->to.index : Rig::candidate, frame->bytes);
      }
    }
  }

  void watch(const Rig::Frame& frame) {
    if (frame.to == gateway_id) gateway.open(frame.bytes, now());
    while (const Delivery* read = gateway.next()) {
      if (const auto* answer = std::get_if<Answer>(&read->message))
        answers.emplace_back(read->from, *answer);
    }
    const std::optional<PlainRow> row = frame.row();
    if (const auto* sampled = row ? std::get_if<SampleFrame>(&row->message) : nullptr) {
      EXPECT_GE(sampled->sample.cycle, cycle(row->unit)) << "the time of unit " << row->unit;
      samples.at(row->unit) = *sampled;
    }
  }

  void tell(TurbineId unit, const Message& message) {
    for (ReplicaIndex index = 0; index < replicas_per_unit; ++index)
      gateway.post({unit, index}, message);
  }

  void order(TurbineId unit, std::int32_t power_limit_w) {
    tell(unit, Request{RequestId{++orders}, cycle(unit) + 50, {.power_limit_w = power_limit_w}});
  }

  [[nodiscard]] LocalTime now() const { return LocalTime{rig.now().time_since_epoch()}; }
  [[nodiscard]] Cycle cycle(TurbineId unit) const { return samples.at(unit).sample.cycle; }

  Rig rig{{}, 0, Rig::shipped_laws(), one_group()};
  ArrayLinks gateway{gateway_id, Incarnation{1}, one_group().timing_fingerprint, 10ms,
                     peers_of(gateway_id, one_group(), Rig::site_key)};
  std::array<SampleFrame, units> samples;
  std::vector<std::pair<NodeId, Answer>> answers;
  std::uint64_t orders = 0;
};

const WatchedGroup& running_group() {
  static const WatchedGroup running = [] {
    WatchedGroup group;
    group.run(6s);
    return group;
  }();
  return running;
}

class AGroup : public testing::Test, protected WatchedGroup {
 protected:
  AGroup() : WatchedGroup(running_group()) {}

  WatchedGroup& group() { return *this; }
  void start_again() { group() = running_group(); }

  void run_until_saving(ReplicaIndex index) {
    for (int ms = 0; ms < 200 && !rig.is_saving(index); ++ms) run(1ms);
    ASSERT_TRUE(rig.is_saving(index));
  }

  Incarnation incarnation(ReplicaIndex index, TurbineId unit) {
    return rig.controller(index).replica(unit)->incarnation();
  }

  std::int32_t limit_on_disk(ReplicaIndex index, TurbineId unit) {
    return rig.disk(index, unit).value().setpoint_state.in_force.setpoints.power_limit_w;
  }

  // Returns false if the bit was the node's own.
  bool flips_a_bit_of_the_victim(ReplicaIndex index, std::size_t bit) {
    Controller& controller = rig.controller(index);
    // NOLINTNEXTLINE(cppcoreguidelines-pro-type-const-cast): its memory is only read
    const Regions memory = const_cast<Replica*>(controller.replica(victim))->regions();
    const Hash before = memory_checksum(memory);
    controller.flip_state_bit(victim, bit, true);
    return memory_checksum(memory) != before;
  }

  void flip_a_bit_of_the_victim(ReplicaIndex index) {
    for (std::size_t bit = 0; !flips_a_bit_of_the_victim(index, bit); ++bit) {
      rig.controller(index).flip_state_bit(victim, bit, true);
    }
  }

  void expect_three_votes(TurbineId unit) const {
    EXPECT_THAT(samples.at(unit).poll.turnout, Each(Field(&Turnout::conduct, Conduct::matched)))
        << unit;
  }

  // It has been commanded in every cycle since the test began, and its time has run on evenly.
  void expect_undisturbed(TurbineId unit) const {
    const WatchedGroup& before = running_group();
    EXPECT_EQ(samples.at(unit).sample.feedback.missed_cycles, 0) << unit;
    EXPECT_EQ(samples.at(unit).run, before.samples.at(unit).run) << unit;
    EXPECT_LE(std::abs(cycle(unit) - before.cycle(unit) - (now() - before.now()) / 10ms), 1)
        << unit;
    expect_three_votes(unit);
  }
};

TEST_F(AGroup, GivesEachUnitItsOwnOrdersAndSavesThemWithOneSync) {
  rig.slow_disk(0, 30ms);
  for (TurbineId unit = 0; unit < units; ++unit) order(unit, 100'000 + unit);
  run_until_saving(0);
  run(45ms);
  for (TurbineId unit = 0; unit < units; ++unit) {
    EXPECT_EQ(limit_on_disk(0, unit), 100'000 + unit);
    expect_undisturbed(unit);
  }
}

TEST_F(AGroup, AnswersForNoUnitOfASaveThatIsStillUnderWayOrHasFailed) {
  rig.slow_disk(0, 50ms);
  rig.break_disk(0);
  const Request request{RequestId{1}, cycle(0) + 50, {.power_limit_w = 100'000}};
  for (int repeat = 0; repeat < 8; ++repeat) {
    for (TurbineId unit = 0; unit < units; ++unit) tell(unit, request);
    run(50ms);
  }
  std::set<NodeId> answered;
  for (const auto& [from, answer] : answers) {
    if (answer.outcome == Outcome::on_disk) answered.insert(from);
  }
  EXPECT_EQ(answered.size(), 2U * units);
  EXPECT_THAT(answered, Each(Field(&NodeId::index, testing::Ne(0))));
}

TEST_F(AGroup, SavesAnOrderThatComesDuringAnotherUnitsSaveOnlyAfterThat) {
  rig.slow_disk(0, 100ms);
  order(0, 100'000);
  run_until_saving(0);
  order(victim, 200'000);
  for (int ms = 0; ms < 400; ++ms) {
    run(1ms);
    for (const auto& [from, answer] : answers) {
      if (from == NodeId{victim, 0}) {
        ASSERT_EQ(limit_on_disk(0, victim), 200'000);
      }
    }
  }
  EXPECT_EQ(limit_on_disk(0, 0), 100'000);
  EXPECT_EQ(limit_on_disk(0, victim), 200'000);
}

// ---- Flipped bits ----

TEST_F(AGroup, BuildsOnlyTheReplicaAnewInWhichABitHasFlipped) {
  int flips = 0;
  for (std::size_t bit = 0; bit < 60 && !HasFailure(); ++bit) {
    SCOPED_TRACE(bit);
    start_again();
    const auto index = static_cast<ReplicaIndex>(bit % replicas_per_unit);
    const std::array before{incarnation(index, 0), incarnation(index, 1), incarnation(index, 2)};
    rig.keep_logs();
    if (!flips_a_bit_of_the_victim(index, bit * 7919)) continue;
    ++flips;
    run(300ms);
    for (TurbineId unit = 0; unit < units; ++unit) {
      EXPECT_EQ(incarnation(index, unit) != before.at(unit), unit == victim);
      EXPECT_EQ(std::ranges::count(rig.logged<Event>(unit), EventKind::corrupt, &Event::kind),
                unit == victim ? 1 : 0);
      expect_undisturbed(unit);
    }
  }
  EXPECT_GT(flips, 30);
}

// The new replica hears nobody, so all that it knows is from its controller.
TEST_F(AGroup, BuildsAReplicaAnewWithAllThatItsDiskHasOrIsAboutToHave) {
  for (const bool is_during_save : {false, true}) {
    start_again();
    rig.slow_disk(1, 50ms);
    order(victim, 123'000);
    run_until_saving(1);
    if (!is_during_save) run(200ms);
    ASSERT_EQ(limit_on_disk(1, victim) != 123'000, is_during_save);
    flip_a_bit_of_the_victim(1);
    int reports = 0;
    run(1s, [&](const Rig::Frame& frame) {
      if (!frame.is_of(victim)) return true;
      const std::optional<Report> report = frame.as<Report>();
      if (report && frame.from.index == 1) {
        EXPECT_EQ(report->newest.setpoints.power_limit_w, 123'000) << is_during_save;
        ++reports;
      }
      return frame.to.index != 1;
    });
    EXPECT_GT(reports, 0);
    EXPECT_EQ(limit_on_disk(1, victim), 123'000) << is_during_save;
  }
}

TEST_F(AGroup, NeverGivesAReplicaAnIncarnationThatItHasHad) {
  std::set seen{incarnation(2, victim)};
  for (int flip = 0; flip < 4; ++flip) {
    flip_a_bit_of_the_victim(2);
    run(300ms);
    EXPECT_TRUE(seen.insert(incarnation(2, victim)).second);
    EXPECT_EQ(samples[victim].poll.turnout[2].incarnation, incarnation(2, victim));
    expect_undisturbed(victim);
  }
}

TEST_F(AGroup, LetsNoVoteOfAnEarlierLifeIntoTheLog) {
  const Incarnation earlier = incarnation(2, victim);
  const auto is_its_vote = [](const Rig::Frame& frame) {
    return frame.is_of(victim) && frame.from.index == 2 && frame.as<Vote>();
  };
  Packet withheld;
  run(10ms, [&](const Rig::Frame& frame) {
    if (is_its_vote(frame)) withheld = frame.bytes;
    return !is_its_vote(frame);
  });
  flip_a_bit_of_the_victim(2);
  run(50ms);
  const std::uint64_t delivered = rig.traffic(turbine_node_index).delivered;
  rig.deliver(turbine_node_index, withheld);
  ASSERT_GT(rig.traffic(turbine_node_index).delivered, delivered) << "its frame is fresh";
  run(50ms, [&](const Rig::Frame& frame) {
    EXPECT_NE(samples[victim].poll.turnout[2].incarnation, earlier);
    return !is_its_vote(frame);
  });
}

// ---- Leaps ----

// The victim's replicas restart in turn, while its rows are lost, from disks that are hours ahead.
class AGroupAfterALeap : public AGroup {
 protected:
  static bool loses_the_victim(const Rig::Frame& frame) { return !frame.is_of(victim); }

  void SetUp() override {
    for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
      rig.disk(index, victim).value().setpoint_state.newest_start = ahead;
      rig.restart(index, true);
      run(1s, loses_the_victim);
    }
    run(3s);
    ASSERT_GE(cycle(victim), ahead);
  }

  const Cycle ahead = cycle(victim) + 5h / 10ms;
};

TEST_F(AGroupAfterALeap, HasMovedNoOtherUnit) {
  expect_three_votes(victim);
  for (const TurbineId unit : others) expect_undisturbed(unit);
}

TEST_F(AGroupAfterALeap, KeepsEachUnitsTimeThroughARestartOfTheStation) {
  const WatchedGroup leapt = group();
  for (const bool keeps_disk : {true, false}) {
    group() = leapt;
    rig.restart(turbine_node_index, keeps_disk);
    run(4s);
    for (TurbineId unit = 0; unit < units; ++unit) {
      EXPECT_LE(std::abs(cycle(unit) - leapt.cycle(unit) - 400), 1) << unit << ' ' << keeps_disk;
      expect_three_votes(unit);
    }
  }
}

TEST_F(AGroupAfterALeap, GoesByTheTurbinesDiskIfEveryReplicaHasLostTheLead) {
  const WatchedGroup leapt = group();
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    rig.disk(index, victim).reset();
    rig.restart(index, true);
    run(1s, loses_the_victim);
  }
  rig.restart(turbine_node_index, true);
  run(4s);
  for (TurbineId unit = 0; unit < units; ++unit) {
    EXPECT_LE(std::abs(cycle(unit) - leapt.cycle(unit) - 700), 1) << unit;
  }
}

TEST_F(AGroupAfterALeap, GoesByTheReplicasDisksIfTheTurbineHasLostTheLead) {
  for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
    rig.restart(index, true);
    run(1s, loses_the_victim);
  }
  const Cycle last = cycle(victim);
  rig.restart(turbine_node_index, false);
  Cycle earliest{UINT64_MAX};
  run(4s, [&](const Rig::Frame& frame) {
    const auto sampled = frame.as<SampleFrame>();
    if (sampled && frame.is_of(victim)) earliest = std::min(earliest, sampled->sample.cycle);
    return true;
  });
  EXPECT_GT(earliest, last);
  expect_three_votes(victim);
}

TEST_F(AGroupAfterALeap, TellsARestartedReplicaOfTheLead) {
  const std::uint32_t missed = samples[victim].sample.feedback.missed_cycles;
  rig.restart(0, false);
  run(1s);
  expect_three_votes(victim);
  EXPECT_EQ(samples[victim].sample.feedback.missed_cycles, missed);
  for (const TurbineId unit : others) expect_undisturbed(unit);
}

TEST_F(AGroupAfterALeap, CountsNoReplicaAsSynchronizedThatHasYetToHearOfTheLead) {
  const auto state_of = [&](TurbineId unit) { return rig.stamp_of(0, unit).state; };
  rig.restart(0, true);
  run(1s, [](const Rig::Frame& frame) { return frame.to.index != 0 || !frame.is_of(victim); });
  EXPECT_EQ(state_of(victim), ClockState::unsynchronized);
  for (const TurbineId unit : others) EXPECT_EQ(state_of(unit), ClockState::synchronized);
  run(50ms);
  EXPECT_EQ(state_of(victim), ClockState::synchronized);
  EXPECT_LT(abs(rig.stamp_of(0, victim).time - rig.stamp_of(1, victim).time), 1ms);
}

TEST_F(AGroupAfterALeap, UsesNoCycleTwiceAfterAPowerCut) {
  for (const bool keeps_disk : {true, false}) {
    for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) rig.restart(index, true);
    rig.restart(turbine_node_index, keeps_disk);
    const Cycle last = cycle(victim);
    run(8s);
    EXPECT_GT(cycle(victim), last);
    for (TurbineId unit = 0; unit < units; ++unit) expect_three_votes(unit);
  }
}

// ---- Note keys ----

TEST(TheUnitsOfAGroup, DrawDifferentNoteKeysThoughTheyStartInOneCycle) {
  WatchedGroup group;
  std::map<Hash, TurbineId> owners;
  std::set<Cycle> cycles;
  group.run(6s, [&](const Rig::Frame& frame) {
    if (const auto offer = frame.as<BaseOffer>()) {
      const TurbineId unit = frame.row().value().unit;
      EXPECT_EQ(owners.emplace(offer->state.note_key, unit).first->second, unit);
      cycles.insert(offer->state.cycle);
    }
    return true;
  });
  EXPECT_EQ(owners.size(), units);
  EXPECT_EQ(cycles.size(), 1U);
}

TEST(TheUnitsOfAGroup, CannotUnwrapEachOthersNoteKeys) {
  const NoteKey key{1, 2, 3};
  const Tag wrapped = Rig::wrapped(key, {victim, 0}, {victim, 1}, one_group());
  for (TurbineId unit = 0; unit < units; ++unit) {
    EXPECT_EQ(Rig::unwrapped(wrapped, id_of(key), {unit, 0}, {unit, 1}, one_group()).has_value(),
              unit == victim);
  }
}

// ---- Moves ----

// The victim's replica 1 has moved to the spare, so two controllers hold that seat.
class AGroupAfterAMove : public AGroup {
 protected:
  void SetUp() override {
    rig.start_candidate({{Rig::unit, 1}, spare});
    run(2s);
    Configuration wanted = rig.disk(0, victim).value().setpoint_state.configuration;
    wanted.assignment.hosts[1] = spare;
    for (int repeat = 0; repeat < 30; ++repeat) {
      tell(victim, Reconfiguration{wanted});
      run(100ms);
    }
    ASSERT_EQ(gateway.assignment(victim).hosts[1], spare);
  }
};

TEST_F(AGroupAfterAMove, HasMovedNoOtherUnit) {
  for (TurbineId unit = 0; unit < units; ++unit) {
    const ReplicaIndex holder = unit == victim ? Rig::candidate : 1;
    EXPECT_EQ(samples.at(unit).poll.turnout[1].incarnation, incarnation(holder, unit));
    EXPECT_EQ(rig.controller(1).replica(unit)->is_assigned(), unit != victim);
    EXPECT_EQ(rig.controller(Rig::candidate).replica(unit)->is_assigned(), unit == victim);
    EXPECT_EQ(gateway.assignment(unit).hosts[1] == spare, unit == victim);
    expect_undisturbed(unit);
  }
}

TEST_F(AGroupAfterAMove, SavesEachOrderOnTheHostThatHasItsUnitsSeat) {
  for (TurbineId unit = 0; unit < units; ++unit) order(unit, 100'000);
  run(200ms);
  EXPECT_EQ(limit_on_disk(Rig::candidate, victim), 100'000);
  EXPECT_NE(limit_on_disk(1, victim), 100'000);
  EXPECT_THAT(answers, testing::Contains(testing::Key(NodeId{victim, 1})));
  for (const TurbineId unit : others) EXPECT_EQ(limit_on_disk(1, unit), 100'000);
}

TEST_F(AGroupAfterAMove, MissesNoCycleWhenAnyOneHostDies) {
  const WatchedGroup moved = group();
  for (const int dead : {0, 1, 2, int{Rig::candidate}}) {
    group() = moved;
    rig.stall(static_cast<ReplicaIndex>(dead), 1h);
    run(1s);
    for (const SampleFrame& sampled : samples) {
      EXPECT_EQ(sampled.sample.feedback.missed_cycles, 0) << dead;
    }
  }
}

// Makes each unit's turn take as long as a test says, and breaks an invariant in one use of a unit.
class ScriptedWatch final : public UnitWatch {
 public:
  explicit ScriptedWatch(const Rig& rig) : rig_(rig) {}

  void note_running(std::optional<TurbineId> unit) override {
    if (!unit) return;
    last_ = *unit;
    if (unit == victim && breaks_after_uses) ensure((*breaks_after_uses)-- > 0, "a planted bug");
  }

  LocalTime now() override {
    if (std::exchange(wake_, rig_.now()) != rig_.now()) {
      wakes.emplace_back();
      spent_ = {};
    }
    if (const auto unit = std::exchange(last_, std::nullopt)) {
      wakes.back().push_back(*unit);
      spent_ += turn.at(*unit);
    }
    return rig_.clock_of(0) + spent_;
  }

  std::array<Duration, units> turn{};
  std::optional<int> breaks_after_uses;       // and in every use from then on
  std::vector<std::vector<TurbineId>> wakes;  // the units that each has served, in order

 private:
  const Rig& rig_;
  TrueTime wake_;
  Duration spent_{};
  std::optional<TurbineId> last_;
};

class AWatchedController : public AGroup {
 protected:
  AWatchedController() {
    rig.watch(0, timed);
    rig.restart(0, true);
    run(2s);
  }

  [[nodiscard]] auto last_wakes(int count) const {
    return std::vector(timed.wakes.end() - count, timed.wakes.end());
  }

  using Units = std::vector<TurbineId>;
  ScriptedWatch timed{rig};
};

TEST_F(AWatchedController, RebuildsOnlyTheReplicaThatBreaksAnInvariantInWhicheverUse) {
  for (int uses = 0; uses < 12; ++uses) {
    const std::array before{incarnation(0, 0), incarnation(0, victim), incarnation(0, 2)};
    order(victim, 100'000 + uses);
    for (timed.breaks_after_uses = uses; timed.breaks_after_uses >= 0;) run(1ms);
    timed.breaks_after_uses.reset();
    run(11s);  // after which a break counts as the first again
    EXPECT_EQ(incarnation(0, 0), before[0]);
    EXPECT_NE(incarnation(0, victim), before[1]);
    EXPECT_EQ(incarnation(0, 2), before[2]);
    EXPECT_EQ(limit_on_disk(0, victim), 100'000 + uses);
    for (TurbineId unit = 0; unit < units; ++unit) expect_undisturbed(unit);
  }
}

TEST_F(AWatchedController, WaitsLongerAndLongerForAReplicaThatAlwaysBreaks) {
  rig.stall(1, 1h);  // so the others need each of its votes
  timed.breaks_after_uses = 0;
  run(20s);
  EXPECT_THAT(-*timed.breaks_after_uses, testing::AllOf(testing::Ge(10), testing::Le(12)));
  for (const TurbineId unit : others) EXPECT_EQ(samples.at(unit).sample.feedback.missed_cycles, 0);
}

TEST_F(AWatchedController, ServesASlowReplicaLastUntilItHasLongBeenQuick) {
  EXPECT_THAT(last_wakes(1), Each(Units{0, 1, 2}));
  timed.turn[0] = 500us;
  run(20ms);
  timed.turn[0] = {};
  run(500ms);
  EXPECT_THAT(last_wakes(50), Each(Units{1, 2, 0}));
  run(1s);
  EXPECT_THAT(last_wakes(1), Each(Units{0, 1, 2}));
}

TEST_F(AWatchedController, ServesAJoinerAfterEvenASlowReplica) {
  timed.turn[0] = 500us;
  run(20ms);
  timed.wakes.clear();
  flip_a_bit_of_the_victim(0);
  run(20ms);
  EXPECT_THAT(timed.wakes, Each(Units{2, 0, victim}));
  run(1s);
  EXPECT_THAT(last_wakes(1), Each(Units{victim, 2, 0}));
}

TEST_F(AWatchedController, LetsVotesLeaveAtADeadlineAndStillSavesForEveryUnit) {
  timed.turn = {2ms, 3ms, 1ms};
  for (int round = 1; round <= 10; ++round) {
    for (TurbineId unit = 0; unit < units; ++unit) order(unit, 100'000 + round);
    run(20ms);
  }
  run(100ms);
  EXPECT_THAT(last_wakes(3), testing::UnorderedElementsAre(Units{0}, Units{1}, Units{2}));
  for (TurbineId unit = 0; unit < units; ++unit) {
    EXPECT_EQ(limit_on_disk(0, unit), 100'010);
    expect_undisturbed(unit);
  }
}

TEST(TwoHostsInOneSeat, CountAsOneClockUntilTheOneThatIsReadFallsSilentOrLosesTheSeat) {
  SeatClocks clocks;
  std::set<HostId> holders{1, spare};
  const auto counts = [&](HostId host, Duration at) {
    return clocks.counts({.from = {0, 1}, .host = host}, LocalTime{at}, Timing{},
                         [&](HostId each) { return holders.contains(each); });
  };
  EXPECT_FALSE(counts(2, 0ms));
  for (Duration at{}; at <= 100ms; at += 10ms) {
    EXPECT_TRUE(counts(1, at));
    EXPECT_FALSE(counts(spare, at + 1ms));
  }
  EXPECT_TRUE(counts(spare, 140ms));
  EXPECT_FALSE(counts(1, 141ms));
  holders.erase(spare);
  EXPECT_TRUE(counts(1, 142ms));
}

TEST(TwoHostsInOneSeat, AreReadByTheOneWhoseRoundTripsCanProveTheBound) {
  SeatClocks clocks;
  const auto counts = [&](HostId host, Duration at, Duration round_trip) {
    return clocks.counts({.from = {0, 1}, .round_trip = round_trip, .host = host}, LocalTime{at},
                         Timing{}, [](HostId each) { return each != no_host; });
  };
  for (Duration at{}; at <= 100ms; at += 10ms) {
    EXPECT_TRUE(counts(1, at, 9ms));
    EXPECT_FALSE(counts(spare, at + 1ms, 9ms));
  }
  EXPECT_TRUE(counts(spare, 102ms, 100us));
  EXPECT_FALSE(counts(1, 110ms, 100us));
}

}  // namespace
}  // namespace tidal
