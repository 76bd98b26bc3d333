#include "client/maintenance.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>
#include <cstdio>
#include <nlohmann/json.hpp>
#include <set>

#include "client/terminal.hpp"
#include "gateway/http/messages.hpp"
#include "os/clocks.hpp"

namespace tidal::gateway {
namespace {

constexpr Duration poll_period = 50ms;

// A gateway counts a dead replica as reintegrated until its last report is forty cycles old.
constexpr std::int64_t steady_cycles = 60;

}  // namespace

Fleet fetch_fleet(Client& client) {
  auto fleet = fleet_from(body_of(client.get(hosts_path)));
  if (!fleet) throw InputError(not_a_gateway);
  return std::move(*fleet);
}

bool has_setbacks(const Reply& reply) {
  const HttpStatus status{reply.status};
  return status == HttpStatus::conflict || status == HttpStatus::gateway_timeout;
}

bool await_steady(Client& client, Duration timeout,
                  const std::function<bool(const Fleet&)>& condition) {
  const TrueTime deadline = os::true_now() + timeout;
  for (TrueTime last_false = os::true_now(); last_false < deadline;) {
    const auto fleet = fleet_from(client.get(hosts_path).body);
    if (!fleet || !condition(*fleet)) {
      last_false = os::true_now();
    } else if (os::true_now() - last_false >= steady_cycles * fleet->cycle_us * 1us) {
      return true;
    }
    os::sleep_until(os::true_now() + poll_period);
  }
  return false;
}

std::string describe(const HostFacts& host) {
  if (host.replicas == 0) return host.lost ? "not heard" : "holds no replica";
  return fmt::format("{} of {} replicas reintegrated ({})", host.whole, host.replicas,
                     builds_of(host));
}

std::string builds_of(const HostFacts& host) {
  if (host.replicas == 0) return "-";
  return host.builds.empty() ? "unheard" : fmt::to_string(fmt::join(host.builds, " "));
}

std::size_t units_yet_to_move(const Reply& reply, const Schedule& schedule,
                              const std::set<TurbineId>& given_up) {
  const auto answer = nlohmann::json::parse(reply.body, nullptr, /*allow_exceptions=*/false);
  std::set<TurbineId> reached;
  if (answer.contains("reached")) answer["reached"].get_to(reached);
  const auto moves = [](const ReplicaPlan& replica) { return replica.previous.has_value(); };
  return std::ranges::count_if(schedule.config.turbines_in_service(), [&](TurbineId turbine) {
    return std::ranges::any_of(schedule.units[turbine].replicas, moves) &&
           !reached.contains(turbine) && !given_up.contains(turbine);
  });
}

void print_step(std::string_view event, std::string_view detail) {
  clear_progress();
  fmt::print("{:<10}  {}\n", event, pasteable(detail));
  (void)std::fflush(stdout);
}

std::optional<std::string> output_of(const std::string& command) {
  // NOLINTNEXTLINE(cert-env33-c): engineers write these commands for a shell
  std::FILE* pipe = ::popen(command.c_str(), "re");
  if (pipe == nullptr) return std::nullopt;
  std::string output;
  for (int letter = 0; (letter = std::fgetc(pipe)) != EOF;) output += static_cast<char>(letter);
  return ::pclose(pipe) == 0 ? std::optional{output} : std::nullopt;
}

std::string shell_quoted(const std::string& word) {
  return '\'' + boost::replace_all_copy(word, "'", R"('\'')") + '\'';
}

}  // namespace tidal::gateway
