#include "apps/site/doctor.hpp"

#include <algorithm>
#include <future>

#include "client/client.hpp"
#include "config/config.hpp"
#include "core/schedule/array_config.hpp"
#include "core/schedule/plan.hpp"
#include "gateway/tls/authority.hpp"
#include "os/supervisor/keyrings.hpp"
#include "os/supervisor/secrets.hpp"

namespace tidal {
namespace {

os::Share share_opened_by(const std::filesystem::path& file, const Schedule& schedule) {
  const Keyring keyring = os::read_keyring(file, {}, schedule);
  for (const std::string& address : os::machine_addresses(schedule.config)) {
    os::Share share = os::Share::at(schedule.config, address);
    if (std::ranges::any_of(share.instances(schedule), [&](Instance node) {
          return keyring.find(node, partners_of(node, schedule).front()) != nullptr;
        })) {
      return share;
    }
  }
  throw InputError(file.string() +
                   " opens no link of this config; copy this machine's from the site's folder");
}

// A gateway needs no copy of the authority's certificate itself, so that may be missing.
std::optional<gateway::Summary> summary_at(const gateway::Access& access) {
  if (access.gateways.empty()) return std::nullopt;
  if (!access.authority.empty() && !exists(access.authority)) return std::nullopt;
  return gateway::Client{access}.summary();
}

}  // namespace

Diagnosis examine(const std::filesystem::path& config, Duration span) {
  const SiteConfig site = read_config(config);
  const Schedule schedule = plan(site.array);
  const os::Share share = share_opened_by(site.files.keyring, schedule);
  const Keyring keyring = os::read_keyring(site.files.keyring, share, schedule);
  std::optional<std::chrono::days> certificate_left;
  gateway::Access access;
  for (const std::uint16_t index : share.gateways) {
    access.token = os::read_secret(site.files.gateway_token);
    access.gateways.push_back(url_of(site.array.gateways[index]));
    if (!needs_tls(site.array.gateways[index])) continue;
    certificate_left = gateway::validity_left(site.files.certificate);
    access.authority = site.files.certificate.parent_path() / gateway::authority_file_name;
  }
  // Not waited for, since the doctors of all machines must call each other at the same time.
  auto before = std::async(std::launch::async, summary_at, access);
  Vitals vitals = take_vitals(schedule, share, keyring, site.files.data, span);
  vitals.certificate_left = certificate_left;
  vitals.array_before = before.get();
  if (vitals.array_before) vitals.array_after = summary_at(access);
  return diagnose(vitals, schedule, share);
}

}  // namespace tidal
