// Tells the first copy of each frame on one link from later ones, as the duplicate discard of PRP
// does (IEC 62439-3). It also counts the copies by network, so that a dead network is noticed while
// the other still serves.
//
// As in PRP, it may let a copy pass. The node's Endpoint decides what is fresh, and this filter
// only keeps copies and replays from filling the node's mailbox.
//
// The sender's *live* incarnation is the one that has echoed the node's latest frame, which no
// recording can do. Its new frames always pass. Those of any other only earn a challenge, so they
// pass no faster than the node answers them.
#pragma once

#include <array>

#include "core/link/packer.hpp"
#include "core/wire/header.hpp"

namespace tidal {

// What has arrived from one peer over one network. Replays are not counted.
struct Reception {
  std::uint64_t frames = 0;
  std::uint64_t missed = 0;  // new frames on the other network, since the last on this one
  LocalTime missed_since;    // when the first of those arrived
  LocalTime missed_until;    // and the last
};

using Receptions = std::array<Reception, most_networks>;

enum class Novelty : std::uint8_t {
  first_copy,
  other_network,  // the first copy on this network, of a frame that the other has brought
  repeated,
};

class CopyFilter {
 public:
  // Only for a frame that is known to be authentic. `own` is the receiving node's incarnation, or
  // zero if that has sent nothing yet.
  Novelty admit(const Header& header, Incarnation own, NetworkIndex network, LocalTime at);

  // Whether the network has brought nothing for half a second, in which the other one served.
  [[nodiscard]] bool is_silent(NetworkIndex network, LocalTime now) const;

 private:
  struct SequenceWindow {
    Incarnation sender{};
    std::uint64_t newest = 0;
    std::array<std::uint64_t, most_networks> seen{};  // bit n stands for frame `newest` - n
  };

  void note_echo(const Header& header, Incarnation own);
  SequenceWindow& window_of(Incarnation sender);
  Novelty check_window(const Header& header, NetworkIndex network, LocalTime at);
  bool is_within_quota(LocalTime at);

  Receptions receptions_;
  std::array<SequenceWindow, 4> windows_{};  // the most recently used is first
  Incarnation live_{};
  Incarnation echoed_incarnation_{};  // these two are the latest that it has echoed
  std::uint64_t echoed_sequence_ = 0;
  LocalTime quota_spent_until_{-max_duration};
};

}  // namespace tidal
