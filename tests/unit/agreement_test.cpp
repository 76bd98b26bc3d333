// Short scripts of who hears what, in the orders that break naive protocols.
#include "unit/agreement.hpp"

#include <gtest/gtest.h>

#include "unit/founding.hpp"

namespace tidal {
namespace {

int steps_until_flip = 0;  // a law is a plain function, so this is the only way in

Actuation summing_law(LawMemory& memory, const LawInput& input) {
  if (steps_until_flip > 0 && --steps_until_flip == 0) memory[0] ^= 1024U;
  memory[0] += static_cast<std::uint64_t>(input.sensors.flow_mm_s);
  return {.pitch_mdeg = static_cast<std::int32_t>(memory[0])};
}

class Unit : public testing::Test {
 protected:
  static constexpr Seat a = 0;
  static constexpr Seat b = 1;
  static constexpr Seat c = 2;
  static constexpr Cycle now{2};

  // Founded by `a`, with cycle 1 decided by all.
  Unit() {
    for (Agreement& replica : replicas) replica.hear_sample(Cycle{0});
    const Claim claim = replicas[a].claim(now, epoch_floor(now), true).value();
    Founding founding;
    for (const Seat seat : {a, b, c}) {
      if (seat != a) replicas[seat].promise(claim);
      founding.add(seat, lives[seat], {});
    }
    replicas[a].found(founding.state(a, {}));
    decide(a, propose(a, 1), {b, c});
  }

  static Agreement blank(Seat seat, Incarnation life) { return {seat, life, {summing_law, 10ms}}; }

  Proposal propose(Seat leader, std::uint64_t cycle, std::optional<Admission> admission = {}) {
    return replicas[leader].propose(
        Inputs{.sample = {{cycle}, {.flow_mm_s = 1}}, .proposer = leader, .admission = admission});
  }

  void decide(Seat leader, const Proposal& proposal, std::initializer_list<Seat> followers) {
    for (const Seat seat : followers) {
      ASSERT_EQ(replicas[seat].consider(proposal), Acceptance::accepted);
      replicas[leader].count(
          Vote{proposal.epoch, cycle_of(proposal), replicas[seat].accepted().hash});
    }
  }

  Promise promise(Seat claimant, Seat granter) {
    const Claim claim =
        replicas[claimant].claim(now, replicas[granter].promised() + 1, false).value();
    EXPECT_TRUE(replicas[granter].promise(claim));
    return replicas[granter].last_promise();
  }

  bool take_over(Seat claimant, Seat granter) {
    return replicas[claimant].count(granter, lives[granter], promise(claimant, granter));
  }

  Admission restart(Seat seat) {
    lives[seat] = Incarnation{static_cast<std::uint64_t>(lives[seat]) + 100};
    replicas[seat] = blank(seat, lives[seat]);
    return {seat, lives[seat]};
  }

  std::array<Incarnation, 3> lives{Incarnation{1}, Incarnation{2}, Incarnation{3}};
  std::array<Agreement, 3> replicas{blank(a, lives[a]), blank(b, lives[b]), blank(c, lives[c])};
};

TEST_F(Unit, ALeaderKnowsItsValueDecidedOnlyFromAMatchingVote) {
  const Proposal proposal = propose(a, 2);
  replicas[a].count(Vote{.epoch = proposal.epoch, .hash = Hash{7}});
  EXPECT_FALSE(replicas[a].is_decided());
  decide(a, proposal, {c});
  EXPECT_TRUE(replicas[a].is_decided());
}

TEST_F(Unit, NobodyElseLearnsFromAVote) {
  const Proposal proposal = propose(a, 2);
  ASSERT_TRUE(take_over(b, a));
  replicas[b].count(Vote{.epoch = proposal.epoch, .hash = proposal.hash});
  EXPECT_FALSE(replicas[b].is_decided());
}

TEST_F(Unit, APromiseBarsTheLateProposal) {
  const Proposal late = propose(a, 2);
  promise(b, c);
  EXPECT_EQ(replicas[c].consider(late), Acceptance::outranked);
}

TEST_F(Unit, AClaimAloneBindsNobodyAndIsDroppedForTheLateProposal) {
  const Proposal late = propose(a, 2);
  const Promise granted = promise(b, c);
  EXPECT_EQ(replicas[b].consider(late), Acceptance::accepted);
  EXPECT_FALSE(replicas[b].count(c, lives[c], granted));
}

TEST_F(Unit, ASuccessorBuildsOnAValueThatItNeverSaw) {
  const Proposal unseen = propose(a, 2);
  decide(a, unseen, {c});
  ASSERT_TRUE(take_over(b, c));
  decide(b, propose(b, 3), {c});
  EXPECT_EQ(replicas[c].accepted().state.parent, unseen.hash);
  EXPECT_EQ(replicas[c].accepted().state.actuation.pitch_mdeg, 3);
}

TEST_F(Unit, AValueProposedAgainKeepsItsHash) {
  const Proposal first = propose(a, 2);
  ASSERT_TRUE(take_over(b, a));
  const Proposal again = replicas[b].propose(std::nullopt);
  decide(b, again, {a, c});
  EXPECT_EQ(again.hash, first.hash);
  EXPECT_GT(again.epoch, first.epoch);
}

TEST_F(Unit, ADeposedLeadersLaterCyclesLoseToTheHigherEpoch) {
  propose(a, 2);
  propose(a, 3);
  ASSERT_TRUE(take_over(b, c));
  const Proposal decided = propose(b, 2);
  decide(b, decided, {c});
  ASSERT_TRUE(take_over(a, c));
  EXPECT_EQ(replicas[a].accepted().hash, decided.hash);
}

TEST_F(Unit, ANewcomerPromisesNothingAndVotesOnlyOnceItsAdmissionIsDecided) {
  const Admission admission = restart(c);
  EXPECT_FALSE(replicas[c].promise(Claim{.epoch = {100}}));
  EXPECT_EQ(replicas[c].consider(propose(a, 2, admission)), Acceptance::not_named);
  const Proposal on_undecided = propose(a, 3);
  EXPECT_EQ(replicas[c].consider(on_undecided), Acceptance::not_named);
  decide(a, on_undecided, {b});
  EXPECT_EQ(replicas[c].consider(propose(a, 4)), Acceptance::accepted);
}

TEST_F(Unit, AFollowerThatDecidedAnAdmissionCanLeadOnWithTheNewcomerAlone) {
  const Proposal last_words = propose(a, 2, restart(c));
  ASSERT_EQ(replicas[b].consider(last_words), Acceptance::accepted);
  ASSERT_TRUE(take_over(b, c));
  decide(b, propose(b, 3), {c});
  EXPECT_EQ(replicas[c].accepted().state.parent, last_words.hash);
}

TEST_F(Unit, ALeaderThatDecidedAnAdmissionCanLeadOnThoughTheNewcomerIsLate) {
  decide(a, propose(a, 2, restart(c)), {b});
  propose(a, 3);
  decide(a, propose(a, 4), {c});
}

// Else `a` and the new `c` would be a majority that knows nothing of what `b` and the old one did.
TEST_F(Unit, NobodyVouchesForANewcomerWhoseAdmissionIsUndecided) {
  propose(a, 2, restart(c));
  const Claim claim = replicas[a].claim(now, {}, false).value();
  EXPECT_FALSE(replicas[c].promise(claim));
  EXPECT_FALSE(replicas[a].count(c, lives[c], Promise{.epoch = claim.epoch}));
}

// Were it counted, `b` could lead on while `a` and the new `c` went on deciding without it.
TEST_F(Unit, APromiseFromAnEarlierLifeIsVoid) {
  const Incarnation earlier = lives[c];
  Promise delayed = promise(b, c);
  decide(a, propose(a, 2, restart(c)), {b});
  delayed.epoch = replicas[b].claim(now, delayed.epoch, false).value().epoch;
  EXPECT_FALSE(replicas[b].count(c, earlier, delayed));
}

// Found by the model checker: `b` went on to lead the old formation, above the new one.
TEST_F(Unit, ANewcomerHelpsFoundOnlyAboveAllThatItsEarlierLifePromised) {
  const Promise in_flight = promise(b, c);
  restart(c);
  const auto offers_to = [&](Epoch epoch) { return replicas[c].promise({epoch, now, true}); };
  EXPECT_FALSE(offers_to(Epoch{1000}));
  replicas[c].hear_sample(now);
  EXPECT_FALSE(offers_to(in_flight.epoch - 1));
  EXPECT_FALSE(replicas[c].claim(now, {}, true));
  EXPECT_FALSE(replicas[b].claim(now, epoch_floor(now + 2), false));
  EXPECT_TRUE(offers_to(epoch_floor(now + 2)));
}

TEST_F(Unit, AMemberThatWasReplacedLearnsSo) {
  decide(a, propose(a, 2, Admission{c, Incarnation{99}}), {b});
  EXPECT_EQ(replicas[c].consider(propose(a, 3)), Acceptance::evicted);
}

TEST_F(Unit, AFlippedBitIsSeenByItsOwnerAndRefusedByTheOthers) {
  replicas[a].flip_state_bit(70);
  EXPECT_FALSE(replicas[a].is_intact());
  EXPECT_EQ(replicas[b].consider(propose(a, 2)), Acceptance::mismatched);
}

TEST_F(Unit, ALeaderSeesABitThatFlippedWhileItStepped) {
  const Agreement sound = replicas[a];
  for (const int step : {1, 2}) {
    replicas[a] = sound;
    steps_until_flip = step;
    propose(a, 2);
    EXPECT_FALSE(replicas[a].is_intact()) << step;
  }
}

TEST(Founding, TakesTheNewestFormationThenTheNewestRevision) {
  Founding founding;
  founding.add(0, Incarnation{1}, {.latest = {900}, .book = {.version = {{10}, {9}}}});
  founding.add(1, Incarnation{2}, {.latest = {950}, .book = {.version = {{500}, {7}}}});
  EXPECT_EQ(founding.hold({}), Hold::replica_missing);
  founding.add(2, Incarnation{3}, {.latest = {940}, .book = {.version = {{500}, {8}}}});
  EXPECT_EQ(founding.hold({{500}, {8}}), Hold::none);
  EXPECT_EQ(founding.hold({{10}, {9}}), Hold::none);
  EXPECT_EQ(founding.hold({{500}, {9}}), Hold::setpoints_lost);
  EXPECT_EQ(founding.hold({{600}, {8}}), Hold::setpoints_lost);
  EXPECT_EQ(founding.state(0, {}).book.version, (Version{{950}, {8}}));
}

}  // namespace
}  // namespace tidal
