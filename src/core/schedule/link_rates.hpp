// The rate that each machine's link needs: the sum of the budgets of its nodes' links
// (link_budget.hpp). No fault raises a budget, so this also covers a dead host and its return.
#pragma once

#include <map>
#include <vector>

#include "core/schedule/schedule.hpp"

namespace tidal {

// In Mbit/s on the wire, on each network, in whichever direction carries more.
struct LinkRates {
  std::map<std::uint32_t, double> machines;  // by IP on network 0; every machine has an entry
  std::vector<double> stations;              // each as if it were a machine of its own

  [[nodiscard]] double of(const PortRange& machine) const {
    return machines.at(parse_ip(machine.address).value_or(0));
  }
};

LinkRates link_rates_of(const Schedule& schedule);

// Throws InputError if the config states a `link_mbit_s` that is too low for some machine.
void require_fast_enough_links(const Schedule& schedule);

}  // namespace tidal
