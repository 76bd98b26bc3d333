#include "core/control/measurements.hpp"

#include "core/base/codec.hpp"

namespace tidal {
namespace {

struct PackedMeasurement {
  std::int32_t counts = 0;
  std::uint16_t status = 0;  // the age's code times `qualities`, plus the quality
};
static_assert(max_encoded_bytes<PackedMeasurement>() == measurement_bytes);

constexpr int qualities = 8;
constexpr int exact_ms = 4096;
constexpr int step_ms = 16;

std::string name_of_channel(std::uint8_t channel, const SignalCatalog& catalog) {
  if (channel == second_speed_channel) return std::string{second_speed_name};
  if (channel == overspeed_switch_channel) return std::string{overspeed_switch_name};
  return catalog.channel_name(channel);
}

std::string pair_of(std::uint8_t channel) {
  if (channel == standard_input::pitch) return "pitch and its demand";
  return channel == standard_input::power ? "power and torque" : "rotor_speed and second_speed";
}

}  // namespace

void PackedMeasurements::push_back(const Measurement& measurement) {
  const int age_ms = measurement.age_ms;
  const int code = age_ms < exact_ms ? age_ms : exact_ms + (age_ms - exact_ms) / step_ms;
  const int status = code * qualities + static_cast<int>(measurement.quality);
  append(
      Encoded{PackedMeasurement{measurement.counts, static_cast<std::uint16_t>(status)}}.bytes());
}

Measurement PackedMeasurements::operator[](std::size_t index) const {
  if (index >= count()) return {};
  PackedMeasurement packed;
  Decoder{bytes().subspan(index * measurement_bytes)}.get(packed);
  const int code = packed.status / qualities;
  const int age_ms = code < exact_ms ? code : exact_ms + (code - exact_ms) * step_ms;
  const auto quality = static_cast<MeasurementQuality>(packed.status % qualities);
  return {packed.counts, static_cast<std::uint16_t>(std::min(age_ms, UINT16_MAX)),
          quality <= MeasurementQuality::last ? quality : MeasurementQuality::invalid};
}

std::string describe(const StopReason& reason, const SignalCatalog& catalog) {
  const std::string name = name_of_channel(reason.channel, catalog);
  switch (reason.rule) {
    case SensorRule::none: break;
    case SensorRule::stale: return name + " is stale";
    case SensorRule::invalid: return name + " is invalid, says the device";
    case SensorRule::out_of_range: return name + " is out of range";
    case SensorRule::jumping: return name + " is jumping";
    case SensorRule::stuck: return name + " is stuck";
    case SensorRule::reported:
      return reason.channel == overspeed_switch_channel ? name + " has tripped"
                                                        : "the turbine reports the fault " + name;
    case SensorRule::unwritable: return "the device does not take its outputs";
    case SensorRule::disagrees: return pair_of(reason.channel) + " disagree";
    case SensorRule::slow: return "the device or its driver is too slow to control the rotor";
    case SensorRule::too_high: return name + " is too high";
    case SensorRule::too_low: return name + " is too low";
    case SensorRule::untested:
      return "it needs a proof test by `tidal-turbine test`, and then a restart";
  }
  return {};
}

}  // namespace tidal
