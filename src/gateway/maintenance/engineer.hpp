// What an engineer does to a host from a terminal. Each action prints what came of it. It throws
// InputError for what the engineer can correct, and std::runtime_error if no gateway answers.
#pragma once

#include <functional>

#include "gateway/json/hosts.hpp"
#include "gateway/json/problem.hpp"
#include "gateway/terminal/terminal.hpp"

namespace tidal::gateway {

// Throws as above.
Fleet fleet_from(Client& client);

// Waits until what the gateways tell has been `wanted` for longer than old news can pass for fresh.
// Says whether that came about in time. Gateways may be silent meanwhile.
bool await_steady(Client& client, Duration patience,
                  const std::function<bool(const Fleet&)>& wanted);

// Like "28 of 30 replicas whole, on 0.1.0+3fa9c2d1".
std::string describe(const HostFacts& host);

// Prints the reply to Client::reconfigure, and says whether every unit reached its goal.
bool show_reconfiguration(Reply reply, Output output);

// After this reply to Client::move_places. Only the seats of the stage in progress count, as others
// may have to stay on a spare.
std::size_t units_yet_to_move(const Reply& reply, const Schedule& schedule);

class Engineer {
 public:
  Engineer(const Access& access, Output output) : client_(access), output_(output) {}

  void show_hosts();

  // These say whether they succeeded.
  bool set_drained(HostId host, bool drained);
  bool hand_back(std::optional<HostId> host);  // or else to all
  bool raise_format(Format format);
  bool await_whole(HostId host, Duration patience);

 private:
  Client client_;
  Output output_;
};

}  // namespace tidal::gateway
