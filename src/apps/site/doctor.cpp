#include "apps/site/doctor.hpp"

#include <algorithm>

#include "os/supervisor/keyrings.hpp"
#include "os/supervisor/secrets.hpp"
#include "schedule/config/config.hpp"
#include "schedule/plan.hpp"

namespace tidal {
namespace {

os::Share share_opened_by(const std::filesystem::path& file, const Schedule& schedule) {
  const Keyring keyring = os::read_keyring(file, {}, schedule);
  for (const std::string& address : os::machine_addresses(schedule.config)) {
    os::Share share = os::Share::at(schedule.config, address);
    if (std::ranges::any_of(share.nodes(schedule), [&](NodeId node) {
          return keyring.find(node, partners_of(node, schedule).front()) != nullptr;
        })) {
      return share;
    }
  }
  throw InputError(file.string() +
                   " opens no link of this config; copy this machine's from the site's folder");
}

}  // namespace

Diagnosis examine(const std::filesystem::path& config, Duration span) {
  const SiteConfig site = read_config(config);
  const Schedule schedule = plan(site.array);
  const os::Share share = share_opened_by(site.files.keyring, schedule);
  const Keyring keyring = os::read_keyring(site.files.keyring, share, schedule);
  if (!share.gateways.empty()) os::read_secret(site.files.gateway_token);
  return diagnose(take_vitals(schedule, share, keyring, site.files.data, span), schedule, share);
}

}  // namespace tidal
