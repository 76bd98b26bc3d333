// The timetable of one cycle, and the bounds that it was planned for.
#pragma once

#include <cstdint>

#include "core/base/ids.hpp"
#include "core/base/time.hpp"

namespace tidal {

struct Timing {
  Duration cycle = 10ms;
  Duration slot = 1ms;
  Duration clock_bound = 250us;    // a node whose error may exceed this is silent
  Duration network_delay = 150us;  // the longest one-way trip between healthy nodes
  double drift_ppm = 200;          // the most that a healthy oscillator is off

  // For how many cycles after the last decision one replica may command alone, as a deputy.
  int horizon_cycles = 0;
  // A stop for lack of a majority is released if the majority is back this soon after it began.
  Duration ride_through = 500ms;

  // Replicas on one machine round their sleeps up to a common tick, and so share timer interrupts.
  // A task may therefore begin up to a tick into its slot. Takeovers have no time to spare, and are
  // not rounded. See journal/cpu.md.
  [[nodiscard]] constexpr Duration tick() const { return slot / 2; }

  friend bool operator==(const Timing&, const Timing&) = default;
};

// A slot is a window: its task starts on time, and waits if its input is late.
enum class Slot : std::uint8_t {
  sample = 0,    // turbine to replicas
  proposal = 1,  // leader to followers and turbine; then its reports and time frames
  vote = 2,      // followers to leader and turbine; then their reports and time frames
  repeat = 3,    // only after recent trouble: the leader sends the seconded command once more

  // Used only while the cycle is undecided. Each replica has one turn to claim the lead. Promise,
  // proposal and command then follow as fast as they can, each within a slot of the last.
  first_takeover = 3,
  second_takeover = 5,
  third_takeover = 7,

  close = 9,  // a replica that had nothing to say sends its reports and time frames
  count = 10,
};

// Where one unit's cycles lie on array time. Units differ in phase, to spread the load.
struct Timetable {
  Timing timing;
  Duration phase{};

  [[nodiscard]] constexpr Cycle cycle_at(ArrayTime time) const {
    const Duration since_zero = time.time_since_epoch() - phase;
    return {since_zero < 0ns ? 0 : static_cast<std::uint64_t>(since_zero / timing.cycle)};
  }

  // For a cycle read from a file: that cycle, or zero if its start would overflow an ArrayTime.
  [[nodiscard]] constexpr Cycle if_possible(Cycle cycle) const {
    return cycle < cycle_at(ArrayTime{horizon}) ? cycle : Cycle{};
  }

  [[nodiscard]] constexpr ArrayTime start_of(Cycle cycle, Slot slot = Slot::sample) const {
    return ArrayTime{phase + timing.cycle * static_cast<std::int64_t>(cycle.value) +
                     timing.slot * static_cast<int>(slot)};
  }
};

}  // namespace tidal
