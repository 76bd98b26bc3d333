#include "apps/service/share.hpp"

#include <fmt/format.h>
#include <netinet/in.h>

#include <algorithm>
#include <cstdlib>

#include "apps/service/service_launch.hpp"
#include "apps/service/status_line.hpp"
#include "config/toml_table.hpp"
#include "core/schedule/plan.hpp"
#include "core/schedule/stage.hpp"
#include "os/roll_call/caller.hpp"
#include "os/roll_call/responder.hpp"
#include "os/service_manager.hpp"
#include "os/supervisor/keyrings.hpp"
#include "os/supervisor/secrets.hpp"
#include "os/supervisor/supervisor.hpp"
#include "os/termination.hpp"
#include "os/true_clock.hpp"
#include "record/run_info.hpp"

namespace tidal {
namespace {

constexpr Duration glance_period = 250ms;
constexpr Duration roll_call_span = 1s;
constexpr Duration key_trial_span = 200ms;

// A site's machines have real clocks that differ. Only nodes that share one need made-up errors.
bool shares_one_clock(const Schedule& schedule) {
  return schedule.units.front().turbine_address.ip >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET;
}

os::Launch launch_for(const ShareOptions& options, const SiteConfig& site) {
  if (options.require_real_time && !os::may_run_in_real_time()) {
    throw InputError(
        fmt::format("this user has no right to real-time priority; {}", os::how_to_get_real_time));
  }
  os::Launch launch = service_launch(site, options.share);
  if (shares_one_clock(launch.schedule)) launch.crystal_of = made_up_crystals(site.array.timing);
  launch.keyring = os::read_keyring(site.files.keyring, launch.share, launch.schedule);
  if (!launch.share.gateways.empty()) launch.token = os::read_secret(site.files.gateway_token);
  launch.certificate = site.files.certificate;
  launch.data = site.files.data;
  launch.run = site.files.data;
  return launch;
}

class RunningShare {
 public:
  explicit RunningShare(const ShareOptions& options)
      : config_file_(options.config),
        config_text_(read_text_file(config_file_)),
        launch_(launch_for(options, parse_config(config_text_, config_file_))) {
    publish();
  }

  // The processes start before the roll call has been answered. With the wrong keys or schedule,
  // their peers drop all that they send, so they can do no harm.
  bool run() {
    for (bool announced = false; !os::termination_requested();) {
      if (belongs_) {
        os::sleep_until(os::true_now() + glance_period);
      } else {
        call_roll();
      }
      if (supervisor_.any_refused_to_start()) return false;
      if (!std::exchange(announced, true)) {
        const std::size_t count = supervisor_.processes().size();
        say(fmt::format("Running {} process{}{}.", count, count == 1 ? "" : "es",
                        has_spare() ? ", and standing by as a spare" : ""));
        os::notify_service_manager("READY=1");
      }
      if (os::take_reload_request()) reload();
    }
    return true;
  }

 private:
  [[nodiscard]] bool has_spare() const {
    return std::ranges::any_of(launch_.share.hosts,
                               [&](HostId host) { return launch_.schedule.is_spare(host); });
  }

  void call_roll() {
    const auto hearings =
        os::call_roll(launch_.schedule, launch_.share, launch_.keyring, roll_call_span);
    const os::Belonging belonging = os::judge_belonging(hearings);
    const std::string dissent = os::describe_dissent(hearings);
    if (belonging == os::Belonging::stranger) throw std::runtime_error(dissent);
    if (!dissent.empty() && !std::exchange(told_of_dissent_, true)) {
      say(fmt::format("Carrying on, though {}.", dissent));
    }
    belongs_ = belonging == os::Belonging::belongs || hearings.empty();
  }

  void reload() {
    std::string text = config_text_;
    try {
      text = read_text_file(config_file_);
      const SiteConfig site = parse_config(text, config_file_);
      require_successor(launch_.schedule.config, site.array);
      Schedule schedule = plan(site.array);
      Keyring keyring = os::read_keyring(site.files.keyring, launch_.share, schedule);
      if (!os::is_within_one_step(launch_.keyring, keyring)) {
        throw InputError(site.files.keyring.string() +
                         " skips a step of a rotation, or is another site's");
      }
      require_peers_to_understand(schedule, keyring);
      supervisor_.reload(schedule, launch_.share, keyring);
      const bool is_new_plan = schedule.fingerprint != launch_.schedule.fingerprint;
      config_text_ = std::move(text);
      launch_.schedule = std::move(schedule);
      launch_.keyring = std::move(keyring);
      publish();
      say(is_new_plan ? "The new plan is in force." : "The new keyring is in force.");
    } catch (const InputError& error) {
      say(fmt::format("Keeping the old {}: {}",
                      text == config_text_ ? "keyring" : "config and keyring", error.what()));
    }
  }

  // Peers are sought where the config now says, so a machine that was replaced cannot object.
  void require_peers_to_understand(const Schedule& schedule, const Keyring& keyring) const {
    const std::string behind = os::who_takes(
        os::Stance::other_keys, os::call_roll(schedule, launch_.share, keyring, key_trial_span));
    if (behind.empty()) return;
    throw InputError(behind + " would not understand the new keyring; finish the last step there");
  }

  // Answers roll calls with what is in force, and leaves a copy. A signal has no reply, so
  // deploy/reload looks at that copy to learn whether the new files were taken.
  void publish() {
    responder_.emplace(launch_.schedule, launch_.share, launch_.keyring);
    try {
      if (const char* folder = ::secure_getenv("RUNTIME_DIRECTORY")) {
        os::write_keyring(std::filesystem::path{folder} / "keyring", launch_.keyring);
        os::write_private_file(std::filesystem::path{folder} / site_config_name, config_text_);
      }
      write_run_info(launch_.run, describe_run("tidal host", RunKind::site, launch_.schedule));
    } catch (const InputError& error) {
      say(error.what());  // a full disk must stop no turbine
    }
  }

  std::filesystem::path config_file_;
  std::string config_text_;
  os::Launch launch_;
  os::Supervisor supervisor_{launch_};
  std::optional<os::Responder> responder_;
  bool belongs_ = false;
  bool told_of_dissent_ = false;
};

}  // namespace

bool run_share(const ShareOptions& options) {
  os::catch_termination();
  os::catch_reload();
  return RunningShare{options}.run();
}

}  // namespace tidal
