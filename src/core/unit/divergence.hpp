// Tells a law that is not deterministic from a replica that miscomputes.
//
// Either shows as a proposal whose hash comes out otherwise at a follower. But one bad replica
// disagrees with the other two, who agree with each other. So the law is blamed only when all three
// pairs have lately disagreed: a leader has refused one replica's proposal, and the third says that
// it has refused both of theirs. The leader then makes that an input, the step leaves the law out,
// and the unit can agree again.
#pragma once

#include <array>

#include "core/base/ids.hpp"

namespace tidal {

class Divergence {
 public:
  explicit Divergence(ReplicaIndex self)
      : next_(static_cast<ReplicaIndex>((self + 1) % replicas_per_unit)),
        other_(static_cast<ReplicaIndex>((self + 2) % replicas_per_unit)) {}

  void refused_proposal_of(ReplicaIndex index, Cycle now) {
    refused_until_[index] = now + memory_cycles;
  }
  void heard_refusing_both(ReplicaIndex index, Cycle now) {
    told_until_[index] = now + memory_cycles;
  }
  void forget() { refused_until_ = told_until_ = {}; }

  [[nodiscard]] bool disagrees_with_both(Cycle now) const {
    return now < refused_until_[next_] && now < refused_until_[other_];
  }
  [[nodiscard]] bool blames_law(Cycle now) const {
    return (now < refused_until_[next_] && now < told_until_[other_]) ||
           (now < refused_until_[other_] && now < told_until_[next_]);
  }

 private:
  static constexpr std::int64_t memory_cycles = 20;

  ReplicaIndex next_;
  ReplicaIndex other_;
  std::array<Cycle, replicas_per_unit> refused_until_{};
  std::array<Cycle, replicas_per_unit> told_until_{};
};

}  // namespace tidal
