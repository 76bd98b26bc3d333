// What one replica has lately heard from the other two, and from a learner. It steers only what the
// replica asks for and writes in its notes. Who is alive and who leads comes from the log instead
// (membership.hpp).
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "core/wire/frames.hpp"

namespace tidal {

class HeardPeers {
 public:
  void on_heartbeat(Seat from, const Heartbeat& heartbeat, Cycle sent_in = {}) {
    peers_[from] = {heartbeat, sent_in, 0, true, peers_[from].audible_wakes};
  }

  // Call once a cycle. Time that this replica has slept through says little about its peers, so a
  // long gap is cut short. If the clock goes back, so does the count, or cycles would count twice.
  void count_silence(Cycle now) {
    const std::int64_t elapsed = std::min(now - counted_, longest_gap_cycles);
    counted_ = now;
    for (HeardPeer& peer : peers_) {
      if (std::exchange(peer.is_new, false)) {
        peer.audible_wakes = audible_wakes;
        continue;
      }
      peer.silent_cycles = std::max(peer.silent_cycles, -elapsed) + elapsed;
      if (peer.audible_wakes > 0 && --peer.audible_wakes == 0) peer.heartbeat = {};
    }
  }

  // Another host has that seat now.
  void forget(Seat seat) { peers_[seat] = {}; }

  [[nodiscard]] bool is_audible(Seat seat) const { return peers_[seat].audible_wakes > 0; }
  [[nodiscard]] std::size_t audible_peers() const {
    const auto is_heard = [](const HeardPeer& peer) { return peer.audible_wakes > 0; };
    return static_cast<std::size_t>(std::count_if(peers_.begin(), &peers_[learner_seat], is_heard));
  }
  [[nodiscard]] std::int64_t silent_cycles(Seat seat) const { return peers_[seat].silent_cycles; }
  // Its last heartbeat, which is blank unless it is audible.
  [[nodiscard]] const Heartbeat& from(Seat seat) const { return peers_[seat].heartbeat; }
  [[nodiscard]] Cycle sent_in(Seat seat) const { return peers_[seat].sent_in; }  // by its own clock
  std::optional<PartsWanted> take_fetch(Seat seat) {
    return std::exchange(peers_[seat].heartbeat.fetch, {});
  }

 private:
  static constexpr std::int64_t longest_gap_cycles = 10;
  static constexpr int audible_wakes = 3 * limits::heartbeat_period_cycles;

  struct HeardPeer {
    Heartbeat heartbeat;
    Cycle sent_in;
    std::int64_t silent_cycles = 0;
    bool is_new = false;    // since the last count
    int audible_wakes = 0;  // left
  };

  Cycle counted_;
  std::array<HeardPeer, seats> peers_{};  // its own entry stays unheard
};

}  // namespace tidal
