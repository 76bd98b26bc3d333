// The commands that prepare a site, and need no running array: plan, init, doctor and keys.
#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "apps/cli/commands.hpp"
#include "apps/cli/first_laws.hpp"
#include "apps/cli/wiring_flags.hpp"
#include "client/client.hpp"
#include "client/terminal.hpp"
#include "config/config.hpp"
#include "config/describe.hpp"
#include "core/base/errors.hpp"
#include "core/schedule/array_config.hpp"
#include "core/schedule/plan.hpp"
#include "site/doctor.hpp"
#include "site/init.hpp"
#include "site/keys.hpp"

namespace tidal {
namespace {

struct PlanFlags {
  std::optional<std::string> config;
  std::optional<TurbineId> turbines;
  HostId hosts = 0;
  HostId zones = 0;
  HostId spares = 0;
  double cycle_ms = in_ms(Timing{}.cycle);
  double network_delay_ms = in_ms(Timing{}.network_delay);
  std::optional<double> turbine_delay_ms;
  WiringFlags wiring;
  bool json = false;
};

ArrayConfig array_of(const PlanFlags& flags) {
  if (flags.config) return read_config(*flags.config).array;
  if (flags.turbines) {
    ArrayConfig array = with_loopback_spares(
        loopback_config(*flags.turbines, flags.hosts, flags.zones), flags.spares);
    const auto span = [](double ms) { return from_seconds(ms / 1000); };
    array.timing = {.cycle = span(flags.cycle_ms),
                    .network_delay = span(flags.network_delay_ms),
                    .turbine_delay = span(flags.turbine_delay_ms.value_or(flags.network_delay_ms))};
    return flags.wiring.applied_to(array);
  }
  throw InputError{"nothing to plan: give --config FILE, or --turbines N and --hosts H"};
}

void add_plan_command(CLI::App& app) {
  auto flags = std::make_shared<PlanFlags>();
  auto* command = app.add_subcommand("plan", "Compute, verify and print a schedule");
  auto* config =
      command->add_option("--config", flags->config, "The array's TOML file")->type_name("FILE");
  auto* turbines = command->add_option("--turbines", flags->turbines, "Or: this many turbines")
                       ->check(count_of_turbines())
                       ->excludes(config);
  auto* hosts = command->add_option("--hosts", flags->hosts, "On this many hosts")
                    ->check(count_of_hosts())
                    ->needs(turbines);
  turbines->needs(hosts);
  command->add_option("--zones", flags->zones, "In this many zones")->needs(hosts);
  command->add_option("--spares", flags->spares, "With this many spare hosts more")->needs(hosts);
  const auto add_span = [&](const char* flag, auto& ms, const char* help) {
    add_quantity_option(*command, flag, ms, {"ms", 0.001, 10'000}, help)->needs(hosts);
  };
  add_span("--cycle", flags->cycle_ms, "With a cycle of this length");
  add_span("--network-delay", flags->network_delay_ms, "The longest trip between hosts, one way");
  add_span("--turbine-delay", flags->turbine_delay_ms, "And to a turbine, if that differs");
  flags->wiring.add_to(*command, config);
  command->add_flag("--json", flags->json, "Print JSON, with every unit");
  command->footer("Example: tidal plan --turbines 400 --hosts 40 --zones 3");
  command->callback([flags] {
    const Schedule schedule = plan(array_of(*flags));
    fmt::print("{}", flags->json ? describe_in_json(schedule) : describe(schedule));
  });
}

struct InitFlags {
  std::string site;
  NewSite new_site;
  bool regroups = false;
  bool json = false;
};

void add_new_site_flags(CLI::App& command, NewSite& new_site) {
  auto* turbines = command.add_option("--turbines", new_site.turbines, "For a new site: how many")
                       ->check(count_of_turbines());
  const auto add_machines = [&](const char* flag, std::vector<std::string>& to, const char* help) {
    return command.add_option(flag, to, help)->type_name("ADDRESS")->needs(turbines);
  };
  turbines->needs(
      add_machines("--hosts", new_site.hosts, "Three or more; ADDRESS:ZONE gives zones"));
  turbines->needs(add_machines("--plants", new_site.plants, "Where the turbines' side runs"));
  command.add_flag("--real", new_site.is_real, "The plants drive real turbines, and simulate none")
      ->needs(turbines);
  add_machines("--spares", new_site.spares, "Up to four more hosts, to take over from dead ones");
  add_machines("--gateways", new_site.gateways,
               "Up to four; they serve operators on these addresses");
  add_station_option(command, new_site.turbines_per_station)->needs(turbines);
  add_controller_option(command, new_site.turbines_per_controller)->needs(turbines);
  command.add_option("--data", new_site.data, "Where each machine saves setpoints and records")
      ->type_name("DIR")
      ->capture_default_str()
      ->needs(turbines);
}

void print_site(const WrittenSite& written, const InitFlags& flags) {
  if (flags.json) {
    const nlohmann::json json{{"machines", written.machines},
                              {"schedule_changed", written.schedule_changed},
                              {"retyped", written.retyped},
                              {"uprated", written.is_uprated},
                              {"former_gateways", written.former_gateways},
                              {"missing_maps", written.missing_maps}};
    return fmt::print("{}\n", json.dump(2));
  }
  fmt::print(
      "{0}/machines has a folder for each of {1} machines, to become its /etc/tidal.\n"
      "The rest of {0} holds the keys of the entire site: keep it off them, and keep a copy.\n",
      flags.site, written.machines.size());
  if (written.schedule_changed && flags.regroups) {
    fmt::print("Give EVERY machine its folder, and restart none before the planned stop.\n");
  } else if (written.schedule_changed) {
    fmt::print(
        "The schedule has CHANGED. If the array is running, stop all of it before you deploy.\n");
  }
  if (const std::size_t count = written.retyped.size(); count > 0) {
    fmt::print("Turbine {}{} will STOP for other ratings or signals. No other turbine does.\n",
               written.retyped.front(), count > 1 ? fmt::format(" and {} more", count - 1) : "");
  }
  if (written.is_uprated) {
    fmt::print(
        "The ratings are HIGHER, but each turbine keeps its saved limits. A limit that an earlier\n"
        "derating held down counts in full again. Once the array runs, see `tidal status`, and\n"
        "raise the limits with `tidal curtail 100` and `tidal set --all --speed`.\n");
  }
  if (const std::size_t count = written.missing_maps.size(); count > 0) {
    fmt::print("Each real turbine needs a map. Write {}{}, and run `tidal init {}` again.\n",
               map_file_in(flags.site, written.missing_maps.front()).string(),
               count > 1 ? fmt::format(" and {} more", count - 1) : "", flags.site);
  }
  for (const std::string& address : written.former_gateways) {
    fmt::print(
        "{0} is no longer a gateway, and would miss every revocation. If it is alive, end it:\n"
        "    ssh {0} 'sudo systemctl stop \"tidal-gateway@*\"; "
        "sudo rm /etc/systemd/system/*.wants/tidal-gateway@*'\n",
        address);
  }
}

void add_init_command(CLI::App& app) {
  auto flags = std::make_shared<InitFlags>();
  auto* command = app.add_subcommand("init", "Write a site's config and keys, and each machine's");
  command->add_option("site", flags->site, "The site's folder")->type_name("DIR")->required();
  add_new_site_flags(*command, flags->new_site);
  command->add_flag("--regroup", flags->regroups,
                    "Take another turbines_per_controller, for the planned stop to format 14");
  command->add_flag("--json", flags->json, "Print JSON");
  command->footer(
      "Example: tidal init site --turbines 12 --hosts 10.0.1.{1..6} --plants 10.0.9.1 --gateways "
      "10.0.8.{1,2}\n\n"
      "For two networks, give each machine as ADDRESS+SECOND_ADDRESS. "
      "After editing DIR/array.toml, run it again with only DIR. It replaces no key.");
  command->callback([flags] {
    const bool is_new = flags->new_site.turbines > 0;
    const std::filesystem::path site = flags->site;
    if (!is_new && exists(site / "array.toml"))
      require_first_laws(site / "array.toml", site / "laws");
    print_site(init_site(flags->site, is_new ? std::optional{flags->new_site} : std::nullopt,
                         flags->regroups),
               *flags);
  });
}

struct DoctorFlags {
  std::string config = "/etc/tidal/array.toml";
  double for_s = 10;
  bool json = false;
};

std::optional<ArrayCounters> read_counters(const std::vector<std::string>& urls,
                                           const std::string& token,
                                           const std::filesystem::path& authority) {
  const auto seen = gateway::Client{{urls, token, authority}}.summary();
  if (!seen) return std::nullopt;
  return ArrayCounters{seen->cycle,
                       seen->turbines,
                       seen->stale,
                       seen->missed_cycles,
                       seen->released_stops,
                       seen->stops_often,
                       seen->stopped_for_control};
}

void add_doctor_command(CLI::App& app) {
  auto flags = std::make_shared<DoctorFlags>();
  auto* command =
      app.add_subcommand("doctor", "Measure this machine against the schedule; say what to change");
  command->add_option("--config", flags->config, "This machine's copy of the config")
      ->type_name("FILE")
      ->capture_default_str();
  auto* length =
      add_quantity_option(*command, "--for", flags->for_s, {"s", 1, 600}, "How long to measure");
  add_old_flag(*command, "--seconds", length, "s");
  command->add_flag("--json", flags->json, "Print JSON");
  command->footer(
      "Example: tidal doctor --for 1min\n\n"
      "It is harmless beside a running array. Before one runs, start it on all machines at once. "
      "On a gateway's machine it also counts the array's missed cycles and stops. "
      "Exits with 0 if all is well, 1 if something should change, 2 for an unusable file.");
  command->callback([flags] {
    (void)std::fputs(fmt::format("Measuring for {} s.\n", flags->for_s).c_str(), stderr);
    const Diagnosis diagnosis = examine(flags->config, from_seconds(flags->for_s), read_counters);
    fmt::print("{}", flags->json ? diagnosis.in_json() : diagnosis.in_words());
    fail_unless(diagnosis.is_healthy());
  });
}

std::string_view meaning_of(Rotation rotation) {
  switch (rotation) {
    case Rotation::accepting_next: return "Step 1 of 3: they also accept a new key.";
    case Rotation::accepting_last: return "Step 2 of 3: they use the new key.";
    case Rotation::none: break;
  }
  return "They accept one key, and no other.";
}

Schedule site_schedule(const std::filesystem::path& site) {
  return plan(read_config(site / "array.toml").array);
}

void write_keys(const std::filesystem::path& site, bool rotate) {
  const Schedule schedule = site_schedule(site);
  require_same_links_in_copies(site, schedule.config);
  const std::filesystem::path file = site / site_key_file_name;
  // A site whose key has been lost must not be given another by accident.
  const bool is_new = !std::filesystem::exists(site / "machines");
  SiteKeys keys = is_new ? SiteKeys::read_or_generate(file) : SiteKeys::read(file);
  if (rotate) {
    // Machines refuse a keyring that skips a step, so one too many must be easy to take back.
    keys.write(file.string() + ".earlier");
    keys.rotate();
    keys.write(file);  // first, so that no keyring holds a key that a crash could lose
  }
  write_keyrings(site, schedule, keys);
  fmt::print("Wrote the keyrings in {}. {}\nCopy each to its machine, and reload Tidal there{}.\n",
             (site / "machines").string(), meaning_of(keys.rotation),
             keys.rotation == Rotation::none ? "" : pasteable("; then run `tidal keys rotate`"));
}

void print_turbine_config(const std::filesystem::path& site, const IdSelection& selection) {
  const SiteConfig config = read_config(site / site_config_name);
  const TurbineId turbine = only_one(selection.among(turbines_of(config)), "turbine");
  const Schedule schedule = plan(config.array);
  const auto keys = SiteKeys::read(site / site_key_file_name);
  fmt::print("{}\n", turbine_config_json(turbine, schedule, keys));
}

void add_keys_command(CLI::App& app) {
  auto site = std::make_shared<std::filesystem::path>();
  auto turbine = std::make_shared<IdSelection>();
  auto* keys = app.add_subcommand("keys", "Write each machine's keyring, or change the keys");
  keys->require_subcommand(1);
  keys->footer("Example: tidal keys rotate --dir site");
  const auto add = [&](const char* name, const char* description, const char* more_flags = "") {
    auto* command = keys->add_subcommand(name, description);
    command->add_option("--dir,--site", *site, "The folder that `tidal init` made")
        ->type_name("DIR")
        ->required();
    return command->footer(fmt::format("Example: tidal keys {} --dir site{}", name, more_flags));
  };
  add("write", "Write the keyrings, as for a machine with a new address")->callback([site] {
    write_keys(*site, /*rotate=*/false);
  });
  add("rotate", "Take the next of the three steps to a new key")->callback([site] {
    write_keys(*site, /*rotate=*/true);
  });
  CLI::App* one = add("turbine", "Print the keys and timing for a turbine's side of your own",
                      " --turbine A07 > turbine.json");
  add_selection_option(*one, "--turbine", "TURBINE", *turbine, "Which one")->required();
  one->callback([site, turbine] { print_turbine_config(*site, *turbine); });
}

}  // namespace

void add_site_commands(CLI::App& app) {
  add_plan_command(app);
  add_init_command(app);
  add_doctor_command(app);
  add_keys_command(app);
}

}  // namespace tidal
