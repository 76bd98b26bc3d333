// A unit in service on the rig, and what its turbine sees of it.
#pragma once

#include <gtest/gtest.h>

#include "control/input_hash.hpp"
#include "rig/rig.hpp"

namespace tidal {

inline constexpr ReplicaIndex leader = 0;
inline constexpr int longest_horizon = limits::longest_horizon_cycles;

// Ends just after a sample has arrived, with no frame in flight and replica 0 leading.
inline void start_up(Rig& rig) {
  rig.run(6s);
  std::optional<TrueTime> sampled;
  while (!sampled) {
    rig.run(Rig::trip, [&](Rig::Frame& frame) {
      if (frame.as<SampleFrame>()) sampled = rig.now();
      return true;
    });
  }
  rig.run(*sampled + Rig::trip + 20us - rig.now());
  EXPECT_EQ(rig.last_obeyed().replica, leader);
}

inline Rig running_unit(int horizon_cycles = 0, Laws laws = Rig::shipped_laws()) {
  Rig rig{{}, horizon_cycles, laws};
  start_up(rig);
  return rig;
}

// The turbine's cycles are counted, since over a minute they slide against true time.
inline int cycles_missed(Rig& rig, int cycles, const Rig::Network& network = Rig::delivers) {
  rig.run(500us, network);
  int sampled = 0;
  std::optional<Cycle> latest;
  int obeyed = 0;
  for (int half = 0; half < 2 * cycles; ++half) {
    const Cycle before = rig.last_obeyed().cycle;
    rig.run(5ms, [&](Rig::Frame& frame) {
      if (frame.from.is_turbine() && frame.to.index == leader && frame.as<SampleFrame>()) {
        const Cycle cycle = frame.as<SampleFrame>().value().sample.cycle;
        if (cycle == latest) return network(frame);  // a second copy
        EXPECT_EQ(cycle, latest.value_or(cycle - 1) + 1) << "the turbine skipped a cycle";
        latest = cycle;
        ++sampled;
      }
      return network(frame);
    });
    const CommandRecord& last = rig.last_obeyed();
    if (last.cycle != before && last.kind == CommandKind::control) ++obeyed;
  }
  EXPECT_NEAR(sampled, cycles, cycles < 1000 ? 0 : 1);
  return sampled - obeyed;
}

inline SampleFrame next_sample(Rig& rig, const Rig::Network& network = Rig::delivers) {
  SampleFrame sampled;
  rig.run(10ms, [&](Rig::Frame& frame) {
    sampled = frame.as<SampleFrame>().value_or(sampled);
    return network(frame);
  });
  return sampled;
}

inline ActuatorFeedback next_echo(Rig& rig) { return next_sample(rig).sample.feedback; }

inline std::ptrdiff_t matching_votes(Rig& rig) {
  return std::ranges::count(next_sample(rig).poll.turnout, Conduct::matched, &Turnout::conduct);
}

template <Law step>
inline constexpr std::array only{InstalledLaw{{.step = step}}};

inline int steps_until_flip = 0;  // a law is a plain function, so this is the only way in

inline Actuation law_that_forgets_nothing(LawMemory& memory, const LawInput& input) {
  if (steps_until_flip > 0 && --steps_until_flip == 0) memory[0] ^= 1024U;
  memory[0] = memory[0] * 31 + static_cast<std::uint64_t>(hash_of_input(input));
  return {.pitch_mdeg = static_cast<std::int32_t>(memory[0] % 90'000)};
}

}  // namespace tidal
