// The text is made from the declarations, as the codec's bytes are, so it never falls behind them:
// a struct is its name and its fields in order, apart from the few that have a short form here.
#include "lab/sim/describe.hpp"

#include <fmt/format.h>

#include <boost/core/demangle.hpp>

#include "record/names.hpp"

namespace tidal::lab::sim {
namespace {

std::string tail_of(auto id) { return fmt::format("{:04x}", static_cast<std::uint16_t>(id)); }

std::string text(Cycle cycle) { return fmt::format("c{}", cycle.value); }
std::string text(Epoch epoch) { return fmt::format("e{}", epoch.value); }
std::string text(Revision revision) { return fmt::format("v{}", revision.value); }
std::string text(Hash hash) { return "#" + tail_of(hash); }
std::string text(Incarnation life) { return "life-" + tail_of(life); }
std::string text(RequestId request) { return "request-" + tail_of(request); }
std::string text(Duration span) { return fmt::format("{:.0f}us", in_us(span)); }
std::string text(bool flag) { return flag ? "yes" : "no"; }
std::string text(const Sensors& sensors) { return fmt::format("{}W", sensors.power_w); }
std::string text(const LawState& /*law*/) { return "law"; }
std::string text(const Actuation& actuation) { return fmt::format("{}mdeg", actuation.pitch_mdeg); }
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
  } else if constexpr (is_a<T, std::optional>) {
    return value ? text(*value) : "-";
  } else if constexpr (is_a<T, std::variant>) {
    return std::visit([](const auto& chosen) { return text(chosen); }, value);
  } else if constexpr (Counted<T> || Array<T>) {
    std::for_each(value.begin(), value.end(), add);
    return fmt::format("[{}]", fmt::join(parts, " "));
  } else {
    boost::pfr::for_each_field(value, add);
    return fmt::format("{}({})", name_of_type<T>(), fmt::join(parts, " "));
  }
}

}  // namespace

std::string describe(Instance instance) {
  const auto [node, host] = instance;
  if (node.is_replica()) {
    return fmt::format("r{}.{}{}", node.unit, node.index,
                       host == no_host ? "" : fmt::format("@{}", host));
  }
  return fmt::format("{}{}", node.is_turbine() ? 't' : node.is_gateway() ? 'g' : 'm', node.unit);
}

std::string describe(const Stamp& stamp) { return text(stamp.time) + " " + text(stamp.state); }
std::string describe(const Message& message) { return text(message); }
std::string describe(const Record& record) { return text(record); }

}  // namespace tidal::lab::sim
