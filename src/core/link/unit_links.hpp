// What one node knows about the other parts of one unit: which host has each replica, and which
// life of each it last heard. It decides which of the unit's rows are to be read.
//
// Lives. A replica can start anew while its process goes on. Its incarnation is therefore derived
// from that of its process, its unit and a count of its lives, which each row carries. Rows of an
// earlier life are dropped. So are rows that may have been made before the receiver's life began.
//
// Moving replicas. A node has a link to each host on which a replica may run, but a unit uses only
// the assigned one. Any other instance is a candidate: its rows show that it is alive, but only a
// learner's are read. Every row carries the Assignment of its unit, so the news of a move spreads
// with ordinary traffic. A gateway's rows carry it too, in case the unit has lost it.
//
// Its methods name the unit's own parts, and never the nodes that run them, unless they say so.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "core/base/hash.hpp"
#include "core/wire/row.hpp"

namespace tidal {

class Endpoint;
class NodeLinks;

Incarnation incarnation_of(Incarnation process, TurbineId unit, std::uint64_t life);

class UnitLinks {
 public:
  // `self` is a part of the unit, a gateway or a monitor. The peers are those of its node.
  UnitLinks(NodeId self, TurbineId unit, Incarnation process, std::span<const Peer> peers,
            std::uint64_t life = 0);

  // Applies a new plan. This does not allocate for a part of the unit.
  void relink(std::span<const Peer> peers);

  // Returns whether the row is to be read, and then has made its delivery describe the unit.
  bool admit(Row& row, LocalTime arrived, NodeLinks& node);

  [[nodiscard]] TurbineId unit() const { return unit_; }
  [[nodiscard]] RowHead head() const;
  // The node to post to. For a replica, that of its assigned instance.
  [[nodiscard]] Instance node_of(NodeId peer) const;
  [[nodiscard]] Instance node_of(Instance peer) const { return group_.node_of(peer); }

  [[nodiscard]] Incarnation incarnation() const { return incarnation_; }
  [[nodiscard]] std::uint64_t life() const { return life_; }
  // Starts a later life, which makes all earlier rows to this part of the unit stale.
  void reincarnate(std::uint64_t life, const Endpoint& endpoint);

  // By how much the unit's time is ahead of its node's clock; see core/wire/frames.hpp on Leap.
  [[nodiscard]] Duration lead() const { return lead_; }
  void set_lead(Duration lead) { lead_ = lead; }

  // `adopt` ignores an assignment that is not newer, or that names a host without a link.
  [[nodiscard]] const Assignment& assignment() const { return assignment_; }
  void adopt(const Assignment& assignment);
  // The one candidate whose rows are read. One to which there is no link is ignored.
  void set_learner(std::optional<Instance> learner);
  [[nodiscard]] const std::optional<Instance>& learner() const { return learner_; }
  // While its unit decides, a member adopts no assignment that is newer than the unit's own. It
  // only notes the date of the newest such rival. See core/unit/reconfiguration.hpp.
  void defend_assignment(std::optional<Cycle> since) { defended_ = since; }
  [[nodiscard]] Cycle rival_assignment() const { return rival_; }
  [[nodiscard]] bool has_links_for(const UnitHosts& hosts) const;

  // When the last row arrived from this instance, whether it is assigned or a candidate.
  [[nodiscard]] std::optional<LocalTime> last_heard(Instance peer) const;
  [[nodiscard]] LawFingerprints laws_of(Instance candidate) const;    // from its last Heartbeat
  [[nodiscard]] Cycle saved_assignment_of(Instance candidate) const;  // likewise: its date
  // Whether `peer` is in the zone of `other`, or in this node's own.
  [[nodiscard]] bool shares_a_zone(Instance peer, Instance other) const;

  void add_regions(Regions& regions);

 private:
  struct Partner {
    Instance node;
    HostId own_host = no_host;
    HostId zone = no_host;
    bool shares_zone = false;
    bool is_on_spare = false;
    bool initially_assigned = true;
    bool is_listed = false;              // during `relink`
    std::uint64_t sent_before_life = 0;  // the link's last sequence number when this life began
    // The rest is from its rows.
    Incarnation process{};
    std::uint64_t life = 0;
    Incarnation incarnation{};
    std::uint64_t sequence = 0;  // of the latest frame that had one
    LocalTime heard{};
    Cycle saved_assignment{};
    Assignment claimed_assignment{};  // from the last row whose assignment differed
    LawFingerprints laws{};
  };

  [[nodiscard]] const Partner* find(Instance peer) const;
  [[nodiscard]] bool is_candidate(const Partner& partner) const;
  [[nodiscard]] bool trusts_assignment_from(const Partner& partner) const;
  bool note_life(Partner& partner, Row& row, LocalTime arrived) const;
  void compare_assignments(Partner& partner, const Row& row, NodeLinks& node);
  void assign_as_planned();

  // From here to `rival_` is one region of the checksum.
  NodeId self_;
  TurbineId unit_;
  Group group_;
  Incarnation process_;
  std::uint64_t life_ = 0;
  Incarnation incarnation_;
  Duration lead_{};
  Assignment assignment_;
  std::optional<Instance> learner_;
  std::optional<Cycle> defended_;
  Cycle rival_;
  std::vector<Partner> partners_;
};

}  // namespace tidal
