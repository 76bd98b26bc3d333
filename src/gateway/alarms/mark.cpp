#include "gateway/alarms/mark.hpp"

#include <nlohmann/json.hpp>

namespace tidal::gateway {

nlohmann::json to_json(const Mark& mark) {
  const auto& [kind, subject, stop] = mark.point;
  return {traits_of(kind).name,
          subject,
          stop.value,
          mark.cycle.value,
          mark.verb,
          mark.gateway,
          milliseconds_of(mark.utc),
          mark.until.value,
          mark.by,
          mark.note};
}

std::optional<Mark> mark_from(const nlohmann::json& json) try {
  const auto* traits =
      std::ranges::find(alarm_traits, json.at(0).get<std::string>(), &AlarmTraits::name);
  if (traits == alarm_traits.end() || json.at(4) > Mark::Verb::last) return std::nullopt;
  return Mark{.point = {traits->kind, json.at(1), {json.at(2)}},
              .cycle = {json.at(3)},
              .verb = json.at(4),
              .gateway = json.at(5),
              .utc = UtcTime{1ms * json.at(6).get<std::int64_t>()},
              .until = {json.at(7)},
              .by = json.at(8),
              .note = json.at(9)};
} catch (const nlohmann::json::exception&) {
  return std::nullopt;
}

}  // namespace tidal::gateway
