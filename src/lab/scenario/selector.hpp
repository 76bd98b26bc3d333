// How a scenario names the nodes that an event hits, such as "leader:any" or "hosts-of:12:2".
#pragma once

#include <string>
#include <string_view>

#include "core/schedule/schedule.hpp"

namespace tidal::lab {

struct ArraySize {
  TurbineId turbines = 0;
  HostId hosts = 0;
  std::uint16_t zones = 0;  // host n is in zone n % zones; zero for none
  std::uint16_t gateways = 2;
  Cycle first_cycle;  // the array starts no earlier than this
  HostId spares = 0;  // numbered after the other hosts
  Duration spare_after = ArrayConfig{}.spare_after;
  // Gain: the simulator runs all of each gateway, and not only its link, so it judges witnesses,
  // keys and ledgers too. Off, because a run costs several times as much, and can have no
  // maintenance. Set it to test old disks. See journal/simulated-gateways.md.
  bool whole_gateways = false;
  NetworkIndex networks = 1;
  TurbineId turbines_per_station = 1;
  TurbineId turbines_per_controller = 1;
};

struct Selector {
  enum class NodeKind : std::uint8_t {
    host,      // all that runs there
    zone,      // the replicas of its hosts
    turbine,   // the plant's end of a unit
    leader,    // this and the next three are numbered by turbine
    follower,  // one of the two
    unit,      // all three replicas
    hosts_of,  // every replica on `count` of the unit's hosts
    gateway,
    plant,  // every turbine; it takes no number
    spare,  // like a host, but counted from the first spare
  };
  enum class Pick : std::uint8_t {
    numbered,
    any,  // drawn anew at each firing, and never twice in one list
    all,
    acknowledged,  // the turbine whose acknowledgement fired the event
  };

  NodeKind kind = NodeKind::host;
  Pick pick = Pick::numbered;
  std::uint16_t number = 0;
  std::uint16_t count = 0;  // only for hosts_of

  friend bool operator==(const Selector&, const Selector&) = default;
};

bool is_numbered_by_turbine(Selector::NodeKind kind);

// How many of this kind the array has.
std::size_t population(Selector::NodeKind kind, const ArraySize& array);

// Throws InputError for bad syntax, or for a node that the array lacks.
Selector parse_selector(std::string_view typed, const ArraySize& array);
std::string to_string(const Selector& selector);

}  // namespace tidal::lab
