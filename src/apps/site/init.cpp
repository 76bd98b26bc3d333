#include "apps/site/init.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "config/config.hpp"
#include "config/toml_table.hpp"
#include "core/schedule/plan.hpp"
#include "core/schedule/stage.hpp"
#include "gateway/tls/authority.hpp"
#include "os/disk_file.hpp"
#include "os/roll_call/calls.hpp"
#include "os/supervisor/keyrings.hpp"
#include "os/supervisor/loopback_lease.hpp"
#include "os/supervisor/secrets.hpp"

namespace tidal {
namespace {

namespace fs = std::filesystem;

std::string inventory_of(const Schedule& schedule) {
  std::string text =
      "# Written by `tidal init`, and written over by the next.\n---\ntidal:\n  hosts:\n";
  for (const std::string& address : os::machine_addresses(schedule.config)) {
    std::vector<std::string> parts;
    for (const os::Part& part : os::parts_of(schedule, os::Share::at(schedule.config, address))) {
      const bool is_idle_host = part.kind == "host" && part.nodes.empty();
      if (is_idle_host && schedule.config.hosts[part.number].role == HostRole::retired) continue;
      parts.push_back(fmt::format("{{kind: {}, number: {}}}", part.kind, part.number));
    }
    if (parts.empty()) continue;
    text += fmt::format("    {}:\n      tidal_parts: [{}]\n", address, fmt::join(parts, ", "));
  }
  return text;
}

// Gateways on one machine share its certificate.
std::vector<std::string> names_at(const std::string& address, const ArrayConfig& config) {
  std::vector<std::string> names{address};
  for (const GatewayConfig& gateway : config.gateways) {
    if (gateway.ports.address != address) continue;
    if (gateway.http_address != address) names.push_back(gateway.http_address);
    if (!gateway.http_name.empty()) names.push_back(gateway.http_name);
  }
  return names;
}

void equip_gateways(const fs::path& site, const ArrayConfig& config) {
  const fs::path token_name = SiteFiles{}.gateway_token;
  const std::string token = os::read_or_create_secret(site / token_name);
  for (const GatewayConfig& gateway : config.gateways) {
    const fs::path folder = os::machine_folder(site, gateway.ports.address);
    os::write_private_file(folder / token_name, token + '\n');
    if (fs::exists(folder / SiteFiles{}.certificate)) continue;
    gateway::issue_certificate(site, names_at(gateway.ports.address, config), folder);
  }
  const nlohmann::json access{{"gateways", os::gateway_urls(config)},
                              {"token", token},
                              {"authority", gateway::authority_file_name}};
  os::write_private_file(site / "access.json", access.dump(2) + '\n');
}

// Once machines have keyrings, a lost site key must not be replaced: new machines would get keys
// that the others do not know.
os::SiteKeys site_keys_of(const fs::path& site, const ArrayConfig& config) {
  const bool has_machines = std::ranges::any_of(
      os::machine_addresses(config),
      [&](const std::string& address) { return fs::exists(os::machine_folder(site, address)); });
  const fs::path file = site / os::site_key_file_name;
  return has_machines ? os::SiteKeys::read(file) : os::SiteKeys::read_or_draw(file);
}

bool plans_otherwise(const fs::path& config, const Schedule& schedule) {
  std::optional<ArrayConfig> deployed;
  try {
    deployed = plan(read_config(config).array).config;
    require_successor(*deployed, schedule.config);
    return false;
  } catch (const InputError&) {
    return deployed.has_value();  // or else it is missing or damaged, and plans nothing
  }
}

}  // namespace

WrittenSite init_site(const fs::path& site, const std::optional<SiteSketch>& sketch) {
  const fs::path file = site / site_config_name;
  if (std::error_code absent; fs::exists(file, absent) == sketch.has_value()) {
    const char* trouble = sketch
                              ? "exists; edit it, and run `tidal init` with only the folder"
                              : "does not exist; to begin a site, give --turbines and its machines";
    throw InputError(fmt::format("{} {}", file.string(), trouble));
  }
  const std::string text = sketch ? commented_config(*sketch) : read_text_file(file);
  const Schedule schedule = plan(parse_config(text, file).array);

  const os::Descriptor lock = os::lock_folder(site);
  if (sketch) {
    fs::permissions(site, fs::perms::owner_all);
    os::write_private_file(file, text);
  }
  os::write_keyrings(site, schedule, site_keys_of(site, schedule.config));
  WrittenSite written{os::machine_addresses(schedule.config)};
  bool is_compared = false;
  for (const std::string& address : written.machines) {
    const fs::path copy = os::machine_folder(site, address) / site_config_name;
    // All copies are alike, and planning takes a while.
    if (std::error_code absent; !is_compared && fs::exists(copy, absent)) {
      written.schedule_changed = plans_otherwise(copy, schedule);
      is_compared = true;
    }
    os::write_private_file(copy, text);
  }
  equip_gateways(site, schedule.config);
  os::write_private_file(site / "inventory.yml", inventory_of(schedule));
  return written;
}

}  // namespace tidal
