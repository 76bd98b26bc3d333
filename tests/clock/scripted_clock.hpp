// One replica's clock, with a perfect oscillator and readings that a test makes up.
#pragma once

#include "core/clock/array_clock.hpp"

namespace tidal {

class ScriptedClock {
 public:
  static constexpr NodeId peer = NodeId::replica(0, 1);
  static constexpr NodeId other_peer = NodeId::replica(0, 2);
  static constexpr NodeId turbine = NodeId::turbine(0);

  explicit ScriptedClock(std::optional<NodeId> distant_peer = {})
      : clock_(config(distant_peer), now_, ArrayTime{1s}, ArrayTime{}, Sync::on) {}

  static ScriptedClock in_step_with(std::initializer_list<NodeId> heard) {
    ScriptedClock clock;
    clock.pass(20, heard, 0ns);
    return clock;
  }

  // Without `ahead`, the frame completes no round trip.
  void hear(NodeId from, std::optional<Duration> ahead,
            ClockState sender_state = ClockState::synchronized, Duration trip = 10us) {
    Delivery frame{.from = from, .stamp = clock_.stamp(now_)};
    frame.stamp.state = sender_state;
    frame.stamp.time += ahead.value_or(0ns) - trip;
    if (ahead) frame.round_trip = 2 * trip;
    clock_.observe(frame, now_);
  }

  // A frame from a clock in step with this one, which had waited that long at its sender.
  void hear_late(NodeId from, Duration waited) {
    now_ -= waited;
    hear(from, 0ns);
    now_ += waited;
  }

  // Returns how much the clock has gained on its oscillator.
  Duration pass(int cycles, std::initializer_list<NodeId> heard = {},
                std::optional<Duration> ahead = {}) {
    const ArrayTime unsteered = clock_.estimate(now_) + cycles * 10ms;
    for (; cycles > 0; --cycles, now_ += 10ms) {
      for (const NodeId from : heard) hear(from, ahead);
      clock_.correct(now_);
    }
    return clock_.estimate(now_) - unsteered;
  }

  [[nodiscard]] ClockState state() const { return clock_.state(now_); }

 private:
  static NodeConfig config(std::optional<NodeId> distant_peer) {
    NodeConfig config{.self = NodeId::replica(0, 0)};
    for (const NodeId id : {peer, other_peer, turbine}) config.peers.push_back({.id = id});
    if (distant_peer) config.peers.push_back({.id = *distant_peer});
    return config;
  }

  LocalTime now_{1s};
  ArrayClock clock_;
};

}  // namespace tidal
