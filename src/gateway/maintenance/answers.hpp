// The answers to maintenance calls, in words and as JSON: the result of draining a host, or of
// moving units to other hosts, another law or another format.
#pragma once

#include <string>

#include "config/site_names.hpp"
#include "gateway/http/messages.hpp"
#include "gateway/link/drainer.hpp"
#include "gateway/link/reconfigurer.hpp"

namespace tidal::gateway {

struct MaintenanceAnswer {
  HttpStatus status = HttpStatus::ok;
  std::string detail;
  std::string json;
};

MaintenanceAnswer answer_for(const DrainResult& result, HostId host, bool draining,
                             std::span<const UnitHosts> replica_hosts /* by turbine */,
                             const SiteNames& names = {});

// The wording that differs between one kind of goal and another.
struct GoalWording {
  std::string reached;  // follows "30 of 30 turbines", like "run the law pi2"
  std::string not_ready = "its unit does not take the change; try again";
};

MaintenanceAnswer answer_for(const ReconfigurationResult& result, const GoalWording& words,
                             const SiteNames& names = {});

// For a terminal: the answer's detail and, if several units failed, a line for each cause.
std::string reconfiguration_page(std::string_view json);

}  // namespace tidal::gateway
