// The commands that show the array: status, alarms, history and stops.
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <unistd.h>

#include <thread>

#include "apps/cli/commands.hpp"
#include "apps/cli/gateway_flags.hpp"
#include "apps/cli/status_pages.hpp"
#include "client/request_text.hpp"
#include "client/terminal.hpp"
#include "gateway/http/messages.hpp"
#include "gateway/monitoring/events.hpp"
#include "os/system.hpp"

namespace tidal {
namespace {

using Json = nlohmann::json;

[[noreturn]] void print_forever(const GatewayFlags& flags,
                                const std::function<std::string(gateway::Client&)>& fetch_page) {
  constexpr Duration period = 500ms;
  gateway::Client client{flags.access()};
  const bool redraws = !flags.json() && ::isatty(STDOUT_FILENO) == 1;
  for (;; std::this_thread::sleep_for(period)) {
    std::string text;
    try {
      client.prefer_best_informed();
      text = fetch_page(client);
    } catch (const InputError&) {
      throw;
    } catch (const std::runtime_error& error) {
      // The error replaces the last page, which must not stay on the screen as if it were live.
      text = flags.json() ? problem_json(gateway::HttpStatus::gateway_timeout, error.what())
                          : error.what();
      text += '\n';
    }
    fmt::print("{}{}", redraws ? "\x1b[H\x1b[J" : "", text);
    (void)std::fflush(stdout);
  }
}

// The array's status, without the other turbines.
std::string status_of_some(std::string_view json, const std::vector<TurbineId>& turbines) {
  Json status = Json::parse(json);
  Json some;
  for (const TurbineId turbine : turbines) some.push_back(status.at("turbines").at(turbine));
  status["turbines"] = some;
  return status.dump();
}

void add_status_command(CLI::App& app) {
  struct StatusFlags {
    GatewayFlags gateway;
    IdSelection turbines;
    bool cluster = false;
    bool watch = false;
  };
  const auto flags = std::make_shared<StatusFlags>();
  CLI::App* command = app.add_subcommand("status", "Show the array now, or some of its turbines");
  add_selection_option(*command, "--turbine", "TURBINES", flags->turbines,
                       "One with its three replicas, or a table of several");
  command->add_flag("--cluster", flags->cluster, "Show hosts, gateways, redundancy and skew")
      ->excludes("--turbine");
  command->add_flag("--watch", flags->watch, "Refresh twice a second, until interrupted");
  flags->gateway.add_to(*command);
  command->footer("Example: tidal status --turbine A07 --watch");
  command->callback([flags] {
    const std::vector<TurbineId> turbines = flags->gateway.turbines_in(flags->turbines);
    const auto show = [&](const std::string& path, NamedPage named_page) {
      const auto fetch_page = [&](gateway::Client& client) {
        const std::string json = body_of(client.get(path));
        return flags->gateway.render(
            turbines.size() > 1 ? status_of_some(json, turbines) : json,
            [&](std::string_view body) { return named_page(body, fetch_names(client)); });
      };
      if (flags->watch) print_forever(flags->gateway, fetch_page);
      gateway::Client client = flags->gateway.connect();
      fmt::print("{}", fetch_page(client));
    };
    if (flags->cluster) return show("/api/v1/cluster", cluster_page);
    if (turbines.size() == 1) return show(gateway::turbine_path(turbines.front()), turbine_page);
    show(gateway::status_path, turbines.empty() ? array_page : turbines_page);
  });
}

std::string alarm_lines(const Json& alarm) {
  std::string text = fmt::format("{}  {:<8}{:<16}{}\n{:21}{}", utc_text(alarm.at("raised_utc_ms")),
                                 plain(alarm, "priority"), plain(alarm, "state"),
                                 as_typed(alarm, "message"), "", alarm.at("id").get<std::string>());
  if (alarm.contains("acknowledged")) {
    text += ", acknowledged by " + alarm.at("acknowledged").value("by", "");
  }
  if (alarm.contains("shelved")) {
    const Json& shelved = alarm.at("shelved");
    text += fmt::format(", shelved by {} until {}", shelved.value("by", ""),
                        utc_text(shelved.at("until_utc_ms")));
    if (const std::string why = as_typed(shelved, "reason"); !why.empty()) text += ": " + why;
  }
  if (alarm.at("state") == "unacknowledged") {
    text += fmt::format("\n{:21}{}", "", as_typed(alarm, "advice"));
  }
  return text + '\n';
}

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
  if (alarm.at("outcome") == "unknown") return alarm_lines(alarm) + unrecorded_notice;
  return alarm_lines(alarm) +
         (alarm.at("outcome") == "saved" ? "" : "In force, but not yet on two gateways' disks.\n");
}

struct AlarmsFlags {
  GatewayFlags gateway;
  std::string show = "current";
  std::string search;
  std::string id;
  double for_s = 3'600;
  std::string reason;
};

CLI::App* add_alarm_action(CLI::App& alarms, AlarmsFlags& flags, const char* name,
                           const char* description) {
  CLI::App* command = alarms.add_subcommand(name, description);
  command->add_option("ID", flags.id, "As `tidal alarms` shows it")->required();
  flags.gateway.add_to(*command);
  return command;
}

// It is sent once, as a second shelving would outlast an unshelving that came in between.
void post_alarm_action(const AlarmsFlags& flags, std::string_view action, const Json& body) {
  const std::string path = fmt::format("/api/v1/alarms/{}/{}", percent_encoded(flags.id), action);
  flags.gateway.print(flags.gateway.connect().send("POST", path, text_for_gateway(body)),
                      alarm_page);
}

void add_alarms_command(CLI::App& app) {
  const auto flags = std::make_shared<AlarmsFlags>();
  CLI::App* alarms = app.add_subcommand("alarms", "List, search, acknowledge and shelve alarms");
  alarms->require_subcommand(0, 1);
  alarms->add_option("--show", flags->show, "Current: active or unacknowledged, and not shelved")
      ->check(CLI::IsMember({"current", "shelved", "all"}))
      ->capture_default_str();
  alarms->add_option("--search", flags->search, "Words that must all occur")->type_name("WORDS");
  flags->gateway.add_to(*alarms);
  alarms->footer("Example: tidal alarms --show all --search 'host 7'");
  alarms->callback([flags, alarms] {
    if (!alarms->get_subcommands().empty()) return;
    flags->gateway.get_and_print(fmt::format("/api/v1/alarms?show={}&search={}", flags->show,
                                             percent_encoded(flags->search)),
                                 alarms_page);
  });

  CLI::App* ack = add_alarm_action(*alarms, *flags, "ack", "Acknowledge one, at every gateway");
  ack->footer("Example: tidal alarms ack host_lost-7-51230");
  ack->callback([flags] { post_alarm_action(*flags, "acknowledge", Json::object()); });

  CLI::App* shelve =
      add_alarm_action(*alarms, *flags, "shelve", "Hide one for a while, even if it recurs");
  auto* length = add_quantity_option(*shelve, "--for", flags->for_s, {"s", 0, in_s(24h)},
                                     "For how long; 0 unshelves it");
  add_old_flag(*shelve, "--minutes", length, "min");
  shelve->add_option("--reason", flags->reason, "For the next shift to read");
  shelve->footer("Example: tidal alarms shelve host_lost-7-51230 --for 2h --reason 'new fan'");
  shelve->callback([flags] {
    post_alarm_action(*flags, "shelve",
                      {{"for_s", std::llround(flags->for_s)}, {"reason", flags->reason}});
  });
}

std::string signal_history_page(std::string_view json) {
  const Json history = Json::parse(json);
  if (history.at("signals").empty()) return "This turbine declares no signals.\n";
  std::vector<std::string> lines{
      fmt::format("{:<19}", "UTC, means of " + scaled(history, "step_ms", 1e3, 0) + " s")};
  for (const Json& utc_ms : history.at("utc_ms")) lines.push_back(utc_text(utc_ms));
  for (const Json& signal : history.at("signals")) {
    std::vector<std::string> cells{heading_of({signal.at("name"), signal.at("unit")})};
    for (std::size_t point = 0; const Json& value : signal.at("values")) {
      const Json& quality = signal.at("qualities").at(point++);
      cells.push_back(value.is_null() ? "-" : fmt::format("{:.5g}", value.get<double>()));
      if (!quality.is_null() && quality != "good") cells.back() += ' ' + quality.get<std::string>();
    }
    const std::size_t width = column_width("", cells);
    for (std::size_t row = 0; row < lines.size(); ++row)
      lines[row] += fmt::format("  {:>{}}", cells.at(row), width);
  }
  return fmt::format("{}\n", fmt::join(lines, "\n"));
}

void add_history_command(CLI::App& app) {
  struct HistoryFlags {
    GatewayFlags gateway;
    IdSelection turbines;
    double last_s = 600;
    int points = 20;
    bool signals = false;
  };
  const auto flags = std::make_shared<HistoryFlags>();
  CLI::App* command = app.add_subcommand("history", "Show the array's past, or one turbine's");
  auto* which =
      add_selection_option(*command, "--turbine", "TURBINES", flags->turbines,
                           "These, with their leader changes, missed cycles, setpoints and stops");
  command->add_flag("--declared", flags->signals, "Show their declared signals instead")
      ->needs(which);
  auto* last = add_quantity_option(*command, "--last", flags->last_s, {"s", 6, in_s(31 * 24h)},
                                   "How far back");
  add_old_flag(*command, "--minutes", last, "min");
  command->add_option("--limit,--points", flags->points, "At most this many rows, each a mean")
      ->check(CLI::Range(1, 5'000))
      ->capture_default_str();
  flags->gateway.add_to(*command);
  command->footer("Example: tidal history --turbine A07 --last 1h");
  command->callback([flags] {
    const std::string query =
        fmt::format("{}/history?last_s={}&points={}", flags->signals ? "/signals" : "",
                    std::llround(flags->last_s), flags->points);
    const TextPage page =
        flags->signals ? signal_history_page : flags->gateway.with_names(history_page);
    if (flags->turbines.empty()) return flags->gateway.get_and_print("/api/v1" + query, page);
    flags->gateway.print_for_each(
        flags->turbines, [&](TurbineId turbine) { return gateway::turbine_path(turbine) + query; },
        page);
  });
}

std::string stops_page(std::string_view json, const SiteNames& names) {
  const Json list = Json::parse(json);
  const Json& stops = list.at("stops");
  if (stops.empty()) return "This gateway has recorded no safe stop.\n";
  constexpr std::string_view row = "{:<19}  {:>{}}  {:<14} {}\n";
  const std::size_t width = column_width("turbine", names.turbines);
  std::string text = fmt::format(row, "UTC", "turbine", width, "cause", "id");
  for (const Json& stop : stops) {
    const bool is_dated = !stop.at("utc_ms").is_null();
    const std::string note =
        is_dated ? "" : "  first seen " + utc_text(stop.at("first_seen_utc_ms"));
    text += fmt::format(row, is_dated ? utc_text(stop.at("utc_ms")) : "unknown",
                        names.turbine(stop.at("turbine")), width, plain(stop, "cause"),
                        plain(stop, "id") + note +
                            (stop.contains("reason") ? "  " + stop.value("reason", "") : ""));
  }
  if (!list.value("more", false)) return text;
  return text + "There are earlier ones; narrow them with --turbine.\n";
}

// A gateway has only the cycles that it received itself, so another may have more.
void export_stop(const GatewayFlags& flags, const std::string& path) {
  constexpr std::size_t whole = 2 * limits::recorded_cycles + 1;
  const auto cycles_in = [](std::string_view json) {
    return nlohmann::ordered_json::parse(json).at("cycles");
  };
  const gateway::Access access = flags.access();
  std::string fullest = gateway::body_of(flags.connect().get(path));
  for (const std::string& url : access.gateways) {
    const std::size_t had = cycles_in(fullest).size();
    if (had >= whole) break;
    gateway::Reply reply = gateway::Client{access.only(url)}.get(path);
    if (gateway::HttpStatus{reply.status} != gateway::HttpStatus::ok) continue;
    if (cycles_in(reply.body).size() > had) fullest = std::move(reply.body);
  }
  const auto as_csv = [&](auto json) {
    return gateway::recording_csv(gateway::whole_recording(nlohmann::ordered_json::parse(json)));
  };
  fmt::print("{}", flags.render(fullest, as_csv));
  if (const std::size_t count = cycles_in(fullest).size(); count < whole) {
    os::warn(fmt::format("no gateway that answers has more than {} of this stop's {} cycles", count,
                         whole));
  }
}

void add_stops_command(CLI::App& app) {
  struct StopsFlags {
    GatewayFlags gateway;
    IdSelection turbines;
    std::optional<std::string> id;
  };
  const auto flags = std::make_shared<StopsFlags>();
  CLI::App* command =
      app.add_subcommand("stops", "List safe stops, or export the cycles around one");
  auto* which = add_selection_option(*command, "--turbine", "TURBINES", flags->turbines,
                                     "List only the stops of these");
  command->add_option("--export", flags->id, "Print this stop's cycles as CSV")
      ->type_name("ID")
      ->excludes(which);
  flags->gateway.add_to(*command);
  command->footer("Example: tidal stops --export 7-51234 > stop.csv");
  command->callback([flags] {
    const std::string stops = "/api/v1/stops";
    if (flags->id) return export_stop(flags->gateway, stops + '/' + percent_encoded(*flags->id));
    const TextPage page = flags->gateway.with_names(stops_page);
    if (flags->turbines.empty()) return flags->gateway.get_and_print(stops, page);
    flags->gateway.print_for_each(
        flags->turbines,
        [&](TurbineId turbine) { return fmt::format("{}?turbine={}", stops, turbine); }, page);
  });
}

}  // namespace

void add_monitoring_commands(CLI::App& app) {
  add_status_command(app);
  add_alarms_command(app);
  add_history_command(app);
  add_stops_command(app);
}

}  // namespace tidal
