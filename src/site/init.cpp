#include "site/init.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>
#include <tuple>
#include <utility>

#include "config/config.hpp"
#include "config/toml_table.hpp"
#include "core/schedule/array_config.hpp"
#include "core/schedule/plan.hpp"
#include "core/schedule/regrouping.hpp"
#include "core/schedule/stage.hpp"
#include "os/store.hpp"
#include "site/keys.hpp"
#include "site/machines.hpp"
#include "site/maps.hpp"
#include "site/secrets.hpp"

namespace tidal {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view example =
#include "array.toml.inc"
    ;

// Each paragraph begins and ends with a newline, so that every line in it follows one.
std::vector<std::string> paragraphs_of(std::string_view text) {
  std::vector<std::string> paragraphs;
  while (!text.empty()) {
    const std::size_t end = std::min(text.find("\n\n"), text.size() - 1);
    paragraphs.push_back(fmt::format("\n{}", text.substr(0, end + 1)));
    text.remove_prefix(std::min(end + 2, text.size()));
  }
  return paragraphs;
}

// Does nothing unless the paragraph has the key. A comment after the value keeps its column.
void set(std::string& paragraph, std::string_view key, const std::string& value) {
  const std::string lead = fmt::format("\n{} = ", key);
  const std::size_t line = paragraph.find(lead);
  if (line == std::string::npos) return;
  const std::size_t start = line + lead.size();
  const std::size_t end = paragraph.find_first_of("#\n", start);
  const std::size_t width = end - start;
  paragraph.replace(start, width,
                    paragraph[end] == '#' ? fmt::format("{:{}}", value + "  ", width) : value);
}

std::string in_quotes(std::string_view text) { return fmt::format("{:?}", text); }

// Gateways take turns at serving operators on each network, so that either network leaves them one.
std::string section_for(const std::string& typed, std::string section, std::size_t number) {
  const HostConfig machine = parse_machine(typed);
  const auto& [address, _, second] = machine.ports;
  set(section, "address",
      in_quotes(address) + (second.empty() ? "" : "\nsecond_address = " + in_quotes(second)));
  set(section, "http_address", in_quotes(number % 2 == 0 || second.empty() ? address : second));
  set(section, "zone", in_quotes(machine.zone));
  return section;
}

// A spare has no replica to move, but it must be reached for the stage that retires it.
bool is_being_retired(HostId host, const ArrayConfig& config) {
  return config.stage_in_progress && std::ranges::count(last_stage(config).retired_hosts, host) > 0;
}

std::string inventory_of(const Schedule& schedule, const std::vector<bool>& is_real) {
  std::string text =
      "# Written by `tidal init`, and written over by the next.\n---\ntidal:\n  hosts:\n";
  for (const std::string& address : machine_addresses(schedule.config)) {
    std::vector<std::string> parts;
    for (const ArrayPart& part : parts_of(schedule, Share::at(schedule.config, address))) {
      const bool is_idle_host = part.kind == "host" && part.nodes.empty() &&
                                !is_being_retired(part.number, schedule.config);
      if (is_idle_host && schedule.config.hosts[part.number].role == HostRole::retired) continue;
      // The kind names the systemd unit.
      const bool drives = part.kind == "plant" && is_real[part.number];
      parts.push_back(
          fmt::format("{{kind: {}, number: {}}}", drives ? "turbine" : part.kind, part.number));
    }
    if (parts.empty()) continue;
    text += fmt::format("    {}:\n      tidal_parts: [{}]\n", address, fmt::join(parts, ", "));
    if (const std::uint32_t second = schedule.second_ip_of({parse_ip(address).value_or(0)})) {
      text += fmt::format("      tidal_addresses: [{}, {}]\n", address, format_ip(second));
      text += "      ansible_host: \"{{ tidal_addresses[tidal_network | default(0) | int] }}\"\n";
    }
  }
  return text;
}

// Gateways on one machine share its certificate.
std::vector<std::string> names_at(const std::string& address, const ArrayConfig& config) {
  std::vector<std::string> names{address};
  for (const GatewayConfig& gateway : config.gateways) {
    if (gateway.ports.address != address) continue;
    for (const auto& name :
         {gateway.ports.second_address, gateway.http_address, gateway.http_name}) {
      if (!name.empty() && std::ranges::count(names, name) == 0) names.push_back(name);
    }
  }
  return names;
}

void write_gateway_files(const fs::path& site, const ArrayConfig& config) {
  const fs::path token_name = SiteFiles{}.gateway_token;
  const std::string token = read_or_create_secret(site / token_name);
  for (const GatewayConfig& gateway : config.gateways) {
    const fs::path folder = machine_folder(site, gateway.ports.address);
    write_private_file(folder / token_name, token + '\n');
    if (fs::exists(folder / SiteFiles{}.certificate)) continue;
    issue_certificate(site, names_at(gateway.ports.address, config), folder);
  }
  const nlohmann::json access{
      {"gateways", gateway_urls(config)}, {"token", token}, {"authority", authority_file_name}};
  write_private_file(site / "access.json", access.dump(2) + '\n');
}

// Every address that has a folder, whether or not the config still names it.
std::vector<std::string> addresses_with_folders(const fs::path& site) {
  std::vector<std::string> addresses;
  std::error_code absent;
  for (const auto& entry : fs::directory_iterator{site / "machines", absent}) {
    if (entry.is_directory()) addresses.push_back(entry.path().filename());
  }
  return addresses;
}

// Each config that these machines' folders have, and how many have it.
std::map<std::string, int> copies_at(const fs::path& site,
                                     const std::vector<std::string>& addresses) {
  std::map<std::string, int> copies;
  for (const std::string& address : addresses) {
    try {
      ++copies[read_text_file(machine_folder(site, address) / site_config_name)];
    } catch (const InputError&) {
      continue;  // missing
    }
  }
  return copies;
}

// Once machines have keyrings, a lost site key must not be regenerated: new machines would get keys
// that the others do not accept.
SiteKeys site_keys_of(const fs::path& site) {
  const bool has_machines = !addresses_with_folders(site).empty();
  const fs::path file = site / site_key_file_name;
  return has_machines ? SiteKeys::read(file) : SiteKeys::read_or_generate(file);
}

// The config that the machines were last given. A machine that has been out of the site for a while
// has an older copy. So it is one that fits the last inventory, or else the one that most of
// `machines` have. An edit may have changed every address, so the folders of others count too.
std::optional<ArrayConfig> deployed_config(const fs::path& site,
                                           const std::vector<std::string>& machines) {
  const fs::path inventory_file = site / "inventory.yml";
  std::error_code absent;
  const std::string inventory =
      fs::exists(inventory_file, absent) ? read_text_file(inventory_file) : "";
  std::map<std::string, int> of_machines = copies_at(site, machines);
  std::optional<ArrayConfig> deployed;
  std::tuple best{false, 0, 0};
  for (const auto& [text, count] : copies_at(site, addresses_with_folders(site))) {
    try {
      SiteConfig config = parse_config(text, site / site_config_name);
      const std::tuple rank{inventory_of(plan(config.array), config.is_real) == inventory,
                            of_machines[text], count};
      if (rank <= best) continue;
      deployed = std::move(config.array);
      best = rank;
    } catch (const InputError&) {
      continue;  // damaged
    }
  }
  return deployed;
}

// A machine's disk holds what was saved under its number, so it must not trade that for another.
template <typename Machine>
void require_same_numbers(std::string_view kind, const std::vector<Machine>& deployed,
                          const std::vector<Machine>& next) {
  const auto has = [](const std::vector<Machine>& all, std::size_t number,
                      const std::string& address) {
    return number < all.size() && all[number].ports.address == address;
  };
  for (std::size_t old = 0; old < deployed.size(); ++old) {
    const std::string& address = deployed[old].ports.address;
    if (has(next, old, address)) continue;
    for (std::size_t number = 0; number < next.size(); ++number) {
      if (!has(next, number, address) || has(deployed, number, address)) continue;
      throw InputError(
          fmt::format("{0} was {1} {2}, and would be {1} {3}, away from what it has saved; keep "
                      "the sections in their "
                      "order, and put a new machine in the place of the one that it replaces",
                      address, kind, old, number));
    }
  }
}

void require_same_disks(const fs::path& site, const ArrayConfig& deployed,
                        const ArrayConfig& config, bool regroups) {
  if (regroups && deployed.turbines_per_controller != config.turbines_per_controller) {
    return require_regrouping(deployed, config);
  }
  require_same_groups(deployed, config);
  if (keeps_placement(deployed, config)) return;
  throw InputError(fmt::format(
      "{} has other turbines, hosts, zones, plants or stages than its machines were given, so "
      "units would lose their saved setpoints and stops; undo that and use `tidal grow` or "
      "`tidal retire`, or, if the site has never run, remove {}",
      (site / site_config_name).string(), (machine_folder(site, "*") / site_config_name).string()));
}

// Once a stage is finished, machines run each replica only where that stage has put it.
void require_moved_replicas(const fs::path& site, const ArrayConfig& deployed,
                            const ArrayConfig& config) {
  const auto finished = [](const ArrayConfig& each) { return config_version(each) / 2; };
  for (std::size_t stages = finished(deployed) + 1; stages <= finished(config); ++stages) {
    if (exists(note_of_moves(site, after_stages(config, stages)))) continue;
    throw InputError(fmt::format(
        "{} has stage {} as finished, but its replicas have not moved, so units would lose their "
        "saved setpoints and stops; undo that edit, and use `tidal grow` or `tidal retire`",
        (site / site_config_name).string(), stages));
  }
}

// An `http_address` on neither network is on one of the operators' own.
void require_operators_on_added_network(const fs::path& site, const ArrayConfig& deployed,
                                        const ArrayConfig& config) {
  const auto has_second = [](const GatewayConfig& it) { return !it.ports.second_address.empty(); };
  const auto serves_on_first = [](const GatewayConfig& it) {
    return it.http_address == it.ports.address;
  };
  const auto& gateways = config.gateways;
  if (gateways.size() < 2 || std::ranges::all_of(deployed.gateways, has_second) ||
      !std::ranges::all_of(gateways, has_second) || !std::ranges::all_of(gateways, serves_on_first))
    return;
  throw InputError(fmt::format(
      "every gateway would serve operators on network 0, so its loss would leave nobody able to "
      "stop "
      "a turbine; give gateway 1 the http_address {}, and remove {} to have it issued anew",
      gateways[1].ports.second_address,
      (machine_folder(site, gateways[1].ports.address) / SiteFiles{}.certificate).string()));
}

std::vector<std::string> former_gateways(const ArrayConfig& deployed, const ArrayConfig& config) {
  std::vector<std::string> former;
  for (const GatewayConfig& gateway : deployed.gateways) {
    const std::string& address = gateway.ports.address;
    if (Share::at(config, address).gateways.empty()) former.push_back(address);
  }
  return former;
}

bool takes_a_stop(const ArrayConfig& deployed, const ArrayConfig& config) {
  try {
    require_successor(deployed, config);
    return false;
  } catch (const InputError&) {
    return true;
  }
}

bool has_same_links(const std::string& copy, const ArrayConfig& config) {
  try {
    const ArrayConfig other = parse_config(copy).array;
    return config_version(other) == config_version(config) && keeps_placement(other, config) &&
           other.gateways.size() == config.gateways.size() &&
           (other.turbines_per_station > 1) == (config.turbines_per_station > 1);
  } catch (const InputError&) {
    return false;
  }
}

// A config that states no size of group may be that of a site from before there were groups. It is
// a new site's only if nothing shows that it has ever been given keys.
std::string with_group_size_stated(const fs::path& site, const std::string& text) {
  const SiteConfig config = parse_config(text, site / site_config_name);
  if (states_group_size(text)) return text;
  const bool is_new = config.files.site_id == 0 && config.array.earlier_stages.empty() &&
                      addresses_with_folders(site).empty() && !exists(site / site_key_file_name);
  return with_group_size(text, is_new ? default_group_size(config.array.turbines_per_station) : 1);
}

}  // namespace

std::uint32_t random_site_id() {
  return static_cast<std::uint32_t>(os::random_bits() % UINT32_MAX + 1);
}

fs::path stage_notes_in(const fs::path& site) { return site / "stage.lock"; }

fs::path note_of_moves(const fs::path& site, const ArrayConfig& config) {
  return stage_notes_in(site) / fmt::format("moved-{}", config.earlier_stages.size());
}

std::string commented_config(const NewSite& new_site) {
  std::map<std::string, std::vector<std::string>> unwritten{{"[[host]]", new_site.hosts},
                                                            {"[[plant]]", new_site.plants},
                                                            {"[[gateway]]", new_site.gateways}};
  std::vector<std::string> spares = new_site.spares;
  const TurbineId group_size =
      new_site.turbines_per_controller.value_or(default_group_size(new_site.turbines_per_station));
  std::string text;
  for (std::string paragraph : paragraphs_of(example)) {
    set(paragraph, "turbines", std::to_string(new_site.turbines));
    set(paragraph, "turbines_per_station", std::to_string(new_site.turbines_per_station));
    set(paragraph, "turbines_per_controller", std::to_string(group_size));
    set(paragraph, "data", in_quotes(new_site.data));
    set(paragraph, "site_id", std::to_string(new_site.id));
    const std::size_t start = paragraph.find("\n[[");
    text += paragraph.substr(0, start);
    if (start == std::string::npos) continue;

    // The example's first section of each kind is the pattern for all, and its others are dropped.
    const std::string pattern = paragraph.substr(start);
    const std::string header = pattern.substr(1, pattern.find('\n', 1) - 1);
    std::size_t number = 0;
    for (const std::string& machine : std::exchange(unwritten[header], {})) {
      text += section_for(machine, pattern, number++);
      if (new_site.is_real && header == "[[plant]]") text += "real = true\n";
    }
    if (header != "[[host]]") continue;
    for (const std::string& machine : std::exchange(spares, {})) {
      text += section_for(machine, pattern, number++) + "spare = true\n";
    }
  }
  return text.substr(1);
}

void require_same_links_in_copies(const fs::path& site, const ArrayConfig& config) {
  for (const auto& [text, count] : copies_at(site, machine_addresses(config))) {
    if (has_same_links(text, config)) continue;
    throw InputError(fmt::format(
        "{0} has a stage or an edit that the machines' folders lack, so new keyrings would not fit "
        "them; finish a stage by running `tidal grow` with no size, and the same --reload, or "
        "hand out an edit with `tidal init {1}`",
        (site / site_config_name).string(), site.string()));
  }
}

WrittenSite init_site(const fs::path& site, const std::optional<NewSite>& new_site, bool regroups) {
  const fs::path file = site / site_config_name;
  if (std::error_code absent; fs::exists(file, absent) == new_site.has_value()) {
    const std::string trouble =
        new_site ? fmt::format("exists; edit it, and run `tidal init {}`", site.string())
                 : "does not exist; to begin a site, give --turbines and its machines";
    throw InputError(fmt::format("{} {}", file.string(), trouble));
  }
  const std::string typed = new_site ? commented_config(*new_site) : read_text_file(file);
  const std::string text = with_group_size_stated(site, typed);
  const SiteConfig config = parse_config(text, file);
  const Schedule schedule = plan(config.array);

  const os::Descriptor lock = os::lock_folder(site);
  if (new_site) {
    fs::permissions(site, fs::perms::owner_all);
    write_private_file(file, text);
  }
  WrittenSite written{machine_addresses(schedule.config)};
  const std::optional<ArrayConfig> deployed = deployed_config(site, written.machines);
  if (deployed) {
    require_same_disks(site, *deployed, schedule.config, regroups);
    require_moved_replicas(site, *deployed, schedule.config);
    require_operators_on_added_network(site, *deployed, schedule.config);
    require_same_numbers("host", deployed->hosts, schedule.config.hosts);
    require_same_numbers("plant", deployed->plants, schedule.config.plants);
  }
  require_sound_maps(site, schedule, config.is_real, Share::entire(schedule.config),
                     MissingMaps::allowed);
  if (text != typed) write_private_file(file, text);
  write_keyrings(site, schedule, site_keys_of(site));
  written.schedule_changed = deployed && takes_a_stop(*deployed, schedule.config);
  if (deployed) {
    const TurbineTypes& types = schedule.config.types;
    written.retyped = retyped(deployed->types, types, deployed->turbines_in_service());
    written.is_uprated = std::ranges::any_of(written.retyped, [&](TurbineId turbine) {
      const Ratings& before = deployed->types.of(turbine).ratings;
      const Ratings& after = types.of(turbine).ratings;
      return after.power_w > before.power_w || after.speed_urad_s > before.speed_urad_s;
    });
  }
  if (deployed) written.former_gateways = former_gateways(*deployed, schedule.config);
  for (const std::string& address : written.machines) {
    write_private_file(machine_folder(site, address) / site_config_name, text);
  }
  write_gateway_files(site, schedule.config);
  written.missing_maps = write_maps(site, schedule, config.is_real);
  write_private_file(site / "inventory.yml", inventory_of(schedule, config.is_real));
  return written;
}

}  // namespace tidal
