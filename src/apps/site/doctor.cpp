#include "apps/site/doctor.hpp"

#include <algorithm>

#include "gateway/tls/authority.hpp"
#include "os/supervisor/keyrings.hpp"
#include "os/supervisor/secrets.hpp"
#include "schedule/address.hpp"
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
  std::optional<std::chrono::days> certificate_left;
  for (const std::uint16_t index : share.gateways) {
    os::read_secret(site.files.gateway_token);
    if (!needs_tls(site.array.gateways[index])) continue;
    certificate_left = gateway::validity_left(site.files.certificate);
  }
  Vitals vitals = take_vitals(schedule, share, keyring, site.files.data, span);
  vitals.certificate_left = certificate_left;
  return diagnose(vitals, schedule, share);
}

}  // namespace tidal
