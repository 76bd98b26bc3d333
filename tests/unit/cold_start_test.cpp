// Cold starts in awkward circumstances.
#include <gtest/gtest.h>

#include "fuzz/insider.hpp"

#include "core/unit/ancestry.hpp"

namespace tidal::fuzz {
namespace {

constexpr Revision older{1};
constexpr Revision newer{2};

// An engineer forces a cold start on what a gateway has heard, and a replica may know better. Here
// replica 0 missed the newer setpoint and replica 1 has lost it. Both have restarted, and replica 0
// is ordered to start from the older. Replicas 1 and 2 are unheard for now, and the turbine has
// given their run up.
class AForcedColdStart : public testing::Test {
 protected:
  AForcedColdStart() {
    const Version seen = unit.gateway().view().turbine(Rig::unit, unit.now()).newest.version;
    play({Mute{0}, Restart{0}}, 100ms);
    play({Change{.power_limit_w = 300'000}}, 100ms);
    EXPECT_EQ(unit.rig().last_obeyed().revision, newer);
    play({Mute{2}, Mute{0}, Restart{.index = 1, .keeps_disk = false}}, 1s);
    play({Forge{.from = Insider::gateway_id, .message = ForceColdStart{seen}}, Mute{1}}, 0ms);
  }

  void play(std::initializer_list<Action> moves, Duration then) {
    for (const Action& move : moves) unit.perform(move);
    unit.run(
        then,
        [this](const Rig::Frame& frame, const Message& message) {
          has_third_reported |=
              frame.from.index == 2 && std::holds_alternative<DiskReport>(message);
          if (const auto* offer = std::get_if<BaseOffer>(&message))
            offered[hash_of(offer->state)] = offer->state.setpoint_state.version.revision;
          const std::optional<Hash> base = frame.as<SampleFrame>().value_or(SampleFrame{}).base;
          if (base && offered.contains(*base)) started_from = offered.at(*base);
        },
        network);
  }

  // Replica 2 is heard again, and reports as soon as its clock is synchronized.
  void let_third_report() {
    play({Mute{2}}, 0ms);
    for (int cycle = 0; cycle < 10 && !has_third_reported; ++cycle) play({}, 10ms);
    ASSERT_TRUE(has_third_reported);
  }

  Insider unit = Insider::running();
  Rig::Network network = Rig::delivers;
  std::map<Hash, Revision> offered;
  std::optional<Revision> started_from;
  bool has_third_reported = false;
};

TEST_F(AForcedColdStart, StartsAUnitFromTwoDisks) {
  play({}, 50ms);
  play({Mute{1}}, 100ms);
  EXPECT_EQ(started_from, older);
}

TEST_F(AForcedColdStart, LapsesASecondAfterItWasSent) {
  Version seen = unit.gateway().view().turbine(Rig::unit, unit.now()).newest.version;
  seen.revision = older;
  Forge late{.from = Insider::gateway_id, .message = ForceColdStart{seen}};
  late.held_longer = -400ms;
  play({}, 400ms);
  play({late}, 700ms);
  play({Mute{1}}, 200ms);
  EXPECT_NE(started_from, older);
}

TEST_F(AForcedColdStart, LapsesEvenIfItsBaseIsAlreadyOnOffer) {
  network = [](Rig::Frame& frame) { return !frame.as<Vote>().value_or(Vote{}).base; };
  play({Mute{1}}, 1300ms);
  ASSERT_FALSE(offered.empty());
  network = Rig::delivers;
  play({}, 400ms);
  EXPECT_NE(started_from, older);
}

TEST_F(AForcedColdStart, IsVoidOnceTheMissingReplicaHasReportedSomethingNewer) {
  let_third_report();
  play({Mute{2}, Mute{1}}, 100ms);
  EXPECT_NE(started_from, older);
  play({Mute{2}}, 100ms);
  EXPECT_EQ(started_from, newer);
}

// Replica 0 withdraws its offer, but both of the others have had it by then.
TEST_F(AForcedColdStart, IsVoidAtItsAuthorsPeersToo) {
  network = [](Rig::Frame& frame) { return !frame.as<Vote>().value_or(Vote{}).base; };
  play({Mute{1}}, 30ms);
  ASSERT_FALSE(offered.empty());
  let_third_report();
  play({}, 30ms);
  network = Rig::delivers;
  play({}, 400ms);
  EXPECT_EQ(started_from, newer);
}

TEST_F(AForcedColdStart, StaysVoidAfterThatReportHasLapsed) {
  play({}, 300ms);  // replica 1 reported just before it fell silent, so a base is on offer
  ASSERT_FALSE(offered.empty());
  let_third_report();
  play({Mute{2}}, 300ms);  // so that its report no longer counts
  play({Mute{1}}, 100ms);
  EXPECT_NE(started_from, older);
  play({Mute{2}}, 100ms);
  EXPECT_EQ(started_from, newer);
}

TEST(ColdStartTally, TakesTheNewestGenerationThenTheNewestRevision) {
  ColdStartTally cold_start;
  cold_start.add(DiskReport{.latest = {900}, .setpoint_state = {.version = {{10}, {9}}}});
  cold_start.add(DiskReport{.latest = {950}, .setpoint_state = {.version = {{500}, {7}}}});
  EXPECT_EQ(cold_start.blocked_by({}), ColdStartBlock::replica_missing);
  cold_start.add(DiskReport{.latest = {940}, .setpoint_state = {.version = {{500}, {8}}}});
  EXPECT_EQ(cold_start.blocked_by({{500}, {8}}), ColdStartBlock::none);
  EXPECT_EQ(cold_start.blocked_by({{10}, {9}}), ColdStartBlock::none);
  EXPECT_EQ(cold_start.blocked_by({{500}, {9}}), ColdStartBlock::setpoints_lost);
  EXPECT_EQ(cold_start.blocked_by({{600}, {8}}), ColdStartBlock::setpoints_lost);
  EXPECT_EQ(cold_start.initial_state({}, {}).setpoint_state.version, (Version{{950}, {8}}));
}

// An id of zero is format 10's, or with a generation of zero an empty disk's.
DiskReport disk_of(std::uint32_t id, Cycle generation, std::uint32_t earlier_id = 0) {
  DiskReport disk{.setpoint_state = {.version = {generation, {}}}};
  disk.setpoint_state.generation_id = GenerationId{id};
  if (earlier_id != 0) disk.earlier_generations.push_back(GenerationId{earlier_id});
  return disk;
}

bool disagree(const std::array<DiskReport, replicas_per_unit>& disks, Cycle at_turbine) {
  ColdStartTally tally;
  for (const DiskReport& disk : disks) tally.add(disk);
  return tally.blocked_by({at_turbine, {}}) == ColdStartBlock::disks_disagree;
}

TEST(ColdStartTally, DoubtsTheNewestDiskIfTheOthersOrTheTurbineAreOfAnotherHistory) {
  const DiskReport shared = disk_of(1, {100});
  const DiskReport kept = disk_of(2, {500}, 1);
  const DiskReport copy = disk_of(3, {900}, 1);
  const DiskReport in_format_10 = disk_of(0, {500});
  EXPECT_TRUE(disagree({copy, kept, kept}, {})) << "the turbine's disk is empty";
  EXPECT_TRUE(disagree({copy, kept, kept}, {100})) << "it is old";
  EXPECT_TRUE(disagree({copy, kept, kept}, {900})) << "it is from the same copy";
  EXPECT_TRUE(disagree({copy, kept, shared}, {500})) << "one replica has been away";
  EXPECT_TRUE(disagree({copy, in_format_10, in_format_10}, {500}));
  EXPECT_TRUE(disagree({disk_of(3, {500}), kept, {}}, {500})) << "both began in one cycle";
}

TEST(ColdStartTally, DoubtsTwoDisksOfTheNewestCycleIfTheThirdHasAHigherSeal) {
  const DiskReport copy = disk_of(3, {900}, 1);
  DiskReport kept = disk_of(2, {500}, 1);
  EXPECT_FALSE(disagree({copy, copy, kept}, {900}));
  kept.setpoint_state.seal.top = Mark{7};
  EXPECT_TRUE(disagree({copy, copy, kept}, {900}));
}

TEST(ColdStartTally, TakesWhatCameBeforeTheNewestGenerationFromAnyOfItsDisks) {
  DiskReport was_away = disk_of(3, {900}, 1);
  was_away.setpoint_state.version.revision = Revision{99};
  const DiskReport behind = disk_of(2, {500}, 1);
  EXPECT_FALSE(disagree({was_away, disk_of(3, {900}, 2), behind}, {500}));
  EXPECT_TRUE(disagree({was_away, disk_of(4, {700}, 2), behind}, {500})) << "but from no other";
}

TEST(ColdStartTally, DoubtsTwoSuchDisksOrOneInFormat10IfTheTurbineHasRunInAnotherHistory) {
  const DiskReport kept = disk_of(2, {500}, 1);
  const DiskReport copy = disk_of(3, {900}, 1);
  const DiskReport copy_in_format_10 = disk_of(0, {900});
  EXPECT_TRUE(disagree({copy, copy, kept}, {500}));
  EXPECT_TRUE(disagree({copy_in_format_10, copy_in_format_10, kept}, {500}));
  EXPECT_TRUE(disagree({copy_in_format_10, kept, kept}, {}));
  EXPECT_FALSE(disagree({copy, copy, kept}, {900})) << "here the third is the old copy";
  EXPECT_FALSE(disagree({copy, copy, kept}, {}));
  EXPECT_FALSE(disagree({copy, copy, disk_of(1, {100})}, {100})) << "two are only behind";
  EXPECT_FALSE(disagree({copy_in_format_10, disk_of(0, {500}), disk_of(0, {500})}, {500}));
}

// As in seed 7073774: the site went back to before a lock, and one disk from after it is put in.
TEST(ColdStartTally, DoubtsTheNewestDisksIfTheyForkedBeforeAnOrderThatAnotherHas) {
  DiskReport old = disk_of(1, {100});
  old.setpoint_state.seal.top = Mark{5};
  DiskReport locked = old;
  locked.setpoint_state.seal.top = Mark{6};
  locked.setpoint_state.locks.held.push_back(LockId{7});
  for (const DiskReport& parent : {old, locked}) {
    ColdStartTally first;
    first.add(parent);
    DiskReport next = disk_of(2, {500}, 1);
    next.setpoint_state = first.initial_state({}, Hash{8}).setpoint_state;
    next.setpoint_state.seal.top = Mark{9};
    next.setpoint_state.locks = {};
    EXPECT_EQ(disagree({next, next, locked}, {100}), !parent.setpoint_state.locks.is_locked());
    EXPECT_FALSE(disagree({next, next, old}, {100}));
  }
}

TEST(ColdStartTally, PassesOverWhatAForceGaveUpUnlessSomethingShowedALoss) {
  DiskReport old = disk_of(1, {100});
  old.setpoint_state.seal.top = Mark{5};
  DiskReport missing = old;
  missing.setpoint_state.seal.top = Mark{7};
  missing.setpoint_state.in_force.setpoints.power_limit_w = 111'000;
  const auto forced_from = [&](const DiskReport& second, Version durable) {
    ColdStartTally tally;
    tally.add(old);
    tally.add(second);
    DiskReport next = disk_of(2, {500}, 1);
    next.setpoint_state = tally.initial_state({}, Hash{8}).setpoint_state;
    if (tally.shows_no_loss(durable)) override_last_ancestor(next.setpoint_state.ancestry);
    next.setpoint_state.seal.top = Mark{9};
    return next;
  };
  const auto is_blocked = [&](const DiskReport& next) {
    return disagree({next, next, missing}, {100});
  };
  const Version seen = old.setpoint_state.version;
  EXPECT_FALSE(is_blocked(forced_from(old, seen)));
  EXPECT_TRUE(is_blocked(forced_from(old, {seen.generation, seen.revision + 1})));
  EXPECT_TRUE(is_blocked(forced_from(DiskReport{}, seen)));
  ColdStartTally later;
  DiskReport twice = forced_from(old, seen);
  later.add(twice);
  twice.setpoint_state = later.initial_state({}, Hash{9}).setpoint_state;
  EXPECT_FALSE(is_blocked(twice));
  DiskReport objected = forced_from(old, seen);
  join_ancestor(objected.setpoint_state, {old.setpoint_state.generation_id, Mark{6}});
  EXPECT_TRUE(is_blocked(objected));
}

TEST(ColdStartTally, PassesOverOneDiskFromBeforeAllThatTheOthersRemember) {
  DiskReport old = disk_of(1, {100});
  old.setpoint_state.seal.top = Mark{5};
  DiskReport newest = old;
  old.setpoint_state.locks.held.push_back(LockId{7});
  for (std::uint64_t count = 1; count < 2 * limits::ancestors; ++count) {
    ColdStartTally each;
    each.add(newest);
    newest.setpoint_state = each.initial_state({}, Hash{count}).setpoint_state;
    newest.setpoint_state.seal.top = Mark{5 + count};
  }
  EXPECT_FALSE(disagree({newest, newest, old}, {}));
}

TEST(ColdStartTally, BelievesAReplicaThatHasRunOnOnlyIfTheTurbineIsInItsGeneration) {
  const DiskReport other = disk_of(2, {500});
  DiskReport survivor = disk_of(3, {900}, 1);
  survivor.has_decided = true;
  EXPECT_TRUE(disagree({survivor, other, other}, {500}));
  EXPECT_TRUE(disagree({survivor, other, other}, {}));
  EXPECT_FALSE(disagree({survivor, other, other}, {900}));
}

TEST(ColdStartTally, TakesTheNewestDiskIfTheOthersAreOnlyBehind) {
  const DiskReport first = disk_of(1, {100});
  const DiskReport newest = disk_of(3, {900}, 1);
  const DiskReport before_the_raise = disk_of(0, {900});
  EXPECT_FALSE(disagree({newest, first, first}, {100}));
  EXPECT_FALSE(disagree({newest, first, disk_of(2, {500}, 1)}, {100})) << "two hardly began";
  EXPECT_FALSE(disagree({disk_of(3, {900}), first, {}}, {900})) << "it was emptied since";
  EXPECT_FALSE(disagree({newest, before_the_raise, before_the_raise}, {900}));
  EXPECT_FALSE(disagree({newest, {}, {}}, {}));
}

}  // namespace
}  // namespace tidal::fuzz
