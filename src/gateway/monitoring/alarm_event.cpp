#include "gateway/monitoring/alarm_event.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

namespace tidal::gateway {
namespace {

using Json = nlohmann::json;

constexpr std::size_t names_position = 13;

// A stored era stands in the high bits of a point's `stop`, which no cycle reaches.
constexpr unsigned era_shift = 48;

// An old raise does not say when it was written, but most were written in their own cycle.
void decode_stored_form(AlarmEvent& event) {
  event.stored_era = event.point.stop.value >> era_shift;
  event.point.stop.value %= std::uint64_t{1} << era_shift;
  if (event.action == AlarmEvent::Action::raise) event.from = event.cycle;
}

}  // namespace

Duration written_after(const AlarmEvent& event, const AlarmEvent& earlier) {
  constexpr std::int64_t century_us = 24h * 36'525 / 1us;  // more would overflow a Duration
  return 1us * std::clamp(event.stamp.tick - earlier.stamp.tick, -century_us, century_us);
}

bool are_of_one_count(const AlarmEvent& one, const AlarmEvent& other) {
  constexpr Duration tolerated_skew = 3s;
  const Duration cycle_length = std::max(one.cycle_length, other.cycle_length);
  if (cycle_length <= 0ns) return false;
  const Duration passed = written_after(one, other);
  const Duration tolerance = tolerated_skew + abs(passed) / 1'000;
  return std::abs(passed / cycle_length - (one.from - other.from)) <= tolerance / cycle_length;
}

std::string id_of(const AlarmEvent& raise) {
  return fmt::format("{}-{}-{}", traits_of(raise.point.kind).name, raise.point.subject,
                     raise.cycle.value);
}

Json to_json(const AlarmEvent& event) {
  const auto& [kind, subject, stop] = event.point;
  Json names = Json::array();
  for (const auto& [tick, log] : event.names) names.push_back({tick, log});
  return {traits_of(kind).name,
          subject,
          stop.value,
          event.cycle.value,
          event.action,
          event.gateway,
          milliseconds_of(event.utc),
          event.until.value,
          event.by,
          event.note,
          event.from.value,
          event.cycle_length / 1ns,
          event.is_own,
          names};
}

std::optional<AlarmEvent> alarm_event_from(const Json& json, LamportStamp stamp) try {
  const auto* traits =
      std::ranges::find(alarm_traits, json.at(0).get<std::string>(), &AlarmTraits::name);
  if (traits == alarm_traits.end() || json.at(4) > AlarmEvent::Action::last) return std::nullopt;
  AlarmEvent event{.point = {traits->kind, json.at(1), {json.at(2)}},
                   .cycle = {json.at(3)},
                   .action = json.at(4),
                   .gateway = json.at(5),
                   .utc = UtcTime{1ms * json.at(6).get<std::int64_t>()},
                   .until = {json.at(7)},
                   .by = json.at(8),
                   .note = json.at(9),
                   .from = {json.at(10)},
                   .cycle_length = 1ns * json.at(11).get<std::int64_t>(),
                   .is_own = json.at(12),
                   .stamp = stamp};
  if (json.size() == names_position) {
    decode_stored_form(event);
  } else {
    for (const Json& name : json.at(names_position))
      event.names.push_back({name.at(0), name.at(1)});
  }
  return event;
} catch (const Json::exception&) {
  return std::nullopt;
}

}  // namespace tidal::gateway
