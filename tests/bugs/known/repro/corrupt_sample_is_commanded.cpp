// One bit of the leader's copy of a sample flips after the frame was authenticated, and before the
// step. Both followers have the true sample. The turbine must get the right command, or none.
#include <cstdio>

#include "rig/rig.hpp"

using namespace tidal;

int main(int argc, char**) {
  const auto pass = [](Rig::Frame&) { return true; };
  Rig running;
  running.run(40s, pass);
  ReplicaIndex leader = 0;
  while (!running.replicas_.at(leader)->is_leading()) ++leader;
  const auto sample_of = [&](Rig& rig) -> Sample& {
    return rig.replicas_[leader]->context_.sample;
  };
  const Cycle cycle = sample_of(running).cycle + 1;
  while (sample_of(running).cycle != cycle) running.run(10us, pass);

  Rig sound = running;
  sound.run(12ms, pass);
  if (sound.last_obeyed().cycle != cycle) return 2;
  const Actuation right = sound.last_obeyed().actuation;
  sound.run(20s, pass);

  int wrong = 0, not_generating = 0, worst_nm = 0;
  constexpr int bits = 8 * sizeof(Sensors);
  for (int bit = 0; bit < bits; ++bit) {
    Rig rig = running;
    if (argc == 1)
      reinterpret_cast<unsigned char*>(&sample_of(rig).sensors)[bit / 8] ^= 1 << bit % 8;
    rig.run(12ms, pass);
    const CommandRecord got = rig.last_obeyed();
    if (got.cycle == cycle && got.actuation != right) {
      ++wrong;
      worst_nm = std::max(worst_nm, std::abs(got.actuation.torque_nm - right.torque_nm));
    }
    rig.run(20s, pass);
    not_generating += rig.last_obeyed().actuation.mode != sound.last_obeyed().actuation.mode;
  }
  std::printf(
      "of %d single flips, %d made the turbine obey a wrong command with a majority behind it "
      "(torque up to %d Nm off %d); %d left it in another mode 20 s later\n",
      bits, wrong, worst_nm, right.torque_nm, not_generating);
  return wrong > 0;
}
