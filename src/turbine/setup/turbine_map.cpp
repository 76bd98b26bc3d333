#include "turbine/setup/turbine_map.hpp"

#include <fmt/format.h>

#include "config/config.hpp"
#include "config/signal_sections.hpp"
#include "core/base/errors.hpp"
#include "turbine/setup/modbus_map.hpp"

namespace tidal {
namespace {

// A library is told nothing but its settings, so equal settings name the same device. They are
// often a path, which has several spellings.
std::string identity_of(const DriverLibrary& library) {
  return std::filesystem::path{library.path}.lexically_normal().string() + '\n' +
         (std::filesystem::path{library.settings} / "").lexically_normal().string();
}

// Both of the unit ids 0 and 255 address the server itself.
bool is_same_server(const ModbusServerAddress& a, const ModbusServerAddress& b) {
  return is_same_ip_address(a.host, b.host) && a.port == b.port &&
         a.unit_id % 255 == b.unit_id % 255;
}

struct MappedPoint {
  std::string name;
  ModbusPoint point;
  bool may_be_shared = false;
};

// Turbines behind one PLC may share its scan counter, a flow meter, faults and the owner's inputs.
std::vector<MappedPoint> points_of(const ModbusDevice& device, const SignalSet& signals) {
  std::vector<MappedPoint> points{{"the heartbeat", device.heartbeat},
                                  {"the scan counter", device.channels.back(), true}};
  for (std::size_t index = 0; index < signals.outputs.size(); ++index) {
    points.push_back({signals.outputs[index].name, device.outputs[index]});
  }
  for (std::size_t index = 0; index < signals.channels(); ++index) {
    points.push_back({signals.channel_name(index), device.channels[index],
                      index == standard_input::flow || signals.is_declared(index)});
  }
  return points;
}

void require_separate_points(const TurbineMap& map, const TurbineMap& earlier) {
  const auto* own = std::get_if<ModbusDevice>(&map.device);
  const auto* other = std::get_if<ModbusDevice>(&earlier.device);
  if (own == nullptr || other == nullptr || !is_same_server(own->server, other->server)) return;
  const std::vector<MappedPoint> taken = points_of(*other, earlier.declared.signals);
  for (const MappedPoint& mine : points_of(*own, map.declared.signals)) {
    for (const MappedPoint& theirs : taken) {
      if ((mine.may_be_shared && theirs.may_be_shared) || !mine.point.overlaps(theirs.point)) {
        continue;
      }
      map.device_section.refuse(
          "host",
          fmt::format("is the same device as in {}, and {} at address {} overlaps {} there: "
                      "give each turbine its own device, or its own addresses",
                      earlier.device_section.place("host"), mine.name, mine.point.address,
                      theirs.name));
    }
  }
}

}  // namespace

TurbineMap parse_turbine_map(std::string_view text, const std::filesystem::path& file,
                             RoundedInputs rounded) {
  TomlTable root = TomlTable::parse(text, file.string());
  const bool is_modbus = root.has("modbus");
  const bool is_library = root.has("library");
  for (const char* key :
       {"ratings", "input", "output", "fault", "second_speed", "overspeed_switch"}) {
    root.has(key);
  }
  root.refuse_other_keys();
  if (is_modbus && is_library) root.refuse("library", "cannot be used with [modbus]: keep one");
  if (!is_modbus && !is_library) root.refuse("modbus", "is missing: add [modbus] or [library]");

  TomlTable section = root.table(is_modbus ? "modbus" : "library");
  PollTiming timing;
  timing.poll = read_milliseconds(section, "poll_ms", 1ms, 1s, timing.poll);
  TurbineMap map{read_declarations(root, timing.poll), timing, {}, section};
  map.boot = read_milliseconds(section, "boot_ms", 1ms, 10min, map.boot);
  if (is_modbus) {
    map.device = read_modbus_device(section, map.declared, rounded);
  } else {
    map.device = DriverLibrary{absolute(file).parent_path() / section.text("path"),
                               section.text("settings", "")};
  }

  section.refuse_other_keys();
  for (const auto* sections : {&map.declared.channel_sections, &map.declared.output_sections}) {
    for (const std::optional<TomlTable>& signal : *sections) {
      if (signal) signal->refuse_other_keys();
    }
  }
  return map;
}

std::unique_ptr<Driver> make_driver(const TurbineMap& map) {
  if (const auto* modbus = std::get_if<ModbusDevice>(&map.device)) {
    return std::make_unique<ModbusDriver>(*modbus, map.declared.signals);
  }
  try {
    return load_driver(std::get<DriverLibrary>(map.device), map.declared.signals);
  } catch (const InputError& error) {
    map.device_section.refuse("path", error.what());
  }
}

std::unique_ptr<Driver> open_driver(const TurbineMap& map) {
  std::unique_ptr<Driver> driver = make_driver(map);
  if (const DeviceProblem problem = driver->open()) throw std::runtime_error{*problem};
  return driver;
}

void require_fit(const TurbineMap& map, const Ratings& ratings, const SignalCatalog& signals) {
  const std::string place = map.device_section.place();
  const std::string file = place.substr(0, place.rfind(':'));
  if (map.declared.ratings != ratings) {
    throw InputError{file +
                     " has other ratings than the site: copy its type's from the site's config"};
  }
  const SignalCatalog declared = catalog_of(map.declared.signals);
  if (const auto difference = first_difference(declared, signals)) {
    throw InputError{fmt::format(
        "{}: {}; if the map is right, the site's config must declare {}", file, *difference,
        declared.empty() ? "no signals" : "exactly these:\n" + to_toml(declared))};
  }
}

TurbineMap read_fitting_map(const std::filesystem::path& folder, TurbineId turbine,
                            const Ratings& ratings, const SignalCatalog& signals) {
  const std::filesystem::path file = map_file_in(folder, turbine);
  TurbineMap map = parse_turbine_map(read_text_file(file), file);
  require_fit(map, ratings, signals);
  try {
    if (const auto* library = std::get_if<DriverLibrary>(&map.device))
      refuse_outdated_driver(*library);
  } catch (const InputError& error) {
    map.device_section.refuse("path", error.what());
  }
  return map;
}

void require_separate_devices(const TurbineMap& map, const TurbineMap& other) {
  require_separate_points(map, other);
  const auto* own = std::get_if<DriverLibrary>(&map.device);
  const auto* theirs = std::get_if<DriverLibrary>(&other.device);
  if (own == nullptr || theirs == nullptr || identity_of(*own) != identity_of(*theirs)) return;
  map.device_section.refuse("settings",
                            fmt::format("is the same device as in {}: give each turbine its own",
                                        other.device_section.place("settings")));
}

void require_separate_devices(std::span<const TurbineMap> maps) {
  for (std::size_t index = 0; const TurbineMap& map : maps) {
    for (const TurbineMap& earlier : maps.first(index++)) require_separate_devices(map, earlier);
  }
}

}  // namespace tidal
