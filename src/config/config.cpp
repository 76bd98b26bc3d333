#include "config/config.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <toml++/toml.h>

#include <boost/algorithm/string/trim.hpp>
#include <cmath>
#include <map>
#include <regex>
#include <sstream>

#include "config/toml_table.hpp"
#include "config/type_sections.hpp"
#include "core/base/errors.hpp"
#include "core/schedule/array_config.hpp"
#include "core/schedule/stage.hpp"

namespace tidal {
namespace {

using std::chrono::microseconds;

constexpr std::string_view in_progress_line =
    "in_progress = true  # until its replicas have moved\n";

std::int64_t count_us(Duration span) { return duration_cast<microseconds>(span).count(); }

Timing read_timing(TomlTable table) {
  const auto span = [&](std::string_view key, Duration fallback) {
    return microseconds{table.integer(key, 1, count_us(10s), count_us(fallback))};
  };
  const Timing defaults;
  // The verifier checks the range of the last two keys, and explains it.
  const auto any = [&](std::string_view key, std::int64_t fallback) {
    return static_cast<int>(table.integer(key, INT32_MIN, INT32_MAX, fallback));
  };
  const Duration cycle = span("cycle_us", defaults.cycle);
  const Duration slot = span("slot_us", default_slot(cycle));
  const Duration network_delay = span("network_delay_us", defaults.network_delay);
  const Timing timing{.cycle = cycle,
                      .slot = slot,
                      .clock_bound = span("clock_bound_us", widest_clock_bound(slot)),
                      .network_delay = network_delay,
                      .turbine_delay = span("turbine_delay_us", network_delay),
                      .drift_ppm = table.number("drift_ppm", 0, 10'000, defaults.drift_ppm),
                      .horizon_cycles = any("horizon_cycles", defaults.horizon_cycles),
                      .ride_through = 1ms * any("ride_through_ms", defaults.ride_through / 1ms)};
  table.refuse_other_keys();
  return timing;
}

RestartRules read_restart(TomlTable table) {
  const auto wait = [&](std::string_view key, Duration least, Duration fallback) {
    const double most_s = in_s(RestartRules::longest_wait);
    return 1ms * std::llround(1'000 * table.number(key, in_s(least), most_s, in_s(fallback)));
  };
  RestartRules policy;
  policy.after = wait("after_s", RestartRules::shortest_wait, policy.after);
  policy.stagger = wait("stagger_s", 0s, policy.after);
  policy.per_day =
      static_cast<int>(table.integer("per_day", 1, RestartRules::most_per_day, policy.per_day));
  table.refuse_other_keys();
  return policy;
}

std::string read_address(TomlTable& table, std::string_view key,
                         std::optional<std::string_view> fallback = {}) {
  std::string address = boost::trim_copy(table.text(key, fallback));
  const std::optional<std::uint32_t> ip = parse_ip(address);
  if (!ip) table.refuse(key, "must be an IPv4 address, like \"10.0.0.7\"");
  if (*ip >> 28U == 0xEU || *ip == UINT32_MAX) {
    table.refuse(key, "is a multicast or broadcast address: give the machine's own");
  }
  return address;
}

std::uint16_t read_port(TomlTable& table, std::string_view key) {
  return static_cast<std::uint16_t>(table.integer(key, 1, UINT16_MAX));
}

PortRange read_ports(TomlTable& table, std::string_view port_key) {
  return {read_address(table, "address"), read_port(table, port_key),
          table.has("second_address") ? read_address(table, "second_address") : ""};
}

HostConfig read_host(TomlTable& table) {
  return {read_ports(table, "first_port"), table.text("zone", ""),
          table.boolean("spare", false) ? HostRole::spare : HostRole::active};
}

PlantConfig read_plant(TomlTable& table) {
  table.has("real");  // see read_which_are_real
  return {read_ports(table, "first_port")};
}

// A stage's plant is by default like the one before it, so that a real site grows by real turbines.
std::vector<bool> read_which_are_real(TomlTable& root) {
  std::vector<bool> is_real;
  for (TomlTable& plant : root.tables("plant")) is_real.push_back(plant.boolean("real", false));
  for (TomlTable& stage : root.tables("stage")) {
    for (TomlTable& plant : stage.tables("plant")) {
      const bool before = is_real.back();
      is_real.push_back(plant.boolean("real", before));
    }
  }
  return is_real;
}

ModbusConfig read_modbus(TomlTable& gateway) {
  if (!gateway.has("modbus_port")) {
    for (const char* key : {"modbus_address", "modbus_writes_as"}) {
      if (gateway.has(key)) gateway.refuse(key, "needs a `modbus_port`");
    }
    return {};
  }
  return {read_address(gateway, "modbus_address", ModbusConfig{}.address),
          read_port(gateway, "modbus_port"), gateway.text("modbus_writes_as", "")};
}

std::vector<std::string> read_proxies(TomlTable& gateway) {
  std::vector<std::string> proxies = gateway.texts("trusted_proxies");
  for (std::string& address : proxies) {
    boost::trim(address);
    if (parse_ip(address).value_or(0) != 0) continue;
    gateway.refuse("trusted_proxies", "must list the proxies' IPv4 addresses, like [\"10.0.0.7\"]");
  }
  return proxies;
}

GatewayConfig read_gateway(TomlTable& table) {
  return {read_ports(table, "port"),
          read_address(table, "http_address", "127.0.0.1"),
          read_port(table, "http_port"),
          boost::trim_copy(table.text("http_name", "")),
          read_modbus(table),
          read_proxies(table)};
}

template <typename MachineConfig>
std::vector<MachineConfig> read_machines(TomlTable& root, std::string_view key, std::size_t least,
                                         std::size_t most, MachineConfig (*read)(TomlTable&)) {
  std::vector<MachineConfig> machines;
  for (TomlTable& table : root.tables(key)) {
    machines.push_back(read(table));
    table.refuse_other_keys();
  }
  if (machines.size() < least || machines.size() > most) {
    root.refuse(key, fmt::format("is given {} times: give from {} to {} [[{}]] sections",
                                 machines.size(), least, most, key));
  }
  return machines;
}

ArrayConfig read_stage(TomlTable& table, ArrayConfig array) {
  const auto total = table.integer("turbines", array.turbines, limits::turbines, array.turbines);
  const Stage stage{
      .new_turbines = static_cast<TurbineId>(total - array.turbines),
      .new_hosts = read_machines(table, "host", 0, limits::hosts, read_host),
      .new_plants = read_machines(table, "plant", 0, limits::turbines, read_plant),
      .retired_turbines = table.indexes("retire_turbines"),
      .retired_hosts = table.indexes("retire_hosts"),
      .worst_pair = static_cast<int>(table.integer("worst_pair", 1, limits::turbines, 0))};
  const bool in_progress = table.boolean("in_progress", false);
  table.refuse_other_keys();
  try {
    array = with_stage(std::move(array), stage);
  } catch (const InputError& error) {
    table.refuse("", fmt::format("is wrong: {}", error.what()));
  }
  array.stage_in_progress = in_progress;
  return array;
}

ArrayConfig read_stages(TomlTable& root, ArrayConfig array) {
  constexpr std::size_t most_stages = 1'000;
  std::vector<TomlTable> stages = root.tables("stage");
  if (stages.size() > most_stages) root.refuse("stage", "is given over a thousand times");
  for (TomlTable& table : stages) {
    if (array.stage_in_progress)
      root.refuse("stage", "may be `in_progress` only if it is the last");
    array = read_stage(table, std::move(array));
  }
  return array;
}

// The planner would take "North" and "north" for two zones, and put two replicas of a unit in one.
// They cannot be merged silently either, as that would move the replicas of a site in service.
void require_one_spelling_of_each_zone(const TomlTable& root, const ArrayConfig& array) {
  std::map<std::string, std::string> spellings;
  for (std::size_t host = 0; host < array.hosts.size(); ++host) {
    const std::string& zone = array.hosts[host].zone;
    const std::string& first = spellings.try_emplace(folded_word(zone), zone).first->second;
    if (zone == first) continue;
    root.refuse("host",
                fmt::format("{} has the zone \"{}\" and an earlier one \"{}\", which differ "
                            "only in letter case or spaces: write them alike",
                            host, zone, first));
  }
}

SiteFiles read_files(TomlTable table, const std::filesystem::path& folder) {
  const auto path = [&](std::string_view key, const std::filesystem::path& fallback) {
    return folder / table.text(key, fallback.native());
  };
  const SiteFiles defaults;
  SiteFiles files{
      .keyring = path("keyring", defaults.keyring),
      .gateway_token = path("gateway_token", defaults.gateway_token),
      .certificate = path("certificate", defaults.certificate),
      .data = path("data", defaults.data),
      .records_cap_mib = table.number("records_cap_mib", smallest_records_cap_mib,
                                      largest_records_cap_mib, defaults.records_cap_mib),
      .site_id = static_cast<std::uint32_t>(table.integer("site_id", 0, UINT32_MAX, 0))};
  table.refuse_other_keys();
  return files;
}

// A figure that follows from another is left out, so that it still follows when that one is edited.
toml::table as_table(const Timing& timing) {
  toml::table table{{"cycle_us", count_us(timing.cycle)},
                    {"network_delay_us", count_us(timing.network_delay)},
                    {"drift_ppm", timing.drift_ppm},
                    {"horizon_cycles", timing.horizon_cycles},
                    {"ride_through_ms", timing.ride_through / 1ms}};
  const auto add = [&](std::string_view key, Duration value, Duration implied) {
    if (value != implied) table.insert(key, count_us(value));
  };
  add("slot_us", timing.slot, default_slot(timing.cycle));
  add("clock_bound_us", timing.clock_bound, widest_clock_bound(timing.slot));
  add("turbine_delay_us", timing.turbine_delay, timing.network_delay);
  return table;
}

toml::table as_table(const RestartRules& policy) {
  toml::table table{{"after_s", in_s(policy.after)}, {"per_day", policy.per_day}};
  if (policy.stagger != policy.after) table.insert("stagger_s", in_s(policy.stagger));
  return table;
}

toml::table as_table(const SiteFiles& files) {
  toml::table table{{"keyring", files.keyring.string()},
                    {"gateway_token", files.gateway_token.string()},
                    {"certificate", files.certificate.string()},
                    {"data", files.data.string()},
                    {"records_cap_mib", files.records_cap_mib}};
  if (files.site_id != 0) table.insert("site_id", files.site_id);
  return table;
}

toml::table as_table(const SiteNames& names) {
  toml::table table;
  const auto insert = [&](std::string_view key, const std::vector<std::string>& given) {
    toml::array list;
    for (const std::string& name : given) list.push_back(name);
    if (!list.empty()) table.insert(key, std::move(list));
  };
  insert("turbines", names.turbines);
  insert("hosts", names.hosts);
  return table;
}

toml::table as_table(const PortRange& ports, std::string_view port_key = "first_port") {
  toml::table table{{"address", ports.address}, {port_key, ports.first_port}};
  if (!ports.second_address.empty()) table.insert("second_address", ports.second_address);
  return table;
}

toml::table as_table(const PlantConfig& plant) { return as_table(plant.ports); }

toml::table as_table(const HostConfig& host) {
  toml::table table = as_table(host.ports);
  if (!host.zone.empty()) table.insert("zone", host.zone);
  if (host.role == HostRole::spare) table.insert("spare", true);
  return table;
}

toml::table as_table(const GatewayConfig& gateway) {
  toml::table table = as_table(gateway.ports, "port");
  table.insert("http_address", gateway.http_address);
  table.insert("http_port", gateway.http_port);
  if (!gateway.http_name.empty()) table.insert("http_name", gateway.http_name);
  if (!gateway.trusted_proxies.empty()) {
    toml::array proxies;
    for (const std::string& address : gateway.trusted_proxies) proxies.push_back(address);
    table.insert("trusted_proxies", std::move(proxies));
  }
  if (const ModbusConfig& modbus = gateway.modbus; modbus.port != 0) {
    table.insert("modbus_address", modbus.address);
    table.insert("modbus_port", modbus.port);
    if (!modbus.writes_as.empty()) table.insert("modbus_writes_as", modbus.writes_as);
  }
  return table;
}

void insert_machines(toml::table& root, std::string_view key, const auto& machines) {
  toml::array list;
  for (const auto& machine : machines) list.push_back(as_table(machine));
  if (!list.empty()) root.insert(key, std::move(list));
}

std::string text_of(const toml::table& table) {
  std::ostringstream text;
  text << table << '\n';
  return text.str();
}

}  // namespace

std::filesystem::path config_file_in(const std::filesystem::path& folder) {
  for (const char* name : {up_config_name, site_config_name}) {
    if (std::error_code absent; exists(folder / name, absent)) return folder / name;
  }
  throw InputError(
      fmt::format("{} has no config; give --dir the folder that has the array's {} or {}",
                  folder.string(), up_config_name, site_config_name));
}

SiteConfig read_config(const std::filesystem::path& file) {
  return parse_config(read_text_file(file), file);
}

SiteConfig parse_config(std::string_view text, const std::filesystem::path& file) {
  TomlTable root = TomlTable::parse(text, file.native());
  SiteConfig config;
  ArrayConfig& array = config.array;
  array.turbines = static_cast<TurbineId>(root.integer("turbines", 1, limits::turbines));
  array.spare_after =
      1ms * std::llround(1'000 * root.number("spare_after_s", least_spare_after_s,
                                             most_spare_after_s, in_s(array.spare_after)));
  array.turbines_per_station =
      static_cast<TurbineId>(root.integer("turbines_per_station", 1, limits::turbines, 1));
  array.turbines_per_controller = static_cast<TurbineId>(
      root.integer("turbines_per_controller", 1, limits::units_per_group, 1));
  if (array.turbines_per_controller > array.turbines_per_station) {
    root.refuse("turbines_per_controller",
                fmt::format("is more than turbines_per_station, which is {}, but a controller's "
                            "turbines must share one station: lower it, or raise that",
                            array.turbines_per_station));
  }
  if (root.has("link_mbit_s")) array.link_mbit_s = root.number("link_mbit_s", 0.1, 1e6);
  array.timing = read_timing(root.table("timing"));
  if (root.has("restart")) array.timing.restart = read_restart(root.table("restart"));
  array.hosts = read_machines(root, "host", replicas_per_unit, limits::hosts, read_host);
  array.plants = read_machines(root, "plant", 1, array.turbines, read_plant);
  array.gateways = read_machines(root, "gateway", 0, limits::gateways, read_gateway);
  array = read_stages(root, std::move(array));
  array.types = read_types(root, array.turbines_in_service());
  require_one_spelling_of_each_zone(root, array);
  config.names = read_names(root.table("names"), array.turbines, array.hosts.size());
  config.is_real = read_which_are_real(root);
  config.files = read_files(root.table("files"), file.parent_path());
  root.refuse_other_keys();
  return config;
}

std::string to_toml(const SiteConfig& config) {
  if (!config.array.earlier_stages.empty()) {
    return to_toml({before_last_stage(config.array), config.files, config.names}) +
           last_stage_toml(config.array);
  }
  toml::table root{{"turbines", config.array.turbines},
                   {"turbines_per_controller", config.array.turbines_per_controller},
                   {"spare_after_s", in_s(config.array.spare_after)},
                   {"timing", as_table(config.array.timing)},
                   {"files", as_table(config.files)}};
  if (config.array.turbines_per_station > 1) {
    root.insert("turbines_per_station", config.array.turbines_per_station);
  }
  if (const auto& policy = config.array.timing.restart) root.insert("restart", as_table(*policy));
  if (config.array.link_mbit_s) root.insert("link_mbit_s", *config.array.link_mbit_s);
  if (config.names != SiteNames{}) root.insert("names", as_table(config.names));
  insert_machines(root, "host", config.array.hosts);
  insert_machines(root, "plant", config.array.plants);
  insert_machines(root, "gateway", config.array.gateways);
  return text_of(root) + to_toml(config.array.types);
}

bool states_group_size(std::string_view text) {
  return TomlTable::parse(text, "config").has("turbines_per_controller");
}

std::string with_group_size(std::string_view text, TurbineId size) {
  return fmt::format("turbines_per_controller = {}  # the size of a group\n{}", size, text);
}

std::string last_stage_toml(const ArrayConfig& config) {
  const Stage stage = last_stage(config);
  std::string text =
      fmt::format("\n[[stage]]\n{}", config.stage_in_progress ? in_progress_line : "");
  const auto add_list = [&](std::string_view key, const std::vector<std::uint16_t>& indexes) {
    if (!indexes.empty()) text += fmt::format("{} = {}\n", key, indexes);
  };
  if (stage.new_turbines > 0) text += fmt::format("turbines = {}\n", config.turbines);
  add_list("retire_turbines", stage.retired_turbines);
  add_list("retire_hosts", stage.retired_hosts);
  if (stage.worst_pair > 0) text += fmt::format("worst_pair = {}\n", stage.worst_pair);
  for (const HostConfig& host : stage.new_hosts) {
    text += "\n[[stage.host]]\n" + text_of(as_table(host));
  }
  for (const PlantConfig& plant : stage.new_plants) {
    text += "\n[[stage.plant]]\n" + text_of(as_table(plant));
  }
  return text;
}

std::string with_stage_finished(const std::string& text) {
  return std::regex_replace(text, std::regex{R"(\n[ \t]*in_progress[ \t]*=[^\n]*)"}, "");
}

}  // namespace tidal
