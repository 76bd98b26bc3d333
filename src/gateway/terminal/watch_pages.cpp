#include "gateway/terminal/watch_pages.hpp"

#include <fmt/chrono.h>

#include <map>

#include "gateway/json/hosts.hpp"
#include "gateway/json/names.hpp"
#include "gateway/terminal/cells.hpp"

namespace tidal::gateway {
namespace {

using Json = nlohmann::json;

std::string alarm_lines(const Json& alarm) {
  std::string text = fmt::format("{}  {:<8}{:<16}{}\n{:21}{}", utc_text(alarm.at("raised_utc_ms")),
                                 plain(alarm, "priority"), plain(alarm, "state"),
                                 plain(alarm, "message"), "", alarm.at("id").get<std::string>());
  if (alarm.contains("acknowledged")) {
    text += ", acknowledged by " + alarm.at("acknowledged").value("by", "");
  }
  if (alarm.contains("shelved")) {
    const Json& shelved = alarm.at("shelved");
    text += fmt::format(", shelved by {} until {}", shelved.value("by", ""),
                        utc_text(shelved.at("until_utc_ms")));
  }
  if (alarm.at("state") == "unacknowledged") {
    text += fmt::format("\n{:21}{}", "", plain(alarm, "advice"));
  }
  return text + '\n';
}

std::string event_text(const Json& event) {
  const Json& kind = event.at("kind");
  if (kind == "leader") return fmt::format("replica {} leads", plain(event, "replica"));
  if (kind == "missed") return fmt::format("{} missed", plain(event, "count"));
  if (kind == "ride_through") return fmt::format("{} ridden through", plain(event, "count"));
  if (kind == "deputy") return fmt::format("{} commanded by a deputy", plain(event, "count"));
  if (kind == "moved") {
    return fmt::format("replica {} moved from host {} to host {}", plain(event, "replica"),
                       plain(event, "from_host"), plain(event, "host"));
  }
  if (kind == "stop") return "safe stop: " + plain(event, "cause");
  if (kind != "setpoint") return plain(event, "kind");
  return fmt::format("revision {}: {} kW, {} rad/s, {}", plain(event, "revision"),
                     scaled(event, "power_limit_w", 1e3, 0),
                     scaled(event, "speed_limit_urad_s", 1e6, 3),
                     event.at("run") == true ? "run" : "stop");
}

struct Column {
  const char* field;
  const char* heading;
  double per_unit;
  int decimals;
};

constexpr std::array history_columns{
    Column{"flow_mm_s", "flow m/s", 1e3, 2},     Column{"speed_urad_s", "rad/s", 1e6, 2},
    Column{"pitch_mdeg", "pitch", 1e3, 1},       Column{"power_w", "kW", 1e3, 0},
    Column{"power_limit_w", "limit kW", 1e3, 0}, Column{"commanded", "commanded", 1, 0}};

bool is_gap(const Json& history, std::size_t point) {
  return history.at("power_w").at(point).is_null();
}

std::string history_cells(const Json& history, std::size_t point) {
  if (is_gap(history, point)) return "   no data from here";
  std::string text;
  for (const auto& [field, heading, per_unit, decimals] : history_columns) {
    if (!history.contains(field)) continue;
    text +=
        fmt::format("{:>11.{}f}", history.at(field).at(point).get<double>() / per_unit, decimals);
  }
  return text;
}

}  // namespace

std::string alarms_page(std::string_view json) {
  const Json list = Json::parse(json);
  const Json& counts = list.at("counts");
  std::string text =
      fmt::format("current: {} high, {} medium, {} low   {} unacknowledged   {} shelved\n",
                  plain(counts, "high"), plain(counts, "medium"), plain(counts, "low"),
                  plain(counts, "unacknowledged"), plain(counts, "shelved"));
  text += list.at("alarms").empty() ? "None to show.\n" : "\nraised, UTC\n";
  for (const Json& alarm : list.at("alarms")) text += alarm_lines(alarm);
  return list.at("more") == true ? text + "There are more; narrow them with --search.\n" : text;
}

std::string alarm_page(std::string_view json) {
  const Json alarm = Json::parse(json);
  return alarm_lines(alarm) + (alarm.at("outcome") == "saved"
                                   ? ""
                                   : "This holds, but would not yet survive the gateway's loss.\n");
}

std::string history_page(std::string_view json) {
  const Json history = Json::parse(json);
  std::multimap<std::int64_t, std::string> lines;
  for (std::size_t point = 0; point < history.at("utc_ms").size(); ++point) {
    if (point > 0 && is_gap(history, point) && is_gap(history, point - 1)) continue;
    lines.emplace(history.at("utc_ms").at(point), history_cells(history, point));
  }
  for (const Json& event : history.value("events", Json::array())) {
    lines.emplace(event.at("utc_ms"),
                  fmt::format("   > cycle {}: {}", plain(event, "cycle"), event_text(event)));
  }
  std::string text =
      fmt::format("{:<19}", "UTC, means of " + scaled(history, "step_ms", 1e3, 0) + " s");
  for (const Column& column : history_columns) {
    if (history.contains(column.field)) text += fmt::format("{:>11}", column.heading);
  }
  for (const auto& [utc_ms, line] : lines) text += '\n' + utc_text(utc_ms) + line;
  return text + '\n';
}

std::string stops_page(std::string_view json) {
  const Json stops = Json::parse(json).at("stops");
  if (stops.empty()) return "This gateway has recorded no safe stop.\n";
  constexpr std::string_view row = "{:<19}  {:>7}  {:<12} {}\n";
  std::string text = fmt::format(row, "UTC", "turbine", "cause", "id");
  for (const Json& stop : stops) {
    text += fmt::format(row, utc_text(stop.at("utc_ms")), plain(stop, "turbine"),
                        plain(stop, "cause"), plain(stop, "id"));
  }
  return text;
}

std::string cluster_page(std::string_view json) {
  const Json cluster = Json::parse(json);
  const auto units = cluster.at("units_by_whole_replicas").get<std::array<int, 4>>();
  std::string text = fmt::format(
      "units with three whole replicas {}, with two {}, with fewer {}\n"
      "skew: at most {} us in a unit (silent past {}), about {} us across the array\n",
      units[3], units[2], units[1] + units[0], plain(cluster, "unit_skew_us"),
      plain(cluster, "clock_bound_us"), plain(cluster, "array_skew_us"));
  text += fmt::format("horizon_cycles {}: {}\nride_through_ms {}: {}\n",
                      plain(cluster, "horizon_cycles"),
                      cluster.value("horizon_cycles", 0) == 0
                          ? "every command has two replicas behind it"
                          : "one replica may command alone for that long, as a deputy",
                      plain(cluster, "ride_through_ms"),
                      cluster.value("ride_through_ms", 0) == 0
                          ? "every stop needs a restart"
                          : "a majority that is back that soon releases its stop");
  for (const Json& gateway : cluster.at("gateways")) {
    const char* state = gateway.at("up") == true ? "in touch" : "out of touch";
    text += fmt::format("gateway {}: {}\n", plain(gateway, "gateway"),
                        gateway.at("self") == true ? "this one" : state);
  }
  constexpr std::string_view row = "\n{:>4}  {:<16}{:<9}{:<9}{:>6}{:>9}{:>10}{:>11}";
  text += fmt::format(row, "host", "address", "zone", "state", "whole", "leaders", "bound us",
                      "offset us");
  for (const Json& host : cluster.at("hosts")) {
    text += fmt::format(
        row, plain(host, "host"), plain(host, "address"), plain(host, "zone"), plain(host, "state"),
        plain(host, "whole_replicas") + '/' + plain(host, "replicas"), plain(host, "leaders"),
        plain(host, "clock_bound_us"), plain(host, "clock_offset_us"));
    const std::string use = use_of(named(plain(host, "role"), HostRole::active),
                                   host.at("standing_in_for"), host.at("replaced_by"));
    if (!use.empty()) text += "  " + use;
  }
  return text + '\n';
}

}  // namespace tidal::gateway
