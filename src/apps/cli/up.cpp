// `tidal up` runs an entire array on this machine, and shows its state in one line.
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>

#include "apps/cli/commands.hpp"
#include "apps/cli/first_laws.hpp"
#include "apps/cli/service.hpp"
#include "apps/cli/wiring_flags.hpp"
#include "client/client.hpp"
#include "client/terminal.hpp"
#include "config/toml_table.hpp"
#include "core/schedule/array_config.hpp"
#include "core/schedule/plan.hpp"
#include "core/schedule/regrouping.hpp"
#include "core/schedule/stage.hpp"
#include "gateway/http/messages.hpp"
#include "law/installed_libraries.hpp"
#include "migration/folders/regroup.hpp"
#include "os/clocks.hpp"
#include "os/store.hpp"
#include "os/system.hpp"
#include "record/file_format.hpp"
#include "record/run_info.hpp"
#include "site/idle_hosts.hpp"
#include "site/keys.hpp"
#include "site/machines.hpp"
#include "site/peer_probe.hpp"
#include "site/secrets.hpp"
#include "site/supervisor/supervisor.hpp"

namespace tidal {
namespace {

namespace fs = std::filesystem;

constexpr int login_attempts = 40;

// The array runs on for this long after the last cycle that `tidal check` will judge, so that all
// records of that cycle are written.
constexpr Duration last_records_wait = 50ms;

struct UpOptions {
  std::filesystem::path folder;  // for secrets, data, records and access.json
  std::optional<std::filesystem::path> config;
  std::optional<double> records_cap_mib;
  std::optional<std::string> modbus_writes_as;
  std::optional<int> horizon_cycles;
  std::optional<double> ride_through_ms;
  std::optional<double> spare_after_s;
  // These apply without a config. What is left out is fitted to the machine.
  std::optional<TurbineId> turbines;
  std::optional<HostId> hosts;
  HostId spares = 0;
  WiringFlags wiring;
  bool no_names = false;
};

bool has_disks(const fs::path& folder) {
  std::error_code absent;
  return exists(folder / up_config_name, absent) && exists(folder / SiteFiles{}.data, absent);
}

// Twelve turbines leave a core mostly idle. With 32 cores, the entire array fits.
ArrayConfig fitted_config(const UpOptions& options) {
  constexpr std::size_t full_array = 400;
  const std::size_t cores = os::allowed_cores().size();
  const std::size_t turbines = options.turbines.value_or(cores >= 32 ? full_array : 12 * cores);
  if (!options.turbines)
    log_line(fmt::format("Fitting the array to this machine's {} cores.", cores));
  const std::size_t hosts = options.hosts.value_or(std::max<std::size_t>(turbines / 10, 6));
  return options.wiring.applied_to(
      with_loopback_spares(loopback_config(turbines, hosts), options.spares));
}

// The turbines, machines and stages of `staged`, with all else from `settings`.
ArrayConfig with_settings(ArrayConfig staged, const ArrayConfig& settings) {
  staged.timing = settings.timing;
  staged.types = settings.types;
  staged.spare_after = settings.spare_after;
  staged.turbines_per_station = settings.turbines_per_station;
  staged.link_mbit_s = settings.link_mbit_s;
  staged.gateways = settings.gateways;
  return staged;
}

// A config may be the array's as it was before any of its stages, as it is, or with a stage more.
SiteConfig with_stages_of(const ArrayConfig& last, SiteConfig site) {
  require_same_groups(last, site.array);
  ArrayConfig staged = with_settings(last, site.array);
  const bool is_earlier = config_version(site.array) < config_version(staged);
  try {
    require_successor(is_earlier ? site.array : staged, is_earlier ? staged : site.array);
  } catch (const InputError&) {
    throw InputError(fmt::format(
        "--config has other machines or turbines than this array, which has been through stages; "
        "begin from its {}, or give another --dir",
        up_config_name));
  }
  if (!is_earlier) return site;
  for (std::size_t host = 0; host < site.array.hosts.size(); ++host) {
    staged.hosts[host].ports = site.array.hosts[host].ports;
  }
  std::ranges::copy(site.array.plants, staged.plants.begin());
  site.array = std::move(staged);
  return site;
}

// Unless the size of a group is given, a folder that has run keeps the one that its disks have.
TurbineId implied_group_size(const fs::path& folder, TurbineId turbines_per_station) {
  if (!has_disks(folder)) return default_group_size(turbines_per_station);
  const ArrayConfig last = read_config(folder / up_config_name).array;
  return std::min(last.turbines_per_controller, turbines_per_station);
}

SiteConfig given_config(const fs::path& file, const fs::path& folder) {
  const std::string text = read_text_file(file);
  SiteConfig site = parse_config(text, file);
  if (states_group_size(text)) return site;
  site.array.turbines_per_controller = implied_group_size(folder, site.array.turbines_per_station);
  return site;
}

// Once an array has grown or shrunk, its disks fit only a config that lists those stages. Nothing
// else is kept from the last run, whose flags may have allowed what this one's do not.
SiteConfig config_to_run(const UpOptions& options) {
  const fs::path file = options.folder / up_config_name;
  if (std::error_code absent; fs::exists(file, absent)) {
    if (SiteConfig last = read_config(file); !last.array.earlier_stages.empty()) {
      const WiringFlags wiring{last.array.networks(), last.array.turbines_per_station,
                               last.array.turbines_per_controller};
      SiteConfig site =
          options.config
              ? with_stages_of(last.array, given_config(*options.config, options.folder))
              : SiteConfig{with_settings(last.array,
                                         wiring.applied_to(loopback_config(1, replicas_per_unit))),
                           {},
                           options.no_names ? SiteNames{} : last.names};
      log_line(fmt::format("This array has been through stages, so its size is taken from {}.",
                           file.string()));
      return site;
    }
  }
  if (options.config) return given_config(*options.config, options.folder);
  SiteConfig site{fitted_config(options)};
  site.array.turbines_per_controller = options.wiring.turbines_per_controller.value_or(
      implied_group_size(options.folder, site.array.turbines_per_station));
  if (!options.no_names) site.names = demo_names(site.array.turbines, site.array.hosts.size());
  return site;
}

// No flag gives a turbine its type, so without a config it keeps the one that it had.
TurbineTypes last_types(const fs::path& folder) {
  if (std::error_code absent; !fs::exists(folder / up_config_name, absent)) return {};
  TurbineTypes types = read_config(folder / up_config_name).array.types;
  return types.all.size() > 1 ? types : TurbineTypes{};
}

// Their ports are in people's bookmarks.
std::vector<GatewayConfig> last_gateways(const fs::path& folder) {
  if (std::error_code absent; !fs::exists(folder / up_config_name, absent)) return {};
  return read_config(folder / up_config_name).array.gateways;
}

void require_same_placement(const fs::path& folder, const ArrayConfig& config) {
  if (!has_disks(folder)) return;
  const ArrayConfig last = read_config(folder / up_config_name).array;
  if (last.turbines_per_controller != config.turbines_per_controller &&
      migration::has_old_stores(folder / SiteFiles{}.data)) {
    return require_regrouping(last, config);
  }
  require_same_groups(last, config);
  if (keeps_placement(last, config)) return;
  throw InputError(fmt::format(
      "{} has the disks of {} turbines on {} hosts, whose setpoints and stops would be lost with "
      "other turbines or machines; run it as before, or give another --dir",
      folder.string(), last.turbines, last.hosts.size()));
}

// A run replaces access.json, and would start a second array under the site's keys and token.
void refuse_site_folder(const fs::path& folder) {
  if (std::error_code absent; !fs::exists(machine_folder(folder, ""), absent)) return;
  throw InputError(
      fmt::format("{} is a site's folder, from `tidal init`; give another --dir", folder.string()));
}

SiteConfig with_options(SiteConfig site, const UpOptions& options) {
  if (options.records_cap_mib) site.files.records_cap_mib = *options.records_cap_mib;
  Timing& timing = site.array.timing;
  timing.horizon_cycles = options.horizon_cycles.value_or(timing.horizon_cycles);
  if (options.ride_through_ms) timing.ride_through = 1ms * std::llround(*options.ride_through_ms);
  if (options.spare_after_s) {
    site.array.spare_after = 1ms * std::llround(1'000 * *options.spare_after_s);
  }
  for (GatewayConfig& gateway : site.array.gateways) {
    gateway.modbus.writes_as = options.modbus_writes_as.value_or(gateway.modbus.writes_as);
  }
  return site;
}

// Each run is checked by itself, so the previous run's records are moved aside. Setpoints stay.
void clear_last_run(const fs::path& folder) {
  std::error_code absent;
  fs::remove(folder / "access.json", absent);
  fs::remove(folder / "report.json", absent);
  fs::remove(folder / "report.html", absent);
  if (!fs::exists(records_folder(folder), absent)) return;
  fs::remove_all(folder / "previous-records", absent);
  fs::rename(records_folder(folder), folder / "previous-records", absent);
}

LaunchPlan launch_in(const fs::path& folder, const SiteConfig& site) {
  const SiteFiles names;
  LaunchPlan launch = service_launch(site, Share::entire(site.array));
  // The folder is a site of its own, even if it runs on another's config.
  const std::string id = read_or_create_secret(folder / "site.id");
  launch.site_id = static_cast<std::uint32_t>(hash_bytes(std::as_bytes(std::span{id}))) | 1U;
  launch.crystal_of = random_clock_errors(site.array.timing);
  launch.keyring = SiteKeys::read_or_generate(folder / site_key_file_name)
                       .keyring_for(launch.share, launch.schedule);
  launch.token = read_or_create_secret(folder / names.gateway_token);
  launch.data = folder / names.data;
  launch.certificate = folder / names.certificate;
  launch.run = folder;
  launch.laws = folder / law::laws_folder_name;
  return launch;
}

bool every_gateway_sees_service(const gateway::Access& access, bool excuses_blocked) {
  return std::ranges::all_of(access.gateways, [&](const std::string& url) {
    const auto seen = gateway::Client{access.only(url)}.summary();
    if (!seen) return false;
    const std::size_t served = seen->commanded + seen->stopped;
    if (excuses_blocked) return served + seen->count(gateway::TurbineState::held) >= seen->turbines;
    return served >= seen->turbines && seen->count(gateway::TurbineState::awaiting_locks) == 0;
  });
}

// Clients are let in once the whole array is in service. But a unit that does not start must not
// keep them from the others, nor from the command that frees it.
bool is_time_to_announce(const Supervisor& supervisor, const gateway::Access& access,
                         Duration waited) {
  constexpr Duration wait_for_blocked = 10s;  // any unit is blocked until its replicas have started
  constexpr Duration longest_wait = 60s;
  if (waited >= longest_wait) return true;
  if (supervisor.all_commanded_at()) return every_gateway_sees_service(access, false);
  return waited >= wait_for_blocked && every_gateway_sees_service(access, true);
}

void warn_of_turbines_out_of_service(const std::optional<gateway::Summary>& seen) {
  if (!seen || seen->commanded + seen->stopped >= seen->turbines) return;
  log_line(
      pasteable(fmt::format("{} of {} turbines are not under control; `tidal status` says why.",
                            seen->turbines - seen->commanded - seen->stopped, seen->turbines)));
}

// Returns the path of the authority's certificate, which is empty if no gateway needs TLS.
fs::path certify_gateways(const ArrayConfig& config, const fs::path& folder) {
  if (std::ranges::none_of(config.gateways, needs_tls)) return {};
  std::vector<std::string> names(config.gateways.size());
  std::ranges::transform(config.gateways, names.begin(), http_host_of);
  issue_certificate(folder, names, folder);
  return fs::absolute(folder / authority_file_name);
}

struct DemoLogin {
  std::string name;
  std::string password;
  bool was_withdrawn = false;  // somebody has removed the account, or changed its password
};

// Makes the account for the console, once: `folder` keeps its password from then on, and whatever
// people do to the account stays done. Returns none if no gateway is ready for that.
std::optional<DemoLogin> provide_login(const gateway::Access& access,
                                       const std::filesystem::path& folder) {
  using gateway::HttpStatus;
  constexpr std::size_t password_digits = 20;
  const fs::path file = folder / "demo.password";
  const bool was_made = fs::exists(file);
  const std::string secret = was_made ? read_secret(file) : random_secret();
  DemoLogin login{"demo", secret.substr(0, password_digits)};

  gateway::Client client{access};
  const auto send = [&](const char* method, const std::string& path, nlohmann::json body) {
    body["password"] = login.password;
    return HttpStatus{client.send(method, "/api/v1/" + path, body.dump()).status};
  };
  HttpStatus status = was_made
                          ? send("POST", "session", {{"name", login.name}})
                          : send("POST", "accounts", {{"name", login.name}, {"role", "engineer"}});
  if (status == HttpStatus::conflict) status = send("PATCH", "accounts/" + login.name, {});
  login.was_withdrawn = was_made && status == HttpStatus::unauthorized;
  if (login.was_withdrawn) return login;
  if (status != HttpStatus::created && status != HttpStatus::ok) return std::nullopt;
  if (!was_made) write_private_file(file, secret + '\n');
  return login;
}

std::string login_text(const std::optional<DemoLogin>& login, const std::string& gateway,
                       const fs::path& folder) {
  if (!login) return "The gateways could not make a login for the console.";
  if (login->was_withdrawn) {
    return fmt::format(
        "\n  Console   {}/\n\nThe account `{}` was removed, or has another password. To make it "
        "anew, delete {} and start again.",
        gateway, login->name, (folder / "demo.password").string());
  }
  return fmt::format("\n  Console   {}/\n  Name      {}\n  Password  {}\n", gateway, login->name,
                     login->password);
}

// Writes access.json. If no gateway can make the console's login yet and `waits_for_login` is set,
// it returns false instead. The caller stops waiting in time, because a gateway's failing disk must
// not keep clients from a running array.
bool announce(const gateway::Access& access, std::uint16_t modbus_port, const fs::path& folder,
              bool waits_for_login) {
  const std::optional<DemoLogin> login = provide_login(access, folder);
  if (!login && waits_for_login) return false;
  nlohmann::json json{{"gateways", access.gateways},
                      {"token", access.token},
                      {"modbus_port", modbus_port},
                      {"console", access.gateways.front() + '/'}};
  if (!access.authority.empty()) json["authority"] = access.authority;
  if (login && !login->was_withdrawn)
    json["login"] = {{"name", login->name}, {"password", login->password}};
  write_private_file(folder / "access.json", json.dump(2) + '\n');
  log_line(fmt::format("The array is up; {} lets clients in. Ctrl-C stops it.",
                       (folder / "access.json").string()));
  log_line(login_text(login, access.gateways.front(), folder));
  return true;
}

// Keeps the array's config in its folder, and puts in force any stage, types or names in that file.
class LiveConfig {
 public:
  LiveConfig(const fs::path& folder, const SiteConfig& site, Schedule schedule)
      : folder_(folder), schedule_(std::move(schedule)), names_(site.names) {
    write_private_file(folder / up_config_name, to_toml(site));
    record_retired(schedule_.config, os::true_now());
    answer_for_idle_hosts();
  }

  [[nodiscard]] const Schedule& schedule() const { return schedule_; }
  [[nodiscard]] const std::map<TurbineId, TrueTime>& retired() const { return retired_; }

  void follow(Supervisor& supervisor) {
    const fs::path file = folder_ / up_config_name;
    try {
      std::error_code absent;
      const fs::file_time_type written = fs::last_write_time(file, absent);
      if (absent || std::exchange(written_, written) == written) return;
      const auto [next, files, names, is_real] = read_config(file);
      Schedule schedule = plan(next);
      const bool is_new_plan = schedule.fingerprint != schedule_.fingerprint;
      const bool has_new_types = next.types != schedule_.config.types;
      if (!is_new_plan && !has_new_types && names == names_) return;
      require_successor(schedule_.config, next);
      if (has_new_types) require_first_laws(file, folder_ / law::laws_folder_name);
      const Share share = Share::entire(next);
      const auto keys = SiteKeys::read(folder_ / site_key_file_name);
      const TrueTime began = os::true_now();
      supervisor.reload(schedule, share, keys.keyring_for(share, schedule), names);
      schedule_ = std::move(schedule);
      names_ = names;
      record_retired(next, began);
      answer_for_idle_hosts();
      log_line(fmt::format("The new {} in force.", is_new_plan     ? "plan is"
                                                   : has_new_types ? "types are"
                                                                   : "names are"));
      if (has_new_types) record_types();
    } catch (const InputError& error) {
      log_line(fmt::format("Keeping the old plan: {}", error.what()));
    }
  }

 private:
  // The run's records may be of any type that it has had.
  void record_types() const try {
    RunInfo info = describe_run("tidal up", RunKind::service, schedule_);
    keep_earlier_types(info, folder_);
    write_run_info(folder_, info);
  } catch (const InputError& error) {
    log_line(error.what());
  }

  void record_retired(const ArrayConfig& config, TrueTime at) {
    for (const TurbineId turbine : config.retired_turbines) retired_.emplace(turbine, at);
  }

  // Or the gateways would take them for lost.
  void answer_for_idle_hosts() {
    const Share idle = idle_hosts_of(schedule_);
    const auto keys = SiteKeys::read_or_generate(folder_ / site_key_file_name);
    responder_.emplace(schedule_, idle, keys.keyring_for(idle, schedule_));
  }

  fs::path folder_;
  fs::file_time_type written_;  // of the file as last read
  Schedule schedule_;
  SiteNames names_;
  std::map<TurbineId, TrueTime> retired_;
  std::optional<ProbeResponder> responder_;
};

std::string status_counts(const gateway::Summary& summary) {
  const std::string ridden =
      summary.released_stops > 0 ? fmt::format("  ridden through {}", summary.released_stops) : "";
  return fmt::format("commanded {}/{}  stopped {}{}  switched off {}  reintegrated replicas {}/{}",
                     summary.commanded, summary.turbines, summary.stopped, ridden,
                     summary.count(gateway::TurbineState::switched_off),
                     summary.reintegrated_replicas, summary.turbines * replicas_per_unit);
}

// On a terminal, one line that is kept up to date. In a log, a line whenever a count changes, and
// otherwise one a minute.
class StatusLine {
 public:
  void show(const std::optional<gateway::Summary>& summary) {
    if (summary && std::exchange(stopped_, summary->stopped) == 0 && stopped_ > 0) {
      log_line(
          pasteable("A turbine has stopped; see `tidal stops`, and then `tidal restart --all`."));
    }
    const std::string counts = summary ? status_counts(*summary) : "no gateway answers";
    std::string line = counts;
    if (summary) line += fmt::format("  {:.2f} MW", static_cast<double>(summary->power_w) / 1e6);
    if (stdout_is_terminal()) return log_line(line, "");

    const TrueTime now = os::true_now();
    if (counts == logged_counts_ && now - logged_at_ < 1min) return;
    log_line(line);
    logged_counts_ = counts;
    logged_at_ = now;
  }

 private:
  std::size_t stopped_ = 0;
  std::string logged_counts_;
  TrueTime logged_at_;
};

void watch_until_terminated(Supervisor& supervisor, LiveConfig& config,
                            const gateway::Access& access, const fs::path& folder) {
  const std::uint16_t modbus_port = config.schedule().config.gateways.front().modbus.port;
  gateway::Client client{access};
  StatusLine line;
  int attempts = 0;
  const TrueTime began = os::true_now();
  for (bool announced = false; !os::termination_requested();) {
    if (!announced && is_time_to_announce(supervisor, access, os::true_now() - began)) {
      announced = announce(access, modbus_port, folder, ++attempts < login_attempts);
      if (announced) warn_of_turbines_out_of_service(client.summary());
    }
    if (supervisor.any_refused_to_start()) throw InputError("the array cannot start without it");
    config.follow(supervisor);
    os::sleep_until(os::true_now() + service_poll_period);
    line.show(client.summary());
  }
}

void run_array(const UpOptions& options) {
  os::catch_termination();
  refuse_site_folder(options.folder);
  SiteConfig site = config_to_run(options);
  if (options.config) {
    require_first_laws(*options.config, options.folder / law::laws_folder_name);
  } else {
    site.array.types = last_types(options.folder);
  }
  std::optional<LoopbackLease> lease;
  if (!options.config)
    site.array = lease.emplace(site.array, last_gateways(options.folder)).config();
  site = with_options(std::move(site), options);
  const ArrayConfig& config = site.array;
  if (config.gateways.empty()) throw InputError("the config has no gateway; add a [[gateway]]");
  verify(config.timing);  // before the previous run's records are moved

  const fs::path& folder = options.folder;
  const os::Descriptor lock = os::lock_folder(folder);
  require_same_placement(folder, config);
  LaunchPlan launch = launch_in(folder, site);
  // The config goes first, so that a run which is cut short is finished with the same groups.
  if (migration::awaits_regrouping(launch))
    write_private_file(folder / up_config_name, to_toml(site));
  migration::regroup_machine(launch);
  migration::migrate_machine(launch.data);
  clear_last_run(folder);
  const os::DemoMailbox demo;
  launch.demo = &demo;

  LiveConfig live{folder, site, launch.schedule};
  write_run_info(folder, describe_run("tidal up", RunKind::service, launch.schedule));
  const gateway::Access access{gateway_urls(config), launch.token,
                               certify_gateways(config, folder)};
  Supervisor supervisor{launch};
  const DemoFaultInjector demo_faults{demo, supervisor};
  const std::size_t turbines = config.turbines_in_service().size();
  log_line(fmt::format("{} turbines, {} controller processes on {} hosts. Gateways: {}", turbines,
                       launch.schedule.groups().size() * replicas_per_unit,
                       config.hosts_that_are(HostRole::active).size(),
                       fmt::join(access.gateways, " ")));
  watch_until_terminated(supervisor, live, access, folder);

  fs::remove(folder / "access.json");
  RunInfo info = describe_run("tidal up", RunKind::service, launch.schedule, live.schedule());
  keep_earlier_types(info, folder);
  info.retired_turbines = live.retired();
  info.judged_until = os::true_now();
  os::sleep_until(*info.judged_until + last_records_wait);
  supervisor.stop();
  info.records_dropped = supervisor.records_dropped();
  write_run_info(folder, info);
  log_line(pasteable(
      fmt::format("Stopped. `tidal check {}` judges the run.", shell_word(folder.string()))));
}

}  // namespace

void add_up_command(CLI::App& app) {
  auto options = std::make_shared<UpOptions>();
  auto* command = app.add_subcommand("up", "Run an entire array on this machine, until Ctrl-C");
  command
      ->add_option("--dir", options->folder, "For keys, saved setpoints, records and access.json")
      ->type_name("DIR")
      ->default_val("run");
  auto* config =
      command->add_option("--config", options->config, "The array's TOML file")->type_name("FILE");
  command->add_option("--turbines", options->turbines, "Or: this many; by default, what fits here")
      ->check(count_of_turbines())
      ->excludes(config);
  command->add_option("--hosts", options->hosts, "On this many hosts")
      ->check(count_of_hosts())
      ->excludes(config);
  command->add_option("--spares", options->spares, "With this many spare hosts more")
      ->excludes(config);
  options->wiring.add_to(*command, config);
  command->add_flag("--no-names", options->no_names, "Known by their numbers alone")
      ->excludes(config);
  auto* spare_after = add_quantity_option(
      *command, "--spare-after", options->spare_after_s,
      {"s", least_spare_after_s, most_spare_after_s},
      "How long a host must be dead before a spare takes over; by default, 20s");
  command->add_option("--horizon,--horizon-cycles", options->horizon_cycles,
                      "For how many cycles a deputy may command alone, 0 to 3; by default, 0");
  auto* ride_through =
      add_quantity_option(*command, "--ride-through", options->ride_through_ms,
                          {"ms", 0, in_ms(limits::longest_ride_through)},
                          "How long a stop may be released without a restart; by default, 500ms");
  auto* records_cap =
      add_quantity_option(*command, "--records-cap", options->records_cap_mib,
                          {"MiB", smallest_records_cap_mib, largest_records_cap_mib},
                          "The oldest records go beyond this; by default, 1GiB");
  add_old_flag(*command, "--spare-after-s", spare_after, "s");
  add_old_flag(*command, "--ride-through-ms", ride_through, "ms");
  add_old_flag(*command, "--records-cap-mib", records_cap, "MiB");
  command
      ->add_option("--modbus-writes-as", options->modbus_writes_as,
                   "Allow Modbus writes, under this name in the audit trail")
      ->type_name("NAME");
  command->footer("Example: tidal up --dir run --turbines 24 --hosts 6");
  command->callback([options] { run_array(*options); });
}

}  // namespace tidal
