#include "turbine/setup/modbus_map.hpp"

#include <fmt/format.h>

#include <cmath>
#include <numbers>

namespace tidal {
namespace {

enum class PointUse : std::uint8_t { input, fault, output };

// A site may have declared its second speed or its switch as a signal of its own, to see it in the
// status. So the owner's channels may share an address with those two, which protect the rotor.
enum class PointRole : std::uint8_t { standard, owners, protective };

PointRole role_of(std::size_t channel, const SignalSet& signals) {
  if (signals.is_declared(channel)) return PointRole::owners;
  return channel < standard_input::count ? PointRole::standard : PointRole::protective;
}

WordOrder read_word_order(TomlTable& section, WordOrder fallback) {
  return static_cast<WordOrder>(section.choice("word_order", {"high_first", "low_first"},
                                               static_cast<std::size_t>(fallback)));
}

ModbusServerAddress read_server(TomlTable& section) {
  ModbusServerAddress server{folded_word(section.text("host"))};
  if (!is_ip_address(server.host)) {
    section.refuse("host", "must be an IP address like \"192.0.2.10\", with no port or padding");
  }
  server.port = static_cast<int>(section.integer("port", 1, 65'535, server.port));
  server.unit_id = static_cast<int>(section.integer("unit_id", 0, 255, server.unit_id));
  if (server.unit_id > 247 && server.unit_id < 255) {
    section.refuse("unit_id", "is reserved by Modbus: give 0 to 247, or 255");
  }
  server.timeout = read_milliseconds(section, "timeout_ms", 1ms, 60s, server.timeout);
  return server;
}

void read_encoding(TomlTable& section, ModbusPoint& point, PointUse use) {
  if (point.type != PointType::boolean) {
    if (point.width() == 2) point.word_order = read_word_order(section, point.word_order);
    point.scale = section.number("scale", -1e12, 1e12, 1);
    point.offset = section.number("offset", -1e12, 1e12, 0);
    if (point.scale == 0) section.refuse("scale", "must not be 0");
    return;
  }
  if (!holds_bits(point.table) && section.has("bit")) {
    if (use == PointUse::output) {
      section.refuse("bit", "cannot be written alone: use a coil, or a whole register");
    }
    point.bit = static_cast<int>(section.integer("bit", 0, 15));
  }
  if (section.boolean("inverted", false)) {
    point.scale = -1;
    point.offset = 1;
  }
}

ModbusPoint read_point(TomlTable& section, PointUse use, WordOrder usual_order) {
  ModbusPoint point{.word_order = usual_order};
  point.table = static_cast<ModbusTable>(
      section.choice("table", {"holding", "input", "coil", "discrete"}, 0));
  if (use == PointUse::output && point.table != ModbusTable::holding &&
      point.table != ModbusTable::coil) {
    section.refuse("table", R"(can only be read: an output needs "holding" or "coil")");
  }
  // A wrong guess of a number's type would go unnoticed until the number was negative or large.
  const bool must_be_boolean = holds_bits(point.table) || use == PointUse::fault;
  constexpr auto boolean = static_cast<std::size_t>(PointType::boolean);
  point.type = static_cast<PointType>(
      section.choice("type", {"int16", "uint16", "int32", "uint32", "float32", "bool"},
                     must_be_boolean ? std::optional{boolean} : std::nullopt));
  if (must_be_boolean && point.type != PointType::boolean) {
    section.refuse("type", "must be \"bool\" for a fault, a coil or a discrete input");
  }
  point.address = static_cast<int>(section.integer("address", 0, 65'536 - point.width()));
  read_encoding(section, point, use);
  return point;
}

void refuse_unless_it_holds(const TomlTable& section, const ModbusPoint& point,
                            const SignalScale& signal, double needed) {
  const auto [least, most] = point.limits();
  const std::int32_t counts = signal.to_counts(needed);
  if (signal.to_counts(least) <= counts && counts <= signal.to_counts(most)) return;
  section.refuse("type", fmt::format("holds only {:g} to {:g} at this scale, but {} reaches {:g}: "
                                     "change `type`, `scale` or `unit`",
                                     least, most, signal.name, needed));
}

// With its `scale` forgotten, the 90 degrees of a stop would reach most devices as fine pitch. The
// commissioning check cannot see that, since it writes nothing.
void refuse_a_coarse_pitch(const TomlTable& section, const ModbusPoint& point,
                           const OutputSignal& output) {
  const bool is_pitch = output.name == "pitch_demand" || is_blade_demand(output.name);
  const double step_deg =
      std::fabs(point.scale) * (output.unit == "rad" ? 180 / std::numbers::pi : 1);
  if (!is_pitch || point.type == PointType::float32 || step_deg < 1) return;
  section.refuse(
      "type", fmt::format("moves {} in steps of {:g} deg: give the device's `scale`, such as 0.01",
                          output.name, step_deg));
}

// An owner's signal travels as a whole number of counts, whose size follows from its range.
std::optional<std::string> lost_steps(const ModbusPoint& point, const SignalScale& signal) {
  const double step = std::fabs(point.scale);
  if (point.type == PointType::float32 || step * signal.counts_per_unit > 1 - 1e-9) return {};
  return fmt::format(
      "would round {} to steps of {:g}, but the device's are {:g}: {}, here and in the site's "
      "config, whose signals change only while the array is stopped",
      signal.name, signal.from_counts(1), step,
      step < 1e-6 ? "give it a smaller `unit`" : "narrow its range, or map it as two of 16 bits");
}

// A register that wraps around in normal running would look fine on a parked turbine.
double highest_in_service(const InputSignal& own, std::size_t input, const Ratings& rated) {
  const std::array<double, standard_input::count> in_standard_units{
      rated.cut_out_m_s, rated.trip_speed_rad_s(), Ratings::feathered_deg, rated.peak_torque_nm(),
      1.3 * rated.power_w};
  const InputSignal standard = standard_signals(rated).inputs[input];
  return std::min(own.max, own.from_counts(standard.to_counts(in_standard_units.at(input))));
}

// A speed's step is part of the loop's contract, and cannot be finer than its register's.
void check_speed(const TomlTable& section, const ModbusPoint& point, const InputSignal& speed,
                 const Ratings& rated) {
  refuse_unless_it_holds(section, point, speed,
                         highest_in_service(speed, standard_input::rotor_speed, rated));
  const double step = std::fabs(point.scale);
  if (point.type == PointType::float32 || speed.to_counts(speed.step) >= speed.to_counts(step)) {
    return;
  }
  section.refuse("step", fmt::format("of {} is finer than its register's, which is {:g}: correct "
                                     "it, or `scale`",
                                     speed.name, step));
}

ModbusPoint read_scan_counter(TomlTable& section, const ModbusPoint& heartbeat) {
  constexpr std::string_view key = "scan_counter_address";
  const ModbusPoint point{
      static_cast<ModbusTable>(section.choice("scan_counter_table", {"holding", "input"}, 0)),
      static_cast<int>(section.integer(key, 0, 65'535, 0))};
  const bool is_heartbeat = point.table == heartbeat.table && point.address == heartbeat.address;
  if (section.has(key) && !is_heartbeat) return point;
  section.refuse(key, fmt::format("{}: give a register to which the PLC's program adds 1 in every "
                                  "scan, since nothing else shows that it has frozen",
                                  section.has(key) ? "is the heartbeat's" : "is missing"));
}

// Reads the points one by one, and refuses any that shares an address with an earlier one.
class PointReader {
 public:
  PointReader(TomlTable& modbus, const ModbusPoint& heartbeat, const ModbusPoint& scan_counter)
      : modbus_(modbus),
        usual_order_(read_word_order(modbus, WordOrder::high_first)),
        claimed_{{"the heartbeat", heartbeat}, {"the scan counter", scan_counter}} {}

  ModbusPoint read(std::optional<TomlTable>& section, const std::string& name, PointUse use,
                   PointRole role = PointRole::standard) {
    if (!section) {
      modbus_.refuse("", fmt::format(R"(needs the address of {0}: add [[{1}]] with name = "{0}")",
                                     name, use == PointUse::output ? "output" : "input"));
    }
    const ModbusPoint point = read_point(*section, use, usual_order_);
    for (const auto& [owner, other, other_role] : claimed_) {
      const bool may_share = role == PointRole::protective && other_role == PointRole::owners;
      if (may_share || !point.overlaps(other)) continue;
      section->refuse("address",
                      fmt::format("of {} overlaps {}, at {}{}: give each its own", name, owner,
                                  other.address, other.width() == 2 ? " and the next" : ""));
    }
    claimed_.push_back({name, point, role});
    return point;
  }

 private:
  struct ClaimedPoint {
    std::string owner;
    ModbusPoint point;
    PointRole role = PointRole::standard;
  };

  TomlTable modbus_;
  WordOrder usual_order_;
  std::vector<ClaimedPoint> claimed_;
};

}  // namespace

ModbusDevice read_modbus_device(TomlTable& section, SignalDeclarations& declared,
                                RoundedInputs rounded) {
  const SignalSet& signals = declared.signals;
  ModbusDevice device{read_server(section)};
  device.max_gap = static_cast<int>(section.integer("max_gap", 0, 123, 0));
  device.heartbeat.address = static_cast<int>(section.integer("heartbeat_address", 0, 65'535));
  const ModbusPoint scan_counter = read_scan_counter(section, device.heartbeat);
  PointReader reader{section, device.heartbeat, scan_counter};

  for (std::size_t index = 0; index < signals.channels(); ++index) {
    std::optional<TomlTable>& own = declared.channel_sections[index];
    const InputSignal* input = signals.input_at(index);
    const ModbusPoint& point = device.channels.emplace_back(
        reader.read(own, signals.channel_name(index),
                    input != nullptr ? PointUse::input : PointUse::fault, role_of(index, signals)));
    if (input == nullptr) continue;
    if (index == standard_input::rotor_speed || index == signals.second_speed_index()) {
      check_speed(*own, point, *input, declared.ratings);
    } else if (index < standard_input::count) {
      refuse_unless_it_holds(*own, point, *input,
                             highest_in_service(*input, index, declared.ratings));
    } else if (const auto loss = lost_steps(point, *input)) {
      if (rounded == RoundedInputs::refused || input->unit.empty()) own->refuse("max", *loss);
      declared.warnings.push_back(fmt::format("{}: `input.max` {}", own->place("max"), *loss));
    }
  }
  device.channels.push_back(scan_counter);
  for (const OutputSignal& output : signals.outputs) {
    std::optional<TomlTable>& own = declared.output_sections[device.outputs.size()];
    device.outputs.push_back(reader.read(own, output.name, PointUse::output));
    refuse_unless_it_holds(*own, device.outputs.back(), output, output.min);
    refuse_unless_it_holds(*own, device.outputs.back(), output, output.max);
    refuse_a_coarse_pitch(*own, device.outputs.back(), output);
    if (device.outputs.size() > standard_output::count) {
      if (const auto loss = lost_steps(device.outputs.back(), output)) own->refuse("max", *loss);
    }
  }
  return device;
}

}  // namespace tidal
