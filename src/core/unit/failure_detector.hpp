// What one replica has lately heard from the other two. It is only a suspicion until a leader puts
// it into a cycle's inputs and the unit decides them.
#pragma once

#include <algorithm>
#include <array>
#include <optional>

#include "core/unit/membership.hpp"
#include "core/wire/frames.hpp"

namespace tidal {

class FailureDetector {
 public:
  explicit FailureDetector(ReplicaIndex self) : self_(self) {}

  void heard(ReplicaIndex index, Cycle now) {
    peers_[index].heard = now;
    peers_[index].silent_cycles = 0;
  }
  // The seat has moved, and nothing that its last holder said is true of the next.
  void forget(ReplicaIndex index) { peers_[index] = {}; }

  // Call once a cycle. Time that this replica has slept through says little about the others.
  // A clock that goes back takes its cycles off again, or they would be counted twice.
  void count_silence(Cycle now) {
    const std::int64_t step = std::min(now - counted_, longest_step);
    counted_ = now;
    for (Peer& peer : peers_) peer.silent_cycles = std::max(peer.silent_cycles, -step) + step;
  }
  [[nodiscard]] std::int64_t silent_cycles(ReplicaIndex index) const {
    return peers_[index].silent_cycles;
  }

  void heard_joining(ReplicaIndex index, Incarnation incarnation, bool synchronized, Cycle now) {
    peers_[index].applicant = incarnation;
    peers_[index].applied_at = now;
    if (synchronized) peers_[index].joining_at = now;
  }
  // After an override, it and this replica may be members of different formations. Neither would
  // ever say that it is joining, so a void promise counts as saying so, and the unit can form anew.
  // So does a claim to found it.
  void heard_stranded(ReplicaIndex index, Cycle now) { peers_[index].joining_at = now; }
  void heard_taking_part(ReplicaIndex index, Cycle cycle, bool fit_to_lead) {
    peers_[index].applied_at = peers_[index].joining_at = {};
    if (fit_to_lead) peers_[index].fit = std::max(peers_[index].fit, cycle);
  }
  void heard_vote(ReplicaIndex index, const Vote& vote) {
    Peer& peer = peers_[index];
    heard_taking_part(index, vote.cycle, vote.fit_to_lead);
    peer.saved = vote.saved;
    peer.wanted = vote.wanted;
    peer.voted = vote.cycle;
    if (vote.reintegrated && vote.fit_to_lead) peer.reintegrated = vote.cycle;
  }
  // In a calm unit, one that took part and has said nothing else is still fit and whole.
  void assume_unchanged(ReplicaIndex index, Cycle cycle) {
    Peer& peer = peers_[index];
    if (peer.voted < cycle) peer.fit = peer.reintegrated = cycle;
  }
  [[nodiscard]] bool have_both_voted_since(Cycle cycle) const {
    return count([&](const Peer& peer) { return peer.voted >= cycle; }) == 2;
  }

  // Who took part in the cycle `last` or the one before: one lost frame makes nobody absent.
  // If that is long ago, as after an outage of the plant, it must not have fallen silent since.
  [[nodiscard]] std::array<bool, replicas_per_unit> present(Cycle last, Cycle now) const {
    std::array<bool, replicas_per_unit> present{};
    for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
      const Peer& peer = peers_[index];
      const bool is_gone = std::min(now - peer.fit, peer.silent_cycles) > longest_step;
      present[index] = index == self_ || (last - peer.fit <= 1 && !is_gone);
    }
    return present;
  }

  // Who voted as a whole replica in the cycle `last`.
  [[nodiscard]] std::array<bool, replicas_per_unit> reintegrated(Cycle last,
                                                                 bool self_is_whole) const {
    std::array<bool, replicas_per_unit> reintegrated{};
    for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
      reintegrated[index] = index == self_ ? self_is_whole : peers_[index].reintegrated == last;
    }
    return reintegrated;
  }

  // It need not be sure of its clock yet. The sooner it is admitted, the sooner the unit can spare
  // another replica, and it will not vote until it is sure.
  [[nodiscard]] std::optional<Admission> applicant(const Membership& membership, Cycle now) const {
    for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
      const Peer& peer = peers_[index];
      if (is_recent(peer.applied_at, now) && !names(membership, index, peer.applicant)) {
        return Admission{index, peer.applicant};
      }
    }
    return std::nullopt;
  }

  // How many could take part now, if they were members.
  [[nodiscard]] int joining(Cycle now) const {
    return count([&](const Peer& peer) { return is_recent(peer.joining_at, now); });
  }
  [[nodiscard]] int audible(Cycle now) const {
    return count([&](const Peer& peer) { return is_recent(peer.heard, now); });
  }

  // The newest version that two disks are known to have reached.
  [[nodiscard]] Version durable(Version own) const {
    std::array<Version, replicas_per_unit> saved{};
    for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
      saved[index] = index == self_ ? own : peers_[index].saved.setpoints;
    }
    std::sort(saved.begin(), saved.end());
    return saved[1];
  }

  // What a peer's last vote said.
  [[nodiscard]] const DiskVersion& saved_by(ReplicaIndex index) const {
    return peers_[index].saved;
  }
  [[nodiscard]] bool wants(ReplicaIndex index, const Configuration& configuration,
                           Cycle last) const {
    const Peer& peer = peers_[index];
    return peer.voted == last && peer.reintegrated == last && peer.wanted == configuration;
  }

 private:
  static constexpr std::int64_t longest_step = 10;  // of a silence, in cycles

  struct Peer {
    Cycle heard;
    Cycle voted;
    Cycle fit;
    Cycle reintegrated;
    Cycle applied_at;
    Cycle joining_at;  // applied with a sure clock, or promised in vain
    Incarnation applicant{};
    DiskVersion saved;
    std::optional<Configuration> wanted;
    std::int64_t silent_cycles = 0;
  };

  static bool is_recent(Cycle then, Cycle now) {
    return then != Cycle{} && then <= now && now <= then + 3;
  }

  [[nodiscard]] int count(auto&& matches) const {
    return static_cast<int>(std::count_if(peers_.begin(), peers_.end(), matches));
  }

  ReplicaIndex self_;
  Cycle counted_;
  std::array<Peer, replicas_per_unit> peers_{};  // its own seat is never heard
};

}  // namespace tidal
