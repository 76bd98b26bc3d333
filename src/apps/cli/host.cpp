// `tidal host` runs one machine's share of a site around the clock, usually under systemd. It takes
// a new config and keyring on SIGHUP. `tidal init-disk` lets it start on a new disk.
#include <fmt/format.h>
#include <netinet/in.h>

#include <algorithm>
#include <cstdlib>

#include "apps/cli/commands.hpp"
#include "apps/cli/first_laws.hpp"
#include "apps/cli/service.hpp"
#include "config/toml_table.hpp"
#include "core/schedule/stage.hpp"
#include "law/installed_libraries.hpp"
#include "migration/folders/regroup.hpp"
#include "os/clocks.hpp"
#include "os/sockets.hpp"
#include "os/store.hpp"
#include "os/system.hpp"
#include "record/run_info.hpp"
#include "site/earlier_runs.hpp"
#include "site/keys.hpp"
#include "site/peer_probe.hpp"
#include "site/secrets.hpp"
#include "site/supervisor/data_folder.hpp"
#include "site/supervisor/supervisor.hpp"

namespace tidal {
namespace {

constexpr Duration probe_span = 1s;
constexpr Duration key_probe_span = 200ms;

struct ShareOptions {
  std::filesystem::path config;
  IdSelection hosts;
  Share share;  // which has the hosts once the config is read

  // Gain: a machine without the right to real-time priority says so at once, and does not miss
  // cycles later; how many that saves was not measured. Off, so that any user can try Tidal. Turn
  // it on in service, as the systemd units of hosts and plants do. See journal/installing.md.
  bool require_real_time = false;
};

// A site's machines have real clocks that differ. Only nodes that share one need simulated errors.
bool shares_one_clock(const Schedule& schedule) {
  return schedule.units.front().turbine_address.ip >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET;
}

// Once this machine's data is converted, it cannot go back to the release that its peers run.
// Groups have other keys, so to a machine that is to be regrouped such a peer is just one that
// differs.
void refuse_earlier_peers(const LaunchPlan& launch) {
  const auto results = probe_peers(launch.schedule, launch.share, launch.keyring, probe_span);
  std::string mismatch = describe_mismatch(results);
  if (peers_with(PeerStatus::earlier_release, results).empty()) {
    if (mismatch.empty() || !migration::awaits_regrouping(launch)) return;
    mismatch += ", and stop the whole site before any machine is regrouped";
  }
  throw std::runtime_error(mismatch + "; this machine's data is unchanged");
}

// A config that was copied here by mistake must not move the records.
void refuse_peers_of_another_config(const LaunchPlan& launch) {
  const auto results = probe_peers(launch.schedule, launch.share, launch.keyring, probe_span);
  if (judge_site_match(results) == SiteMatch::differs)
    throw std::runtime_error(describe_mismatch(results));
}

LaunchPlan launch_for(const ShareOptions& options, const SiteConfig& site) {
  if (options.require_real_time && !os::may_run_in_real_time()) {
    throw InputError(
        fmt::format("this user has no right to real-time priority; {}", os::how_to_get_real_time));
  }
  LaunchPlan launch = service_launch(site, options.share);
  if (shares_one_clock(launch.schedule)) launch.crystal_of = random_clock_errors(site.array.timing);
  launch.keyring = read_keyring(site.files.keyring, launch.share, launch.schedule);
  if (!launch.share.gateways.empty()) launch.token = read_secret(site.files.gateway_token);
  launch.certificate = site.files.certificate;
  launch.is_real = site.is_real;
  launch.config_folder = absolute(options.config).parent_path();
  launch.data = site.files.data;
  launch.run = site.files.data;
  launch.laws = options.config.parent_path() / law::laws_folder_name;
  launch.initializes_data = false;
  return launch;
}

std::string init_disk_command(const ShareOptions& options) {
  std::string text = fmt::format("tidal init-disk --config {}", options.config.string());
  const auto add = [&](const char* flag, const std::vector<std::uint16_t>& numbers) {
    if (!numbers.empty()) text += fmt::format(" {} {}", flag, fmt::join(numbers, " "));
  };
  add("--host", options.share.hosts);
  add("--plant", options.share.plants);
  add("--gateway", options.share.gateways);
  return text;
}

bool lacks_its_disk(const LaunchPlan& launch) {
  return awaits_its_disk(launch) && !migration::has_own_stores_to_regroup(launch);
}

// Returns false after SIGINT or SIGTERM. It does not exit meanwhile, because systemd would not
// start it again after a status of 2, and would fill the log after any other.
bool await_disk(const ShareOptions& options, const LaunchPlan& launch) {
  const std::string why = fmt::format(
      "Waiting, because {} is not this machine's disk. Mount the disk there. Only if it is "
      "mounted, "
      "and is new or emptied, run: {}",
      launch.data.string(), init_disk_command(options));
  log_line(why);
  os::notify_service_manager("STATUS=" + why);
  while (lacks_its_disk(launch)) {
    if (os::termination_requested()) return false;
    os::sleep_until(os::true_now() + service_poll_period);
  }
  os::notify_service_manager("STATUS=");
  return true;
}

// Brings what an earlier release or config has left in the data folder up to date.
void take_over_disk(const LaunchPlan& launch) {
  if (migration::has_old_stores(launch.data)) refuse_earlier_peers(launch);
  if (migration::has_own_stores_to_regroup(launch)) initialize_data_folder(launch);
  mark_own_disk(launch);
  migration::regroup_machine(launch);
  migration::migrate_machine(launch.data);
  const RunInfo next_run = describe_run("tidal host", RunKind::site, launch.schedule);
  if (is_other_run(launch.run, next_run)) refuse_peers_of_another_config(launch);
  if (const auto earlier = set_other_run_aside(launch.run, next_run)) {
    log_line(fmt::format("Records of other timing, ratings, signals or groups are now in {}.",
                         earlier->string()));
  }
}

// The files are read here, and again after any wait, since a deployment may have replaced them.
struct StartingShare {
  explicit StartingShare(const ShareOptions& options)
      : config_text(read_text_file(options.config)),
        site(parse_config(config_text, options.config)),
        launch(launch_for(options, site)) {}

  std::string config_text;
  SiteConfig site;
  LaunchPlan launch;
};

// These are read only at the start. A site's first id is let through, and waits for the machine's
// next start, or a plant would have to be restarted for it.
void require_same_files(const SiteFiles& now, const SiteFiles& next) {
  const auto fixed = [](const SiteFiles& files) {
    return std::tie(files.data, files.gateway_token, files.certificate, files.records_cap_mib);
  };
  if (fixed(now) == fixed(next) && (now.site_id == 0 || now.site_id == next.site_id)) return;
  throw InputError(
      "the config changes data, gateway_token, certificate, site_id or records_cap_mib, which "
      "takes a restart");
}

class RunningShare {
 public:
  RunningShare(std::filesystem::path config_file, StartingShare start)
      : config_file_(std::move(config_file)),
        config_text_(std::move(start.config_text)),
        first_site_(std::move(start.site)),
        launch_(std::move(start.launch)) {
    publish();
    if (!sync_files(first_site_.files)) {
      log_line("The config and keys cannot be synced, so a power cut may undo changes to them.");
    }
  }

  // Returns true after SIGINT or SIGTERM, and false if a process would not start and has said why.
  // Throws std::runtime_error if the peers have other keys or another schedule, but never once they
  // have agreed with this machine. Throws it too if a gateway ends without handing over.
  //
  // The processes start before the peers have answered the probe. With the wrong keys or schedule
  // they can do no harm, because the peers drop all that they send.
  bool run() {
    for (bool announced = false; !os::termination_requested();) {
      if (peers_agree_) {
        os::sleep_until(os::true_now() + service_poll_period);
      } else {
        check_peers();
      }
      if (supervisor_.any_refused_to_start()) return false;
      if (!std::exchange(announced, true)) {
        const std::size_t count = supervisor_.processes().size();
        log_line(fmt::format("Running {} process{}{}.", count, count == 1 ? "" : "es",
                             has_spare() ? ", and standing by as a spare" : ""));
        os::notify_service_manager("READY=1");
      }
      os::notify_service_manager("WATCHDOG=1");
      if (os::take_reload_request()) reload();
    }
    if (supervisor_.stop()) return true;
    throw std::runtime_error(
        "the gateway has stopped, but no other has taken its newest records; keep its disk");
  }

 private:
  [[nodiscard]] bool has_spare() const {
    return std::ranges::any_of(launch_.share.hosts,
                               [&](HostId host) { return launch_.schedule.is_spare(host); });
  }

  // Files that were only copied here would go back to their old contents in a power cut, and with
  // them keys that a rotation has dropped.
  [[nodiscard]] bool sync_files(const SiteFiles& files) const {
    const auto sync = os::sync_file_and_path;
    return sync(config_file_) && sync(files.keyring) &&
           (launch_.share.gateways.empty() ||
            (sync(files.gateway_token) && sync(files.certificate)));
  }

  void check_peers() {
    const auto results = probe_peers(launch_.schedule, launch_.share, launch_.keyring, probe_span);
    const SiteMatch verdict = judge_site_match(results);
    const std::string mismatch = describe_mismatch(results);
    if (verdict == SiteMatch::differs) throw std::runtime_error(mismatch);
    if (!mismatch.empty() && !std::exchange(has_logged_mismatch_, true)) {
      log_line(fmt::format("Carrying on, though {}.", mismatch));
    }
    peers_agree_ = verdict == SiteMatch::matches || results.empty();
  }

  void reload() {
    std::string text = config_text_;
    try {
      text = read_text_file(config_file_);
      const SiteConfig site = parse_config(text, config_file_);
      require_successor(launch_.schedule.config, site.array);
      const bool has_new_types = site.array.types != launch_.schedule.config.types;
      if (has_new_types && !launch_.share.hosts.empty())
        require_first_laws(config_file_, launch_.laws);
      require_same_files(first_site_.files, site.files);
      for (const std::uint16_t plant : launch_.share.plants) {
        if (site.is_real.at(plant) == launch_.is_real[plant]) continue;
        throw InputError("the config changes whether this plant is real, which takes a restart");
      }
      Schedule schedule = plan(site.array);
      Keyring keyring = read_keyring(site.files.keyring, launch_.share, schedule);
      take_missed_step(schedule, keyring);
      if (is_within_one_step(launch_.keyring, keyring)) {
        require_peers_to_understand(schedule, keyring);
      } else if (!has_missed_a_rotation(schedule, keyring)) {
        throw InputError(site.files.keyring.string() +
                         " skips a step of a rotation, or is another site's");
      }
      if (!sync_files(site.files)) os::fail_to("sync the new files", "mend their disk, and reload");
      supervisor_.reload(schedule, launch_.share, keyring, site.names);
      const bool is_new_plan = schedule.fingerprint != launch_.schedule.fingerprint;
      const bool is_renamed = std::exchange(launch_.names, site.names) != site.names;
      config_text_ = std::move(text);
      launch_.schedule = std::move(schedule);
      launch_.keyring = std::move(keyring);
      publish();
      log_line(is_new_plan     ? "The new plan is in force."
               : has_new_types ? "The new types are in force."
               : is_renamed    ? "The new names are in force."
                               : "The new keyring is in force.");
    } catch (const InputError& error) {
      log_line(fmt::format("Keeping the old {}: {}",
                           text == config_text_ ? "keyring" : "config and keyring", error.what()));
    }
  }

  // A machine that is a step behind still serves, and keeps its peers from taking the next. By then
  // the keyring that it missed has been replaced. Peers that know the new one show that it is no
  // step back.
  void take_missed_step(const Schedule& schedule, const Keyring& keyring) {
    const std::optional<Keyring> missed = step_between(launch_.keyring, keyring);
    if (!missed) return;
    const auto results = probe_peers(schedule, launch_.share, keyring, key_probe_span);
    if (judge_site_match(results) != SiteMatch::matches) return;
    require_peers_to_understand(launch_.schedule, *missed);
    supervisor_.reload(launch_.schedule, launch_.share, *missed, launch_.names);
    launch_.keyring = *missed;
    publish();
  }

  // Machines that were left out together understand each other, and nobody else.
  [[nodiscard]] bool has_missed_a_rotation(const Schedule& schedule, const Keyring& keyring) const {
    const auto now = probe_peers(launch_.schedule, launch_.share, launch_.keyring, key_probe_span);
    const auto next = probe_peers(schedule, launch_.share, keyring, key_probe_span);
    const auto count = [](const auto& results, PeerStatus status) {
      return std::ranges::count(results, status, &ProbeResult::status);
    };
    return judge_site_match(next) == SiteMatch::matches && count(now, PeerStatus::other_keys) > 0 &&
           count(next, PeerStatus::agrees) > count(now, PeerStatus::agrees);
  }

  // Peers are probed at the new config's addresses, so a replaced machine cannot block the change.
  void require_peers_to_understand(const Schedule& schedule, const Keyring& keyring) const {
    const std::string behind = peers_with(
        PeerStatus::other_keys, probe_peers(schedule, launch_.share, keyring, key_probe_span));
    if (behind.empty()) return;
    throw InputError(behind + " would not understand the new keyring; finish the last step there");
  }

  // Answers probes with the plan and keys in force, and writes a copy of both. A signal has no
  // reply, so deploy/reload looks at that copy to learn whether the new files were taken.
  void publish() {
    responder_.emplace(launch_.schedule, launch_.share, launch_.keyring);
    try {
      if (const char* folder = ::secure_getenv("RUNTIME_DIRECTORY")) {
        write_keyring(std::filesystem::path{folder} / "keyring", launch_.keyring);
        write_private_file(std::filesystem::path{folder} / site_config_name, config_text_);
      }
      RunInfo info = describe_run("tidal host", RunKind::site, launch_.schedule);
      for (const TurbineId turbine : launch_.schedule.config.retired_turbines) {
        info.retired_turbines[turbine] = os::true_now();
      }
      keep_earlier_types(info, launch_.run);
      if (os::is_initialized(launch_.data)) write_run_info(launch_.run, info);
    } catch (const InputError& error) {
      log_line(error.what());  // a full disk must stop no turbine
    }
  }

  std::filesystem::path config_file_;
  std::string config_text_;
  SiteConfig first_site_;
  LaunchPlan launch_;
  Supervisor supervisor_{launch_};
  std::optional<ProbeResponder> responder_;
  bool peers_agree_ = false;
  bool has_logged_mismatch_ = false;
};

// A machine may boot before its network is up, and a service that exits with 2 is not started
// again.
bool run_share(const ShareOptions& options) try {
  StartingShare start{options};
  while (lacks_its_disk(start.launch)) {
    if (!await_disk(options, start.launch)) return true;
    start = StartingShare{options};
  }
  take_over_disk(start.launch);
  return RunningShare{options.config, std::move(start)}.run();
} catch (const os::AddressMissing& error) {
  throw std::runtime_error(error.what());
}

void add_share_options(CLI::App& command, ShareOptions& options) {
  command.add_option("--config", options.config, "The array's TOML file")
      ->type_name("FILE")
      ->required();
  auto* parts = command.add_option_group("Share");
  add_selection_option(*parts, "--host", "HOSTS", options.hosts, "The controllers of these")
      ->allow_extra_args();
  parts->add_option("--plant", options.share.plants,
                    "These plants, simulated or real, counting from 0");
  parts->add_option("--gateway", options.share.gateways, "These gateways, counting from 0");
  parts->require_option();
}

void init_disk(ShareOptions& options) {
  refuse_pipe(options.config);
  const SiteConfig site = read_config(options.config);
  options.share.hosts = options.hosts.among(hosts_of(site));
  const LaunchPlan launch{.schedule = plan(site.array),
                          .share = options.share,
                          .data = site.files.data,
                          .site_id = site.files.site_id};
  require_in_config(launch.share, launch.schedule.config);
  initialize_data_folder(launch);
  fmt::print("{} is initialized, and this machine's services may start on it.\n",
             launch.data.string());
}

void add_init_disk_command(CLI::App& app) {
  auto options = std::make_shared<ShareOptions>();
  auto* command =
      app.add_subcommand("init-disk", "Let this machine start on a new or emptied disk");
  add_share_options(*command, *options);
  command->footer(
      "Example: tidal init-disk --config /etc/tidal/array.toml --host 7\n\n"
      "Run it once, on the machine, with the disk mounted at the config's `data`. It erases "
      "nothing. Never run it at boot, or because a disk is late: the machine would start on the "
      "empty folder beneath, without what it has saved.");
  command->callback([options] { init_disk(*options); });
}

}  // namespace

void add_host_command(CLI::App& app) {
  add_init_disk_command(app);
  auto options = std::make_shared<ShareOptions>();
  auto* command = app.add_subcommand("host", "Run this machine's share of a site, until Ctrl-C");
  add_share_options(*command, *options);
  command->add_flag("--require-real-time", options->require_real_time,
                    "Refuse to start without the right to real-time priority");
  command->footer(
      "Example: tidal host --config /etc/tidal/array.toml --host 7\n\n"
      "It waits until its data folder is on a disk that `tidal init-disk` has initialized. "
      "SIGHUP makes it read its config and keyring again. Exits with 1 if its peers have other "
      "keys or another schedule, if it lacks its address, or if its gateway stops with records "
      "that a running one should have taken. Exits with 2 for a fault in its own files or rights.");
  command->callback([options] {
    os::catch_termination();
    os::catch_reload();
    refuse_pipe(options->config);
    options->share.hosts = options->hosts.among(hosts_of(read_config(options->config)));
    if (!run_share(*options)) throw CLI::RuntimeError(2);
  });
}

}  // namespace tidal
