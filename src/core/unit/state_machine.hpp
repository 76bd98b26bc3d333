// The replicated state machine. It steps a unit's state in place, one entry of the log at a time,
// and reads nothing but that entry.
//
// A step first applies the last cycle's poll and note to the GroundState, and then runs the law.
// What the law computes never changes what is agreed, except its own fault and the command. So a
// replica whose law has gone wrong still has the right orders.
//
// A faulty law fails alike at every replica, so its fault is a result like any other: the step
// trips the turbine and goes on without the law. If only one replica's guard sees a fault, that
// replica computes another digest, and the other two outvote it. A law that is not deterministic
// shows as three different votes, twice without a pair between, although each replica has replayed
// meanwhile.
//
// A library may have decided to shut its turbine down long before any command shows it. So a new
// run does not erase such a law's state. The base names the state by its digest, a replica that
// lacks it fetches a checkpoint, and the law goes on only to find out what it had decided. If no
// member has the state any more, the run begins with the fault `state_lost`, which latches. The
// turbine keeps a note of such a state with its proof, so a cold start knows of the loss too.
#pragma once

#include <memory>
#include <optional>
#include <span>

#include "core/law/running_law.hpp"
#include "core/unit/note.hpp"
#include "core/unit/output.hpp"

namespace tidal {

// A law that the shell runs for the replica, in place of any built-in one of that fingerprint.
struct HostedLaw {
  Hash fingerprint{};  // zero while this place is vacant
  RunningLaw* law = nullptr;
  std::size_t checkpoint_bytes = 0;  // at most
};

// All of these outlive the replica.
struct AvailableLaws {
  Laws installed;
  Guard guard = unguarded;
  std::span<const HostedLaw> hosted;

  // `first` comes first, if it is among them.
  [[nodiscard]] LawFingerprints fingerprints(Hash first) const;
  [[nodiscard]] RunningLaw* find_hosted(Hash law) const;
  // See RunningLaw::prepare. Any other law is as ready as it will ever be.
  bool prepare(Hash law) const;  // NOLINT(modernize-use-nodiscard)
};

// The first replica whose host differs.
std::optional<ReplicaIndex> moved_replica(const Configuration& from, const Configuration& to);
// Whether `to` was made from this very configuration, and alters exactly one thing.
bool is_one_change(const Configuration& from, const Configuration& to);
// For a state that has come in a frame: whether it can be stepped at all.
bool is_well_formed(const GroundState& state);
// Whether the law is missing, and has no part in the state. Any replica can then follow the log and
// agree to another law, whether or not it has this one.
bool needs_no_law(const GroundState& state);

class StateMachine {
 public:
  StateMachine(const AvailableLaws& laws, Duration cycle_length, const Ratings& ratings,
               const SignalTable& signals = {}, std::int64_t horizon_cycles = 0,
               std::optional<RestartRules> restart = {})
      : laws_(laws),
        signals_(signals.empty() ? nullptr : std::make_shared<SignalTable>(signals)),
        cycle_length_(cycle_length),
        ratings_(ratings),
        horizon_cycles_(static_cast<std::uint8_t>(horizon_cycles)),
        restart_(restart) {}

  // From the base of a run, whose digest is its `hash_of`. The law starts afresh, unless the base
  // keeps its state. If this machine lacks that state, it returns false and changes nothing.
  bool start(const GroundState& base, const NoteKey& key);
  // The digest of the law's state, if that is intact and a base must keep it; otherwise zero.
  [[nodiscard]] Hash law_to_keep() const;
  // Returns false if the state is lost: to a flipped bit, or with this replica's copy of the law.
  // If the law puts its step aside, nothing changes, and the entry must be stepped again.
  [[nodiscard]] bool step(const LogEntry& entry, ReplicaLog& log);
  // Steps a copy, and leaves `log` as it was. A hosted law cannot be copied, so it is stepped and
  // then put back from a checkpoint in `room`. Gives nothing if the entry replaces the law.
  [[nodiscard]] std::optional<Hash> digest_after(const LogEntry& entry, ReplicaLog& log,
                                                 std::span<std::byte> room);

  [[nodiscard]] const GroundState& state() const { return state_; }
  [[nodiscard]] const NoteKey& key() const { return key_; }
  [[nodiscard]] Hash digest() const { return digest_; }
  [[nodiscard]] bool is_intact() const { return digest_ == present_digest(); }
  // Two replicas whose bits have flipped can come to one wrong state, since a law clamps its
  // values. So if this state is no longer intact, its later digests will match no other replica's.
  // A hosted law is too large to hash twice, and is not checked.
  void mark_if_damaged(ReplicaIndex self);
  // Those of the last note that had any.
  [[nodiscard]] const Requests& requests() const { return requests_; }
  [[nodiscard]] Ballot ballot(TurbineId unit) const;

  [[nodiscard]] std::size_t most_checkpoint_bytes() const;
  [[nodiscard]] Bytes checkpoint(std::span<std::byte> room) const;
  // Returns whether the state now has that digest. If not, it is meaningless.
  [[nodiscard]] bool restore(Bytes checkpoint, Hash digest, Formats formats);
  void set_key(const NoteKey& key) { key_ = key; }

  [[nodiscard]] const AvailableLaws& laws() const { return laws_; }
  [[nodiscard]] bool is_law_lost() const { return is_law_lost_; }
  [[nodiscard]] bool is_put_aside() const { return is_put_aside_; }  // the last step
  Region law_memory() { return law() != nullptr ? law()->memory() : Region{}; }
  void add_regions(Regions& regions);

 private:
  bool step(const LogEntry& entry, const Note* note, ReplicaLog& log);
  bool step_twice(const LogEntry& entry, const Note* note, ReplicaLog& log);
  void step_agreed(const LogEntry& entry, const Note* note);
  void apply(const Note& note);
  void reconfigure(const Configuration& wanted);
  void advance_move(const Note& note);
  void configure(const Configuration& wanted);
  void run_law(const LogEntry& entry, Duration elapsed, bool is_restarted);
  void load_law();
  [[nodiscard]] Hash present_digest() const;
  [[nodiscard]] Format format() const { return state_.configuration().format; }

  // Null if this build lacks the law.
  RunningLaw* law() { return built_in_ ? &*built_in_ : hosted_; }
  [[nodiscard]] const RunningLaw* law() const { return built_in_ ? &*built_in_ : hosted_; }
  [[nodiscard]] bool has_law_state() const { return law() != nullptr && !needs_no_law(state_); }

  AvailableLaws laws_;
  std::shared_ptr<const SignalTable> signals_;  // shared, so that a copy allocates nothing
  std::optional<BuiltInLaw> built_in_;
  RunningLaw* hosted_ = nullptr;
  Duration cycle_length_;
  Ratings ratings_;
  std::uint8_t horizon_cycles_;
  std::optional<RestartRules> restart_;
  GroundState state_;
  NoteKey key_{};
  bool is_law_lost_ = false;
  bool is_put_aside_ = false;
  std::uint8_t damage_mark_ = 0;
  Hash digest_{};
  Requests requests_;
};

}  // namespace tidal
