// The commands that show every cycle of a turbine: recordings, record and trace.
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <thread>

#include "apps/cli/commands.hpp"
#include "apps/cli/gateway_flags.hpp"
#include "apps/cli/status_pages.hpp"
#include "client/terminal.hpp"
#include "gateway/http/messages.hpp"
#include "os/clocks.hpp"
#include "os/system.hpp"
#include "recording/recording_file.hpp"

namespace tidal {
namespace {

using OrderedJson = nlohmann::ordered_json;

constexpr std::string_view recordings_path = "/api/v1/recordings";

// Each gateway has its own recordings. Throws as `body_of` does if none of them has an answer.
std::vector<OrderedJson> answers_of_every_gateway(const GatewayFlags& flags,
                                                  const std::string& path, const auto& is_enough) {
  const gateway::Access access = flags.access();
  std::vector<OrderedJson> answers;
  gateway::Reply failure;
  for (const std::string& url : access.gateways) {
    gateway::Reply reply = gateway::Client{access.only(url)}.get_from_disk(path);
    if (gateway::HttpStatus{reply.status} != gateway::HttpStatus::ok) {
      if (failure.status == 0 || reply.status == 400) failure = std::move(reply);
    } else if (is_enough(answers.emplace_back(OrderedJson::parse(reply.body)))) {
      break;
    }
  }
  if (answers.empty() || failure.status == 400) gateway::body_of(std::move(failure));
  return answers;
}

std::string merged_recordings(const GatewayFlags& flags, const std::vector<std::string>& paths) {
  std::map<std::string, OrderedJson> by_id;
  bool has_more = false;
  for (const std::string& path : paths) {
    for (const auto& list : answers_of_every_gateway(flags, path, [](auto&) { return false; })) {
      has_more |= list.value("more", false);
      for (const OrderedJson& each : list.at("recordings")) {
        OrderedJson& known = by_id[each.at("id")];
        if (known.is_null() || each.at("state") == "stored") known = each;
      }
    }
  }
  std::vector<OrderedJson> all;
  all.reserve(by_id.size());
  for (auto& [id, each] : by_id) all.push_back(std::move(each));
  std::ranges::stable_sort(all, std::greater{}, [](const OrderedJson& each) {
    return each.value("first_seen_utc_ms", each.at("utc_ms")).get<std::int64_t>();
  });
  return OrderedJson{{"recordings", all}, {"more", has_more}}.dump();
}

std::string recordings_page(std::string_view json, const SiteNames& names) {
  const auto list = nlohmann::json::parse(json);
  if (list.at("recordings").empty()) return "The gateways have no recording.\n";
  constexpr std::string_view row = "{:<19}  {:>{}}  {:<7}  {:<16}  {}\n";
  const std::size_t width = column_width("turbine", names.turbines);
  std::string text = fmt::format(row, "UTC", "turbine", width, "state", "id", "of");
  for (const nlohmann::json& each : list.at("recordings")) {
    const nlohmann::json& utc_ms = each.at("utc_ms");
    const std::string subject = each.contains("cause")
                                    ? "a stop: " + each.value("reason", plain(each, "cause"))
                                    : "a trigger by " + plain(each, "triggered_by");
    text += fmt::format(row, utc_ms.is_null() ? "unknown" : utc_text(utc_ms),
                        names.turbine(each.at("turbine")), width, plain(each, "state"),
                        plain(each, "id"), subject);
  }
  return list.at("more") ? text + "There are earlier ones; narrow them with --turbine.\n" : text;
}

std::string signals_query(const std::vector<std::string>& signals) {
  return "?signals=" + percent_encoded(fmt::to_string(fmt::join(signals, ",")));
}

void export_recording(const GatewayFlags& flags, const std::string& id,
                      const std::vector<std::string>& signals) {
  const std::string path = fmt::format("{}/{}{}", recordings_path, percent_encoded(id),
                                       signals.empty() ? "" : signals_query(signals));
  const auto is_in = [](const char* state) {
    return [state](const OrderedJson& each) { return each.at("state") == state; };
  };
  const std::vector<OrderedJson> answers = answers_of_every_gateway(flags, path, is_in("stored"));
  const OrderedJson& table = answers.back();
  if (!is_in("stored")(table)) {
    throw std::runtime_error(
        std::ranges::any_of(answers, is_in("awaited"))
            ? "that recording has not arrived yet; it ends 30 s after its stop or trigger"
            : "the turbine did not have that recording when the gateways asked for it");
  }
  if (flags.json()) return fmt::print("{}\n", table.dump());
  fmt::print("{}{}", recording::table_csv_header(table), recording::table_csv_rows(table));
  const Duration cycle_length = 1us * table.at("cycle_us").get<std::int64_t>();
  const std::int64_t whole = (recording::time_before + recording::time_after) / cycle_length + 1;
  if (const std::int64_t rows = std::ssize(table.at("cycles")); rows < whole)
    os::warn(fmt::format("the turbine recorded {} of these {} cycles", rows, whole));
}

CLI::Option* add_signals_option(CLI::App& command, std::vector<std::string>& signals,
                                const std::string& help) {
  return command.add_option("--signals", signals, help)->type_name("NAMES")->delimiter(',');
}

void add_recordings_command(CLI::App& app) {
  struct RecordingsFlags {
    GatewayFlags gateway;
    IdSelection turbines;
    std::optional<std::string> id;
    std::vector<std::string> signals;
  };
  const auto flags = std::make_shared<RecordingsFlags>();
  CLI::App* command =
      app.add_subcommand("recordings", "List the recordings of stops, or export all 90 s of one");
  auto* which = add_selection_option(*command, "--turbine", "TURBINES", flags->turbines,
                                     "List only the recordings of these");
  auto* id = command->add_option("--export", flags->id, "Print this recording as CSV")
                 ->type_name("ID")
                 ->excludes(which);
  add_signals_option(*command, flags->signals, "Export only these")->needs(id);
  flags->gateway.add_to(*command);
  command->footer("Example: tidal recordings --export 7-51234 > trip.csv");
  command->callback([flags] {
    const GatewayFlags& gateway = flags->gateway;
    if (flags->id) return export_recording(gateway, *flags->id, flags->signals);
    std::vector<std::string> paths{std::string{recordings_path}};
    if (!flags->turbines.empty()) {
      paths.clear();
      for (const TurbineId turbine : gateway.turbines_in(flags->turbines))
        paths.push_back(fmt::format("{}?turbine={}", recordings_path, turbine));
    }
    fmt::print("{}", gateway.render(merged_recordings(gateway, paths),
                                    gateway.with_names(recordings_page)));
  });
}

std::string triggered_page(std::string_view json) {
  const auto answer = nlohmann::json::parse(json);
  const nlohmann::json& ids = answer.at("recordings");
  if (ids.size() > 1)
    return fmt::format("Recording {} turbines for 30 s more; see `tidal recordings`.\n",
                       ids.size());
  return fmt::format("Recording for 30 s more. Then run `tidal recordings --export {}`.\n",
                     ids.at(0).get<std::string>());
}

void add_record_command(CLI::App& app) {
  const auto flags = std::make_shared<OrderFlags>();
  CLI::App* command =
      app.add_subcommand("record", "Record the last 60 s and the next 30 s, as an engineer");
  flags->add_with_turbines_to(*command, OrderFlags::NoTurbine::is_an_error);
  command->footer("Example: tidal record --turbine A07\n\nExits with 1 if a turbine is not heard.");
  command->callback([flags] {
    gateway::Client client = flags->connect();
    const nlohmann::json request{{"turbines", flags->turbines(client)}};
    const std::string body =
        body_of(client.send("POST", std::string{recordings_path}, request.dump()));
    fmt::print("{}", pasteable(flags->render(body, triggered_page)));
    const std::vector<TurbineId> unheard = nlohmann::json::parse(body).at("unheard");
    if (unheard.empty()) return;
    throw std::runtime_error(fmt::format("turbine {} is not heard, and so is not recorded",
                                         selection_text(unheard, flags->names(client).turbines)));
  });
}

struct TraceFlags {
  GatewayFlags gateway;
  IdSelection turbine;
  std::vector<std::string> signals{"flow", "rotor_speed", "pitch", "power"};
  std::optional<double> for_s;
};

// The turbine keeps its last minute, so no row is lost to a shorter outage.
OrderedJson next_rows(gateway::Client& client, const std::string& path) {
  constexpr Duration retry_period = 500ms;
  const TrueTime give_up_at = os::true_now() + recording::time_before;
  for (bool has_warned = false;; has_warned = true) {
    try {
      return OrderedJson::parse(body_of(client.get_from_disk(path)));
    } catch (const InputError&) {
      throw;
    } catch (const std::runtime_error& error) {
      if (os::true_now() >= give_up_at) throw;
      if (!has_warned) os::warn(fmt::format("{}; trying again", error.what()));
    }
    std::this_thread::sleep_for(retry_period);
    client.prefer_best_informed();
  }
}

void drop_rows_after(std::int64_t last, OrderedJson& table) {
  const auto& cycles = table.at("cycles");
  const auto kept = std::ranges::count_if(cycles, [&](auto& cycle) { return cycle <= last; });
  const auto shorten = [&](OrderedJson& list) { list.erase(list.begin() + kept, list.end()); };
  shorten(table.at("cycles"));
  for (OrderedJson& column : table.at("columns")) shorten(column.at("values"));
}

void trace_turbine(const TraceFlags& flags) {
  const std::vector<TurbineId> turbines = flags.gateway.turbines_in(flags.turbine);
  if (turbines.size() != 1) throw InputError("--turbine must name just one turbine");
  gateway::Client client = flags.gateway.connect();
  const std::string path =
      gateway::turbine_path(turbines.front()) + "/trace" + signals_query(flags.signals);
  const OrderedJson first = OrderedJson::parse(body_of(client.get_from_disk(path)));
  const auto origin = first.at("cycle").get<std::int64_t>();
  const double cycles_per_s = 1e6 / first.at("cycle_us").get<double>();
  const std::int64_t last =
      flags.for_s ? origin + std::llround(*flags.for_s * cycles_per_s) : INT64_MAX;
  if (!flags.gateway.json()) fmt::print("{}", recording::table_csv_header(first));
  for (std::int64_t after = origin; after < last;) {
    OrderedJson table = next_rows(client, fmt::format("{}&after={}", path, after));
    if (table.at("cycles").empty()) continue;
    after = table.at("cycles").back();
    drop_rows_after(last, table);
    // Each answer is dated afresh, and the rows' times must not jitter with that.
    for (const char* key : {"cycle", "utc_ms"}) table[key] = first.at(key);
    fmt::print("{}", flags.gateway.json() ? table.dump() + '\n' : recording::table_csv_rows(table));
    if (std::fflush(stdout) != 0) return;
  }
}

void add_trace_command(CLI::App& app) {
  const auto flags = std::make_shared<TraceFlags>();
  CLI::App* command = app.add_subcommand("trace", "Print a turbine's signals live, in every cycle");
  add_selection_option(*command, "--turbine", "TURBINE", flags->turbine, "Which one")->required();
  add_signals_option(*command, flags->signals, "Up to 15")->capture_default_str();
  add_quantity_option(*command, "--for", flags->for_s, {"s", 0.01, in_s(31 * 24h)},
                      "For how long; by default, until it is interrupted");
  flags->gateway.add_to(*command);
  command->footer("Example: tidal trace --turbine A07 --signals pitch,pitch_demand --for 10s");
  command->callback([flags] { trace_turbine(*flags); });
}

}  // namespace

void add_recording_commands(CLI::App& app) {
  add_recordings_command(app);
  add_record_command(app);
  add_trace_command(app);
}

}  // namespace tidal
