// The turbine's side of the log, driven as its node would drive it: one cycle is always open.
#include "core/actuator/sample_log.hpp"

#include <gmock/gmock.h>

#include <map>

namespace tidal {
namespace {

constexpr Hash base{77};
constexpr Cycle generation{50};

SealedNote note_of(std::size_t bytes, int filler = 1) {
  SealedNote note;
  note.append(std::vector(bytes, static_cast<std::byte>(filler)));
  return note;
}

class ANewSampleLog : public testing::Test {
 protected:
  ANewSampleLog() { open(); }

  void open() {
    sample.cycle = sample.cycle + 1;
    sample.sensors.flow_mm_s = static_cast<std::int32_t>(sample.cycle.value);
    log.append(sample, recorded, measurements);
    entries[place()] = hash_of(log.frame().entry());
  }

  void close(const VoteCount& count = {}) {
    log.close(count);
    open();
  }

  static VoteCount pair_under(Epoch epoch) {
    return {Pair{Hash{5}, epoch}, {Conduct::matched, Conduct::matched}, {.generation = generation}};
  }

  // Of a replica that has all the entries.
  [[nodiscard]] Vote vote() const {
    return {.run = log.run(), .cycle = sample.cycle, .wanted = place() + 1};
  }

  template <typename Field>
  void hear_with(Seat seat, Field Vote::*field, const std::type_identity_t<Field>& value) {
    Vote sent = vote();
    sent.*field = value;
    log.hear(seat, from(seat), sent);
  }
  void hear(Seat seat) { log.hear(seat, from(seat), vote()); }
  static Delivery from(Seat seat) { return {.incarnation = Incarnation{10U + seat}}; }

  [[nodiscard]] Place place() const { return log.frame().place; }

  SampleLog log{Timing{}, Incarnation{9}, max_input_signals};
  std::optional<BlackBoxEntry> recorded;
  PackedMeasurements measurements;
  Sample sample{.cycle = Cycle{100}};
  std::map<Place, Hash> entries;  // as each was first sent
};

TEST_F(ANewSampleLog, HasNoEntryUntilTwoReplicasVoteForOneBaseInOneCycle) {
  hear_with(0, &Vote::base, base);
  hear_with(1, &Vote::base, Hash{78});
  hear_with(learner_seat, &Vote::base, base);
  close();
  hear_with(2, &Vote::base, base);
  close();
  EXPECT_FALSE(log.has_base());
  EXPECT_EQ(place(), Place{});

  for (const Seat seat : {Seat{1}, Seat{2}}) hear_with(seat, &Vote::base, base);
  close();
  EXPECT_EQ(log.frame().base, base);
  EXPECT_EQ(place(), Place{1});
  EXPECT_EQ(log.frame().poll.obeyed.value().digest, base);
}

// Its sender may have turned to another base since, and would not have this one to start from.
TEST_F(ANewSampleLog, CountsNoVoteForABaseThatIsLateOrOfAnotherRun) {
  hear_with(0, &Vote::base, base);
  log.hear(1, from(1), {.run = log.run(), .cycle = sample.cycle - 1, .base = base});
  log.hear(2, from(2), {.run = {1, Incarnation{8}}, .cycle = sample.cycle, .base = base});
  close();
  EXPECT_FALSE(log.has_base());
}

TEST_F(ANewSampleLog, RaisesItsNumberAboveTheHighestThatAReplicaKnows) {
  hear_with(0, &Vote::outbid, 7);
  hear_with(1, &Vote::outbid, 4);
  hear_with(2, &Vote::outbid, UINT32_MAX);
  close();
  EXPECT_EQ(log.run(), (LogRun{8, Incarnation{9}}));
}

TEST_F(ANewSampleLog, OpensNoOtherRunHoweverLongItWaitsForABase) {
  for (int cycle = 0; cycle < 1'000; ++cycle) {
    for (Seat seat = 0; seat < learner_seat; ++seat) hear_with(seat, &Vote::asks_for_run, true);
    close();
  }
  EXPECT_EQ(log.run().number, 1);
}

class ASampleLog : public ANewSampleLog {
 protected:
  ASampleLog() { choose_base(); }

  void choose_base() {
    for (Seat seat = 0; seat < learner_seat; ++seat) hear_with(seat, &Vote::base, base);
    close();
  }

  void serve(std::int64_t cycles, Seat voters = 3) {
    for (; cycles > 0; --cycles) {
      for (Seat seat = 0; seat < voters; ++seat) hear(seat);
      close(pair_under(Epoch{3}));
    }
  }

  void ask_for(Place wanted) {
    hear_with(2, &Vote::wanted, wanted);
    close(pair_under(Epoch{3}));
  }

  struct Resent {
    std::vector<Place> places;
    int backlog_frames = 0;
  };

  // Also checks that no entry has changed.
  Resent resent_to(Seat seat) {
    Resent resent;
    const auto read = [&](const auto& extract) {
      Decoder decoder{extract.entries.bytes(), first_format};
      LogEntry entry;
      for (Place at = extract.first; !decoder.rest().empty() && decoder.get(entry); at = at + 1) {
        EXPECT_EQ(hash_of(entry), entries.at(at));
        resent.places.push_back(at);
      }
    };
    for (; const auto backlog = log.next_backlog(seat); ++resent.backlog_frames)
      read(backlog->extract);
    if (const auto& earlier = log.frame().earlier) read(*earlier);
    return resent;
  }

  static std::vector<Place> places_from(Place first, std::int64_t count) {
    std::vector<Place> places;
    while (std::ssize(places) < count) places.push_back(first + std::ssize(places));
    return places;
  }
};

TEST_F(ASampleLog, DropsANoteThatWaitedThroughAPauseOfThePlant) {
  for (const std::int64_t pause :
       {limits::request_lifetime_cycles - 1, limits::request_lifetime_cycles}) {
    Vote leaders = vote();
    leaders.ballot.emplace();
    leaders.note = note_of(9);
    log.hear(0, from(0), leaders);
    log.close(pair_under(Epoch{3}));
    sample.cycle = sample.cycle + pause;
    open();
    EXPECT_EQ(log.frame().poll.note.empty(), pause == limits::request_lifetime_cycles);
  }
}

TEST_F(ASampleLog, CopiesOnlyTheNoteOfTheObeyedEpochsOwner) {
  const auto logged_note = [&](const VoteCount& count) {
    for (Seat seat = 0; seat < seats; ++seat) {
      Vote sent = vote();
      sent.ballot.emplace();
      sent.note = note_of(3, seat);
      log.hear(seat, from(seat), sent);
    }
    close(count);
    return hash_of(log.frame().poll.note);
  };
  EXPECT_EQ(logged_note(pair_under(Epoch{3})), hash_of(note_of(3, 0)));
  EXPECT_EQ(logged_note(pair_under(Epoch{4})), hash_of(note_of(3, 1)));
  EXPECT_EQ(logged_note({}), hash_of(SealedNote{}));
  close(pair_under(Epoch{4}));
  EXPECT_TRUE(log.frame().poll.note.empty()) << "none is held over";
}

TEST_F(ASampleLog, NamesOnlyAnIncarnationThatItHasJustHeardFollowingTheLog) {
  serve(1);
  hear(0);
  hear_with(1, &Vote::wanted, Place{});
  close();
  const auto& turnout = log.frame().poll.turnout;
  EXPECT_EQ(turnout[0].incarnation, from(0).incarnation);
  EXPECT_EQ(turnout[1].incarnation, Incarnation{});
  EXPECT_EQ(turnout[2].incarnation, Incarnation{});
}

TEST_F(ASampleLog, SendsNothingAgainToAReplicaThatHasEverything) {
  serve(10);
  EXPECT_THAT(resent_to(2).places, testing::IsEmpty());
}

TEST_F(ASampleLog, RepeatsTwoMissedEntriesInTheSampleItselfAndOnlyToThatReplica) {
  serve(10);
  ask_for(place() - 1);
  EXPECT_THAT(resent_to(2), testing::FieldsAre(places_from(place() - 2, 2), 0));
  EXPECT_THAT(resent_to(learner_seat).places, testing::IsEmpty());
}

TEST_F(ASampleLog, SendsNoMoreEntriesInACycleThanAWakeCanStep) {
  serve(300);
  const Place wanted = place() - 200;
  ask_for(wanted);
  EXPECT_EQ(resent_to(2).places, places_from(wanted, limits::steps_per_wake));
}

TEST_F(ASampleLog, KeepsItsQuotaOfFramesAndStillGainsOnALogOfTheLongestNotes) {
  for (int cycle = 0; cycle < 100; ++cycle) {
    Vote sent = vote();
    sent.ballot.emplace();
    sent.note = note_of(limits::note_bytes);
    log.hear(0, from(0), sent);
    close(pair_under(Epoch{3}));
  }
  ask_for(Place{10});
  EXPECT_THAT(resent_to(2), testing::FieldsAre(places_from(Place{10}, limits::backlog_frames),
                                               limits::backlog_frames));
}

TEST_F(ASampleLog, FitsEverySampleInAFrameAndStillResendsWithTheMostSignals) {
  while (measurements.count() < max_input_signals)
    measurements.push_back({7, 3, MeasurementQuality::good});
  while (!sample.feedback.locks.held.full()) sample.feedback.locks.held.push_back(LockId{1});
  recorded = BlackBoxEntry{.command = Obeyed{}};
  for (std::size_t bytes = 0; bytes <= limits::note_bytes; ++bytes) {
    Vote sent = vote();
    sent.ballot.emplace();
    sent.note = note_of(bytes);
    log.hear(0, from(0), sent);
    const Place missed = place();
    ask_for(missed);
    ASSERT_EQ(resent_to(2).places, places_from(missed, 1)) << bytes;
    ASSERT_LE(Encoded<SampleFrame>{log.frame()}.bytes().size(), message_bytes);
    ASSERT_EQ(log.frame().measurements.count(), max_input_signals);
  }
}

TEST_F(ASampleLog, ResendsSixEntriesInACycleWithTheMostSignals) {
  while (measurements.count() < max_input_signals) measurements.push_back({});
  serve(100);
  ask_for(Place{10});
  EXPECT_EQ(resent_to(2).places, places_from(Place{10}, 6));
}

TEST_F(ASampleLog, SendsItsOldestEntryButNothingToAReplicaThatLacksAnOlderOne) {
  serve(600);
  ask_for(log.frame().oldest + 1);
  EXPECT_EQ(place() - log.frame().oldest, limits::log_entries - 1);
  EXPECT_EQ(resent_to(2).places.at(0), log.frame().oldest);
  for (const Place wanted : {log.frame().oldest, Place{}, Place{UINT64_MAX}}) {
    ask_for(wanted);
    EXPECT_THAT(resent_to(2).places, testing::IsEmpty());
  }
}

TEST_F(ASampleLog, SpendsNoBacklogOnAReplicaThatHasFallenSilent) {
  serve(5);
  serve(4, 2);
  EXPECT_THAT(resent_to(2).places, testing::IsEmpty());
}

TEST_F(ASampleLog, SpendsNoBacklogOnAReplicaWhoseVotesAreManyCyclesLate) {
  serve(20);
  log.hear(2, from(2), {.run = log.run(), .cycle = sample.cycle - 10, .wanted = place() - 9});
  close();
  EXPECT_THAT(resent_to(2).places, testing::IsEmpty());
}

TEST_F(ASampleLog, BelievesNoVoteThatALaterOneHasOvertaken) {
  serve(10);
  hear(2);
  log.hear(2, {.overtaken = true}, {.run = log.run(), .wanted = Place{1}});
  close();
  EXPECT_THAT(resent_to(2).places, testing::IsEmpty());
}

TEST_F(ASampleLog, SendsSecondCopiesToTheLastTwoUntilTheThirdIsBack) {
  serve(20, 2);
  EXPECT_TRUE(log.frame().is_lossy);
  EXPECT_TRUE(log.sends_twice_to(0) && log.sends_twice_to(1));
  EXPECT_FALSE(log.sends_twice_to(2));
  serve(1);
  EXPECT_FALSE(log.frame().is_lossy || log.sends_twice_to(0));
}

TEST_F(ASampleLog, SendsSecondCopiesForThirtySecondsAfterALossInEitherDirection) {
  for (const bool is_vote_lost : {false, true}) {
    Vote sent = vote();
    sent.has_lost_frames = !is_vote_lost;
    log.hear(1, {.follows_gap = is_vote_lost}, sent);
    serve(2999);
    EXPECT_TRUE(log.sends_twice_to(0));
    serve(1);
    EXPECT_FALSE(log.sends_twice_to(0));
  }
}

TEST_F(ASampleLog, AwaitsALossBeforeItSendsCopiesToALastTwoOfWhichOneIsLate) {
  const auto hear_late = [&](Seat seat) {
    log.hear(seat, from(seat), {.run = log.run(), .cycle = sample.cycle - 1, .ballot = Ballot{}});
  };
  hear_late(2);
  serve(20, 2);
  EXPECT_TRUE(log.sends_twice_to(0));
  hear_late(1);
  serve(2999, 2);
  EXPECT_FALSE(log.sends_twice_to(0));
  serve(1, 2);
  EXPECT_TRUE(log.sends_twice_to(0));
  hear_late(1);
  hear_with(0, &Vote::has_lost_frames, true);
  serve(1, 2);
  EXPECT_TRUE(log.sends_twice_to(0));
}

TEST_F(ASampleLog, SendsNoSecondCopyBecauseVotesAreLate) {
  for (int cycle = 0; cycle < 100; ++cycle) {
    for (Seat seat = 0; seat < learner_seat; ++seat)
      hear_with(seat, &Vote::cycle, sample.cycle - 2);
    close();
    ASSERT_FALSE(log.frame().is_lossy);
  }
}

TEST_F(ASampleLog, OpensANewRunOnceItNoLongerHasTheEntryOfItsLastPair) {
  serve(10);
  const Place paired = place() - 1;
  while (log.frame().oldest <= paired) {
    ASSERT_EQ(log.run().number, 1);
    close();
  }
  close();
  EXPECT_EQ(log.run().number, 2);
  EXPECT_FALSE(log.has_base());
}

TEST_F(ASampleLog, KeepsItsRunThroughCyclesThatTheTurbineSleptThrough) {
  serve(10);
  sample.cycle = sample.cycle + 100'000;
  close();
  EXPECT_EQ(log.run().number, 1);
  EXPECT_EQ(place(), Place{12});
}

TEST_F(ASampleLog, OutlastsTheLongestRideThroughAtAShortCycle) {
  log = {{.cycle = 2ms, .ride_through = limits::longest_ride_through}, Incarnation{9}};
  open();
  choose_base();
  serve(1);
  for (int cycle = 0; cycle < limits::longest_ride_through / 2ms + 100; ++cycle) close();
  EXPECT_EQ(log.frame().oldest, Place{1});
}

TEST_F(ASampleLog, OpensANewRunForTwoReplicasWithoutAStateButNotForOne) {
  for (const Seat seat : {Seat{0}, learner_seat}) hear_with(seat, &Vote::asks_for_run, true);
  close();
  EXPECT_EQ(log.run().number, 1);
  hear_with(1, &Vote::asks_for_run, true);
  close();
  EXPECT_EQ(log.run().number, 2);
}

TEST_F(ASampleLog, WaitsForTheThirdReplicaWhileItsStopCanBeRiddenThrough) {
  sample.feedback.latch = {sample.cycle, StopCause::watchdog, true};
  for (const Seat seat : {Seat{0}, Seat{1}}) hear_with(seat, &Vote::asks_for_run, true);
  close();
  EXPECT_EQ(log.run().number, 1);
  hear_with(2, &Vote::asks_for_run, true);
  close();
  EXPECT_EQ(log.run().number, 2);
}

TEST_F(ASampleLog, CountsAsSavedOnlyWhatTwoOfThePairHaveInItsGeneration) {
  const auto saved = [&](const std::array<Version, replicas_per_unit>& disks) {
    for (Seat seat = 0; seat < learner_seat; ++seat) hear_with(seat, &Vote::saved, disks.at(seat));
    return log.saved_by_pair(pair_under(Epoch{3}));
  };
  constexpr Version older{generation, Revision{3}};
  constexpr Version newer{generation, Revision{4}};
  EXPECT_EQ(saved({newer, older, newer}), older) << "the third has not matched";
  EXPECT_EQ(saved({newer, newer, older}), newer);
  EXPECT_EQ(saved({newer, {generation + 1, Revision{9}}, newer}), Version{});
}

}  // namespace
}  // namespace tidal
