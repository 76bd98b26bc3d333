// The commands that show the array: status, alarms, history and stops.
#include <fmt/format.h>
#include <unistd.h>

#include <thread>

#include "apps/cli/commands.hpp"
#include "apps/cli/gateway_flags.hpp"
#include "apps/cli/status_pages.hpp"
#include "gateway/http/messages.hpp"

namespace tidal {
namespace {

using Json = nlohmann::json;

[[noreturn]] void print_forever(const GatewayFlags& flags, const std::string& path,
                                const TextPage& page) {
  constexpr Duration period = 500ms;
  gateway::Client client = flags.connect();
  const bool redraws = !flags.json() && ::isatty(STDOUT_FILENO) == 1;
  for (;; std::this_thread::sleep_for(period)) {
    std::string text;
    try {
      text = flags.render(body_of(client.get(path)), page);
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

void add_status_command(CLI::App& app) {
  struct StatusFlags {
    GatewayFlags gateway;
    std::optional<TurbineId> turbine;
    bool cluster = false;
    bool watch = false;
  };
  const auto flags = std::make_shared<StatusFlags>();
  CLI::App* command = app.add_subcommand("status", "Show a running array, or one turbine of it");
  add_index_option(*command, "--turbine", flags->turbine,
                   "Show this turbine, with its three replicas");
  command->add_flag("--cluster", flags->cluster, "Show hosts, gateways, redundancy and skew")
      ->excludes("--turbine");
  command->add_flag("--watch", flags->watch, "Refresh twice a second, until interrupted");
  flags->gateway.add_to(*command);
  command->footer("Example: tidal status --turbine 7 --watch");
  command->callback([flags] {
    const auto show = [&](const std::string& path, NamedPage named_page) {
      const TextPage page = flags->gateway.with_names(named_page);
      if (flags->watch) print_forever(flags->gateway, path, page);
      flags->gateway.get_and_print(path, page);
    };
    if (flags->cluster) return show("/api/v1/cluster", cluster_page);
    if (flags->turbine) return show(gateway::turbine_path(*flags->turbine), turbine_page);
    show(gateway::status_path, array_page);
  });
}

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
  return alarm_lines(alarm) +
         (alarm.at("outcome") == "saved" ? "" : "In force, but not yet on two gateways' disks.\n");
}

struct AlarmsFlags {
  GatewayFlags gateway;
  std::string show = "current";
  std::string search;
  std::string id;
  double minutes = 60;
  std::string reason;
};

CLI::App* add_alarm_action(CLI::App& alarms, AlarmsFlags& flags, const char* name,
                           const char* description) {
  CLI::App* command = alarms.add_subcommand(name, description);
  command->add_option("ID", flags.id, "As `tidal alarms` shows it")->required();
  flags.gateway.add_to(*command);
  return command;
}

void post_alarm_action(const AlarmsFlags& flags, std::string_view action, const Json& body) {
  const std::string path = fmt::format("/api/v1/alarms/{}/{}", percent_encoded(flags.id), action);
  flags.gateway.print(flags.gateway.connect().post(path, body.dump()), alarm_page);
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
  shelve->add_option("--minutes", flags->minutes, "For how long; 0 unshelves it")
      ->check(number_within(0, 24 * 60))
      ->capture_default_str();
  shelve->add_option("--reason", flags->reason, "For the next shift to read");
  shelve->footer("Example: tidal alarms shelve host_lost-7-51230 --minutes 120 --reason 'new fan'");
  shelve->callback([flags] {
    post_alarm_action(*flags, "shelve",
                      {{"for_s", std::llround(flags->minutes * 60)}, {"reason", flags->reason}});
  });
}

void add_history_command(CLI::App& app) {
  struct HistoryFlags {
    GatewayFlags gateway;
    std::optional<TurbineId> turbine;
    double minutes = 10;
    int points = 20;
  };
  const auto flags = std::make_shared<HistoryFlags>();
  CLI::App* command = app.add_subcommand("history", "Show the array's past, or one turbine's");
  add_index_option(*command, "--turbine", flags->turbine,
                   "This turbine, with its leader changes, missed cycles, setpoints and stops");
  command->add_option("--minutes", flags->minutes, "How far back")
      ->check(number_within(0.1, 60 * 24 * 31))
      ->capture_default_str();
  command->add_option("--points", flags->points, "At most this many rows, each a mean")
      ->check(CLI::Range(1, 5'000))
      ->capture_default_str();
  flags->gateway.add_to(*command);
  command->footer("Example: tidal history --turbine 7 --minutes 60");
  command->callback([flags] {
    flags->gateway.get_and_print(
        fmt::format("{}/history?last_s={}&points={}",
                    flags->turbine ? gateway::turbine_path(*flags->turbine) : "/api/v1",
                    std::llround(flags->minutes * 60), flags->points),
        flags->gateway.with_names(history_page));
  });
}

std::string stops_page(std::string_view json, const SiteNames& names) {
  const Json stops = Json::parse(json).at("stops");
  if (stops.empty()) return "This gateway has recorded no safe stop.\n";
  constexpr std::string_view row = "{:<19}  {:>{}}  {:<12} {}\n";
  const std::size_t width = column_width("turbine", names.turbines);
  std::string text = fmt::format(row, "UTC", "turbine", width, "cause", "id");
  for (const Json& stop : stops) {
    text += fmt::format(row, utc_text(stop.at("utc_ms")), names.turbine(stop.at("turbine")), width,
                        plain(stop, "cause"), plain(stop, "id"));
  }
  return text;
}

void add_stops_command(CLI::App& app) {
  struct StopsFlags {
    GatewayFlags gateway;
    std::optional<TurbineId> turbine;
    std::optional<std::string> id;
  };
  const auto flags = std::make_shared<StopsFlags>();
  CLI::App* command =
      app.add_subcommand("stops", "List safe stops, or export the cycles around one");
  auto* turbine =
      add_index_option(*command, "--turbine", flags->turbine, "List only this turbine's");
  command->add_option("--export", flags->id, "Print this stop's cycles as CSV")
      ->type_name("ID")
      ->excludes(turbine);
  flags->gateway.add_to(*command);
  command->footer("Example: tidal stops --export 7-51234 > stop.csv");
  command->callback([flags] {
    const std::string stops = "/api/v1/stops";
    if (flags->id) {
      return flags->gateway.get_and_print(
          stops + '/' + percent_encoded(*flags->id) + (flags->gateway.json() ? "" : "?format=csv"),
          [](std::string_view csv) { return std::string{csv}; });
    }
    flags->gateway.get_and_print(
        flags->turbine ? stops + "?turbine=" + std::to_string(*flags->turbine) : stops,
        flags->gateway.with_names(stops_page));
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
