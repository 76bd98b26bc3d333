// What the procedures that change a running array have in common. Each takes one step, watches
// through the gateways until the step has taken effect, and prints a line about it.
#pragma once

#include <functional>
#include <set>

#include "client/client.hpp"
#include "gateway/maintenance/fleet.hpp"

namespace tidal::gateway {

inline constexpr const char* not_a_gateway = "that is no Tidal gateway; check its URL";

// Throws as `body_of` does.
Fleet fetch_fleet(Client& client);

// Whether the reply to a reconfiguration says that not every unit is known to have reached its
// goal.
bool has_setbacks(const Reply& reply);

// Waits until `condition` has held for so long that it cannot rest on stale reports. Returns false
// after `timeout`. Gateways may fail to answer in the meantime.
bool await_steady(Client& client, Duration timeout,
                  const std::function<bool(const Fleet&)>& condition);

// Like "28 of 30 replicas reintegrated (0.1.0+3fa9c2d1)".
std::string describe(const HostFacts& host);

// The builds that the host's replicas report.
std::string builds_of(const HostFacts& host);

// How many units must still move a replica, after this reply to an order to move. Only the
// moves of the stage in progress count, because other replicas may have to stay on a spare.
std::size_t units_yet_to_move(const Reply& reply, const Schedule& schedule,
                              const std::set<TurbineId>& given_up = {});

// Prints one line of a procedure's progress.
void print_step(std::string_view event, std::string_view detail);

// How a machine is restarted or reloaded is up to the site, which gives a shell command for it.
// This returns what a command prints, if it succeeds.
std::optional<std::string> output_of(const std::string& command);
std::string shell_quoted(const std::string& word);

}  // namespace tidal::gateway
