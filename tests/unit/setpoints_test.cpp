#include <gtest/gtest.h>

#include "core/unit/request_queue.hpp"
#include "core/unit/setpoint_state.hpp"
#include "fuzz/insider.hpp"
#include "unit/scripted_log.hpp"

namespace tidal {
namespace {

Request limit(std::uint64_t id, std::int32_t power_w, std::uint64_t expiry) {
  return {RequestId{id}, Cycle{expiry}, {.power_limit_w = power_w}};
}

TEST(SetpointState, PutsARevisionInForceAtItsStartAndNotBefore) {
  SetpointState setpoint_state;
  Request timed = limit(1, 1000, 120);
  timed.start = Cycle{103};
  assign_revision(setpoint_state, timed, Cycle{102});
  EXPECT_EQ(setpoint_state.in_force, Orders{});
  assign_revision(setpoint_state, timed, Cycle{103});
  EXPECT_EQ(setpoint_state.version.revision, Revision{1});
  EXPECT_EQ(setpoint_state.in_force.setpoints, (Setpoints{.power_limit_w = 1000}));
  assign_revision(setpoint_state, {RequestId{2}, Cycle{120}, {.run = false}}, Cycle{104});
  EXPECT_EQ(setpoint_state.in_force.setpoints, (Setpoints{.power_limit_w = 1000, .run = false}));
}

TEST(SetpointState, AppliesARequestOnceThoughItComesInEveryCycle) {
  SetpointState setpoint_state;
  for (Cycle cycle; cycle < Cycle{1000}; cycle = cycle + 1) {
    drop_old_receipts(setpoint_state, cycle);
    assign_revision(setpoint_state, limit(1, 1000, 500), cycle);
  }
  EXPECT_EQ(setpoint_state.version.revision, Revision{1});
}

TEST(SetpointState, TakesNothingExpiredOrOutOfRange) {
  ScriptedLog log{{.cycle = Cycle{99}}, {}, {.power_w = 300'000}};
  Note note;
  note.requests.push_back(limit(1, 1000, 99));
  note.requests.push_back(limit(2, -1, 120));
  note.requests.push_back(limit(3, 300'001, 120));
  note.requests.push_back({RequestId{4}, Cycle{120}, {.speed_limit_urad_s = 1}});
  EXPECT_EQ(log.step(note).setpoint_state.version.revision, Revision{0});
  note.requests.push_back(limit(5, 300'000, 120));
  EXPECT_EQ(log.step(note).setpoint_state.version.revision, Revision{1});
}

TEST(SetpointState, DropsItsOldestReceiptsToTakeMoreAndSoTakesAStopWhenFull) {
  SetpointState setpoint_state;
  Cycle cycle;
  for (std::uint64_t id = 1; cycle < Cycle{50}; cycle = cycle + 1) {
    drop_old_receipts(setpoint_state, cycle);
    for (int nth = 0; nth < 12; ++nth)
      assign_revision(setpoint_state, limit(id++, 1000, cycle.value), cycle);
  }
  drop_old_receipts(setpoint_state, cycle);
  const Request stop{RequestId{999}, cycle, {.run = false}};
  assign_revision(setpoint_state, stop, cycle);
  EXPECT_EQ(revision_of(setpoint_state, stop).value().revision, Revision{601});
  EXPECT_TRUE(revision_of(setpoint_state, limit(570, 1000, 47)));
  EXPECT_FALSE(revision_of(setpoint_state, limit(569, 1000, 47)));
  EXPECT_EQ(setpoint_state.dropped_start, Cycle{47});
}

class Queue : public testing::Test {
 protected:
  Queue() { requests.receive(request, NodeId::gateway(0), Cycle{1000}); }

  std::optional<Outcome> outcome_at(std::uint64_t cycle) {
    persister.persist(setpoint_state, Cycle{cycle});
    Outbox outbox;
    requests.answer(persister, outbox);
    if (outbox.all().empty()) return std::nullopt;
    return std::get<Answer>(outbox.all().front().message).outcome;
  }

  const Request request = limit(1, 1000, 1020);
  SetpointState setpoint_state{.version = {.generation = {10}}};
  SetpointPersister persister{SetpointState{}};
  RequestQueue requests;
};

TEST_F(Queue, SaysOnDiskOnlyAfterTheSync) {
  assign_revision(setpoint_state, request, Cycle{1001});
  EXPECT_EQ(outcome_at(1001), std::nullopt);
  ASSERT_NE(persister.next_save(), nullptr);
  EXPECT_EQ(outcome_at(1025), std::nullopt);
  persister.save_finished(true);
  EXPECT_EQ(outcome_at(1026), Outcome::on_disk);
}

TEST_F(Queue, CountsASaveThatHangsForASecondAsFailing) {
  persister.persist(setpoint_state, Cycle{1001});
  ASSERT_NE(persister.next_save(), nullptr);
  for (int waited = 1; waited <= 101; ++waited) {
    EXPECT_FALSE(persister.is_failing());
    persister.next_save(Cycle{1001} + waited);
  }
  EXPECT_TRUE(persister.is_failing());
  persister.save_finished(true);
  EXPECT_FALSE(persister.is_failing());
}

TEST_F(Queue, TellsTheNewestSetpoints) {
  assign_revision(setpoint_state, request, Cycle{1001});
  persister.persist(setpoint_state, Cycle{1001});
  persister.next_save();
  persister.save_finished(true);
  Outbox outbox;
  requests.answer(persister, outbox);
  ASSERT_FALSE(outbox.all().empty());
  const VersionedSetpoints newest = std::get<Answer>(outbox.all().front().message).newest;
  EXPECT_EQ(newest.version, setpoint_state.version);
  EXPECT_EQ(newest.setpoints.power_limit_w, 1000);
}

TEST_F(Queue, DoesNotTrustAStateThatItOnlyRead) {
  assign_revision(setpoint_state, request, Cycle{1001});
  persister = SetpointPersister{setpoint_state};
  EXPECT_EQ(outcome_at(1002), std::nullopt);
}

TEST_F(Queue, ReportsAFailedSaveAndTriesAgainLater) {
  assign_revision(setpoint_state, request, Cycle{1001});
  outcome_at(1001);
  persister.next_save();
  persister.save_finished(false);
  EXPECT_EQ(outcome_at(1002), Outcome::disk_failed);
  EXPECT_EQ(persister.next_save(), nullptr);
  outcome_at(1020);
  EXPECT_NE(persister.next_save(), nullptr);
}

TEST_F(Queue, RefusesOnlyOnceTheExpiryIsPast) {
  EXPECT_EQ(outcome_at(1020), std::nullopt);
  EXPECT_EQ(outcome_at(1021), Outcome::expired);
}

TEST_F(Queue, CannotRefuseOnceAReceiptMightHaveBeenDropped) {
  assign_revision(setpoint_state, limit(2, 1000, 970),
                  Cycle{970});  // the first cycle in which it could be taken
  drop_old_receipts(setpoint_state, Cycle{1054});
  EXPECT_EQ(outcome_at(1054), Outcome::forgotten);
}

TEST_F(Queue, StillRefusesIfTheDroppedReceiptsAreTooOldToBeItsOwn) {
  assign_revision(setpoint_state, limit(2, 1000, 969), Cycle{969});
  drop_old_receipts(setpoint_state, Cycle{1054});
  EXPECT_EQ(outcome_at(1054), Outcome::expired);
}

TEST_F(Queue, CannotRefuseWhatAnEarlierGenerationMightHaveApplied) {
  setpoint_state.version.generation = {1010};
  EXPECT_EQ(outcome_at(1021), Outcome::forgotten);
}

// More of the longest requests wait than fit a note.
class AFullNote : public testing::Test {
 protected:
  void run_a_busy_cycle() {
    const Cycle now = unit.rig().last_obeyed().cycle;
    for (std::size_t nth = 0; nth < limits::requests_per_cycle; ++nth) {
      unit.tell_replicas(Request{.id = RequestId{++sent},
                                 .expiry = now + 45,
                                 .change = {1000, reference_model.speed_urad_s, false, now},
                                 .seen = Revision{1},
                                 .key = KeyCheck{}});
    }
    run(10ms);
  }

  void run(Duration span) {
    unit.run(span, [&](const Rig::Frame& frame, const Message& message) {
      EXPECT_LE(frame.bytes.size(), limits::frame_bytes);
      if (const auto* sampled = std::get_if<SampleFrame>(&message))
        longest = std::max(longest, sampled->poll.note.bytes().size());
    });
  }

  void expect_all_to_be_taken() {
    run(300ms);
    EXPECT_GT(longest + max_encoded_bytes<Request>(), limits::note_bytes);
    EXPECT_EQ(unit.rig().last_obeyed().revision, Revision{1 + sent});
  }

  fuzz::Insider unit = fuzz::Insider::running();
  std::uint64_t sent = 0;
  std::size_t longest = 0;
};

TEST_F(AFullNote, LosesNoRequestAndOutgrowsNoFrameAfterAnyGap) {
  for (int gap = 0; gap < 4; ++gap) {
    SCOPED_TRACE(gap);
    run(5ms);
    for (int cycle = 0; cycle < 12; ++cycle) {
      if (cycle == 6) unit.perform(fuzz::Mute{turbine_node_index});
      if (cycle == 6 + gap) unit.perform(fuzz::Mute{turbine_node_index});
      run_a_busy_cycle();
    }
    expect_all_to_be_taken();
    run(5ms);
  }
}

TEST_F(AFullNote, KeepsNoReplicaFromJoiningOrBeingDrained) {
  const auto view = [&] { return unit.gateway().view().turbine(Rig::unit, unit.now()); };
  const Cycle last_drain = view().drain.since;
  run(5ms);
  for (int cycle = 0; cycle < 20; ++cycle) {
    if (cycle == 1) unit.tell_replicas(DrainOrder{.seen = last_drain});
    if (cycle == 3) unit.perform(fuzz::Restart{2});
    run_a_busy_cycle();
  }
  EXPECT_GT(view().drain.since, last_drain);
  EXPECT_EQ(unit.rig().last_step(2).hash, unit.rig().last_step(0).hash);
  expect_all_to_be_taken();
}

}  // namespace
}  // namespace tidal
