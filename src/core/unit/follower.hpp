// Follows the turbine's log: steps its entries in order, skipping none, and gets a state to step
// from when the replica has none.
//
// A state is *confirmed* once an entry shows that its digest was the obeyed pair's. That confirms
// all before it too. Only confirmed states are saved, answered for or given to a peer, or two wrong
// votes could match.
//
// An incarnation is a *member* once it has stepped an entry that names it. That entry was written
// after it started, so it then has all that any earlier incarnation voted for. Every pair has two
// members, so any two members have between them all that was ever confirmed. A member may go back
// to a checkpoint, or fall off the log, but it always keeps the furthest state that it has had.
//
// A replica that has restarted, with any disk or none, joins like this, and delays nobody:
//
//   1. It fetches a checkpoint from one peer, and replays the log from there.
//   2. Its votes say that it follows the log, so an entry names it. It is now *admitted*.
//   3. Once its clock is synchronized it votes, and a step marks it *present*.
//   4. Once its disk holds a state that it has confirmed as a member, it is *reintegrated*. The
//   unit
//      can now lose any other replica, disk and all.
#pragma once

#include <optional>

#include "core/unit/checkpoint.hpp"
#include "core/unit/entry_buffer.hpp"
#include "core/unit/outlook.hpp"

namespace tidal {

class Follower {
 public:
  explicit Follower(const StateMachine& machine)
      : machine_(machine), checkpoint_(machine.most_checkpoint_bytes()) {}

  // ---- The log ----

  void on_sample(const SampleFrame& frame);
  // A replica that has had no sample yet goes by a peer, so that it has a state when one comes.
  void presume_run(const LogRun& run) { run_ = run; }
  // Only a sample shows that the run's entries are of this replica's type.
  void on_backlog(const Backlog& backlog) {
    if (backlog.run == run_ && base_) entries_.add(backlog.extract);
  }
  [[nodiscard]] const LogRun& run() const { return run_; }
  [[nodiscard]] const std::optional<Hash>& base() const { return base_; }
  // While the run has no base.
  [[nodiscard]] const std::optional<Preface>& preface() const { return preface_; }

  // ---- Stepping ----

  // If the base keeps a law's state that this replica lacks, it must join from a checkpoint
  // instead.
  void start(const GroundState& base, const NoteKey& key);
  // Null if it has no state, or lacks that entry.
  [[nodiscard]] const LogEntry* next_entry() const;
  // For a next entry in which votes differed and none was obeyed. Nobody knows who was wrong, so
  // each voter goes back to its checkpoint, once. Returns whether it has.
  bool replay(Formats formats);
  [[nodiscard]] bool has_just_replayed() const {
    return replayed_ != Place{} && state().place <= replayed_ + limits::steps_per_wake;
  }
  // Returns false if the state is lost. `self` is zero if no entry may admit this replica.
  [[nodiscard]] bool step(const LogEntry& entry, ReplicaIndex index, Incarnation self,
                          ReplicaLog& log);
  [[nodiscard]] std::optional<Hash> digest_after(const LogEntry& entry, ReplicaLog& log,
                                                 std::span<std::byte> room) {
    return machine_.digest_after(entry, log, room);
  }
  // Call after the wake's last step. Returns whether the log no longer has the next entry.
  bool finish_steps();

  [[nodiscard]] bool has_state() const { return has_state_; }
  [[nodiscard]] bool is_member() const { return is_member_; }
  // Whether the law has put the next entry's step aside.
  [[nodiscard]] bool awaits_law() const {
    return machine_.is_put_aside() && next_entry() != nullptr;
  }
  // Whether it has stepped the entry of this cycle.
  [[nodiscard]] bool is_current(Cycle cycle) const {
    return has_state_ && state().place != Place{} && state().cycle == cycle;
  }
  [[nodiscard]] const StateMachine& machine() const { return machine_; }
  [[nodiscard]] const GroundState& state() const { return machine_.state(); }
  // Null unless it is a member.
  [[nodiscard]] const GroundState* furthest() const;
  [[nodiscard]] Hash law_to_keep() const;  // of that state; see StateMachine
  [[nodiscard]] GenerationId member_of() const;
  // Whether it is a member, and the turbine has shown that no pair came after its furthest state.
  [[nodiscard]] bool has_last_pair() const;
  [[nodiscard]] Place wanted() const {
    return has_state_ ? entries_.first_missing(state().place + 1) : Place{};
  }
  void on_reincarnation();

  // ---- Joining ----

  // Call once a cycle. Returns the peer to ask for a checkpoint, if it needs one and any has one.
  std::optional<ReplicaIndex> choose_giver(const Outlook& replica);
  PartsWanted next_wanted() { return checkpoint_.next_wanted(); }
  // Returns whether it now has a state.
  bool on_part(const CheckpointPart& part, const Outlook& replica, Instance from);
  // Whether it has looked for a giver in vain.
  [[nodiscard]] bool needs_new_run() const { return lonely_wakes_ == patience_wakes; }
  // Posts those parts through `post`, if it has a checkpoint that the asker's laws can step.
  void give(const PartsWanted& wanted, const LawFingerprints& laws, const Outlook& replica,
            Instance to, const auto& post);

  Region law_memory() { return has_state_ ? machine_.law_memory() : Region{}; }
  void add_regions(Regions& regions);
  void add_to(WorkingSet& pages) const { entries_.add_to(pages); }

 private:
  static constexpr int patience_wakes = 10;

  void set_state_aside();
  void on_progress();

  StateMachine machine_;
  Checkpoint checkpoint_;
  EntryBuffer entries_;
  GroundState set_aside_;

  LogRun run_;
  std::optional<Hash> base_;
  std::optional<Preface> preface_;
  Place oldest_;    // that the turbine still has
  Place replayed_;  // the last state from which it has gone back
  bool has_state_ = false;
  bool is_member_ = false;
  bool has_set_aside_ = false;  // a state that is further than the machine's
  std::optional<ReplicaIndex> giver_;
  int fruitless_wakes_ = 0;  // since that peer's last part
  int lonely_wakes_ = 0;     // in which it had neither a state nor a giver
};

void Follower::give(const PartsWanted& wanted, const LawFingerprints& laws, const Outlook& replica,
                    Instance to, const auto& post) {
  if (!has_state_ || !checkpoint_.is_whole()) return;
  if (!needs_no_law(state()) && !replica.computes_alike(state().law.fingerprint, laws)) return;
  if (!replica.speaks(to, state().configuration().format)) return;
  checkpoint_.on_fetch(wanted);
  CheckpointPart part{.run = run_, .wrapped_key = wrap(machine_.key(), replica, to)};
  // The asker may know only of parts that an earlier checkpoint had.
  const bool is_other = wanted.digest != checkpoint_.digest();
  std::uint16_t nth = 0;
  for (const std::uint16_t asked : wanted.parts) {
    if (checkpoint_.write_part(is_other ? nth++ : asked, part)) post(part);
  }
}

}  // namespace tidal
