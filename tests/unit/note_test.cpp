// A turbine copies every note into the log, but can give no order of its own.
#include "core/unit/note.hpp"

#include <set>

#include "fuzz/insider.hpp"
#include "unit/scripted_log.hpp"

namespace tidal {
namespace {

// Unlike a request it has no receipt, so only its tag keeps it from being repeated.
const Note drain_one{.drain = DrainOrder{1}};

class ANote : public testing::Test {
 protected:
  ANote() { log.step(); }

  [[nodiscard]] bool drains(const SealedNote& note) const {
    LogEntry entry = log.next_entry();
    entry.poll.note = note;
    return ScriptedLog{log}.step(entry).membership.drain.replica.has_value();
  }
  [[nodiscard]] SealedNote genuine() const { return log.next_entry(drain_one).poll.note; }

  static SealedNote note_of(Bytes bytes) {
    SealedNote note;
    note.append(bytes);
    return note;
  }

  ScriptedLog log;
};

TEST_F(ANote, ThatSaysNothingTakesNoRoom) { EXPECT_TRUE(log.next_entry().poll.note.empty()); }

TEST_F(ANote, CountsOnlyUnderTheKeyOfItsRun) {
  EXPECT_TRUE(drains(genuine()));
  EXPECT_FALSE(drains(seal_note(drain_one, log.state(), NoteKey{})));
}

TEST_F(ANote, IsVoidIfAnyBitIsAlteredOrItIsCutShort) {
  const SealedNote sealed = genuine();
  const auto opens = [&](Bytes bytes) {
    return open_note(note_of(bytes), log.state(), log.machine.key()).has_value();
  };
  for (std::size_t bit = 0; bit < 8 * sealed.bytes().size(); ++bit) {
    std::vector altered(sealed.bytes().begin(), sealed.bytes().end());
    altered[bit / 8] ^= std::byte{1} << (bit % 8);
    EXPECT_FALSE(opens(altered)) << bit;
    EXPECT_FALSE(opens(sealed.bytes().first(bit / 8))) << bit;
  }
}

TEST_F(ANote, CannotBeRepeatedOrHeldBackForALaterEntry) {
  const SealedNote old = genuine();
  log.step();
  EXPECT_FALSE(drains(old));
}

TEST_F(ANote, CannotBeMovedToAnotherHistoryOfTheSameCycle) {
  ScriptedLog other = log;
  LogEntry entry = log.next_entry();
  other.step(entry);
  entry.sensors.flow_mm_s = 1;
  log.step(entry);
  EXPECT_FALSE(drains(other.next_entry(drain_one).poll.note));
}

TEST(TheKeyOfARun, CanBeUnwrappedOnlyByThePeerThatItIsFor) {
  const NoteKey key{1, 2, 3};
  const NodeId giver{Rig::unit, 0};
  const Tag wrapped = Rig::wrapped(key, giver, {Rig::unit, 1});
  EXPECT_EQ(Rig::unwrapped(wrapped, id_of(key), giver, {Rig::unit, 1}), key);
  EXPECT_FALSE(Rig::unwrapped(wrapped, id_of(key), giver, {Rig::unit, 2}));
  EXPECT_FALSE(Rig::unwrapped(wrapped, id_of(key), giver, {Rig::unit, turbine_node_index}));
}

TEST(TheKeyOfARun, IsNewInEachRun) {
  Rig rig;
  std::set<Hash> keys;
  for (std::size_t runs = 1; runs <= 3; ++runs) {
    const std::size_t before = keys.size();
    rig.run(6s, [&](Rig::Frame& frame) {
      if (const auto offer = frame.as<BaseOffer>()) keys.insert(offer->state.note_key);
      return true;
    });
    EXPECT_GT(keys.size(), before);
    rig.restart(turbine_node_index, true);
  }
}

// It tells all three the same, so that they still agree.
TEST(ATurbine, GivesItselfNoOrderUnderAnyKeyThatItHas) {
  using namespace fuzz;
  const NodeId turbine = NodeId::turbine(Rig::unit);
  Note order;
  order.requests.push_back(
      {RequestId{1}, Insider::running().rig().last_obeyed().cycle + 20, {.power_limit_w = 1}});
  for (const Peer& link : peers_of(turbine, Rig::schedule(), Rig::site_key)) {
    Insider unit = Insider::running();
    SampleFrame sampled;
    unit.run(10'500us, {}, [&](Rig::Frame& frame) {
      sampled = frame.as<SampleFrame>().value_or(sampled);
      return frame.from != turbine;
    });
    const ScriptedLog known{{.lineage = unit.rig().last_step(0).hash}};
    sampled.poll.note = seal_note(order, known.state(), link.key);
    for (ReplicaIndex index = 0; index < replicas_per_unit; ++index)
      unit.perform(Forge{.from = turbine, .to = index, .message = sampled});
    unit.run(50ms);
    EXPECT_EQ(unit.rig().last_obeyed().cycle, sampled.sample.cycle + 4);
    EXPECT_EQ(unit.rig().last_obeyed().revision, Revision{1});
  }

  Insider unit = Insider::running();
  unit.run(5ms);
  unit.perform(order);
  unit.run(50ms);
  EXPECT_EQ(unit.rig().last_obeyed().revision, Revision{2}) << "under the run's key it would";
}

}  // namespace
}  // namespace tidal
