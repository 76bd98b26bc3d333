// The commands with which an engineer changes a running array's machines and builds: hosts, drain,
// wait, undrain, hand-back, upgrade, raise-format, grow and retire.
#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "apps/cli/commands.hpp"
#include "apps/cli/gateway_flags.hpp"
#include "apps/cli/planned_stop.hpp"
#include "apps/cli/status_pages.hpp"
#include "client/stage_rollout.hpp"
#include "client/terminal.hpp"
#include "client/upgrade.hpp"
#include "config/config.hpp"
#include "config/typed_text.hpp"
#include "core/schedule/plan.hpp"
#include "gateway/maintenance/answers.hpp"
#include "os/this_build.hpp"
#include "site/supervisor/launch_plan.hpp"

namespace tidal {
namespace {

std::string_view service_of(const gateway::HostFacts& host) {
  if (host.has_drain()) return host.is_wholly_drained() ? "drained" : "partly drained";
  if (host.replicas > 0) return "in service";
  return host.lost ? "lost" : "no replicas";
}

std::string hosts_page(const gateway::Fleet& fleet, const SiteNames& names) {
  const std::size_t width = column_width("host", names.hosts);
  constexpr std::string_view row = "{:>{}}  {:<14}  {:>8}  {:>12}  {:>7}  {:>7}  {}{}\n";
  std::string page = fmt::format(row, "host", width, "", "replicas", "reintegrated", "leading",
                                 "planned", "build", "");
  for (const gateway::HostFacts& host : fleet.hosts) {
    const std::string use = gateway::use_of(host.role, host.standing_in_for, host.replaced_by,
                                            host.lacks_format || host.unfit, names);
    page += fmt::format(row, names.host(host.host), width, service_of(host), host.replicas,
                        host.whole, host.leading, host.planned_leading, builds_of(host),
                        use.empty() ? "" : "  " + use);
  }
  for (const auto& [format, units] : fleet.formats) {
    page += fmt::format("{} units in format {}\n", units, format);
  }
  return page +
         fmt::format("as seen by gateway {}, on {}\n", fleet.gateway, fleet.gateway_build.name);
}

void add_hosts_command(CLI::App& app) {
  const auto flags = std::make_shared<GatewayFlags>();
  CLI::App* command =
      app.add_subcommand("hosts", "Show each host's replicas, leaders, drain and build");
  command->footer("Example: tidal hosts --json");
  flags->add_to(*command);
  command->callback([flags] {
    gateway::Client client = flags->connect();
    const gateway::Fleet fleet = fetch_fleet(client);
    fmt::print("{}",
               flags->json() ? to_json(fleet) + '\n' : hosts_page(fleet, fetch_names(client)));
  });
}

struct HostsFlags {
  GatewayFlags gateway;
  IdSelection hosts;
  Duration timeout = 60s;
  gateway::DrainOptions options;

  void add_to(CLI::App& command) {
    add_selection_option(command, "hosts,--host", "HOSTS", hosts, "Each in turn")
        ->allow_extra_args()
        ->required();
    gateway.add_to(command);
  }

  // Exits with 1 at the first host for which `step` fails, and leaves the later ones alone.
  void for_each(const std::function<bool(HostId)>& step) const {
    for (const HostId host : gateway.hosts_in(hosts)) fail_unless(step(host));
  }
};

void add_timeout_flag(CLI::App& command, Duration& timeout, const char* help) {
  const QuantityRule seconds{"s", 0, in_s(24h), "s"};
  const auto set = [seconds, &timeout](const std::string& text) {
    timeout = from_seconds(seconds.read("--timeout", text));
  };
  command.add_option_function<std::string>("--timeout", set, help)
      ->type_name(seconds.type_name())
      ->default_str(seconds.text_of(in_s(timeout)));
}

bool set_drained(const HostsFlags& flags, HostId host, bool drained) {
  using gateway::HttpStatus;
  gateway::Reply reply = flags.gateway.connect().set_drained(host, drained, flags.options);
  // Whoever ran an upgrade may end the drain that it has left.
  if (!drained && HttpStatus{reply.status} == HttpStatus::conflict) {
    gateway::Access of_upgrade = flags.gateway.access();
    of_upgrade.place += gateway::upgrades_mark;
    gateway::Client client{of_upgrade, gateway::Client::BestInformed{}};
    gateway::Reply second = client.set_drained(host, drained, flags.options);
    if (HttpStatus{second.status} != HttpStatus::conflict) reply = std::move(second);
  }
  const bool is_unfinished = !drained && replicas_yet_to_move(reply) > 0;
  const HttpStatus status{reply.status};
  const bool failed = status == HttpStatus::conflict || status == HttpStatus::gateway_timeout;
  const std::string body = failed ? reply.body : body_of(std::move(reply));
  fmt::print("{}\n", flags.gateway.json() ? body : pasteable(gateway::detail_of(body)));
  return !failed && !is_unfinished;
}

bool await_reintegrated(const HostsFlags& flags, HostId host) {
  gateway::Client client = flags.gateway.connect();
  if (const std::size_t hosts = fetch_fleet(client).hosts.size(); host >= hosts) {
    throw InputError(
        fmt::format("there is no host {}; they are numbered 0 to {}", host, hosts - 1));
  }
  const std::string name =
      flags.hosts.has_names() ? fetch_names(client).host(host) : std::to_string(host);
  std::string printed;
  const bool is_done = await_steady(client, flags.timeout, [&](const gateway::Fleet& fleet) {
    const std::string state = describe(fleet.hosts.at(host));
    if (std::exchange(printed, state) != state) fmt::print(stderr, "host {}: {}\n", name, state);
    return fleet.hosts.at(host).is_reintegrated();
  });
  if (flags.gateway.json()) {
    fmt::print("{}\n", nlohmann::json{{"host", host}, {"reintegrated", is_done}}.dump());
  } else {
    fmt::print(
        "host {} is {}\n", name,
        is_done ? "reintegrated" : "not reintegrated; see its log, and run tidal doctor there");
  }
  return is_done;
}

void add_drain_commands(CLI::App& app) {
  const auto flags = std::make_shared<HostsFlags>();
  CLI::App* drain =
      app.add_subcommand("drain", "Take a host out of service, so that it may be stopped");
  flags->add_to(*drain);
  // Gain: the spare stays free for a host that dies. Off, because the drained host's units then run
  // on two replicas while it is stopped. Use it for short work on a site with many hosts. See
  // journal/evacuation.md.
  drain->add_flag("--in-place", flags->options.in_place,
                  "Move only its leadership, and use no spare");
  drain->footer(
      "Example: tidal drain ctl-03\n\n"
      "Its replicas move to an idle spare, if there is one. Exits with 0 once the host may be "
      "stopped, and with 1 if that would leave a unit with one "
      "replica. The drain lasts, through restarts, until `tidal undrain`. But a replica that stays "
      "leads if no other can, so repeat this just before you stop the host.");
  drain->callback(
      [flags] { flags->for_each([&](HostId host) { return set_drained(*flags, host, true); }); });

  CLI::App* wait =
      app.add_subcommand("wait", "Wait until all of a host's replicas are reintegrated");
  flags->add_to(*wait);
  add_timeout_flag(*wait, flags->timeout, "Give up, and exit with 1, after this long");
  wait->footer("Example: tidal wait ctl-03 --timeout 2min");
  wait->callback(
      [flags] { flags->for_each([&](HostId host) { return await_reintegrated(*flags, host); }); });

  CLI::App* undrain =
      app.add_subcommand("undrain", "Put a host back in service; its replicas and leaders return");
  flags->add_to(*undrain);
  // Gain: a drain whose owner is away can be ended; there is nothing to measure. Off, because that
  // owner may be about to stop the host. Use it once you know otherwise. See
  // journal/bugs/site-8.md.
  undrain->add_flag("--force", flags->options.force, "Also end a drain that somebody else made");
  undrain->footer(
      "Example: tidal undrain ctl-03\n\n"
      "Exits with 1 if the drain was made by another person, on another machine or with another "
      "--dir, or if the host runs and its replicas do not return from their spare.");
  undrain->callback(
      [flags] { flags->for_each([&](HostId host) { return set_drained(*flags, host, false); }); });
}

// Exits with 1 unless every unit reached its goal.
void print_reconfiguration(const GatewayFlags& flags, gateway::Reply reply) {
  clear_progress();
  const bool failed = has_setbacks(reply);
  const std::string body = failed ? reply.body : body_of(std::move(reply));
  fmt::print("{}", flags.render(body, gateway::reconfiguration_page));
  fail_unless(!failed);
}

void add_hand_back_command(CLI::App& app) {
  const auto flags = std::make_shared<GatewayFlags>();
  const auto hosts = std::make_shared<IdSelection>();
  CLI::App* command =
      app.add_subcommand("hand-back", "Move replicas from a spare back to their host");
  add_selection_option(*command, "hosts,--host", "HOSTS", *hosts,
                       "Only the replicas that these hold or should hold")
      ->allow_extra_args();
  flags->add_to(*command);
  command->footer(
      "Example: tidal hand-back ctl-03\n\n"
      "The host must be running. Exits with 1 if a unit did not move, and says why. It is safe to "
      "repeat.");
  command->callback([flags, hosts] {
    const auto move = [&](std::optional<HostId> host) {
      show_progress("moving replicas", 0);
      print_reconfiguration(*flags, flags->connect().move_replicas(host));
    };
    if (hosts->empty()) move(std::nullopt);
    for (const HostId host : flags->hosts_in(*hosts)) move(host);
  });
}

void check_planned_stop(const std::filesystem::path& config, const GatewayFlags& flags,
                        bool asks_array) {
  std::optional<gateway::Fleet> fleet;
  if (asks_array) {
    gateway::Client client{flags.access()};
    fleet = fetch_fleet(client);
  }
  const std::vector<std::string> obstacles = obstacles_to_planned_stop(config, fleet);
  if (flags.json()) {
    const nlohmann::json answer{{"ready", obstacles.empty()}, {"obstacles", obstacles}};
    fmt::print("{}\n", answer.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
  } else {
    for (const std::string& obstacle : obstacles) fmt::print("{}\n", obstacle);
    fmt::print("{} for a planned stop. Nothing was changed.\n",
               obstacles.empty() ? "Ready" : "Not ready");
  }
  fail_unless(obstacles.empty());
}

void add_upgrade_command(CLI::App& app) {
  struct UpgradeFlags {
    GatewayFlags gateway;
    std::filesystem::path config;
    gateway::UpgradeOptions options;
  };
  const auto flags = std::make_shared<UpgradeFlags>();
  CLI::App* command =
      app.add_subcommand("upgrade", "Move a running array to this build, one machine at a time");
  command->add_option("--config", flags->config, "The array's TOML file")
      ->type_name("FILE")
      ->required();
  auto* action = command->add_option_group("Action");
  action->add_flag("--check")->description(
      "Only say whether this build can serve beside the array");
  const CLI::Option* check_stop =
      action->add_flag("--check-stop")
          ->description(
              "Only say whether the config's maps, libraries and data are ready for a planned "
              "stop. With "
              "--dir or --gateway, the laws in service are checked too");
  action
      ->add_option("--restart", flags->options.restart,
                   "A shell command that restarts one machine's service on this build. It is given "
                   "TIDAL_ROLE (host or gateway), TIDAL_INDEX and TIDAL_ADDRESS")
      ->type_name("COMMAND");
  action->require_option(1);
  // Gain: a config that needs a restart is rolled out one machine at a time; this was not measured.
  // Off, so that an upgrade that is run again skips the machines that are done. Use it if the
  // config has changed and the build has not. See journal/maintenance.md.
  command->add_flag("--even-if-current,--all", flags->options.even_if_current,
                    "Also restart what runs this build already, as for a new config");
  add_timeout_flag(*command, flags->options.timeout, "How long a machine may take to reintegrate");
  flags->gateway.add_to(*command);
  command->footer(
      "Example: tidal upgrade --config site/array.toml --check\n\n"
      "Run the `tidal` of the build that you want: the new one to upgrade, the old one to roll "
      "back. Exits with 1 if the build is refused, or at the first failure.");
  command->callback([flags, command, check_stop] {
    flags->options.json = flags->gateway.json();
    refuse_pipe(flags->config);
    if (*check_stop) {
      const bool names_array = command->count("--dir") + command->count("--gateway") > 0;
      return check_planned_stop(flags->config, flags->gateway, names_array);
    }
    flags->options.folder = flags->config.parent_path();
    const auto target =
        gateway::target_build_in(os::program_folder(), plan(read_config(flags->config).array));
    fail_unless(upgrade_array(target, flags->options, flags->gateway.access()));
  });
}

void add_raise_format_command(CLI::App& app) {
  const auto flags = std::make_shared<GatewayFlags>();
  CLI::App* command = app.add_subcommand(
      "raise-format", "End an upgrade: move every unit to this build's format, for good");
  flags->add_to(*command);
  command->footer(
      "Example: tidal raise-format\n\n"
      "After this the older build can no longer serve. Exits with 1 unless every unit is in the "
      "format; it is safe to repeat.");
  command->callback([flags] {
    show_progress("raising the format", 0);
    print_reconfiguration(*flags, flags->connect().raise_format(os::these_formats().newest));
  });
}

struct StageFlags {
  StageRequest request;
  StageOptions options;
  IdSelection retired_turbines;
  IdSelection retired_hosts;
};

void add_stage_flags(CLI::App& command, const std::shared_ptr<StageFlags>& flags,
                     const std::string& example) {
  command
      .add_option("--worst-pair", flags->request.worst_pair,
                  "Move more replicas, so that losing two hosts stops at most this many turbines")
      ->type_name("N")
      ->check(count_of_turbines());
  command.add_option("--dir", flags->options.folder, "The folder of `tidal up` or `tidal init`")
      ->type_name("DIR")
      ->default_val("run");
  command.add_flag("--check", flags->options.only_check, "Only print what would change");
  command
      .add_option(
          "--reload", flags->options.reload,
          "For a site: a shell command that gives one machine its folder, and reloads "
          "its services. It is given TIDAL_ADDRESS, TIDAL_FOLDER, and in TIDAL_NEW those to "
          "start, like host@7. It runs for "
          "up to ten machines at once")
      ->type_name("COMMAND");
  add_timeout_flag(command, flags->options.timeout, "How long a step may go without progress");
  command.footer("Example: " + example +
                 "\n\nIf it is interrupted, run it again. Exits with 1 at the first failure, and "
                 "with 2 for a plan that is refused. The array runs on in either case.");
  command.callback([flags] {
    const SiteConfig site = read_config(config_file_in(flags->options.folder));
    // The config already has what an interrupted run retired, and the same range must finish it.
    const auto with_retired = [](Selectable all) {
      all.retired.clear();
      return all;
    };
    flags->request.retired_turbines =
        flags->retired_turbines.among(with_retired(turbines_of(site)));
    flags->request.retired_hosts = flags->retired_hosts.among(with_retired(hosts_of(site)));
    fail_unless(roll_out_stage(flags->request, flags->options));
  });
}

void add_grow_command(CLI::App& app) {
  const auto flags = std::make_shared<StageFlags>();
  StageRequest& request = flags->request;
  CLI::App* command = app.add_subcommand("grow", "Add turbines and hosts to a running array");
  command->add_option("--turbines", request.turbines, "How many in all, with any retired ones")
      ->check(count_of_turbines());
  const auto add_machines = [&](const char* flag, std::vector<std::string>& to, const char* help) {
    command->add_option(flag, to, help)->type_name("ADDRESS");
  };
  add_machines("--hosts", request.hosts,
               "New hosts, as ADDRESS[+SECOND_ADDRESS][:ZONE]; or for `tidal up`, how many in all");
  add_machines("--spares", request.spares, "New spares, likewise");
  add_machines("--plants", request.plants,
               "New plants, for the new turbines; real if the last one is");
  add_stage_flags(*command, flags, "tidal grow --dir run --turbines 400 --hosts 40");
}

void add_retire_command(CLI::App& app) {
  const auto flags = std::make_shared<StageFlags>();
  CLI::App* command = app.add_subcommand("retire", "Take turbines or hosts out of a running array");
  auto* choice = command->add_option_group("What to retire");
  add_selection_option(*choice, "--turbine", "TURBINES", flags->retired_turbines,
                       "These, which are stopped first");
  add_selection_option(*choice, "--host", "HOSTS", flags->retired_hosts, "These, dead or alive");
  choice->require_option(1, 2);
  add_stage_flags(*command, flags, "tidal retire --dir run --host ctl-03");
}

}  // namespace

void add_maintenance_commands(CLI::App& app) {
  add_hosts_command(app);
  add_drain_commands(app);
  add_hand_back_command(app);
  add_upgrade_command(app);
  add_raise_format_command(app);
  add_grow_command(app);
  add_retire_command(app);
}

}  // namespace tidal
