#include "apps/cli/status_pages.hpp"

#include <map>

#include "client/terminal.hpp"
#include "gateway/http/fields.hpp"
#include "gateway/link/lock_holder.hpp"
#include "gateway/maintenance/fleet.hpp"

namespace tidal {
namespace {

using Json = nlohmann::json;

using gateway::TurbineState;

constexpr std::size_t map_columns = 50;

bool is_behind(const Json& turbine) {
  return turbine.contains("behind") || turbine.contains("objecting_gateways");
}

std::string signal_table(const Json& turbine) {
  if (!turbine.contains("inputs")) return "";
  constexpr std::string_view row = "{:<24} {:>12} {:<8} {:<12} {:>6}\n";
  const auto value_of = [](const Json& signal) {
    return signal.at("value").is_null() ? "-" : fmt::format("{:.7g}", signal.value("value", 0.0));
  };
  std::string text = '\n' + fmt::format(row, "signal", "value", "", "quality", "age ms");
  for (const Json& input : turbine.at("inputs")) {
    text += fmt::format(row, input.value("name", ""), value_of(input), input.value("unit", ""),
                        plain(input, "quality"), plain(input, "age_ms"));
  }
  for (const Json& output : turbine.value("outputs", Json::array())) {
    text += fmt::format(row, output.value("name", ""), value_of(output), output.value("unit", ""),
                        "an output", "-");
  }
  for (const Json& fault : turbine.value("faults", Json::array())) {
    text += fmt::format(row, fault.get<std::string>(), "PRESENT", "", "a fault", "-");
  }
  return text;
}

std::string state_remark(const Json& turbine) {
  if (turbine.value("state", "") == name_of(TurbineState::retired)) return "";
  if (turbine.contains("hold")) return "cold start blocked: " + plain(turbine.at("hold"), "reason");
  if (turbine.contains("stop")) {
    const Json& stop = turbine.at("stop");
    const std::string fault =
        turbine.contains("law_fault") ? ", " + plain(turbine, "law_fault") : "";
    const std::string earlier =
        turbine.contains("earlier_cause") ? ", after " + plain(turbine, "earlier_cause") : "";
    const std::string reason = stop.contains("reason") ? ": " + stop.value("reason", "") : "";
    return fmt::format("stop of cycle {}: {}{}{}{}{}", plain(stop, "since"), plain(stop, "cause"),
                       earlier, fault, reason,
                       stop.contains("harmless") ? "; may end by itself" : "");
  }
  if (turbine.at("condition") == "stale") {
    return turbine.contains("age_ms")
               ? fmt::format("last heard {} s ago", scaled(turbine, "age_ms", 1e3, 1))
               : "never heard";
  }
  if (is_behind(turbine)) return "kept stopped, as its disks have lost saved orders";
  if (turbine.contains("awaits_export_limit")) return "kept stopped for the export limit";
  if (turbine.contains("awaits_locks")) return "kept stopped until its locks are confirmed";
  if (turbine.contains("warning")) return "warning: " + plain(turbine, "warning");
  if (!turbine.value("run", true)) return "ordered to stop";
  if (turbine.value("released_stops", 0U) == 0) return "";
  return plain(turbine, "released_stops") + " ridden through" +
         (turbine.contains("stops_often") ? ", often lately" : "");
}

std::string remark_on(const Json& turbine) {
  std::string remark = state_remark(turbine);
  if (!turbine.contains("locks")) return remark;
  std::vector<std::string> holders;
  for (const Json& lock : turbine.at("locks")) holders.push_back(lock.at("holder"));
  return fmt::format("locked by {}; {}", fmt::join(holders, ", "), remark);
}

// For one turbine, or for the summary of all.
std::string counts_line(const Json& counts) {
  return fmt::format("so far: {} stops ridden through   {} deputy commands   {} cycles missed\n",
                     plain(counts, "released_stops"), plain(counts, "deputy_commands"),
                     plain(counts, "missed_cycles"));
}

// Empty for a site with one network.
std::string network_lines(const Json& answer) {
  std::string text;
  for (const Json& network : answer.value("networks", Json::array())) {
    const auto suspects = network.at("suspect_addresses").get<std::vector<std::string>>();
    text += fmt::format("network {}: {}{}{}\n", plain(network, "network"), plain(network, "state"),
                        suspects.empty() ? "" : "; check the link of ", fmt::join(suspects, ", "));
  }
  return text;
}

// Empty if all turbines run the same law.
std::string laws_line(const Json& turbines) {
  std::map<std::string, int> running;
  for (const Json& turbine : turbines) {
    if (turbine.contains("law")) ++running[turbine.at("law")];
  }
  if (running.size() < 2) return "";
  std::string line;
  for (const auto& [law, count] : running) line += fmt::format("{} on {}   ", count, law);
  return line + pasteable("`tidal law list` shows which\n");
}

template <typename... Cells>
std::string table_line(const SiteNames& names, std::string_view turbine, const Cells&... cells) {
  std::string line = fmt::format("{:>{}}  {:<15}{:>8}{:>10}{:>7}{:>7}{:>7}{:>10}{:>10}  {}",
                                 turbine, column_width("turbine", names.turbines), cells...);
  line.erase(line.find_last_not_of(' ') + 1);
  return line + '\n';
}

std::string table_heading(const SiteNames& names) {
  return table_line(names, "turbine", "state", "replicas", "flow m/s", "rad/s", "pitch", "kW",
                    "limit kW", "revision", "");
}

std::string table_row(const Json& turbine, const SiteNames& names) {
  return table_line(names, names.turbine(turbine.at("turbine")), plain(turbine, "state"),
                    plain(turbine, "whole_replicas") + "/3", scaled(turbine, "flow_mm_s", 1e3, 2),
                    scaled(turbine, "speed_urad_s", 1e6, 2), scaled(turbine, "pitch_mdeg", 1e3, 1),
                    scaled(turbine, "power_w", 1e3, 0), scaled(turbine, "power_limit_w", 1e3, 0),
                    plain(turbine, "revision"), remark_on(turbine));
}

char symbol_of(const Json& turbine) {
  using enum TurbineState;
  const bool is_degraded = turbine.at("whole_replicas") != replicas_per_unit;
  const TurbineState state = gateway::named(turbine.value("state", ""), unheard);
  if (turbine.contains("locks") && (state == switched_off || state == stopping)) return 'L';
  switch (state) {
    case unheard:
    case no_samples: return '?';
    case retired: return ' ';
    case safe_stop: return 'S';
    case riding_through: return 'R';
    case awaiting_locks: return 'W';
    case held:
    case not_commanded: return '!';
    case switched_off: return is_degraded ? 'o' : '-';
    case parked:
    case starting:
    case generating:
    case stopping: break;
  }
  if (turbine.contains("stops_often")) return 'r';
  return is_degraded ? 'o' : '.';
}

std::string map_of(const Json& turbines, const SiteNames& names) {
  const std::size_t width = column_width("turbine", names.turbines);
  std::string text;
  for (std::size_t id = 0; id < turbines.size(); ++id) {
    if (id % map_columns == 0) text += fmt::format("\n{:>{}} ", names.turbine(id), width);
    if (id % 10 == 0) text += ' ';
    text += symbol_of(turbines[id]);
  }
  return text +
         "\n\n. healthy   - switched off   o replica lost   S safe stop   ! not commanded   ? no "
         "data\nR riding through a stop   r has often done so lately   L locked   W awaiting "
         "locks\n";
}

std::string refusal_of(const Json& replica) {
  return replica.at("refused") == "other_law" ? "  refused: another control law"
                                              : "  refused: its build does not speak the format";
}

std::string replica_row(const Json& replica, const SiteNames& names) {
  const std::string start =
      fmt::format("{:>7}  {:>{}}  ", plain(replica, "replica"), names.host(replica.at("host")),
                  column_width("host", names.hosts));
  const std::string drained = replica.at("drained") == true ? "  drained" : "";
  if (replica.at("stale") == true) return start + "not heard" + drained + '\n';
  return fmt::format(
      "{}{:<11}{:>10}{:>10}  {}{:>10}  {}{}{}{}{}\n", start, plain(replica, "role"),
      plain(replica, "epoch"), plain(replica, "decided_cycle"), plain(replica, "hash"),
      replica.at("clock_sure") == true ? plain(replica, "clock_bound_us") : "unsynced",
      plain(replica, "build"), drained, replica.at("whole") == true ? "" : "  not reintegrated",
      replica.at("disk_failing") == true ? "  disk failing" : "",
      replica.contains("refused")    ? refusal_of(replica)
      : replica.at("hold") == "none" ? ""
                                     : "  blocked: " + plain(replica, "hold"));
}

std::string why_blocked(const Json& reason) {
  if (reason == name_of(ColdStartBlock::replica_missing)) {
    return "A replica is missing, and its disk may hold newer setpoints.\n";
  }
  if (reason == name_of(ColdStartBlock::disks_disagree)) {
    return "One disk seems newest, but does not follow from the others. If it was put back from\n"
           "a copy, its setpoints are old: empty it and restart that replica, and force nothing.\n"
           "Do the same for any other disk from that copy.\n";
  }
  return "The turbine has seen saved setpoints that no disk now holds.\n";
}

std::string advice_on_blocked_start(const Json& turbine) {
  const Json& block = turbine.at("hold");
  std::string text = why_blocked(block.at("reason"));
  text += fmt::format(
      "The newest available: {} kW, {} rad/s, {}.\n", scaled(block, "power_limit_w", 1e3, 0),
      scaled(block, "speed_limit_urad_s", 1e6, 3), block.at("run") == true ? "run" : "stop");
  return text + pasteable(fmt::format("To start from these:\n  `tidal force-cold-start --turbine "
                                      "{} --generation {} --revision {}`\n",
                                      plain(turbine, "turbine"), plain(block, "formation"),
                                      plain(block, "revision")));
}

std::string advice_on_awaited_locks() {
  return pasteable(
      "After a cold start a turbine stays stopped until every gateway has vouched for it.\n"
      "Bring back the gateway that is away, or see `tidal confirm-locks --help`.\n");
}

std::string advice_on_old_disks() {
  return pasteable(
      "A unit that has started from older disks stays stopped until an engineer gives\n"
      "`tidal confirm-locks`. That takes the witnessed locks, stop and lower limits again.\n"
      "If a gateway has since lost what it witnessed, the command refuses, and names it.\n");
}

std::string gateways_text(const Json& numbers) {
  return fmt::format("gateway{} {}", numbers.size() == 1 ? "" : "s",
                     fmt::join(numbers.get<std::vector<int>>(), ", "));
}

std::string why_behind(const Json& turbine) {
  if (!turbine.contains("behind")) {
    return fmt::format("Its unit is behind what was witnessed by {}.\n",
                       gateways_text(turbine.at("objecting_gateways")));
  }
  const Json& seen = turbine.at("behind");
  std::string text = "Its unit is behind what this gateway has witnessed:\n";
  if (seen.contains("revision")) {
    text += fmt::format("  revision {}: {} kW, {} rad/s, {}\n", plain(seen, "revision"),
                        scaled(seen, "power_limit_w", 1e3, 0),
                        scaled(seen, "speed_limit_urad_s", 1e6, 3),
                        seen.at("run") == true ? "run" : "stop");
  }
  if (seen.contains("law")) text += "  the law " + as_typed(seen, "law") + '\n';
  if (seen.contains("latched")) text += "  a latched stop: " + plain(seen, "latched") + '\n';
  for (const Json& lock : seen.at("locks")) text += "  " + lock_text(lock) + '\n';
  return text;
}

std::string advice_on_awaited_share() {
  return pasteable(
      "A turbine stays stopped until it has its share of the export limit, and the older ones\n"
      "have theirs. See `tidal export-limit`: if that is unknown, set the limit again. If it is\n"
      "not in force, bring back or retire the turbines that lack their shares.\n");
}

// For the turbines that await their locks, and would do so even with every gateway up.
std::string other_reasons_to_wait(const Json& turbines) {
  const auto count = [&](const char* key) {
    return std::count_if(turbines.begin(), turbines.end(),
                         [&](const Json& turbine) { return turbine.contains(key); });
  };
  std::string text;
  if (const auto unshared = count("awaits_export_limit"); unshared > 0) {
    text += fmt::format("{} awaiting the export limit. {}", unshared, advice_on_awaited_share());
  }
  if (const auto behind = std::count_if(turbines.begin(), turbines.end(), is_behind); behind > 0) {
    text +=
        fmt::format("{} behind what a gateway has witnessed. {}", behind, advice_on_old_disks());
  }
  return text;
}

std::string event_text(const Json& event, const SiteNames& names) {
  const Json& kind = event.at("kind");
  if (kind == "leader") return fmt::format("replica {} leads", plain(event, "replica"));
  if (kind == "missed") return fmt::format("{} missed", plain(event, "count"));
  if (kind == "ride_through") return fmt::format("{} ridden through", plain(event, "count"));
  if (kind == "deputy") return fmt::format("{} commanded by a deputy", plain(event, "count"));
  if (kind == "moved") {
    return fmt::format("replica {} moved from host {} to host {}", plain(event, "replica"),
                       names.host(event.at("from_host")), names.host(event.at("host")));
  }
  if (kind == "stop") return "safe stop: " + plain(event, "cause");
  if (kind == "law") return "switched to the law " + as_typed(event, "law");
  if (kind != "setpoint") return plain(event, "kind");
  std::string causes;
  for (const std::string cause : event.value("changed", Json::array())) {
    if (!event.contains(cause)) causes += "; " + cause;  // the line shows the others as values
  }
  return fmt::format("revision {}: {} kW, {} rad/s, {}{}", plain(event, "revision"),
                     scaled(event, "power_limit_w", 1e3, 0),
                     scaled(event, "speed_limit_urad_s", 1e6, 3),
                     event.at("run") == true ? "run" : "stop", causes);
}

struct HistoryColumn {
  const char* field;
  const char* heading;
  double per_unit;
  int decimals;
};

constexpr std::array history_columns{HistoryColumn{"flow_mm_s", "flow m/s", 1e3, 2},
                                     HistoryColumn{"speed_urad_s", "rad/s", 1e6, 2},
                                     HistoryColumn{"pitch_mdeg", "pitch", 1e3, 1},
                                     HistoryColumn{"power_w", "kW", 1e3, 0},
                                     HistoryColumn{"power_limit_w", "limit kW", 1e3, 0},
                                     HistoryColumn{"commanded", "commanded", 1, 0}};

bool is_gap(const Json& history, std::size_t point) {
  return history.at("power_w").at(point).is_null();
}

std::string history_cells(const Json& history, std::size_t point) {
  if (is_gap(history, point)) return "   no data from here";
  std::string text;
  for (const auto& [field, heading, per_unit, decimals] : history_columns) {
    if (!history.contains(field)) continue;
    const Json& mean = history.at(field).at(point);  // a limit is unknown without a majority
    text += mean.is_null() ? fmt::format("{:>11}", "-")
                           : fmt::format("{:>11.{}f}", mean.get<double>() / per_unit, decimals);
  }
  return text;
}

}  // namespace

std::string as_typed(const nlohmann::json& object, const char* field) {
  std::string shown;
  for (const char byte : object.value(field, "")) {
    const auto code = static_cast<unsigned char>(byte);
    if (shown.ends_with('\xC2') && code < 0xA0) {  // UTF-8's second set of them
      shown.back() = '?';
    } else {
      shown += code < ' ' || code == 0x7F ? '?' : byte;
    }
  }
  return shown;
}

std::string lock_text(const Json& lock) {
  const std::string holder = lock.value("holder", "");
  std::string text = "locked by " + holder;
  if (lock.contains("since_utc_ms")) text += " since " + utc_text(lock.at("since_utc_ms")) + " UTC";
  text += ": " + lock.value("reason", "this gateway has no record of why");
  if (lock.value("may_be_outdated", false)) text += " (this date and reason may be outdated)";
  // An older build took names that cannot be typed.
  if (gateway::has_control_characters(holder)) {
    text += fmt::format(" (to remove it, give --holder {})",
                        gateway::unknown_holder(gateway::lock_id_of(holder)));
  }
  return lock.at("confirmed") == true ? text : text + " (NOT CONFIRMED by the turbine)";
}

std::string array_page(std::string_view json, const SiteNames& names) {
  const Json status = Json::parse(json);
  const Json& summary = status.at("summary");
  const Json& turbines = status.at("turbines");
  const std::size_t in_service = summary.at("turbines");
  const Json states = summary.value("states", Json::object());
  std::string text = fmt::format(
      "cycle {}   {} of {} turbines commanded   {} stopped   {} of {} replicas reintegrated\n"
      "{} generating   {} switched off   {} riding through   {} MW, limit {}\n",
      plain(summary, "cycle"), plain(summary, "commanded"), in_service, plain(summary, "stopped"),
      plain(summary, "whole_replicas"), in_service * replicas_per_unit, plain(states, "generating"),
      plain(states, "switched_off"), plain(states, "riding_through"),
      scaled(summary, "power_w", 1e6, 2), scaled(summary, "power_limit_w", 1e6, 2));
  text += counts_line(summary) + laws_line(turbines) + network_lines(status);
  const auto is_capped = [](const Json& turbine) { return turbine.contains("export_cap_w"); };
  if (std::any_of(turbines.begin(), turbines.end(), is_capped)) {
    text += pasteable("an export limit holds as well; `tidal export-limit` shows it\n");
  }
  if (summary.at("drained_replicas") != 0) {
    text += plain(summary, "drained_replicas") +
            pasteable(" replicas are drained; `tidal hosts` shows where\n");
  }
  const auto locked = std::count_if(turbines.begin(), turbines.end(),
                                    [](const Json& turbine) { return turbine.contains("locks"); });
  if (locked > 0)
    text += pasteable(fmt::format("{} locked; `tidal locks` shows by whom and why\n", locked));
  const auto awaiting = std::count_if(turbines.begin(), turbines.end(), [](const Json& turbine) {
    return turbine.value("state", "") == name_of(TurbineState::awaiting_locks) &&
           !is_behind(turbine);
  });
  if (awaiting > 0)
    text += fmt::format("{} awaiting locks. {}", awaiting, advice_on_awaited_locks());
  text += other_reasons_to_wait(turbines);
  const auto unsaved = std::count_if(turbines.begin(), turbines.end(), [](const Json& turbine) {
    return turbine.contains("disk_failing");
  });
  if (unsaved > 0) text += fmt::format("the plant's disk is failing for {} of them\n", unsaved);
  if (turbines.size() > most_table_rows) text += map_of(turbines, names);

  // When there is no room for all, those that need attention come first.
  std::vector<const Json*> order;
  for (const Json& turbine : turbines) order.push_back(&turbine);
  if (order.size() > most_table_rows) {
    std::ranges::stable_sort(order, {}, [](const Json* turbine) {
      return std::string_view{"S!?WRroL-."}.find(symbol_of(*turbine));
    });
    order.resize(most_table_rows / 2);
  }
  text += '\n' + table_heading(names);
  for (const Json* turbine : order) text += table_row(*turbine, names);
  if (order.size() < turbines.size()) {
    text += fmt::format("{:>7}  and {} more\n", "...", turbines.size() - order.size());
  }
  return text;
}

std::string turbine_page(std::string_view json, const SiteNames& names) {
  const Json turbine = Json::parse(json);
  std::string text = fmt::format(
      "cycle {}   speed limit {} rad/s   law {}   format {}   restarts {}\n{}\n{}{}\n",
      plain(turbine, "cycle"), scaled(turbine, "speed_limit_urad_s", 1e6, 3),
      turbine.value("law", "unknown"), plain(turbine, "format"), plain(turbine, "restarts"),
      counts_line(turbine), table_heading(names), table_row(turbine, names));
  if (turbine.contains("generation")) {
    text += fmt::format("to change it only as shown here: --if-revision {} --if-generation {}\n\n",
                        plain(turbine, "revision"), turbine.value("generation", ""));
  }
  if (turbine.value("type", "default") != "default")
    text += fmt::format("it is of the type {}\n\n", as_typed(turbine, "type"));
  if (turbine.contains("types_differ"))
    text += "its machines have different types for it: give them all the same config\n\n";
  if (turbine.contains("disk_failing")) text += "the plant's disk is failing\n\n";
  if (turbine.contains("export_cap_w")) {
    text += fmt::format("the export limit allows it {} kW now; its saved share is {} kW\n\n",
                        scaled(turbine, "export_cap_w", 1e3, 0),
                        scaled(turbine, "export_share_w", 1e3, 0));
  }
  for (const Json& lock : turbine.value("locks", Json::array())) text += lock_text(lock) + '\n';
  for (const Json& lock : turbine.value("last_known_locks", Json::array())) {
    text += "when last heard, " + lock_text(lock) + '\n';
  }
  if (turbine.contains("locks") || turbine.contains("last_known_locks")) text += '\n';
  text += fmt::format(
      "replica  {:>{}}  role            epoch   decided  hash              clock us  build\n",
      "host", column_width("host", names.hosts));
  for (const Json& replica : turbine.at("replicas")) text += replica_row(replica, names);
  text += signal_table(turbine);
  if (is_behind(turbine)) {
    text += '\n' + why_behind(turbine) + advice_on_old_disks();
  } else if (turbine.contains("awaits_export_limit")) {
    text += '\n' + advice_on_awaited_share();
  } else if (turbine.contains("awaits_locks")) {
    text += '\n' + advice_on_awaited_locks();
    if (turbine.contains("awaits_gateways")) {
      text += fmt::format("It waits for {}.\n", gateways_text(turbine.at("awaits_gateways")));
    }
  }
  return turbine.contains("hold") ? text + '\n' + advice_on_blocked_start(turbine) : text;
}

std::string turbines_page(std::string_view json, const SiteNames& names) {
  const Json status = Json::parse(json);
  std::string text = table_heading(names);
  for (const Json& turbine : status.at("turbines")) text += table_row(turbine, names);
  return text;
}

std::string cluster_page(std::string_view json, const SiteNames& names) {
  const Json cluster = Json::parse(json);
  const auto units = cluster.at("units_by_whole_replicas").get<std::array<int, 4>>();
  std::string text = fmt::format(
      "units with three reintegrated replicas {}, with two {}, with fewer {}\n"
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
    const char* state = gateway.at("up") == true ? "reachable" : "unreachable";
    text += fmt::format("gateway {}: {}\n", plain(gateway, "gateway"),
                        gateway.at("self") == true ? "this one" : state);
  }
  text += network_lines(cluster);
  const std::size_t width = column_width("host", names.hosts);
  constexpr std::string_view row = "\n{:>{}}  {:<16}{:<9}{:<9}{:>12}{:>9}{:>10}{:>11}{:>8}";
  text += fmt::format(row, "host", width, "address", "zone", "state", "reintegrated", "leaders",
                      "bound us", "offset us", "busy %");
  for (const Json& host : cluster.at("hosts")) {
    text += fmt::format(row, names.host(host.at("host")), width, plain(host, "address"),
                        plain(host, "zone"), plain(host, "state"),
                        plain(host, "whole_replicas") + '/' + plain(host, "replicas"),
                        plain(host, "leaders"), plain(host, "clock_bound_us"),
                        plain(host, "clock_offset_us"), plain(host, "busy_percent"));
    const std::string use = gateway::use_of(gateway::named(plain(host, "role"), HostRole::active),
                                            host.at("standing_in_for"), host.at("replaced_by"),
                                            plain(host, "state") == "degraded", names);
    if (!use.empty()) text += "  " + use;
  }
  return text + '\n';
}

std::string history_page(std::string_view json, const SiteNames& names) {
  const Json history = Json::parse(json);
  std::multimap<std::int64_t, std::string> lines;
  for (std::size_t point = 0; point < history.at("utc_ms").size(); ++point) {
    if (point > 0 && is_gap(history, point) && is_gap(history, point - 1)) continue;
    lines.emplace(history.at("utc_ms").at(point), history_cells(history, point));
  }
  for (const Json& event : history.value("events", Json::array())) {
    const char* note =
        event.at("utc_ms").is_null() ? " (first seen then; its date is unknown)" : "";
    lines.emplace(
        event.value("first_seen_utc_ms", event.at("utc_ms")),
        fmt::format("   > cycle {}: {}{}", plain(event, "cycle"), event_text(event, names), note));
  }
  std::string text =
      fmt::format("{:<19}", "UTC, means of " + scaled(history, "step_ms", 1e3, 0) + " s");
  for (const HistoryColumn& column : history_columns) {
    if (history.contains(column.field)) text += fmt::format("{:>11}", column.heading);
  }
  for (const auto& [utc_ms, line] : lines) text += '\n' + utc_text(utc_ms) + line;
  if (history.value("more_events", false))
    text += "\nThe earliest events of this span are left out.";
  return text + '\n';
}

}  // namespace tidal
