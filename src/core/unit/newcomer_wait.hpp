// When a leader should stand down for a newcomer's sake.
//
// A newcomer that a follower hears for long, and that has not joined, may be cut off from this
// leader alone, so another leader could admit it. If it is deaf to both, they would swap the lead
// for ever. So each time that standing down does not help, the next wait is twice as long.
#pragma once

#include <algorithm>
#include <cstdint>

namespace tidal {

class NewcomerWait {
 public:
  void count_vote(bool hears_joiner) {
    votes_ = hears_joiner ? votes_ + 1 : 0;
    if (!hears_joiner) patience_votes_ = first_patience_votes;
  }
  void begin_leading() { votes_ = 0; }
  void stood_down() { patience_votes_ = std::min(2 * patience_votes_, longest_patience_votes); }

  [[nodiscard]] bool is_overdue() const { return votes_ > patience_votes_; }

 private:
  static constexpr std::int64_t first_patience_votes = 30;
  static constexpr std::int64_t longest_patience_votes = 30'000;

  std::int64_t votes_ = 0;  // in a row, that told of a replica still waiting to join
  std::int64_t patience_votes_ = first_patience_votes;
};

}  // namespace tidal
