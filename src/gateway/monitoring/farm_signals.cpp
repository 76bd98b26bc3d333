#include "gateway/monitoring/farm_signals.hpp"

#include <fmt/compile.h>

#include <boost/algorithm/string/replace.hpp>
#include <nlohmann/json.hpp>

#include "gateway/monitoring/metrics.hpp"

namespace tidal::gateway {
namespace {

using Json = nlohmann::ordered_json;

void append_turbine(const FarmSignals::OfTurbine& turbine, std::size_t type, std::string& text) {
  const auto out = std::back_inserter(text);
  fmt::format_to(out, R"({{"turbine":{},"type":{})", turbine.turbine, type);
  if (!turbine.readings.empty()) {
    text += R"(,"values":[)";
    std::string not_good;
    for (std::size_t index = 0; const auto& [value, quality] : turbine.readings) {
      if (value) fmt::format_to(out, FMT_COMPILE("{}"), *value);
      text += value ? "," : "null,";
      if (quality != MeasurementQuality::good)
        not_good +=
            fmt::format(R"({}"{}":"{}")", not_good.empty() ? "" : ",", index, name_of(quality));
      ++index;
    }
    text.back() = ']';
    fmt::format_to(out, R"(,"not_good":{{{}}})", not_good);
  }
  text += '}';
}

}  // namespace

std::vector<SignalScale> declared_signals(const SignalCatalog& catalog) {
  std::vector<SignalScale> all = catalog.inputs;
  all.insert(all.end(), catalog.outputs.begin(), catalog.outputs.end());
  return all;
}

std::string signals_json(const FarmSignals& signals, UtcTime utc) {
  Json types = Json::array();
  for (const TurbineType& type : signals.types->all) {
    Json& list = types.emplace_back(Json::array());
    for (const SignalScale& each : declared_signals(type.signals))
      list.push_back(
          {{"name", each.name}, {"unit", each.unit}, {"min", each.min}, {"max", each.max}});
  }
  std::string text =
      fmt::format(R"({{"utc_ms":{},"types":{},"turbines":[)", milliseconds_of(utc), types.dump());
  for (const FarmSignals::OfTurbine& each : signals.turbines) {
    if (text.back() == '}') text += ',';
    append_turbine(each, signals.types->index_of(each.turbine), text);
  }
  return text + "]}";
}

void add_signal_metrics(Exposition& out, const FarmSignals& signals) {
  // A unit has no quotation mark or line break.
  std::vector<std::vector<std::string>> labels;
  for (const TurbineType& type : signals.types->all) {
    labels.emplace_back();
    for (const SignalScale& each : declared_signals(type.signals))
      labels.back().push_back(fmt::format(R"(signal="{}",unit="{}")", each.name,
                                          boost::replace_all_copy(each.unit, "\\", "\\\\")));
  }
  const auto for_each_reading = [&](const auto& write) {
    for (const auto& [turbine, readings] : signals.turbines) {
      const std::vector<std::string>& own = labels[signals.types->index_of(turbine)];
      for (std::size_t index = 0; index < readings.size(); ++index)
        write(turbine, own[index], readings[index]);
    }
  };
  out.metric("turbine_signal", "A declared input or output, while it is good.");
  for_each_reading(
      [&](TurbineId turbine, const std::string& label, const DeclaredReading& reading) {
        if (const std::optional<double> value = reading.good_value())
          out.line(fmt::format(FMT_COMPILE("{{turbine=\"{}\",{}}}"), turbine, label), *value);
      });
  out.metric("turbine_signal_not_good", "Present while it is not, with its quality.");
  for_each_reading(
      [&](TurbineId turbine, const std::string& label, const DeclaredReading& reading) {
        if (reading.quality == MeasurementQuality::good) return;
        out.line(fmt::format(R"({{turbine="{}",{},quality="{}"}})", turbine, label,
                             name_of(reading.quality)),
                 1);
      });
}

}  // namespace tidal::gateway
