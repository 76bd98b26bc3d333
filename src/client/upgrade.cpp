#include "client/upgrade.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "client/terminal.hpp"
#include "config/toml_table.hpp"
#include "gateway/http/messages.hpp"
#include "os/clocks.hpp"
#include "os/store.hpp"
#include "os/this_build.hpp"
#include "site/idle_hosts.hpp"
#include "site/peer_probe.hpp"
#include "site/secrets.hpp"

namespace tidal::gateway {
namespace {

constexpr Duration leaders_timeout = 5s;
constexpr Duration transient_timeout = 2s;  // for a late replica, or a stop that is ridden through
constexpr Duration retry_period = 200ms;

BuildFacts build_of(const std::filesystem::path& program) {
  const auto build = build_from(output_of(shell_quoted(program) + " --version").value_or(""));
  if (!build) {
    throw InputError(
        fmt::format("{} does not print its version; keep all of a build's programs together",
                    program.string()));
  }
  return *build;
}

bool can_talk(Format one, Format other) {
  return Formats{one}.speaks(other) || Formats{other}.speaks(one);
}

std::optional<std::string> need_of_planned_stop(const TargetBuild& target, const Fleet& fleet) {
  Format oldest = fleet.gateway_build.format;
  for (const BuildFacts& build : fleet.builds) oldest = std::min(oldest, build.format);
  for (const FormatFacts& units : fleet.formats) oldest = std::min(oldest, units.format);
  if (oldest >= first_format) return std::nullopt;
  return fmt::format(
      "the array runs format {}, and {} cannot serve beside that; give --check-stop, and then "
      "stop the whole site, install it on every machine, and start them again",
      oldest, target.controller.name);
}

std::optional<std::string> format_gap(const BuildFacts& target, const BuildFacts& running) {
  if (can_talk(target.format, running.format)) return std::nullopt;
  return fmt::format("{} has format {}, and {}, which runs now, has {}; go one format at a time",
                     target.name, target.format, running.name, running.format);
}

std::optional<std::string> unsupported_format(const BuildFacts& build, const Fleet& fleet) {
  const Formats speaks{build.format};
  for (const auto& [format, units] : fleet.formats) {
    if (format > speaks.newest) {
      return fmt::format(
          "{} units have been raised to format {}, which {} does not speak; the array can no "
          "longer be rolled back to it",
          units, format, build.name);
    }
    if (format < speaks.oldest()) {
      return fmt::format(
          "{} units are in format {}, which {} no longer speaks; first go to a build of format {}, "
          "and run `tidal raise-format`",
          units, format, build.name, format + 1);
    }
  }
  for (const Format format : fleet.turbine_formats) {
    if (can_talk(format, build.format)) continue;
    return fmt::format(
        "some turbines' interfaces have format {}, and could not talk to {}, which has {}; "
        "first give them format {}",
        format, build.name, build.format, speaks.oldest());
  }
  return std::nullopt;
}

// A gateway that has not caught up answers the site token, but may answer 503 to everybody else.
struct LedgerFacts {
  bool answers = false;
  bool is_current = false;
  bool is_in_touch = false;  // with every other gateway
};

LedgerFacts ledger_facts_of(const Access& gateway) {
  const auto body = nlohmann::json::parse(Client{gateway}.get("/api/v1/gateways").body, nullptr,
                                          /*allow_exceptions=*/false);
  if (!body.contains("ledger")) return {};
  // A restart keeps every disk, so it need not wait for energy records, or a trail's scrub.
  return {true, body.at("ledger") == "current" || body.value("others_may_restart", false),
          std::ranges::all_of(body.at("gateways"),
                              [](const auto& each) { return each.value("in_touch", false); })};
}

struct UpgradeFailure : std::runtime_error {
  using runtime_error::runtime_error;
};

class RollingUpgrade {
 public:
  RollingUpgrade(const TargetBuild& target, const UpgradeOptions& options, const Access& access)
      : target_(target), options_(options), access_(access), client_(access) {}

  bool run() {
    const os::Descriptor lock = options_.restart ? os::lock_folder(notes_) : os::Descriptor{};
    if (const auto reason = incompatibility(target_, fetch_fleet(client_))) {
      print("refused", *reason + ". Nothing was stopped.");
      return false;
    }
    print("compatible", fmt::format("{} can serve beside what runs now", target_.controller.name));
    if (!options_.restart) return true;
    try {
      upgrade_all();
      return true;
    } catch (const UpgradeFailure& failure) {
      print("stopped",
            fmt::format(
                "{}. Run this again to go on, or run it with the old build's tidal to roll back.",
                failure.what()));
      return false;
    }
  }

 private:
  void upgrade_all() {
    restart_gateways_left_down();
    const std::map<std::uint16_t, std::string> gateways = gateways_to_upgrade();
    const std::vector<HostId> hosts = hosts_to_upgrade();
    forget_ended_drains();
    steps_ += hosts.size() + gateways.size();
    std::vector<HostId> idle;
    for (const HostId host : hosts) {
      if (is_idle(fetch_fleet(client_).hosts.at(host))) {
        idle.push_back(host);
      } else {
        upgrade_host(host);
      }
    }
    for (const auto& [gateway, url] : gateways) upgrade_gateway(gateway, url);
    upgrade_idle_hosts(idle);
    require_current_spares();
    print_summary();
  }

  void require_current_spares() {
    std::optional<HostId> behind;
    const bool are_current = await_steady(client_, options_.timeout, [&](const Fleet& fleet) {
      const auto spare = std::ranges::find_if(fleet.hosts, [&](const HostFacts& host) {
        return host.role == HostRole::spare && host.replicas == 0 &&
               !skipped_.contains(host.host) && host.spare_build != os::name_of(os::this_build());
      });
      if (spare != fleet.hosts.end()) behind = spare->host;
      return spare == fleet.hosts.end();
    });
    if (are_current) return;
    throw UpgradeFailure(behind
                             ? fmt::format("host {}, a spare, does not run {}; install that there",
                                           *behind, target_.controller.name)
                             : "no gateway answers");
  }

  // It holds the gateway's URL, from its restart until it serves.
  [[nodiscard]] std::filesystem::path note_of_restart(std::size_t gateway) const {
    return notes_ / fmt::format("restarted-gateway-{}", gateway);
  }

  void restart_gateways_left_down() {
    for (std::size_t gateway = 0; gateway < target_.schedule.config.gateways.size(); ++gateway) {
      if (!exists(note_of_restart(gateway))) continue;
      const std::string url = read_text_file(note_of_restart(gateway));
      const bool is_named = std::ranges::count(access_.gateways, url) > 0;
      if (is_named && !ledger_facts_of(access_.only(url)).is_current) {
        ++steps_;
        upgrade_gateway(static_cast<std::uint16_t>(gateway), url);
      }
      remove(note_of_restart(gateway));
    }
  }

  // Their URLs, by number. Every gateway must have answered before anything is stopped.
  [[nodiscard]] std::map<std::uint16_t, std::string> gateways_to_upgrade() const {
    const ArrayConfig& config = target_.schedule.config;
    std::map<std::uint16_t, std::string> gateways;
    std::set<std::uint16_t> found;
    for (const std::string& url : access_.gateways) {
      Client client{access_.only(url)};
      const Fleet fleet = fetch_fleet(client);
      if (const auto reason = incompatibility(target_, fleet)) {
        throw InputError(fmt::format("at gateway {}: {}", fleet.gateway, *reason));
      }
      found.insert(fleet.gateway);
      const bool is_current = fleet.gateway_build.name == target_.gateway.name;
      if (options_.even_if_current || !is_current) gateways[fleet.gateway] = url;
    }
    if (found.size() != config.gateways.size()) {
      throw InputError(fmt::format("the config has {} gateways; name each with --gateway",
                                   config.gateways.size()));
    }
    return gateways;
  }

  [[nodiscard]] bool is_current(const HostFacts& host) const {
    return host.is_reintegrated() &&
           (host.replicas == 0 || host.builds == std::set{target_.controller.name});
  }

  // Such a host has no replica to report its build, so it is always restarted: a takeover or a
  // growth may give it one.
  static bool is_standing_by(const HostFacts& host) { return host.replicas == 0; }

  // Degraded hosts go first, because no host that shares a unit with one can be drained. A host
  // that was only late for a moment does not count as degraded, and may need no restart at all.
  std::vector<HostId> hosts_to_upgrade() {
    std::vector<HostFacts> hosts = fetch_fleet(client_).hosts;
    await_steady(client_, transient_timeout, [&](const Fleet& fleet) {
      for (HostFacts& host : hosts) {
        if (!host.is_reintegrated()) host = fleet.hosts.at(host.host);
      }
      return std::ranges::all_of(hosts, &HostFacts::is_reintegrated);
    });
    std::vector<HostId> degraded;
    std::vector<HostId> healthy;
    for (const HostFacts& host : hosts) {
      if (host.replicas == 0 && host.role == HostRole::retired) continue;
      if (host.is_absent() && host.drained == 0) {
        skip(host.host);
      } else if (!host.is_reintegrated() || host.has_drain()) {
        degraded.push_back(host.host);
      } else if (options_.even_if_current || !is_current(host) || is_standing_by(host)) {
        healthy.push_back(host.host);
      }
    }
    degraded.insert(degraded.end(), healthy.begin(), healthy.end());
    return degraded;
  }

  void skip(HostId host) {
    skipped_.insert(host);
    print("skipped",
          fmt::format("host {} is lost, and holds no replica; give it {} before it starts again",
                      host, target_.controller.name));
  }

  [[nodiscard]] std::filesystem::path note_of_drain(HostId host) const {
    return notes_ / fmt::format("drained-{}", host);
  }

  // A note that outlives its drain would claim the next one, whoever makes it. But a unit that is
  // not deciding may have a drain that no gateway shows.
  void forget_ended_drains() {
    const std::vector<HostFacts> hosts = fetch_fleet(client_).hosts;
    int leaderless = 0;
    for (const HostFacts& host : hosts) leaderless += host.planned_leading - host.leading;
    for (const HostFacts& host : hosts) {
      if (leaderless > 0 && (host.replicas == 0 || !host.is_reintegrated())) continue;
      if (!host.has_drain()) remove(note_of_drain(host.host));
    }
  }

  // Whoever drained a host may stop it at any moment, and relies on the drain until then.
  void require_no_foreign_drain(HostId host) {
    if (!fetch_fleet(client_).hosts.at(host).has_drain() || exists(note_of_drain(host))) return;
    throw UpgradeFailure(fmt::format(
        "host {0} is drained, and not by an upgrade from this folder; once the work on it is "
        "over, run `tidal undrain {0} --force`",
        host));
  }

  static bool is_idle(const HostFacts& host) {
    return host.replicas == 0 && host.role == HostRole::active && host.replaced_by.empty();
  }

  void upgrade_idle_hosts(const std::vector<HostId>& hosts) {
    for (const HostId host : hosts) {
      if (fetch_fleet(client_).hosts.at(host).is_absent()) {
        ++step_;
        skip(host);
      } else {
        has_idle_hosts_ = true;
        upgrade_host(host);
      }
    }
    for (const ArrayPart& part : parts_of(target_.schedule, idle_hosts_of(target_.schedule))) {
      if (!lacks_probe_port(part, target_.schedule)) continue;
      throw UpgradeFailure(
          fmt::format("nothing shows whether {} is back, as it holds no replica, and the port "
                      "below its first_port is "
                      "another's; give it another first_port",
                      part.name()));
    }
  }

  void upgrade_host(HostId host) {
    const std::string name = fmt::format("[{}/{}] host {}", ++step_, steps_, host);
    const TrueTime began = os::true_now();
    const std::size_t stopped = stopped_turbines();
    show_step(fmt::format("draining host {}", host));
    require_no_foreign_drain(host);
    if (!exists(note_of_drain(host))) write_private_file(note_of_drain(host), "");
    try {
      drain(host);
    } catch (const UpgradeFailure&) {
      forget_ended_drains();
      throw;
    }
    print("drained", name + ": drained, restarting");
    restart("host", host, target_.schedule.config.hosts[host].ports.address);
    std::string state = await_current(host, 0, "stays drained");
    const HostFacts drained = fetch_fleet(client_).hosts.at(host);
    set_drained(host, false);
    remove(note_of_drain(host));
    // A host reports its build only through its replicas.
    if (drained.evacuated > 0)
      state = await_current(host, drained.replicas + drained.evacuated, "is no longer drained");
    print("upgraded", fmt::format("{}: {}, back in service after {:.1f} s", name, state,
                                  in_s(os::true_now() - began)));
    if (stopped_turbines() > stopped) {
      throw UpgradeFailure("a turbine has stopped meanwhile; find out why");
    }
  }

  // Returns the host's state, in words.
  std::string await_current(HostId host, int least_replicas, std::string_view otherwise) {
    std::string state = "no gateway answers";
    const bool is_back = await_steady(client_, options_.timeout, [&](const Fleet& fleet) {
      state = describe(fleet.hosts.at(host));
      show_step(fmt::format("host {}: {}", host, state));
      return is_current(fleet.hosts.at(host)) && fleet.hosts.at(host).replicas >= least_replicas;
    });
    if (is_back) return state;
    throw UpgradeFailure(fmt::format("host {} is not reintegrated on {}, and {}: {}", host,
                                     target_.controller.name, otherwise, state));
  }

  // A drained replica still leads if no other can, so the last thing before a restart is to check
  // that none does.
  void drain(HostId host) {
    const TrueTime deadline = os::true_now() + options_.timeout;
    while (os::true_now() < deadline) {
      set_drained(host, true);
      const HostFacts facts = fetch_fleet(client_).hosts.at(host);
      if (facts.is_wholly_drained() && facts.leading == 0) return;
      os::sleep_until(os::true_now() + retry_period);
    }
    throw UpgradeFailure(fmt::format(
        "host {} was not restarted, as it keeps taking the lead; see its units' other hosts",
        host));
  }

  bool await_ledger(const std::string& url, bool needs_contact) const {
    const TrueTime deadline = os::true_now() + options_.timeout;
    for (;; os::sleep_until(os::true_now() + retry_period)) {
      const LedgerFacts facts = ledger_facts_of(access_.only(url));
      if (facts.is_current && (facts.is_in_touch || !needs_contact)) return true;
      if (os::true_now() >= deadline) return false;
    }
  }

  // The others let operators in meanwhile, and it must catch up from them before it does so again.
  // One that has not caught up already loses nothing if it cannot.
  void require_other_gateways(std::uint16_t gateway, const std::string& url) const {
    const LedgerFacts own = ledger_facts_of(access_.only(url));
    for (const std::string& other : access_.gateways) {
      if (other == url || !own.answers || await_ledger(other, own.is_current)) continue;
      throw UpgradeFailure(
          fmt::format("gateway {} was not restarted, as the one at {} has not caught up, or is out "
                      "of touch with another; see its /api/v1/gateways",
                      gateway, other));
    }
  }

  void upgrade_gateway(std::uint16_t gateway, const std::string& url) {
    ++step_;
    show_step("waiting for the other gateways");
    require_other_gateways(gateway, url);
    write_private_file(note_of_restart(gateway), url);
    restart("gateway", gateway, target_.schedule.config.gateways.at(gateway).ports.address);
    show_step(fmt::format("waiting for gateway {}", gateway));
    Client client{access_.only(url)};
    const bool serves = await_steady(client, options_.timeout, [&](const Fleet& fleet) {
      return fleet.gateway_build.name == target_.gateway.name &&
             std::ranges::all_of(fleet.hosts, [](const HostFacts& host) {
               return host.is_reintegrated() || host.is_absent();
             });
    });
    if (!serves) {
      throw UpgradeFailure(fmt::format("gateway {} does not show the entire array from {}", gateway,
                                       target_.gateway.name));
    }
    if (!await_ledger(url, /*needs_contact=*/true)) {
      throw UpgradeFailure(
          fmt::format("gateway {} has not caught up with the others, and may let no operator in; "
                      "see its /api/v1/gateways",
                      gateway));
    }
    remove(note_of_restart(gateway));
    print("upgraded", fmt::format("[{}/{}] gateway {}: serving ({})", step_, steps_, gateway,
                                  target_.gateway.name));
  }

  void print_summary() {
    int planned = 0;
    int as_planned = 0;
    await_steady(client_, leaders_timeout, [&](const Fleet& fleet) {
      planned = as_planned = 0;
      for (const HostFacts& host : fleet.hosts) {
        planned += host.planned_leading;
        as_planned += std::min(host.leading, host.planned_leading);
      }
      return as_planned == planned;
    });
    print("done",
          fmt::format(
              "every {}host{} runs {}, and {} of {} leaders are where the schedule wants them",
              skipped_.empty() ? "" : "living ", has_idle_hosts_ ? " that holds a replica" : "",
              target_.controller.name, as_planned, planned) +
              rollback_advice());
  }

  std::string rollback_advice() {
    const std::vector<FormatFacts> formats = fetch_fleet(client_).formats;
    if (formats.empty() || formats.front().format == target_.controller.format) return {};
    return fmt::format(
        ". You can roll back until `tidal raise-format` takes the array to format {}",
        target_.controller.format);
  }

  void set_drained(HostId host, bool drained) {
    Access owner = access_;
    owner.place += upgrades_mark;
    const Reply reply = Client{owner}.set_drained(host, drained);
    if (HttpStatus{reply.status} != HttpStatus::ok) throw UpgradeFailure(detail_of(reply.body));
  }

  void restart(std::string_view role, std::size_t index, std::string_view address) {
    if (!output_of(fmt::format("export TIDAL_ROLE={} TIDAL_INDEX={} TIDAL_ADDRESS={}; exec >&2; {}",
                               role, index, address, options_.restart.value_or("")))) {
      throw UpgradeFailure(fmt::format("the restart command failed for {} {}", role, index));
    }
  }

  // A stop that is being ridden through may yet latch, so this waits to see which way it goes.
  std::size_t stopped_turbines() {
    const TrueTime deadline = os::true_now() + transient_timeout;
    for (;; os::sleep_until(os::true_now() + retry_period)) {
      const Summary summary = client_.summary().value_or(Summary{});
      const bool is_settled = summary.count(TurbineState::riding_through) == 0;
      if (is_settled || os::true_now() >= deadline) return summary.stopped;
    }
  }

  void show_step(const std::string& detail) const {
    show_progress("upgrading", static_cast<double>(step_ - 1) / static_cast<double>(steps_),
                  detail);
  }

  void print(std::string_view event, const std::string& detail) const {
    clear_progress();
    if (!options_.json) return print_step(event, detail);
    const nlohmann::json line{
        {"event", event}, {"detail", detail}, {"step", step_}, {"steps", steps_}};
    fmt::print("{}\n", line.dump());
    (void)std::fflush(stdout);
  }

  const TargetBuild& target_;
  const UpgradeOptions& options_;
  const Access& access_;
  Client client_;
  std::filesystem::path notes_ = options_.folder / "stage.lock";  // which `tidal grow` locks too
  std::size_t step_ = 0;
  std::size_t steps_ = 0;
  std::set<HostId> skipped_;
  bool has_idle_hosts_ = false;
};

}  // namespace

TargetBuild target_build_in(const std::filesystem::path& programs, Schedule schedule) {
  return {build_of(programs / "tidal-controller"), build_of(programs / "tidal-gateway"),
          std::move(schedule)};
}

std::optional<std::string> incompatibility(const TargetBuild& target, const Fleet& fleet) {
  if (auto reason = need_of_planned_stop(target, fleet)) return reason;
  if (fleet.builds.empty()) {
    return "no replica is reintegrated, so there is nothing to compare this build with";
  }
  if (auto reason = unsupported_format(target.controller, fleet)) return reason;
  for (const BuildFacts& running : fleet.builds) {
    if (auto reason = format_gap(target.controller, running)) return reason;
  }
  for (const std::string& law : fleet.laws) {
    if (target.controller.laws.contains(law)) continue;
    return fmt::format(
        "{} lacks the control law {}, which is in service; keep that law in the build "
        "until no turbine runs it",
        target.controller.name, law);
  }
  if (auto reason = format_gap(target.gateway, fleet.gateway_build)) return reason;
  if (const std::string planned = text_of(target.schedule.fingerprint); planned != fleet.schedule) {
    return fmt::format(
        "from this config it plans schedule {}, and the array runs {}; only addresses may change "
        "while it runs",
        planned, fleet.schedule);
  }
  return std::nullopt;
}

std::optional<std::string> unfinished_upgrade(const Fleet& fleet) {
  Format newest = fleet.gateway_build.format;
  for (const BuildFacts& build : fleet.builds) newest = std::max(newest, build.format);
  for (const auto& [format, units] : fleet.formats) {
    if (format > fleet.gateway_build.format) {
      return fmt::format("gateway {} does not speak the array's format, {}; upgrade it first",
                         fleet.gateway, format);
    }
    if (format >= newest) continue;
    return fmt::format(
        "{} units are in format {}, and a new one might start in format {}, which would end the "
        "chance to roll back; first finish the upgrade with `tidal raise-format`, or roll it back",
        units, format, newest);
  }
  return std::nullopt;
}

bool upgrade_array(const TargetBuild& target, const UpgradeOptions& options, const Access& access) {
  return RollingUpgrade{target, options, access}.run();
}

}  // namespace tidal::gateway
