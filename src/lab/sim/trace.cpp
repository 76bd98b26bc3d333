#include "lab/sim/trace.hpp"

#include <fmt/format.h>

#include <boost/core/demangle.hpp>

#include "record/names.hpp"

namespace tidal::lab::sim {
namespace {

// The text is derived from the declarations, like the codec's bytes, so it cannot go out of date. A
// struct is printed as its name and its fields, except for the few that have a short form here.
std::string tail_of(auto id) { return fmt::format("{:04x}", static_cast<std::uint16_t>(id)); }

std::string text(Cycle cycle) { return fmt::format("c{}", cycle.value); }
std::string text(Epoch epoch) { return fmt::format("e{}", epoch.value); }
std::string text(Place place) { return fmt::format("p{}", place.value); }
std::string text(const LogRun& run) {
  return fmt::format("run{}-{}", run.number, tail_of(run.turbine));
}
std::string text(Revision revision) { return fmt::format("v{}", revision.value); }
std::string text(Hash hash) { return "#" + tail_of(hash); }
std::string text(Incarnation incarnation) { return "incarnation-" + tail_of(incarnation); }
std::string text(RequestId request) { return "request-" + tail_of(request); }
std::string text(Duration span) { return fmt::format("{:.0f}us", in_us(span)); }
std::string text(bool flag) { return flag ? "yes" : "no"; }
std::string text(const Sensors& sensors) { return fmt::format("{}W", sensors.power_w); }
std::string text(const LawState& /*law*/) { return "law"; }
std::string text(const Actuation& actuation) { return fmt::format("{}mdeg", actuation.pitch_mdeg); }
std::string text(const StandardOutputs& outputs) {
  return fmt::format("{}mdeg", outputs.pitch_mdeg);
}
std::string text(const SetpointState& setpoint_state) {
  return text(setpoint_state.version.generation) + "/" + text(setpoint_state.version.revision);
}

template <typename T>
std::string name_of_type() {
  const std::string name = boost::core::demangle(typeid(T).name());
  return name.substr(name.rfind(':') + 1);
}

template <typename T>
std::string text(const T& value) {
  using namespace codec_detail;
  std::vector<std::string> parts;
  const auto add = [&parts](const auto& part) { parts.push_back(text(part)); };
  if constexpr (requires { name_of(value); }) {
    return std::string{name_of(value)};
  } else if constexpr (std::is_enum_v<T>) {
    return fmt::format("{}={}", name_of_type<T>(), static_cast<int>(value));
  } else if constexpr (std::is_arithmetic_v<T>) {
    return fmt::to_string(+value);
  } else if constexpr (is_a<T, std::chrono::time_point>) {
    return fmt::format("{:.6f}s", in_s(value.time_since_epoch()));
  } else if constexpr (Opaque<T>) {
    return fmt::format("{}B", value.bytes().size());
  } else if constexpr (is_since<T>) {
    return text(value.value);
  } else if constexpr (is_a<T, std::optional>) {
    return value ? text(*value) : "-";
  } else if constexpr (is_a<T, std::variant>) {
    return std::visit([](const auto& chosen) { return text(chosen); }, value);
  } else if constexpr (Counted<T> || Array<T>) {
    std::for_each(value.begin(), value.end(), add);
    return fmt::format("[{}]", fmt::join(parts, " "));
  } else {
    for_each_field(value, add);
    return fmt::format("{}({})", name_of_type<T>(), fmt::join(parts, " "));
  }
}

std::string fate_of(const Header& header, NetworkIndex network, const CopyDelays& arrivals) {
  std::string line = fmt::format("[{} {}]", text(header.stamp.time), text(header.stamp.state));
  if (network == 1) line += " on network 1";
  if (arrivals.empty()) line += " LOST";
  for (const Duration delay : arrivals) {
    if (delay > 0ns) line += fmt::format(" +{:.0f}us", in_us(delay));
  }
  return line;
}

}  // namespace

// A frame without a row of the traced unit still carries its node's time.
void Tracer::datagram(TrueTime sent, const Datagram& datagram, NetworkIndex network,
                      const CopyDelays& arrivals) {
  const std::optional<PlainFrame> frame = eavesdropper_.read(datagram.bytes);
  if (!frame || sent < trace_.from || sent > trace_.until) return;
  const Header& header = frame->header;
  if (!is_own(header.from) && !is_own(header.to)) return;
  std::vector<std::string> rows;
  for (const PlainRow& row : frame->rows) {
    if (row.unit == trace_.unit) rows.push_back(text(row.message));
  }
  if (rows.empty()) rows.emplace_back(header.is_challenge ? "challenge" : "time");
  for (const std::string& row : rows) {
    print(sent, part_of({header.from, header.host}),
          fmt::format("> {:<4} {}  {}", describe(part_of({header.to, datagram.host})), row,
                      fate_of(header, network, arrivals)));
  }
}

void Tracer::record(TrueTime now, const Entry& entry) const {
  if (entry.node.is_in_unit() && entry.node.unit == trace_.unit) {
    print(now, {entry.node, entry.host}, "record " + text(entry.record));
  }
}

void Tracer::fault(TrueTime now, Instance node, std::string_view what) const {
  if (is_own(node.node) || !node.node.is_in_unit()) {
    print(now, part_of(node), fmt::format("***    {}", what));
  }
}

Instance Tracer::part_of(Instance node) const {
  return is_own(node.node) ? Instance{{trace_.unit, node.node.index}, node.host} : node;
}

void Tracer::print(TrueTime time, Instance instance, std::string_view line) const {
  if (time < trace_.from || time > trace_.until) return;
  *trace_.out << fmt::format("{:10.6f} {:<7} {}\n", in_s(time.time_since_epoch()),
                             describe(instance), line);
}

std::string describe(Instance instance) {
  const auto [node, host] = instance;
  if (node.is_replica()) {
    return fmt::format("r{}.{}{}", node.unit, node.index,
                       host == no_host ? "" : fmt::format("@{}", host));
  }
  return fmt::format("{}{}", node.is_turbine() ? 't' : node.is_gateway() ? 'g' : 'm', node.unit);
}

}  // namespace tidal::lab::sim
