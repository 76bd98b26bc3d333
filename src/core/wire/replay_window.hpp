// What a link remembers in order to tell new frames from copies and recordings. Only frames that
// are known to be authentic may be shown to it.
#pragma once

#include <algorithm>
#include <array>

#include "core/schedule/array_config.hpp"
#include "core/wire/link_health.hpp"

namespace tidal {

enum class Novelty : std::uint8_t {
  fresh,
  other_network,  // the first copy on this network, of a frame that the other has brought
  stale,
};

// Which of the latest frames of the peer's present incarnation have arrived, and over which
// networks.
class ReplayWindow {
 public:
  // For a new incarnation, whose first frame has come over this network. Earlier frames are stale.
  void restart(NetworkIndex network) {
    seen_.fill(~std::uint64_t{1});
    seen_.at(network) |= 1U;
  }

  // `newest` is the highest sequence number that has been fresh so far.
  Novelty admit(std::uint64_t sequence, std::uint64_t newest, NetworkIndex network, LocalTime at) {
    constexpr std::uint64_t width = 64;
    if (sequence > newest) {
      for (std::uint64_t& seen : seen_)
        seen = sequence - newest < width ? seen << (sequence - newest) : 0;
      newest = sequence;
    }
    if (newest - sequence >= width) return Novelty::stale;
    const std::uint64_t bit = std::uint64_t{1} << (newest - sequence);
    if ((seen_.at(network) & bit) != 0) return Novelty::stale;
    seen_.at(network) |= bit;
    lapses_.at(network).frames = 0;
    if ((seen_.at(1 - network) & bit) != 0) return Novelty::other_network;
    NetworkLapse& other = lapses_.at(1 - network);
    if (other.frames++ == 0) other.since = at;
    other.until = at;
    return Novelty::fresh;
  }

  // Those that have brought nothing for half a second, in which the other one served. After a pause
  // of the sender, a network that is merely the slower is a frame or two behind. And a sender that
  // has fallen quiet, as a gateway does between orders, cannot show that a network is back.
  [[nodiscard]] SilentNetworks silent_networks(LocalTime now) const {
    const auto is_silent = [now](const NetworkLapse& lapse) {
      return lapse.frames > 3 && lapse.until - lapse.since > 500ms && now - lapse.until < 500ms;
    };
    return static_cast<SilentNetworks>((is_silent(lapses_[0]) ? 1 : 0) +
                                       (is_silent(lapses_[1]) ? 2 : 0));
  }

 private:
  // The fresh frames on the other network, since the last frame on this one.
  struct NetworkLapse {
    std::uint64_t frames = 0;
    LocalTime since;
    LocalTime until;
  };

  std::array<std::uint64_t, most_networks> seen_{};  // bit n stands for frame `newest` - n
  std::array<NetworkLapse, most_networks> lapses_{};
};

// The highest frame that has been refused, of each of a few senders that have yet to prove
// themselves. A live sender soon goes beyond its own. Recordings cannot, so they do not keep taking
// the challenges that the live one needs.
class RefusedFrames {
 public:
  // Returns whether this one is the highest so far.
  bool note(Incarnation sender, std::uint64_t sequence) {
    auto* known = std::ranges::find(highest_, sender, &HighestFrame::sender);
    if (known == highest_.end()) *--known = {.sender = sender};
    std::rotate(highest_.begin(), known, known + 1);
    if (sequence <= highest_.front().sequence) return false;
    highest_.front().sequence = sequence;
    return true;
  }

 private:
  struct HighestFrame {
    Incarnation sender{};
    std::uint64_t sequence = 0;
  };

  std::array<HighestFrame, 4> highest_{};  // the most recently seen is first
};

}  // namespace tidal
