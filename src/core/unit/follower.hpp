// What a replica does while another leads: it follows the proposal or, if none comes, acts alone.
#pragma once

#include <optional>

#include "core/unit/context.hpp"

namespace tidal {

// Repeats the leader's step and compares hashes. If they match, the follower accepts the value, and
// as the leader has accepted it too, the cycle is decided. The follower relays the command to the
// turbine with the leader's signature, and votes.
class Follower {
 public:
  // What the replica's other parts add to a vote.
  struct Status {
    bool is_healthy = false;
    std::optional<Configuration> wanted;
    std::optional<Request> forwarded;
  };

  // Keeps only the newest.
  void on_proposal(ReplicaContext& replica, ReplicaIndex from, const Proposal& proposal);
  void on_forwarded_proposal(const ReplicaContext& replica, const Proposal& proposal);
  void discard_proposal() { is_pending_ = false; }

  // The pending proposal, if it is for a cycle up to `latest`. `consider` and `vote` then act on
  // it. One whose cycle is over cannot serve the turbine, but deciding it still extends the
  // horizon.
  const Proposal* take_proposal(Cycle now, Cycle latest);
  Acceptance consider(ReplicaContext& replica) const;
  // Whether the proposal is an exchange that it has already accepted, whose vote must go again.
  [[nodiscard]] bool is_repeated_exchange(const ReplicaContext& replica) const;
  void vote(ReplicaContext& replica, Endpoint& endpoint, const Status& status);

  // A proposal that came by way of the other follower is accepted, so that this replica can save
  // setpoints and answer for them. But it gets no vote, or this replica would pass for one that the
  // leader can count on without the third.
  [[nodiscard]] bool is_forwarded() const { return is_forwarded_; }

  __attribute__((no_sanitize("bool"))) void add_regions(Regions& regions) {
    add_region(regions, last_voted_disk_, is_forwarded_);
    if (is_pending_) add_region(regions, proposal_);
  }

 private:
  DiskVersion last_voted_disk_;  // as its last vote reported it
  bool is_pending_ = false;
  bool is_forwarded_ = false;
  Proposal proposal_;
};

// What a member can do for the turbine without a quorum. The first is off unless the site has set a
// horizon; the second is always on.
class Deputy {
 public:
  // Within the horizon, works out alone the command that any quorum will reach for this cycle. The
  // turbine obeys it only if no command with a majority behind it arrives in time.
  static void command(ReplicaContext& replica);

  // Once the turbine has gone without a majority for as long as is allowed, asks it to stop.
  void request_safe_stop(ReplicaContext& replica);

 private:
  Cycle stop_requested_in_;
};

}  // namespace tidal
