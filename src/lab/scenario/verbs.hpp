// What each verb is called, whom it can be done to, and how it is recorded.
#pragma once

#include <array>
#include <optional>
#include <string_view>

#include "lab/scenario/scenario.hpp"

namespace tidal::lab {

enum class Reach : std::uint8_t {
  nodes,
  processes,  // replicas, gateways and the whole plant
  clocks,     // gateways and monitors keep no array time, and are passed over
  replicas,
  hosts,
  turbines,  // whatever is selected stands for the turbines of its units
  plan,      // turbines and hosts, by number
  nothing,   // it takes no target
};

struct VerbTraits {
  std::string_view name;
  Reach reach = Reach::nodes;
  std::optional<FaultKind> fault;  // none for what operators do
};

// In the order of Verb's alternatives.
inline constexpr std::array<VerbTraits, std::variant_size_v<Verb>> verb_traits{{
    {"kill", Reach::processes, FaultKind::kill},
    {"pause", Reach::processes, FaultKind::pause},
    {"stall", Reach::processes, FaultKind::pause},  // each of its pauses
    {"cut", Reach::nodes, FaultKind::cut},
    {"degrade", Reach::nodes, FaultKind::degrade},
    {"clock", Reach::clocks, FaultKind::clock},
    {"corrupt_state", Reach::replicas, FaultKind::corrupt_state},
    {"garbage", Reach::nodes, FaultKind::garbage},
    {"slow_disk", Reach::replicas, FaultKind::slow_disk},
    {"full_disk", Reach::replicas, FaultKind::full_disk},
    {"failing_disk", Reach::replicas, FaultKind::failing_disk},
    {"sensor", Reach::turbines, FaultKind::sensor},
    {"cpu_hog", Reach::nodes, FaultKind::cpu_hog},
    {"curtail", Reach::turbines},
    {"restart_turbine", Reach::turbines},
    {"reform", Reach::turbines},
    {"drain", Reach::hosts},
    {"hand_back", Reach::hosts},
    {"grow", Reach::nothing},
    {"retire", Reach::plan},
    {"set_law", Reach::turbines},
    {"install", Reach::processes},
    {"raise_format", Reach::nothing},
}};

constexpr const VerbTraits& traits_of(const Verb& verb) { return verb_traits.at(verb.index()); }

}  // namespace tidal::lab
