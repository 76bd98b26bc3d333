// How the replicas find the first state of a new run, its *base*, without losing a confirmed order.
//
// Each replica reports to its peers what is on its disk and, if it is a member, its furthest state.
// Two members have between them all that was confirmed (follower.hpp), so the later of their states
// will do. That is a *warm start*. One member is enough if the turbine has not restarted, and says
// that no pair came after that member's state. Otherwise it takes a cold start (cold_start.hpp). A
// replica that has enough reports offers its peers a base, and votes for it. The first base that
// gets two votes is the run's. Each peer passes the offer on, since its author may reach only one.
//
// States are ordered by the numbers of their runs, and then by their places. One replica may step a
// run that the others never hear of, so no later run may have that number again. A run's number is
// therefore a ballot, as in Paxos: a replica takes part only if it is higher than any that it
// knows, and otherwise the turbine raises it. Only members' states are ever compared, and a member
// has not restarted since it learnt a run's number, so that needs no disk.
//
// If the latest report has decided on other hosts, those may have gone on without these. The
// replica then adopts that assignment, and the search begins again among them. But every node may
// come to hear of an adopted assignment, so the old hosts must be unable to go on without the
// decision. That is certain only if the decision is on a disk. If it is on no reporter's, the new
// host cannot have been seated, and the base leaves the move for its run to finish. So it does with
// a later date for the same hosts, which one disk alone is too few to make known.
//
// A start on the new hosts must leave at most one of the old three unaware of it, or two could go
// on from before the move. So it is forced with the new host only once that is known to have been
// seated, or the old one has saved that it has left.
//
// A unit that starts late takes its time from those that are running, and that may lie before its
// own base. Its time then first *leaps* past that.
#pragma once

#include <array>
#include <optional>

#include "core/unit/cold_start.hpp"
#include "core/unit/follower.hpp"
#include "core/unit/recollections.hpp"
#include "core/unit/unsaved_latch.hpp"

namespace tidal {

// If this is an added unit that has never run, the format that it must start in; otherwise zero.
Format format_of_added_unit(const Outlook& replica);

class BaseSearch {
 public:
  struct ProposedBase {
    ReplicaIndex author = 0;
    GroundState state;
    NoteKey key{};
    Hash digest{};
    bool is_to_pass_on = false;  // it has just come from its author
    int age_wakes = 0;           // since its author last offered it
  };

  // What the replica must do before the search can go on.
  struct Detour {
    std::optional<Assignment> assignment;
    std::optional<Leap> leap;
  };

  // A cold start holds the unit for its gateways (seal.hpp), except in a rig that has none.
  explicit BaseSearch(bool holds_for_locks) : holds_for_locks_(holds_for_locks) {}

  void on_new_run(const LogRun& run);
  void on_new_assignment() { forget_reports(); }
  void on_report(ReplicaIndex from, const DiskReport& report);
  void on_report(ReplicaIndex from, const MemberReport& report);
  void on_offer(ReplicaIndex from, const BaseOffer& offer, const Outlook& replica);
  void on_force(const ForceColdStart& order, Cycle sent);
  void on_leap(const Leap& leap);
  void on_sample(const SampleFrame& frame, RunId known) { latch_.on_sample(frame, known); }
  void on_recollection(GatewayIndex gateway, const Recollection& recollection) {
    if (holds_for_locks_) recollections_.add(gateway, recollection);
  }

  // Call in each cycle whose sample shows that the run has no base, if the clock is synchronized.
  Detour advance(const Outlook& replica, const Follower& follower, const Drain& drain,
                 ReplicaOutput& output);

  // The base that it has last voted for in this run, if any.
  [[nodiscard]] const ProposedBase* chosen() const {
    return has_chosen_ ? &attempt_.chosen : nullptr;
  }
  void finish() {
    forget_reports();
    has_chosen_ = false;
  }
  [[nodiscard]] bool has_gateways() const { return holds_for_locks_; }
  [[nodiscard]] std::uint32_t outbid() const { return may_take_part_ ? 0 : highest_number_; }
  [[nodiscard]] ColdStartBlock blocked_by(const Outlook& replica, const Follower& follower) const;

  void add_regions(Regions& regions);

 private:
  static constexpr int longest_futile_wakes = 50;

  struct Forced {
    Version seen;  // the setpoints that the engineer has looked at
    Format format = 0;
    Cycle until;
  };

  struct Reports {
    std::optional<DiskReport> disk;
    std::optional<MemberReport> member;
    int age_wakes = 0;
  };

  // This is large, and is left alone while the run has a base.
  struct BaseAttempt {
    std::array<Reports, replicas_per_unit> reports;
    std::optional<ProposedBase> offered;  // by the peer with the lowest index, or by this replica
    int ready_wakes = 0;                  // in which it could have offered one
    ProposedBase chosen;
  };

  void forget_reports();
  void report(const Outlook& replica, const Follower& follower, const Drain& drain, Outbox& outbox);
  Detour propose(const Outlook& replica, const Follower& follower, ReplicaOutput& output);
  [[nodiscard]] GenerationId warm_generation() const;
  [[nodiscard]] const Assignment& assignment_for(const GroundState& latest) const;
  [[nodiscard]] const GroundState* latest_of(GenerationId generation) const;
  [[nodiscard]] std::optional<ColdStartTally> tally_disks(const Outlook& replica);
  [[nodiscard]] std::optional<Format> choose_format(const Outlook& replica,
                                                    const ColdStartTally& tally) const;
  void start_warm(GroundState state, const Outlook& replica, ReplicaOutput& output);
  void start_cold(const ColdStartTally& tally, const Outlook& replica, ReplicaOutput& output);
  void restore_lost_latch(SetpointState& state) const;
  void adopt(GroundState state, const Outlook& replica);
  [[nodiscard]] bool is_its_turn(const Outlook& replica);
  [[nodiscard]] bool is_forced_from(Version best, Cycle now) const {
    return forced_ && now <= forced_->until && forced_->seen == best;
  }
  [[nodiscard]] Hash unique(const Outlook& replica) const;

  bool holds_for_locks_;
  LogRun run_;
  std::uint32_t highest_number_ = 0;  // of any run that it has heard of
  bool may_take_part_ = false;
  bool is_searching_ = false;  // `attempt_` is in use
  bool has_chosen_ = false;
  std::optional<Forced> forced_;
  UnsavedLatch latch_;
  Recollections recollections_;
  int futile_wakes_ = 0;                         // of a search, since it last had all three disks
  ColdStartBlock found_ = ColdStartBlock::none;  // by its last attempt with all three
  BaseAttempt attempt_;
};

}  // namespace tidal
