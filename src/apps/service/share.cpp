#include "apps/service/share.hpp"

#include <fmt/format.h>
#include <netinet/in.h>

#include <cstdlib>

#include "apps/service/service_launch.hpp"
#include "apps/service/status_line.hpp"
#include "os/roll_call/caller.hpp"
#include "os/roll_call/responder.hpp"
#include "os/service_manager.hpp"
#include "os/supervisor/keyrings.hpp"
#include "os/supervisor/secrets.hpp"
#include "os/supervisor/supervisor.hpp"
#include "os/termination.hpp"
#include "os/true_clock.hpp"
#include "record/run_info.hpp"
#include "schedule/plan.hpp"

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
        site_(read_config(config_file_)),
        launch_(launch_for(options, site_)) {
    publish_keyring();
    try {
      write_run_info(launch_.run, describe_run("tidal host", RunKind::site, launch_.schedule));
    } catch (const InputError& error) {
      say(error.what());  // only `tidal export` needs it, and a full disk must stop no turbine
    }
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
        say(fmt::format("Running {} process{}.", count, count == 1 ? "" : "es"));
        os::notify_service_manager("READY=1");
      }
      if (os::take_reload_request()) reload_keyring();
    }
    return true;
  }

 private:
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

  void reload_keyring() {
    const std::filesystem::path& file = site_.files.keyring;
    try {
      Keyring keyring = os::read_keyring(file, launch_.share, launch_.schedule);
      if (!os::is_within_one_step(launch_.keyring, keyring)) {
        throw InputError(file.string() + " skips a step of a rotation, or is another site's");
      }
      require_peers_to_understand(keyring);
      supervisor_.rekey(keyring);
      launch_.keyring = std::move(keyring);
      publish_keyring();
      say("The new keyring is in force.");
    } catch (const InputError& error) {
      say(fmt::format("Keeping the old keyring: {}", error.what()));
    }
  }

  // Peers are sought where the config now says, so a machine that was replaced cannot object.
  void require_peers_to_understand(const Keyring& keyring) const {
    Schedule schedule = plan(read_config(config_file_).array);
    if (schedule.fingerprint != launch_.schedule.fingerprint) schedule = launch_.schedule;
    const std::string behind = os::who_takes(
        os::Stance::other_keys, os::call_roll(schedule, launch_.share, keyring, key_trial_span));
    if (behind.empty()) return;
    throw InputError(behind + " would not understand the new one; finish the last step there");
  }

  // Answers roll calls with it, and leaves a copy. A signal has no reply, so deploy/reload looks at
  // that copy to learn whether the new keyring was taken.
  void publish_keyring() {
    responder_.emplace(launch_.schedule, launch_.share, launch_.keyring);
    if (const char* folder = ::secure_getenv("RUNTIME_DIRECTORY")) {
      os::write_keyring(std::filesystem::path{folder} / "keyring", launch_.keyring);
    }
  }

  std::filesystem::path config_file_;
  SiteConfig site_;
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
