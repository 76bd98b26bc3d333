#include "gateway/maintenance/engineer.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <set>

#include "gateway/json/reconfigurations.hpp"
#include "os/true_clock.hpp"

namespace tidal::gateway {
namespace {

constexpr Duration look_period = 50ms;

// A gateway takes a dead replica for whole until its last report is forty cycles old.
constexpr std::int64_t steady_cycles = 60;

std::string_view service_of(const HostFacts& host) {
  if (host.replicas == 0) return host.lost ? "lost" : "no replicas";
  if (host.drained == 0) return "in service";
  return host.drained == host.replicas ? "drained" : "partly drained";
}

std::string builds_of(const HostFacts& host) {
  if (host.replicas == 0) return "-";
  return host.builds.empty() ? "unheard" : fmt::to_string(fmt::join(host.builds, " "));
}

std::string page_of(const Fleet& fleet) {
  constexpr std::string_view row = "{:>4}  {:<14}  {:>8}  {:>5}  {:>7}  {:>7}  {}{}\n";
  std::string page =
      fmt::format(row, "host", "", "replicas", "whole", "leading", "planned", "build", "");
  for (const HostFacts& host : fleet.hosts) {
    const std::string use = use_of(host.role, host.standing_in_for, host.replaced_by);
    page += fmt::format(row, host.host, service_of(host), host.replicas, host.whole, host.leading,
                        host.planned_leading, builds_of(host), use.empty() ? "" : "  " + use);
  }
  for (const auto& [format, units] : fleet.formats) {
    page += fmt::format("{} units in format {}\n", units, format);
  }
  return page +
         fmt::format("as seen by gateway {}, on {}\n", fleet.gateway, fleet.gateway_build.name);
}

}  // namespace

Fleet fleet_from(Client& client) {
  auto fleet = fleet_from(body_of(client.get("/api/v1/hosts")));
  if (!fleet) throw InputError("that is no Tidal gateway; check its URL");
  return std::move(*fleet);
}

bool await_steady(Client& client, Duration patience,
                  const std::function<bool(const Fleet&)>& wanted) {
  const TrueTime deadline = os::true_now() + patience;
  for (TrueTime last_unwanted = os::true_now(); last_unwanted < deadline;) {
    const auto fleet = fleet_from(client.get("/api/v1/hosts").body);
    if (!fleet || !wanted(*fleet)) {
      last_unwanted = os::true_now();
    } else if (os::true_now() - last_unwanted >= steady_cycles * fleet->cycle_us * 1us) {
      return true;
    }
    os::sleep_until(os::true_now() + look_period);
  }
  return false;
}

std::string describe(const HostFacts& host) {
  if (host.replicas == 0) return host.lost ? "not heard" : "holds no replica";
  return fmt::format("{} of {} replicas whole ({})", host.whole, host.replicas, builds_of(host));
}

std::size_t units_yet_to_move(const Reply& reply, const Schedule& schedule) {
  const auto answer = nlohmann::json::parse(reply.body, nullptr, /*allow_exceptions=*/false);
  std::set<TurbineId> reached;
  if (answer.contains("reached")) answer["reached"].get_to(reached);
  const auto moves = [](const ReplicaPlan& index) { return index.previous.has_value(); };
  return std::ranges::count_if(schedule.config.turbines_in_service(), [&](TurbineId turbine) {
    return std::ranges::any_of(schedule.units[turbine].replicas, moves) &&
           !reached.contains(turbine);
  });
}

bool show_reconfiguration(Reply reply, Output output) {
  const bool failed = HttpStatus{reply.status} == HttpStatus::conflict;
  const std::string body = failed ? reply.body : body_of(std::move(reply));
  fmt::print("{}", output == Output::json ? body + '\n' : reconfiguration_page(body));
  return !failed;
}

void Engineer::show_hosts() {
  const Fleet fleet = fleet_from(client_);
  fmt::print("{}", output_ == Output::json ? to_json(fleet) + '\n' : page_of(fleet));
}

bool Engineer::set_drained(HostId host, bool drained) {
  Reply reply = client_.set_drained(host, drained);
  const HttpStatus status{reply.status};
  const bool failed = status == HttpStatus::conflict || status == HttpStatus::gateway_timeout;
  const std::string body = failed ? reply.body : body_of(std::move(reply));
  fmt::print("{}\n", output_ == Output::json ? body : detail_of(body));
  return !failed;
}

bool Engineer::hand_back(std::optional<HostId> host) {
  return show_reconfiguration(client_.move_places(host), output_);
}

bool Engineer::raise_format(Format format) {
  return show_reconfiguration(client_.reconfigure(format_path, format_order(format)), output_);
}

bool Engineer::await_whole(HostId host, Duration patience) {
  if (const std::size_t hosts = fleet_from(client_).hosts.size(); host >= hosts) {
    throw InputError(
        fmt::format("there is no host {}; they are numbered 0 to {}", host, hosts - 1));
  }
  std::string last_said;
  const bool whole = await_steady(client_, patience, [&](const Fleet& fleet) {
    const std::string state = describe(fleet.hosts.at(host));
    if (std::exchange(last_said, state) != state) fmt::print(stderr, "host {}: {}\n", host, state);
    return fleet.hosts.at(host).is_whole();
  });
  if (output_ == Output::json) {
    fmt::print("{}\n", nlohmann::json{{"host", host}, {"whole", whole}}.dump());
  } else {
    fmt::print("host {} is {}\n", host,
               whole ? "whole" : "not whole; see its log, and `tidal doctor` there");
  }
  return whole;
}

}  // namespace tidal::gateway
