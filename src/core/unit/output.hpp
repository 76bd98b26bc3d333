// What a replica produces for its shell: messages to send, entries to log, and counts of rare
// paths.
#pragma once

#include <array>
#include <boost/describe/enum.hpp>
#include <boost/describe/enumerators.hpp>
#include <cstdint>
#include <string_view>
#include <variant>
#include <vector>

#include "core/base/working_set.hpp"
#include "core/wire/frames.hpp"

namespace tidal {

// ---- Messages ----

using Recipients = Bounded<NodeId, std::max(limits::gateways, limits::spares)>;

// Messages wait here until the end of the replica's turn in a wake.
class Outbox {
 public:
  struct Queued {
    Queued(const Recipients& recipients, const auto& content) : to(recipients), message(content) {}

    Recipients to;
    bool is_for_learner = false;  // and not for the assigned instance of that replica
    bool after_save = false;
    Message message;
  };

  Outbox() { queue_.reserve(capacity); }

  void post(const Recipients& to, const auto& message) {
    if (to.empty()) return;
    ensure(queue_.size() < capacity, "the outbox is emptied after each advance");
    queue_.emplace_back(to, message);
  }

  void post(NodeId to, const auto& message) {
    Recipients one;
    one.push_back(to);
    post(one, message);
  }

  void post_to_learner(const auto& message) {
    post(NodeId{}, message);
    queue_.back().is_for_learner = true;
  }

  void post_after_save(const Recipients& to, const auto& message) {
    if (to.empty()) return;
    post(to, message);
    queue_.back().after_save = true;
  }

  [[nodiscard]] std::span<const Queued> all() const { return queue_; }
  void clear() { queue_.clear(); }

  void add_to(WorkingSet& set) const { set.add(queue_.data(), 3); }

 private:
  static constexpr std::size_t capacity = 96 + limits::requests_per_cycle;

  std::vector<Queued> queue_;  // reserved, so the pages of unused entries are never mapped
};

// ---- Log entries. The checker knows a replica only from these ----

// This replica stepped an entry. A step is named by its `hash`, which is the state's lineage, and
// so does not depend on what the law computed. Following `parent` back from a confirmed step gives
// the unit's history, including cycles that were only confirmed along with a later one.
struct Stepped {
  Cycle cycle;
  Hash parent{};
  Hash hash{};
  Revision revision;  // in force
  Setpoints setpoints;
  Hash digest{};            // as this replica computed it, and as its vote has it
  bool begins_run = false;  // so the law started afresh
  Epoch epoch;              // of the agreed leader
};

// The step with this hash made a request into a revision. Comes just after its Stepped.
struct RevisionAssigned {
  Hash step{};
  RequestId request{};
  Revision revision;
  Cycle start;
};

// This replica made an initial state, with a blank law memory, from the newest saved setpoints.
// The Stepped whose parent is `hash` is the new generation's first, and its `elapsed` is zero.
struct ColdStarted {
  Hash hash{};
  Cycle generation;
  Version from;
  bool forced = false;
  GenerationId id{};
  bool is_held = false;  // until a HoldEnded
};

// The step or cold start with this hash gave the unit this configuration. Comes after its entry.
struct Configured {
  Hash step{};
  Configuration configuration;
  Drain drain;  // in force, since it may be the reason for a move
};

// From the step with this hash, commands name these hosts. The turbine counts their votes from the
// cycle after the first such pair. Comes after its Stepped.
struct Seated {
  Hash step{};
  Assignment assignment;
};

// In the step with this hash the law was found faulty. Comes after its Stepped.
struct LawFailed {
  Hash step{};
  LawFault fault = LawFault::none;
};

// The step with this hash granted an export allowance, from that cycle. Comes after its Stepped.
struct AllowanceGranted {
  Hash step{};
  Allowance allowance;
  Cycle from;
};

// In the step with this hash a gateway that had been left out objected, so the turbine is held
// again from that cycle. Comes after its Stepped.
struct HoldBegan {
  Hash step{};
  Cycle from;
};

// The step with this hash had the last gateway's vouch, so the turbine may run from that cycle.
// Comes after its Stepped.
struct HoldEnded {
  Hash step{};
  Cycle from;
};

// A member has read in the log that its state of this cycle was the obeyed pair's.
struct Decided {
  Cycle cycle;
  Epoch epoch;
  Hash hash{};
  Revision revision;  // in force
  bool reintegrated = false;
  std::optional<std::uint32_t> restarts;
  Hash digest{};
};

enum class EventKind : std::uint8_t {
  started,
  synchronized,
  unsynchronized,
  admitted,
  reintegrated,
  leading,
  stood_down,
  absent,   // logged by the leader, about `subject`
  present,  // logged by the leader, about `subject`
  corrupt,  // its state failed a check, so it joins again as a new incarnation
  disk_failed,
  drained,             // logged by the leader, about `subject`
  undrained,           // likewise
  assigned_here,       // it was a candidate, and its host is now assigned the replica
  assigned_elsewhere,  // the replica has moved to another host
  last = assigned_elsewhere,
};

struct Event {
  Cycle cycle;  // zero if its clock is still cold
  EventKind kind = EventKind::started;
  ReplicaIndex subject = 0;
};

using ReplicaLogEntry =
    std::variant<Stepped, RevisionAssigned, ColdStarted, Decided, Event, Configured, LawFailed,
                 AllowanceGranted, HoldEnded, HoldBegan, Seated>;
using ReplicaLog = std::vector<ReplicaLogEntry>;  // reserved, so that it never grows

// ---- Rare paths, counted so that a test campaign can show that it has reached each ----

BOOST_DEFINE_FIXED_ENUM_CLASS(Branch, std::uint8_t,
                              // Following the log
                              succeeded_leader, stood_down, caught_up, fetched_checkpoint, replayed,
                              fell_off_log, found_state_corrupt,
                              // Finding a base
                              outbid_run, warm_started, cold_started, forced_cold_start,
                              blocked_by_lost_setpoints,
                              // The rest
                              forwarded_request, asked_for_safe_stop, withheld_unsynchronized)

inline constexpr auto branch_names =
    []<template <class...> class List, class... Each>(List<Each...> /*enumerators*/) {
      return std::array{std::string_view{Each::name}...};
    }(boost::describe::describe_enumerators<Branch>{});

using BranchCounts = std::array<std::uint64_t, branch_names.size()>;

struct ReplicaOutput {
  void count(Branch branch) { ++branches[static_cast<std::size_t>(branch)]; }

  ReplicaLog log;
  BranchCounts branches{};
  Outbox outbox;
};

}  // namespace tidal
