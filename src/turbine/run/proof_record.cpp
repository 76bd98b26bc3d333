#include "turbine/run/proof_record.hpp"

#include <fmt/format.h>

#include <fstream>
#include <sstream>

#include "config/config.hpp"
#include "core/base/errors.hpp"
#include "core/base/hash.hpp"
#include "turbine/run/stuck_file.hpp"

namespace tidal {
namespace {

// Records in service hold hashes of these texts, so a change to them makes every turbine untested.
std::string text_of(const ModbusPoint& point) {
  const int order = point.width() == 2 ? static_cast<int>(point.word_order) : 0;
  return fmt::format("{} {} {} {} {} {} {}\n", static_cast<int>(point.table), point.address,
                     static_cast<int>(point.type), order, point.bit.value_or(-1), point.scale,
                     point.offset);
}

std::string text_of(const ModbusDevice& device) {
  const ModbusServerAddress& server = device.server;
  std::string text = fmt::format("{} {} {}\n", server.host, server.port, server.unit_id);
  for (const ModbusPoint& point : device.channels) text += text_of(point);
  for (const ModbusPoint& point : device.outputs) text += text_of(point);
  return text + text_of(device.heartbeat);
}

std::string text_of(const DriverLibrary& library) {
  std::ostringstream text;
  text << library.settings << '\n' << std::ifstream{library.path}.rdbuf();
  return text.str();
}

// Turbines may have the same map, if each one's device is at the same private address.
std::string wiring_of(TurbineId turbine, const TurbineMap& map) {
  std::string text = fmt::format("{}\n", turbine);
  text += std::visit([](const auto& device) { return text_of(device); }, map.device);
  const SignalSet& signals = map.declared.signals;
  for (std::size_t channel = 0; channel < signals.channels(); ++channel) {
    const InputSignal* input = signals.input_at(channel);
    text += (input != nullptr ? heading_of(*input) : signals.channel_name(channel)) + '\n';
  }
  for (const OutputSignal& output : signals.outputs) text += heading_of(output) + '\n';
  return fmt::format("{:016x}", static_cast<std::uint64_t>(hash_bytes(as_bytes(std::span{text}))));
}

struct RecordLine {
  std::string result;
  std::string wiring;
  TestNumber test;
};

// The unit keeps the highest number for good, so a damaged one must leave room for later tests.
RecordLine line_in(const std::filesystem::path& file) try {
  constexpr std::uint64_t highest_number = std::uint64_t{1} << 48U;
  std::istringstream words{read_text_file(file)};
  RecordLine line;
  words >> line.result >> line.wiring >> line.test.value;
  return line.test.value > highest_number ? RecordLine{} : line;
} catch (const InputError&) {
  return {};
}

}  // namespace

ProofRecord::ProofRecord(const std::filesystem::path& data_folder, TurbineId turbine,
                         const TurbineMap& map)
    : file_(data_folder / fmt::format("tested-{}", turbine)), wiring_(wiring_of(turbine, map)) {}

bool ProofRecord::is_passed() const {
  const RecordLine line = line_in(file_);
  return line.result == "passed" && line.wiring == wiring_;
}

TestNumber ProofRecord::last_test() const { return line_in(file_).test; }

bool ProofRecord::write(std::string_view result, TestNumber test) const {
  return replace_durably(file_, fmt::format("{} {} {}\n", result, wiring_, test.value));
}

}  // namespace tidal
