// How far one gateway's copy of a ledger may be relied on.
//
// A gateway cannot tell an old disk from a good one, and after a pause the others may have gone on
// without it. What it lacks might be a revocation. So it doubts its copy after each of these, and
// earns two titles back:
//
//   current   it has caught up with the others, and may answer from memory
//   whole     all of that is also on a disk that was found sound, so it counts as a copy
#pragma once

#include "gateway/ledger/correspondent.hpp"

namespace tidal::gateway {

class Standing {
 public:
  Standing(const Loop& loop, std::span<Correspondent> others, const Archive& archive);

  // The file has been opened, at first or anew, and may lack anything.
  void start_over();

  // Call these in each turn of the loop: one before the offers, and one after.
  void notice_pause();
  void judge(const Watermarks& held);

  // On an engineer's word.
  void assume_current() { state_ = State::current; }

  // It has read its file, or has given up on that, and so can tell others what it holds.
  [[nodiscard]] bool is_ready() const { return has_opened_ || archive_.is_failing(); }

  [[nodiscard]] bool is_current() const { return state_ == State::current && !was_paused(); }
  [[nodiscard]] bool is_whole() const;

  // It is not current, and has yet to ask the others or to take what they have. One that has asked
  // in vain is neither current nor catching up.
  [[nodiscard]] bool is_catching_up() const;

  // We hold all that any other gateway had written by then.
  [[nodiscard]] std::optional<LocalTime> caught_up_at() const;

 private:
  enum class State : std::uint8_t {
    unproven,  // it has not been current with this file
    lapsed,    // it was current, and has lost nothing since, but was paused
    current,
  };

  void doubt();
  [[nodiscard]] bool was_paused() const;
  [[nodiscard]] bool has_caught_up() const;

  const Loop& loop_;
  std::span<Correspondent> others_;
  const Archive& archive_;
  State state_ = State::unproven;
  bool has_opened_ = false;
  LocalTime doubted_;  // answers to earlier questions prove nothing
  LocalTime last_turn_;
  Watermarks held_on_catching_up_;
};

}  // namespace tidal::gateway
