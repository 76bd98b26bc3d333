// Runs a unit through seeded faults and setpoints, and prints the hash of its history as it goes.
// scripts/compare-builds demands the same text from every compiler at every optimization.
#include <fmt/core.h>

#include "core/base/random.hpp"
#include "rig/rig.hpp"

namespace tidal {
namespace {

constexpr int seconds_per_sea = 40;  // a start from rest takes about half of it
constexpr int storm_seconds = 130;   // it is too strong for a start until about 105 s
constexpr double loss = 0.002;

class Trial {
 public:
  Trial(SeaProfile profile, int horizon_cycles)
      : rig_({.profile = profile, .seed = 1}, horizon_cycles) {}

  void run_a_second() {
    const auto index = static_cast<ReplicaIndex>(random_.below(replicas_per_unit));
    if (random_.chance(0.5)) {
      rig_.stall(index, 50ms);
    } else {
      rig_.restart(index, random_.chance(0.5));
    }
    run(500ms);
    change_setpoints();
    run(500ms);
  }

  [[nodiscard]] const Rig& rig() const { return rig_; }

 private:
  void run(Duration span) {
    rig_.run(span, [&](const Rig::Frame& frame) {
      if (frame.to == gateway) gateway_.open(frame.bytes, now());
      return !random_.chance(loss);
    });
    while (const auto challenge = gateway_.next_challenge(now())) send(*challenge);
  }

  void change_setpoints() {
    const auto up_to = [&](std::int32_t rated) {
      return rated - static_cast<std::int32_t>(random_.below(rated / 4));
    };
    const Request request{
        .id = RequestId{random_.next()},
        .expiry = rig_.last_obeyed().cycle + limits::request_lifetime_cycles,
        .change = {up_to(reference_model.power_w), up_to(reference_model.speed_urad_s)}};
    for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
      send(gateway_.seal(NodeId::replica(Rig::unit, index), request, now()));
    }
  }

  void send(const ScriptedPeer::Sealed& datagram) {
    rig_.deliver(datagram.to.index, datagram.bytes);
  }
  [[nodiscard]] LocalTime now() const { return LocalTime{rig_.now().time_since_epoch()}; }

  static constexpr NodeId gateway = NodeId::gateway(0);
  Rig rig_;
  Random random_{1};
  ScriptedPeer gateway_ = Rig::scripted(gateway);
};

void print_history(SeaProfile profile, int horizon_cycles, int seconds) {
  Trial trial{profile, horizon_cycles};
  const CommandRecord& obeyed = trial.rig().last_obeyed();
  int generated = 0;  // seconds
  for (int second = 0; second < seconds; ++second) {
    trial.run_a_second();
    ensure(second < 4 || obeyed.revision > Revision{}, "the unit is slow to start");
    if (obeyed.actuation.mode == Mode::generating) ++generated;
    fmt::print("cycle {} revision {} pitch {} torque {} history {:016x}\n", obeyed.cycle.value,
               obeyed.revision.value, obeyed.actuation.pitch_mdeg, obeyed.actuation.torque_nm,
               static_cast<std::uint64_t>(trial.rig().history()));
  }
  ensure(generated >= seconds_per_sea / 2, "a unit that hardly generates proves little");
}

}  // namespace
}  // namespace tidal

int main() {
  tidal::print_history(tidal::SeaProfile::flood, 0, tidal::seconds_per_sea);
  tidal::print_history(tidal::SeaProfile::storm, tidal::limits::longest_horizon_cycles,
                       tidal::storm_seconds);
}
