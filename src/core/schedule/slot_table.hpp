// Every task and message of a unit's cycle, with its window. The verifier checks this table against
// the network's delay and the clocks' errors, and `tidal plan` prints it.
#pragma once

#include <array>
#include <string_view>

#include "core/schedule/timing.hpp"

namespace tidal {

struct Activity {
  std::string_view name;
  std::string_view sender;
  std::string_view task;  // what the sender does first
  std::string_view receivers;
  Slot first;
  Slot last = first;
  int trips = 1;  // messages that follow one another within the window
};

// A takeover is four trips: claim, promise, proposal, command.
constexpr Activity takeover(std::string_view name, std::string_view claimant, Slot turn) {
  return {name, claimant, "if undecided, claims the lead", "unit", turn, Slot::close, 4};
}

inline constexpr auto slot_table = std::to_array({
    Activity{"sample", "turbine", "reads its sensors", "replicas", Slot::sample},
    Activity{"proposal", "leader", "fixes the inputs, runs the law, signs the command",
             "followers, turbine", Slot::proposal},
    Activity{"leader report", "leader", "reports, tells the time", "gateways, distant peers",
             Slot::proposal},
    Activity{"vote", "followers", "run the law, compare hashes", "unit", Slot::vote},
    Activity{"command", "followers", "second the leader's command", "turbine", Slot::vote},
    Activity{"follower report", "followers", "answer, report, tell the time",
             "gateways, distant peers", Slot::vote},
    Activity{"repeated command", "leader", "after recent trouble, awaits one matching vote",
             "turbine", Slot::repeat},
    takeover("first takeover", "first in turn", Slot::first_takeover),
    takeover("second takeover", "second in turn", Slot::second_takeover),
    takeover("third takeover", "third in turn", Slot::third_takeover),
    Activity{"standing", "silent replicas", "report, tell the time", "all their peers",
             Slot::close},
});

// From the start of the unit's cycle.
struct Window {
  Duration opens;
  Duration closes;
};

constexpr Window window_of(const Activity& activity, const Timing& timing) {
  return {timing.slot * static_cast<int>(activity.first),
          timing.slot * (static_cast<int>(activity.last) + 1)};
}

}  // namespace tidal
