// The TDMA schedule of one unit: who sends what, and when (Kopetz, "Real-Time Systems", chapter 7).
//
// Array time is divided into cycles (TDMA rounds), and each cycle into ten slots. Nodes act when
// the clock reaches their slot, not when something happens, so the load is bounded in every cycle,
// whatever fails. With the default timing a slot lasts 1 ms:
//
//   slot   0        1         2 ... 8                   9
//          sample   vote      (a late sample's vote)    close
//          turbine  replicas                            replicas without a sample
//
// Unlike in TTP or FlexRay, no hardware enforces the slots, and a Linux process can be late. So a
// slot says when a task starts, and a task whose input is late waits for it. Only the end of the
// cycle is a hard deadline, which the actuator enforces. Lateness can cost a cycle but never makes
// a command wrong.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>
#include <string_view>

#include "core/base/ids.hpp"
#include "core/base/time.hpp"

namespace tidal {

// A tenth of the cycle, and at most 1 ms: a long cycle is no reason to command later.
constexpr Duration default_slot(Duration cycle) {
  return std::clamp<Duration>(std::chrono::floor<std::chrono::microseconds>(cycle / 10), 1us, 1ms);
}

// A replica may wake at any time in the eight slots from the end of the first to the start of the
// last. Two synchronized replicas may be twice the bound apart, and their spans must still meet.
//
// This is the default, because a wide bound costs a good network nothing: clocks keep as close as
// their readings allow. The bound only says how poor the readings may get before a replica is
// silent. See journal/clock-margin.md.
constexpr Duration widest_clock_bound(Duration slot) { return 4 * slot; }

// When a unit ends a harmless stop by itself; see core/unit/automatic_restart.hpp.
struct RestartRules {
  static constexpr Duration shortest_wait = 1s;
  static constexpr Duration longest_wait = 6h;
  static constexpr int most_per_day = 10;

  Duration after = 60s;      // for which the stop's cause must have been gone
  Duration stagger = after;  // each unit waits a share of this besides, which it draws at random
  int per_day = 3;           // in any 24 hours

  friend bool operator==(const RestartRules&, const RestartRules&) = default;
};

// The same for every unit. `verify` in plan.hpp checks that these values fit together.
struct Timing {
  Duration cycle = 10ms;
  Duration slot = default_slot(cycle);
  // A replica that may be further from its unit is silent.
  Duration clock_bound = widest_clock_bound(slot);
  Duration network_delay = 150us;          // the longest one-way trip between healthy hosts
  Duration turbine_delay = network_delay;  // and between a host and a turbine
  double drift_ppm = 200;                  // the highest drift rate of a healthy oscillator

  // For how many cycles after the last pair one replica may command alone, as a deputy.
  //
  // Gain: with a follower of every unit dead, 100 pauses of 20 ms left 2,036 cycles per million
  // unserved at 0, and none at 3. On separate machines with much jitter, no gain was shown.
  // Off, because no second replica checks a deputy's command before the turbine obeys it.
  // Choose 3 if late or lost frames cost more cycles than the site can bear; `tidal doctor` says
  // when it sees that. See journal/deputies.md.
  int horizon_cycles = 0;
  // A stop for lack of a majority is released if the majority is back within this time.
  Duration ride_through = 500ms;
  // Gain: after a long pause of two hosts, or a sensor that flaps, turbines generate again with
  // nobody there. Off, because a rotor then starts with nobody having looked at it. Turn it on at
  // an unattended site whose people lock a turbine before they go near it. See journal/restarts.md.
  std::optional<RestartRules> restart{};

  // Replicas on one machine round their sleeps up to a common tick, and so share timer interrupts.
  // A task may therefore begin up to a tick into its slot. See journal/cpu.md.
  [[nodiscard]] constexpr Duration tick() const { return slot / 2; }

  [[nodiscard]] constexpr Duration longest_delay() const {
    return std::max(network_delay, turbine_delay);
  }

  friend bool operator==(const Timing&, const Timing&) = default;
};

enum class Slot : std::uint8_t {
  sample = 0,  // turbine to replicas
  vote = 1,    // replicas to the turbine; then all else that they send
  close = 9,   // a replica that has had no sample waits no longer
  count = 10,
};

// Maps one unit's cycles and slots to array time. Units start their cycles at different offsets,
// called phases, so that the replicas on a host do not all wake at once.
struct Timetable {
  Timing timing;
  Duration phase{};

  [[nodiscard]] constexpr Cycle cycle_at(ArrayTime time) const {
    const Duration since_zero = time.time_since_epoch() - phase;
    return {since_zero < 0ns ? 0 : static_cast<std::uint64_t>(since_zero / timing.cycle)};
  }

  [[nodiscard]] constexpr ArrayTime start_of(Cycle cycle, Slot slot = Slot::sample) const {
    return ArrayTime{phase + timing.cycle * static_cast<std::int64_t>(cycle.value) +
                     timing.slot * static_cast<int>(slot)};
  }

  // For a cycle read from a file: that cycle, or zero if its start would overflow an ArrayTime.
  [[nodiscard]] constexpr Cycle sanitized(Cycle cycle) const {
    return cycle < cycle_at(ArrayTime{max_duration}) ? cycle : Cycle{};
  }
};

// ---- Every message of a cycle. The verifier checks this table, and `tidal plan` prints it. ----

// From the start of the unit's cycle.
struct SlotWindow {
  Duration opens;
  Duration closes;
};

struct SlotAssignment {
  std::string_view name;
  std::string_view sender;
  std::string_view task;  // what the sender does before it sends
  std::string_view receivers;
  Slot first;
  Slot last = first;

  [[nodiscard]] constexpr SlotWindow window(const Timing& timing) const {
    return {timing.slot * static_cast<int>(first), timing.slot * (static_cast<int>(last) + 1)};
  }
};

inline constexpr auto slot_table = std::to_array<SlotAssignment>({
    {"sample", "turbine", "reads its sensors", "replicas", Slot::sample},
    {"vote", "replicas", "step the log, run the law", "turbine", Slot::vote, Slot::close},
    {"report", "replicas", "answer, report, send their time", "peers, gateways, distant peers",
     Slot::vote, Slot::close},
});

}  // namespace tidal
