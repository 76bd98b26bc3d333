// Calls the roll of a machine's peers, and judges whether the machine belongs with them.
#pragma once

#include <span>

#include "os/roll_call/calls.hpp"

namespace tidal::os {

// In rising order of weight, so that a signed answer outweighs one that anybody could have sent.
enum class Stance : std::uint8_t {
  silent,
  other_links,  // says that it has another plan, and has none of the links that were tried
  other_keys,
  other_build,
  other_schedule,
  agrees,
};

// What was heard from a part that one of the caller's nodes has a link to.
struct Hearing {
  Part peer;
  Stance stance = Stance::silent;
  std::vector<Duration> round_trips;  // less the time that the peer took to answer
  std::size_t lost_calls = 0;         // between two that were answered, so the peer was running
};

// Calls every peer of the share 25 times a second for `span`, or until the program is asked to end.
std::vector<Hearing> call_roll(const Schedule& schedule, const Share& share, const Keyring& keyring,
                               Duration span);

// "host 1 (10.0.1.2), plant 0 (10.0.9.1) and 37 more"; empty if none takes this stance.
std::string who_takes(Stance stance, std::span<const Hearing> hearings);

// Who differs from this machine in what, and the remedy; empty if nobody does.
std::string describe_dissent(std::span<const Hearing> hearings);

enum class Belonging : std::uint8_t { undecided, belongs, stranger };

// It takes two machines to make a stranger, so one that is wrong itself drives nobody away. That
// keys differ cannot be proved, so the claim counts only from someone who has seen the call, and
// only while not one peer agrees: a machine so alone could command no turbine anyway.
Belonging judge_belonging(std::span<const Hearing> hearings);

}  // namespace tidal::os
