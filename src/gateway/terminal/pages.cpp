#include "gateway/terminal/pages.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>

#include "gateway/json/names.hpp"
#include "gateway/json/requests.hpp"
#include "gateway/json/results.hpp"
#include "gateway/json/values.hpp"
#include "gateway/terminal/cells.hpp"

namespace tidal::gateway {
namespace {

using Json = nlohmann::json;

constexpr std::size_t most_rows = 20;
constexpr std::size_t map_columns = 50;

std::string remark_on(const Json& turbine) {
  if (turbine.value("state", "") == name_of(TurbineState::retired)) return "";
  if (turbine.contains("hold")) return "held: " + plain(turbine.at("hold"), "reason");
  if (turbine.contains("stop")) {
    const Json& stop = turbine.at("stop");
    const std::string fault =
        turbine.contains("law_fault") ? ", " + plain(turbine, "law_fault") : "";
    return fmt::format("stop of cycle {}: {}{}", plain(stop, "since"), plain(stop, "cause"), fault);
  }
  if (turbine.at("condition") == "stale") {
    return turbine.contains("age_ms")
               ? fmt::format("last heard {} s ago", scaled(turbine, "age_ms", 1e3, 1))
               : "never heard";
  }
  if (!turbine.value("run", true)) return "ordered to stop";
  if (turbine.value("released_stops", 0U) == 0) return "";
  return plain(turbine, "released_stops") + " ridden through" +
         (turbine.contains("stops_often") ? ", often lately" : "");
}

// Of one turbine, or of the summary.
std::string counts_line(const Json& counts) {
  return fmt::format("so far: {} stops ridden through   {} deputy commands   {} cycles missed\n",
                     plain(counts, "released_stops"), plain(counts, "deputy_commands"),
                     plain(counts, "missed_cycles"));
}

// Empty while all run the same.
std::string laws_line(const Json& turbines) {
  std::map<std::string, int> running;
  for (const Json& turbine : turbines) {
    if (turbine.contains("law")) ++running[turbine.at("law")];
  }
  if (running.size() < 2) return "";
  std::string line;
  for (const auto& [law, count] : running) line += fmt::format("{} on {}   ", count, law);
  return line + "`tidal law list` shows which\n";
}

template <typename... Cells>
std::string row(const Cells&... cells) {
  std::string line =
      fmt::format("{:>7}  {:<15}{:>8}{:>10}{:>7}{:>7}{:>7}{:>10}{:>10}  {}", cells...);
  line.erase(line.find_last_not_of(' ') + 1);
  return line + '\n';
}

std::string table_heading() {
  return row("turbine", "state", "replicas", "flow m/s", "rad/s", "pitch", "kW", "limit kW",
             "revision", "");
}

std::string table_row(const Json& turbine) {
  return row(plain(turbine, "turbine"), plain(turbine, "state"),
             plain(turbine, "whole_replicas") + "/3", scaled(turbine, "flow_mm_s", 1e3, 2),
             scaled(turbine, "speed_urad_s", 1e6, 2), scaled(turbine, "pitch_mdeg", 1e3, 1),
             scaled(turbine, "power_w", 1e3, 0), scaled(turbine, "power_limit_w", 1e3, 0),
             plain(turbine, "revision"), remark_on(turbine));
}

char mark_of(const Json& turbine) {
  using enum TurbineState;
  const bool is_short = turbine.at("whole_replicas") != replicas_per_unit;
  switch (named(turbine.value("state", ""), unheard)) {
    case unheard:
    case no_samples: return '?';
    case retired: return ' ';
    case safe_stop: return 'S';
    case riding_through: return 'R';
    case held:
    case not_commanded: return '!';
    case switched_off: return is_short ? 'o' : '-';
    case parked:
    case starting:
    case generating:
    case stopping: break;
  }
  if (turbine.contains("stops_often")) return 'r';
  return is_short ? 'o' : '.';
}

std::string map_of(const Json& turbines) {
  std::string text;
  for (std::size_t id = 0; id < turbines.size(); ++id) {
    if (id % map_columns == 0) text += fmt::format("\n{:>7} ", id);
    if (id % 10 == 0) text += ' ';
    text += mark_of(turbines[id]);
  }
  return text +
         "\n\n. well   - switched off   o a replica short   S safe stop   ! not commanded   ? no "
         "news\nR riding through a stop   r has often done so lately\n";
}

std::string refusal_of(const Json& replica) {
  return replica.at("refused") == "other_law" ? "  refused: another control law"
                                              : "  refused: its build does not speak the format";
}

std::string replica_row(const Json& replica) {
  const std::string index =
      fmt::format("{:>7}{:>6}  ", plain(replica, "replica"), plain(replica, "host"));
  const std::string drained = replica.at("drained") == true ? "  drained" : "";
  if (replica.at("stale") == true) return index + "not heard" + drained + '\n';
  return fmt::format(
      "{}{:<11}{:>10}{:>10}  {}{:>10}  {}{}{}{}{}\n", index, plain(replica, "role"),
      plain(replica, "epoch"), plain(replica, "decided_cycle"), plain(replica, "hash"),
      replica.at("clock_sure") == true ? plain(replica, "clock_bound_us") : "unsure",
      plain(replica, "build"), drained, replica.at("whole") == true ? "" : "  not whole",
      replica.at("disk_failing") == true ? "  disk failing" : "",
      replica.contains("refused")    ? refusal_of(replica)
      : replica.at("hold") == "none" ? ""
                                     : "  held: " + plain(replica, "hold"));
}

std::string advice_on_hold(const Json& turbine) {
  const Json& hold = turbine.at("hold");
  std::string text = hold.at("reason") == "replica_missing"
                         ? "A replica is missing, and its disk may hold newer setpoints.\n"
                         : "The turbine has seen saved setpoints that no disk now holds.\n";
  text += fmt::format(
      "The newest at hand: {} kW, {} rad/s, {}.\n", scaled(hold, "power_limit_w", 1e3, 0),
      scaled(hold, "speed_limit_urad_s", 1e6, 3), hold.at("run") == true ? "run" : "stop");
  return text + fmt::format(
                    "To go on from these:\n  tidal reform --turbine {} --formation {} "
                    "--revision {}\n",
                    plain(turbine, "turbine"), plain(hold, "formation"), plain(hold, "revision"));
}

std::string line_of(const TurbineResult& one, const Result& result) {
  if (one.current) {
    return fmt::format("turbine {}: refused: someone else has set that; revision {} has {}\n",
                       one.turbine, one.current->version.revision.value,
                       values_json(one.current->setpoints, result.change).dump());
  }
  if (one.is_passed_over()) {
    return fmt::format("turbine {}: needs no restart: {}\n", one.turbine, explain(one.reason));
  }
  if (one.outcome != RequestOutcome::saved) {
    return fmt::format("turbine {}: {}: {}\n", one.turbine, name_of(one.outcome),
                       explain(one.reason));
  }
  return fmt::format("turbine {}: saved as revision {}, in force from cycle {}{}\n", one.turbine,
                     one.revision.value, one.start.value, result.is_late(one) ? " (late)" : "");
}

// Like "150", or "150 at 397; 100 at turbine 3, 4, 17" if they differ.
std::string values_at(const Json& turbines, const std::string& parameter) {
  constexpr std::size_t most_named = 4;
  std::map<int, std::vector<int>> by_value;
  for (const Json& each : turbines) {
    if (!each.contains("parameters")) continue;
    by_value[each.at("parameters").at(parameter)].push_back(each.at("turbine"));
  }
  std::vector<std::string> parts;
  parts.reserve(by_value.size());
  for (const auto& [value, where] : by_value) {
    parts.push_back(where.size() == turbines.size() ? fmt::to_string(value)
                    : where.size() > most_named
                        ? fmt::format("{} at {} turbines", value, where.size())
                        : fmt::format("{} at turbine {}", value, fmt::join(where, ", ")));
  }
  return parts.empty() ? "not known" : fmt::format("{}", fmt::join(parts, "; "));
}

}  // namespace

std::string array_page(std::string_view array_json) {
  const Json status = Json::parse(array_json);
  const Json& summary = status.at("summary");
  const Json& turbines = status.at("turbines");
  const std::size_t in_service = summary.at("turbines");
  const Json states = summary.value("states", Json::object());
  std::string text = fmt::format(
      "cycle {}   {} of {} turbines commanded   {} stopped   {} of {} replicas whole\n"
      "{} generating   {} switched off   {} riding through   {} MW, limit {}\n",
      plain(summary, "cycle"), plain(summary, "commanded"), in_service, plain(summary, "stopped"),
      plain(summary, "whole_replicas"), in_service * replicas_per_unit, plain(states, "generating"),
      plain(states, "switched_off"), plain(states, "riding_through"),
      scaled(summary, "power_w", 1e6, 2), scaled(summary, "power_limit_w", 1e6, 2));
  text += counts_line(summary) + laws_line(turbines);
  if (summary.at("drained_replicas") != 0) {
    text +=
        plain(summary, "drained_replicas") + " replicas are drained; `tidal hosts` shows where\n";
  }
  if (turbines.size() > most_rows) text += map_of(turbines);

  // When there is no room for all, those that need attention come first.
  std::vector<const Json*> order;
  for (const Json& turbine : turbines) order.push_back(&turbine);
  if (order.size() > most_rows) {
    std::ranges::stable_sort(order, {}, [](const Json* turbine) {
      return std::string_view{"S!?Rro-."}.find(mark_of(*turbine));
    });
    order.resize(most_rows / 2);
  }
  text += '\n' + table_heading();
  for (const Json* turbine : order) text += table_row(*turbine);
  if (order.size() < turbines.size()) {
    text += fmt::format("{:>7}  and {} more\n", "...", turbines.size() - order.size());
  }
  return text;
}

std::string turbine_page(std::string_view turbine_json) {
  const Json turbine = Json::parse(turbine_json);
  std::string text = fmt::format(
      "cycle {}   speed limit {} rad/s   law {}   format {}   restarts {}\n{}\n{}{}\n",
      plain(turbine, "cycle"), scaled(turbine, "speed_limit_urad_s", 1e6, 3),
      turbine.value("law", "unknown"), plain(turbine, "format"), plain(turbine, "restarts"),
      counts_line(turbine), table_heading(), table_row(turbine));
  text += "replica  host  role            epoch   decided  hash              clock us  build\n";
  for (const Json& replica : turbine.at("replicas")) text += replica_row(replica);
  return turbine.contains("hold") ? text + '\n' + advice_on_hold(turbine) : text;
}

std::string parameters_page(std::string_view law_json) {
  const Json law = Json::parse(law_json);
  std::string text = fmt::format("control law {}\n", law.value("law", ""));
  for (const Json& each : law.at("parameters")) {
    text += fmt::format("\n{} = {}\n  {}. From {} to {}, by default {}.\n", each.value("name", ""),
                        values_at(law.at("turbines"), each.at("name")), plain(each, "meaning"),
                        plain(each, "minimum"), plain(each, "maximum"), plain(each, "default"));
  }
  return text;
}

std::string result_page(const Result& result) {
  const bool has_room = result.turbines.size() <= most_rows;
  std::string text;
  std::size_t rows = 0;
  for (const TurbineResult& one : result.turbines) {
    const bool is_ordinary =
        !result.is_late(one) && (one.reason == Reason::none || one.reason == Reason::not_stopped);
    if ((has_room || !is_ordinary) && ++rows <= most_rows) text += line_of(one, result);
  }
  if (!has_room) text += describe(result) + '\n';
  if (!has_room && result.count(RequestOutcome::saved) > 0) {
    text += fmt::format("In force at the last of them from cycle {}.\n",
                        std::ranges::max(result.turbines, {}, &TurbineResult::start).start.value);
  }
  if (result.count(RequestOutcome::unknown) > 0) {
    text +=
        fmt::format("Request {} may have been applied; `tidal status` shows what is in force.\n",
                    to_text(result.id));
  }
  return text;
}

}  // namespace tidal::gateway
