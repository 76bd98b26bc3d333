#include "apps/service/service.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>

#include "apps/service/demo_login.hpp"
#include "apps/service/service_launch.hpp"
#include "apps/service/status_line.hpp"
#include "config/config.hpp"
#include "core/schedule/address.hpp"
#include "core/schedule/loopback.hpp"
#include "core/schedule/plan.hpp"
#include "core/schedule/stage.hpp"
#include "core/schedule/verify.hpp"
#include "gateway/client/client.hpp"
#include "gateway/tls/authority.hpp"
#include "os/disk_file.hpp"
#include "os/supervisor/keyrings.hpp"
#include "os/supervisor/loopback_lease.hpp"
#include "os/supervisor/saboteur.hpp"
#include "os/supervisor/secrets.hpp"
#include "os/supervisor/supervisor.hpp"
#include "os/termination.hpp"
#include "os/true_clock.hpp"
#include "record/file_format.hpp"
#include "record/run_info.hpp"

namespace tidal {
namespace {

namespace fs = std::filesystem;

constexpr Duration glance_period = 250ms;
constexpr int login_attempts = 40;

// The checker judges service up to here, so that every record of the last cycles is in.
constexpr Duration last_records_wait = 50ms;

// Twelve turbines a core leave most of it idle, and reach the full array at 32 cores.
ArrayConfig fitted_config(const UpOptions& options) {
  constexpr std::size_t full_array = 400;
  const std::size_t cores = os::allowed_cores().size();
  const std::size_t turbines = options.turbines.value_or(cores >= 32 ? full_array : 12 * cores);
  if (!options.turbines) say(fmt::format("Fitting the array to this machine's {} cores.", cores));
  const std::size_t hosts = options.hosts.value_or(std::max<std::size_t>(turbines / 10, 6));
  return with_loopback_spares(loopback_config(turbines, hosts), options.spares);
}

// The disks of an array that has had stages fit no other plan.
SiteConfig config_to_run(const UpOptions& options) {
  const fs::path file = options.folder / up_config_name;
  if (std::error_code absent; fs::exists(file, absent)) {
    if (SiteConfig last = read_config(file); !last.array.earlier_stages.empty()) {
      say(fmt::format("This array has been through stages, so its size is taken from {}.",
                      file.string()));
      return {last.array, {.records_cap_mib = last.files.records_cap_mib}};
    }
  }
  return options.config ? read_config(*options.config) : SiteConfig{fitted_config(options)};
}

SiteConfig with_options(SiteConfig site, const UpOptions& options) {
  if (options.records_cap_mib) site.files.records_cap_mib = *options.records_cap_mib;
  Timing& timing = site.array.timing;
  timing.horizon_cycles = options.horizon_cycles.value_or(timing.horizon_cycles);
  if (options.ride_through_ms) timing.ride_through = 1ms * *options.ride_through_ms;
  if (options.spare_after_s)
    site.array.spare_after = 1ms * std::llround(1'000 * *options.spare_after_s);
  for (GatewayConfig& gateway : site.array.gateways) {
    gateway.modbus.writes_as = options.modbus_writes_as.value_or(gateway.modbus.writes_as);
  }
  return site;
}

// A run is judged by itself, so the last one's records make way. Saved setpoints stay.
void clear_last_run(const fs::path& folder) {
  std::error_code absent;
  fs::remove(folder / "access.json", absent);
  fs::remove(folder / "report.json", absent);
  fs::remove(folder / "report.html", absent);
  if (!fs::exists(records_folder(folder), absent)) return;
  fs::remove_all(folder / "previous-records", absent);
  fs::rename(records_folder(folder), folder / "previous-records", absent);
}

os::Launch launch_in(const fs::path& folder, const SiteConfig& site) {
  const SiteFiles names;
  os::Launch launch = service_launch(site, os::Share::whole(site.array));
  launch.crystal_of = made_up_crystals(site.array.timing);
  launch.keyring = os::SiteKeys::read_or_draw(folder / os::site_key_file_name)
                       .keyring_for(launch.share, launch.schedule);
  launch.token = os::read_or_create_secret(folder / names.gateway_token);
  launch.data = folder / names.data;
  launch.certificate = folder / names.certificate;
  launch.run = folder;
  return launch;
}

bool every_gateway_sees_service(const gateway::Access& access) {
  return std::ranges::all_of(access.gateways, [&](const std::string& url) {
    const auto seen = gateway::Client{{{url}, access.token, access.authority}}.summary();
    return seen && seen->commanded + seen->stopped >= seen->turbines;
  });
}

// Gives the name of the file that says whom to trust, or none if all are on loopback.
fs::path certify_gateways(const ArrayConfig& config, const fs::path& folder) {
  if (std::ranges::none_of(config.gateways, needs_tls)) return {};
  std::vector<std::string> names(config.gateways.size());
  std::ranges::transform(config.gateways, names.begin(), http_host_of);
  gateway::issue_certificate(folder, names, folder);
  return fs::absolute(folder / gateway::authority_file_name);
}

// Writes access.json. While `waits_for_login`, it returns false instead if no gateway can make the
// console's login yet. The caller gives that up in time, so that a failing disk hides no array.
bool announce(const gateway::Access& access, std::uint16_t modbus_port, const fs::path& folder,
              bool waits_for_login) {
  const std::optional<DemoLogin> login = provide_login(access, folder);
  if (!login && waits_for_login) return false;
  nlohmann::json json{{"gateways", access.gateways},
                      {"token", access.token},
                      {"modbus_port", modbus_port},
                      {"console", access.gateways.front() + '/'}};
  if (!access.authority.empty()) json["authority"] = access.authority;
  if (login) json["login"] = {{"name", login->name}, {"password", login->password}};
  os::write_private_file(folder / "access.json", json.dump(2) + '\n');
  say(fmt::format("The array is up; {} lets clients in. Ctrl-C stops it.",
                  (folder / "access.json").string()));
  say(login ? fmt::format("\n  Console   {}/\n  Name      {}\n  Password  {}\n",
                          access.gateways.front(), login->name, login->password)
            : "The gateways could not make a login for the console.");
  return true;
}

// The array's config lies in its folder, and a stage that is added there is put in force.
class LiveConfig {
 public:
  LiveConfig(const fs::path& folder, const SiteConfig& site, Schedule schedule)
      : folder_(folder), schedule_(std::move(schedule)) {
    os::write_private_file(folder / up_config_name, to_toml(site));
    note_retired(schedule_.config, os::true_now());
  }

  [[nodiscard]] const Schedule& schedule() const { return schedule_; }
  [[nodiscard]] const std::map<TurbineId, TrueTime>& retired() const { return retired_; }

  void follow(os::Supervisor& supervisor) {
    const fs::path file = folder_ / up_config_name;
    try {
      std::error_code absent;
      const fs::file_time_type written = fs::last_write_time(file, absent);
      if (absent || std::exchange(written_, written) == written) return;
      const ArrayConfig next = read_config(file).array;
      Schedule schedule = plan(next);
      if (schedule.fingerprint == schedule_.fingerprint) return;
      require_successor(schedule_.config, next);
      const os::Share share = os::Share::whole(next);
      const auto keys = os::SiteKeys::read(folder_ / os::site_key_file_name);
      const TrueTime began = os::true_now();
      supervisor.reload(schedule, share, keys.keyring_for(share, schedule));
      schedule_ = std::move(schedule);
      note_retired(next, began);
      say("The new plan is in force.");
    } catch (const InputError& error) {
      say(fmt::format("Keeping the old plan: {}", error.what()));
    }
  }

 private:
  void note_retired(const ArrayConfig& config, TrueTime at) {
    for (const TurbineId turbine : config.retired_turbines) retired_.emplace(turbine, at);
  }

  fs::path folder_;
  fs::file_time_type written_;  // of the file as last read
  Schedule schedule_;
  std::map<TurbineId, TrueTime> retired_;
};

void watch_until_terminated(os::Supervisor& supervisor, LiveConfig& config,
                            const gateway::Access& access, const fs::path& folder) {
  const std::uint16_t modbus_port = config.schedule().config.gateways.front().modbus.port;
  gateway::Client client{access};
  StatusLine line;
  int attempts = 0;
  for (bool announced = false; !os::termination_requested();) {
    if (!announced && supervisor.all_commanded_at() && every_gateway_sees_service(access)) {
      announced = announce(access, modbus_port, folder, ++attempts < login_attempts);
    }
    if (supervisor.any_refused_to_start()) throw InputError("the array cannot start without it");
    config.follow(supervisor);
    os::sleep_until(os::true_now() + glance_period);
    line.show(client.summary());
  }
}

}  // namespace

void run_array(const UpOptions& options) {
  os::catch_termination();
  SiteConfig site = config_to_run(options);
  std::optional<os::LoopbackLease> lease;
  if (!options.config) site.array = lease.emplace(site.array).config();
  site = with_options(std::move(site), options);
  const ArrayConfig& config = site.array;
  if (config.gateways.empty()) throw InputError("the config has no gateway; add a [[gateway]]");
  verify(config.timing);  // before the last run's records make way

  const fs::path& folder = options.folder;
  const os::Descriptor lock = os::lock_folder(folder);
  clear_last_run(folder);
  os::Launch launch = launch_in(folder, site);
  const os::DemoBlock demo;
  launch.demo = &demo;

  LiveConfig live{folder, site, launch.schedule};
  write_run_info(folder, describe_run("tidal up", RunKind::service, launch.schedule));
  const gateway::Access access{os::gateway_urls(config), launch.token,
                               certify_gateways(config, folder)};
  os::Supervisor supervisor{launch};
  const os::Saboteur saboteur{demo, supervisor};
  const std::size_t turbines = config.turbines_in_service().size();
  say(fmt::format("{} turbines, {} controller processes on {} hosts. Gateways: {}", turbines,
                  turbines * replicas_per_unit, config.hosts_that_are(HostRole::active).size(),
                  fmt::join(access.gateways, " ")));
  watch_until_terminated(supervisor, live, access, folder);

  fs::remove(folder / "access.json");
  RunInfo info = describe_run("tidal up", RunKind::service, launch.schedule, live.schedule());
  info.retired_turbines = live.retired();
  info.judged_until = os::true_now();
  os::sleep_until(*info.judged_until + last_records_wait);
  supervisor.stop();
  info.records_dropped = supervisor.records_dropped();
  write_run_info(folder, info);
  say(fmt::format("Stopped. `tidal check {}` judges the run.", folder.string()));
}

}  // namespace tidal
