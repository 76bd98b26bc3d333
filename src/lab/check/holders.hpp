// Which host held each seat of a unit, and when, by the configurations that are in its history.
//
// The promises are about seats. A process on another host than its seat's holder is no replica: its
// faults fail nothing, its clock is not compared, and it must decide nothing.
#pragma once

#include <span>

#include "lab/check/evidence.hpp"

namespace tidal::lab {

struct Move {
  ReplicaIndex index = 0;
  HostId from = no_host;
  HostId to = no_host;
  Cycle cycle;  // the first that is not the old holder's
  TrueTime at;  // when it was proposed
  ReplicaIndex proposer = 0;
  bool is_by_founding = false;  // a cold start found the last move on no disk, and so undid it

  // For the rest of the unit, it is as if the seat's process had been killed and started at once.
  Noted<Fault> restart{{.kind = FaultKind::kill, .until = at}, at, 0, index, from};
};

// Whether any replica has so much as proposed a move.
bool has_moved(const UnitEvidence& evidence);

class Holders {
 public:
  explicit Holders(const UnitEvidence& evidence);

  [[nodiscard]] std::span<const Move> moves() const { return moves_; }  // oldest first

  // Those that were proposed and never decided. The holder may have left its seat all the same.
  [[nodiscard]] std::span<const Move> attempts() const { return attempts_; }

  // no_host if the records do not say.
  [[nodiscard]] HostId in(ReplicaIndex index, Cycle cycle) const;
  [[nodiscard]] HostId at(ReplicaIndex index, TrueTime time) const;

  // Whether its writer held the seat as it wrote. A turbine always does.
  template <typename T>
  [[nodiscard]] bool is_by_holder(const Noted<T>& note) const {
    return note.index == turbine_node_index || may_be_same(note.host, at(note.index, note.at));
  }
  [[nodiscard]] bool has_held(ReplicaIndex index, HostId host, TrueTime by) const;

  // The parts of these faults in which their victims held their seats.
  [[nodiscard]] Notes<Fault> suffered(const Notes<Fault>& faults) const;

  static bool may_be_same(HostId one, HostId other) {
    return one == other || one == no_host || other == no_host;
  }

 private:
  void follow_history(const UnitEvidence& evidence);
  void add(std::vector<Move>& to, const Noted<Configured>& note, Cycle cycle,
           bool is_initial) const;

  UnitHosts first_{no_host, no_host, no_host};
  std::vector<Move> moves_;
  std::vector<Move> attempts_;
};

// Whether two records are of one seat on one host.
bool is_same_writer(const auto& one, const auto& other) {
  return one.index == other.index && Holders::may_be_same(one.host, other.host);
}

}  // namespace tidal::lab
