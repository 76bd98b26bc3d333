#include "gateway/maintenance/rollout.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "os/true_clock.hpp"

namespace tidal::gateway {
namespace {

constexpr Duration leaders_patience = 5s;
constexpr Duration hiccup_patience = 2s;
constexpr Duration retry_period = 200ms;

struct Trouble : std::runtime_error {
  using runtime_error::runtime_error;
};

class Rollout {
 public:
  Rollout(const Candidate& candidate, const RolloutOptions& options, const Access& access,
          Output output)
      : candidate_(candidate),
        options_(options),
        access_(access),
        output_(output),
        client_(access) {}

  bool run() {
    if (const auto objection = objection_to(candidate_, fleet_from(client_))) {
      tell("refused", *objection + ". Nothing was stopped.");
      return false;
    }
    tell("compatible",
         fmt::format("{} can serve beside what runs now", candidate_.controller.name));
    if (!options_.restart) return true;
    try {
      upgrade_all();
      return true;
    } catch (const Trouble& trouble) {
      tell("stopped",
           fmt::format(
               "{}. Run this again to go on, or the old build's `tidal upgrade` to roll back.",
               trouble.what()));
      return false;
    }
  }

 private:
  void upgrade_all() {
    const std::map<std::uint16_t, Access> gateways = gateways_to_do();
    const std::vector<HostId> hosts = hosts_to_do();
    steps_ = hosts.size() + gateways.size();
    for (const HostId host : hosts) upgrade_host(host);
    for (const auto& [gateway, alone] : gateways) upgrade_gateway(gateway, alone);
    tell_of_leaders();
  }

  // Each with the access that reaches it alone. Before anything is stopped, all must have answered.
  [[nodiscard]] std::map<std::uint16_t, Access> gateways_to_do() const {
    const ArrayConfig& config = candidate_.schedule.config;
    std::map<std::uint16_t, Access> gateways;
    std::set<std::uint16_t> found;
    for (const std::string& url : access_.gateways) {
      Access alone = access_;
      alone.gateways = {url};
      Client client{alone};
      const Fleet fleet = fleet_from(client);
      if (const auto objection = objection_to(candidate_, fleet)) {
        throw InputError(fmt::format("at gateway {}: {}", fleet.gateway, *objection));
      }
      found.insert(fleet.gateway);
      const bool is_current = fleet.gateway_build.name == candidate_.gateway.name;
      if (options_.even_if_current || !is_current) gateways[fleet.gateway] = alone;
    }
    if (found.size() != config.gateways.size()) {
      throw InputError(fmt::format("the config has {} gateways; name each with --gateway",
                                   config.gateways.size()));
    }
    return gateways;
  }

  [[nodiscard]] bool is_current(const HostFacts& host) const {
    return host.is_whole() &&
           (host.replicas == 0 || host.builds == std::set{candidate_.controller.name});
  }

  // No replica tells of its build. On an old one it might be unable to take a place.
  static bool is_standing_by(const HostFacts& host) {
    return host.replicas == 0 && (host.role == HostRole::spare || !host.replaced_by.empty());
  }

  // Those in trouble go first, since no host that shares a unit with them can be drained. But a
  // host that was late for a moment is in no trouble, and may not need a restart at all.
  std::vector<HostId> hosts_to_do() {
    std::vector<HostFacts> hosts = fleet_from(client_).hosts;
    await_steady(client_, hiccup_patience, [&](const Fleet& fleet) {
      for (HostFacts& host : hosts) {
        if (!host.is_whole()) host = fleet.hosts.at(host.host);
      }
      return std::ranges::all_of(hosts, &HostFacts::is_whole);
    });
    std::vector<HostId> troubled;
    std::vector<HostId> others;
    for (const HostFacts& host : hosts) {
      if (host.replicas == 0 && host.role == HostRole::retired) continue;
      if (host.is_absent()) {
        has_skipped_ = true;
        tell("skipped",
             fmt::format("host {} is lost, and holds no replica; give it {} before it starts again",
                         host.host, candidate_.controller.name));
      } else if (!host.is_whole() || host.drained > 0) {
        troubled.push_back(host.host);
      } else if (options_.even_if_current || !is_current(host) || is_standing_by(host)) {
        others.push_back(host.host);
      }
    }
    troubled.insert(troubled.end(), others.begin(), others.end());
    return troubled;
  }

  void upgrade_host(HostId host) {
    const std::string name = fmt::format("[{}/{}] host {}", ++step_, steps_, host);
    const TrueTime began = os::true_now();
    const std::size_t stopped = stopped_turbines();
    drain(host);
    tell("drained", name + ": drained, restarting");
    restart("host", host, candidate_.schedule.config.hosts[host].ports.address);
    std::string state = "no gateway answers";
    const bool whole = await_steady(client_, options_.patience, [&](const Fleet& fleet) {
      state = describe(fleet.hosts.at(host));
      return is_current(fleet.hosts.at(host));
    });
    if (!whole) {
      throw Trouble(fmt::format("host {} is not whole on {}, and stays drained: {}", host,
                                candidate_.controller.name, state));
    }
    set_drained(host, false);
    tell("upgraded", fmt::format("{}: {}, back in service after {:.1f} s", name, state,
                                 in_s(os::true_now() - began)));
    if (stopped_turbines() > stopped) {
      throw Trouble("a turbine has stopped meanwhile; find out why");
    }
  }

  // A drained replica leads if no other can, so the last act before a restart is a look at the
  // host.
  void drain(HostId host) {
    const TrueTime deadline = os::true_now() + options_.patience;
    while (os::true_now() < deadline) {
      set_drained(host, true);
      const HostFacts facts = fleet_from(client_).hosts.at(host);
      if (facts.drained == facts.replicas && facts.leading == 0) return;
      os::sleep_until(os::true_now() + retry_period);
    }
    throw Trouble(fmt::format(
        "host {} was not restarted, as it keeps taking the lead; see its units' other hosts",
        host));
  }

  void upgrade_gateway(std::uint16_t gateway, const Access& alone) {
    restart("gateway", gateway, candidate_.schedule.config.gateways.at(gateway).ports.address);
    Client client{alone};
    const bool serves = await_steady(client, options_.patience, [&](const Fleet& fleet) {
      return fleet.gateway_build.name == candidate_.gateway.name &&
             std::ranges::all_of(fleet.hosts, [](const HostFacts& host) {
               return host.is_whole() || host.is_absent();
             });
    });
    if (!serves) {
      throw Trouble(fmt::format("gateway {} does not show the whole array from {}", gateway,
                                candidate_.gateway.name));
    }
    tell("upgraded", fmt::format("[{}/{}] gateway {}: serving ({})", ++step_, steps_, gateway,
                                 candidate_.gateway.name));
  }

  void tell_of_leaders() {
    int planned = 0;
    int home = 0;
    await_steady(client_, leaders_patience, [&](const Fleet& fleet) {
      planned = home = 0;
      for (const HostFacts& host : fleet.hosts) {
        planned += host.planned_leading;
        home += std::min(host.leading, host.planned_leading);
      }
      return home == planned;
    });
    tell("done",
         fmt::format("every {}host runs {}, and {} of {} leaders are where the schedule wants them",
                     has_skipped_ ? "living " : "", candidate_.controller.name, home, planned) +
             last_step());
  }

  std::string last_step() {
    const std::vector<FormatFacts> formats = fleet_from(client_).formats;
    if (formats.empty() || formats.front().format == candidate_.controller.format) return {};
    return fmt::format(
        ". You can roll back until `tidal raise-format` takes the array to format {}",
        candidate_.controller.format);
  }

  void set_drained(HostId host, bool drained) {
    const Reply reply = client_.set_drained(host, drained);
    if (HttpStatus{reply.status} != HttpStatus::ok) throw Trouble(detail_of(reply.body));
  }

  void restart(std::string_view role, std::size_t index, std::string_view address) {
    if (!output_of(fmt::format("export TIDAL_ROLE={} TIDAL_INDEX={} TIDAL_ADDRESS={}; exec >&2; {}",
                               role, index, address, options_.restart.value_or("")))) {
      throw Trouble(fmt::format("the restart command failed for {} {}", role, index));
    }
  }

  // A stop that is being ridden through may yet latch, so this waits to see which way it goes.
  std::size_t stopped_turbines() {
    const TrueTime deadline = os::true_now() + hiccup_patience;
    for (;; os::sleep_until(os::true_now() + retry_period)) {
      const Summary summary = client_.summary().value_or(Summary{});
      const bool is_settled = summary.count(TurbineState::riding_through) == 0;
      if (is_settled || os::true_now() >= deadline) return summary.stopped;
    }
  }

  void tell(std::string_view event, const std::string& detail) const {
    if (output_ == Output::json) {
      fmt::print(
          "{}\n",
          nlohmann::json{{"event", event}, {"detail", detail}, {"step", step_}, {"steps", steps_}}
              .dump());
    } else {
      fmt::print("{:<10}  {}\n", event, detail);
    }
    (void)std::fflush(stdout);
  }

  const Candidate& candidate_;
  const RolloutOptions& options_;
  const Access& access_;
  Output output_;
  Client client_;
  std::size_t step_ = 0;
  std::size_t steps_ = 0;
  bool has_skipped_ = false;
};

}  // namespace

bool roll_out(const Candidate& candidate, const RolloutOptions& options, const Access& access,
              Output output) {
  return Rollout{candidate, options, access, output}.run();
}

}  // namespace tidal::gateway
