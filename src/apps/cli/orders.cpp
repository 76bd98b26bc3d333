// The commands that give turbines an order, and print its outcome at each: set, curtail, restart,
// parameters and force-cold-start. Also `demo`, which orders a fault.
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <boost/algorithm/string/replace.hpp>
#include <cmath>
#include <map>

#include <thread>

#include "apps/cli/commands.hpp"
#include "apps/cli/gateway_flags.hpp"
#include "apps/cli/status_pages.hpp"
#include "client/maintenance.hpp"
#include "client/terminal.hpp"
#include "core/control/arithmetic.hpp"
#include "gateway/monitoring/status.hpp"
#include "gateway/orders/json.hpp"
#include "gateway/orders/setpoints.hpp"
#include "os/demo_mailbox.hpp"

namespace tidal {
namespace {

using Json = nlohmann::json;

std::string result_line(const gateway::TurbineResult& one, const gateway::Result& result,
                        const SiteNames& names) {
  const std::string turbine = names.turbine(one.turbine);
  if (one.current && one.detail.empty()) {
    return fmt::format("turbine {}: refused: someone else has set that; revision {} has {}\n",
                       turbine, one.current->version.revision.value,
                       gateway::values_json(one.current->setpoints, result.change).dump());
  }
  if (one.is_skipped() && one.reason == gateway::Reason::other_cause) {
    return fmt::format("turbine {}: skipped: {}\n", turbine, explain(one));
  }
  if (one.is_skipped()) {
    return fmt::format("turbine {}: needs no restart: {}\n", turbine, explain(one.reason));
  }
  if (!one.is_saved_in_full()) {
    return fmt::format("turbine {}: {}: {}\n", turbine, name_of(one.outcome), explain(one));
  }
  return fmt::format("turbine {}: saved as revision {}, in force from cycle {}{}\n", turbine,
                     one.revision.value, one.start.value, result.is_late(one) ? " (late)" : "");
}

std::string result_page(const gateway::Result& result, const SiteNames& names) {
  const bool has_room = result.turbines.size() <= most_table_rows;
  std::string text;
  std::size_t rows = 0;
  for (const gateway::TurbineResult& one : result.turbines) {
    const bool needs_nothing = one.is_skipped() && one.detail.empty();
    const bool is_ordinary =
        !result.is_late(one) && (one.reason == gateway::Reason::none || needs_nothing);
    if ((has_room || !is_ordinary) && ++rows <= most_table_rows)
      text += result_line(one, result, names);
  }
  if (!has_room) text += describe(result, /*most_details=*/0) + '\n';
  if (!has_room && result.count(RequestOutcome::saved) > 0) {
    text += fmt::format(
        "In force at the last of them from cycle {}.\n",
        std::ranges::max(result.turbines, {}, &gateway::TurbineResult::start).start.value);
  }
  if (result.count(RequestOutcome::unknown) > 0) {
    text += pasteable(
        fmt::format("Request {} may have been applied; `tidal status` shows what is in force.\n",
                    gateway::to_text(result.id)));
  }
  return text;
}

// What the operator saw, for an order that could overwrite what someone else has set.
struct SeenFlags {
  std::optional<std::uint64_t> revision;
  std::string generation;

  void add_to(CLI::App& command) {
    const auto check = [](const std::string& text) {
      return gateway::generation_from(text) ? "" : "copy it from `tidal status --turbine N`";
    };
    CLI::Option* if_revision =
        command
            .add_option(
                "--if-revision", revision,
                "Refuse if a value named has been set since this revision, as in `tidal status`")
            ->type_name("N");
    command
        .add_option("--if-generation", generation,
                    "The generation that went with that revision, which counts only with it")
        ->type_name("ID")
        ->check(check)
        ->needs(if_revision);
  }
};

// Exits with 1 unless the change is saved.
void submit_order(const OrderFlags& flags, const Change& change, const SeenFlags& seen = {},
                  std::optional<StopCause> cause = {}, GatewaySet left_out = {},
                  const std::function<void(gateway::Submission&)>& complete = {}) {
  // A submission finds the best gateway itself, and a stop must not wait for one that hangs.
  gateway::Client client{flags.access()};
  const auto submit_to = [&](const std::vector<TurbineId>& turbines) {
    gateway::Submission submission{turbines, change};
    if (complete) complete(submission);
    submission.cause = cause;
    submission.left_out = left_out;
    if (seen.revision) submission.seen.assign(turbines.size(), Revision{*seen.revision});
    if (const auto generation = gateway::generation_from(seen.generation)) {
      submission.seen_in.assign(turbines.size(), *generation);
    }
    return client.submit(std::move(submission));
  };
  const std::vector<TurbineId> listed = flags.turbines(client);
  gateway::Result result = submit_to(listed);
  // A new turbine starts if the farm is running, but only once every gateway lists it.
  const bool is_saved_stop = change.run == false && result.succeeded();
  const auto added = is_saved_stop ? flags.added_since(listed, client) : std::vector<TurbineId>{};
  if (added && !added->empty()) {
    std::ranges::copy(submit_to(*added).turbines, std::back_inserter(result.turbines));
  }
  fmt::print("{}",
             flags.json() ? to_json(result) + '\n' : result_page(result, flags.names(client)));
  fail_unless(result.succeeded());
  if (!added) throw std::runtime_error(OrderFlags::additions_are_unknown);
}

gateway::Summary fetch_summary(const GatewayFlags& flags) {
  const auto summary = gateway::summary_from(body_of(flags.connect().get(gateway::summary_path)));
  if (!summary || summary->turbines == 0) throw InputError(gateway::not_a_gateway);
  return *summary;
}

struct SetFlags {
  OrderFlags order;
  std::optional<double> power_w;
  std::optional<double> speed_rad_s;
  bool run = false;
  bool stop = false;
  SeenFlags seen;
};

constexpr double urad_per_rad = 1e6;

Change change_of(const SetFlags& flags) {
  const Ratings rated =
      flags.power_w || flags.speed_rad_s ? fetch_summary(flags.order).ratings : Ratings{};
  const auto rounded = [](double value) { return static_cast<std::int32_t>(std::lround(value)); };
  Change change;
  if (flags.power_w) {
    const QuantityRule possible{"W", 0, static_cast<double>(rated.power_w)};
    change.power_limit_w = rounded(possible.within_bounds("--power", *flags.power_w));
  }
  if (flags.speed_rad_s) {
    const QuantityRule possible{"rad/s", rated.lowest_speed_urad_s / urad_per_rad,
                                rated.speed_urad_s / urad_per_rad};
    // The ratings are whole microradians, so a bound that is typed in rpm must be rounded first.
    const double asked_rad_s = std::round(*flags.speed_rad_s * urad_per_rad) / urad_per_rad;
    change.speed_limit_urad_s =
        rounded(possible.within_bounds("--speed", asked_rad_s) * urad_per_rad);
  }
  if (flags.run || flags.stop) change.run = flags.run;
  if (change == Change{}) throw InputError("give --power, --speed, --run or --stop");
  return change;
}

void add_set_command(CLI::App& app) {
  const auto flags = std::make_shared<SetFlags>();
  CLI::App* command =
      app.add_subcommand("set", "Change setpoints; those not named stay as they are");
  auto* power = add_quantity_option(*command, "--power", flags->power_w, {"W"},
                                    "The most power to make, up to rated, like 450kW");
  auto* speed = add_quantity_option(*command, "--speed", flags->speed_rad_s, {"rad/s"},
                                    "The fastest that the rotor may turn, in rad/s or rpm");
  add_old_flag(*command, "--power-kw", power, "kW");
  add_old_flag(*command, "--speed-rad-s", speed, "rad/s");
  auto* run = command->add_flag("--run", flags->run, "Generate whenever the flow allows");
  command->add_flag("--stop", flags->stop, "Feather and park, until --run")->excludes(run);
  command->footer("Example: tidal set --turbine A01..A04,17 --power 300kW");
  flags->order.add_with_turbines_to(*command, OrderFlags::NoTurbine::is_an_error);
  flags->seen.add_to(*command);
  command->callback([flags] { submit_order(flags->order, change_of(*flags), flags->seen); });
}

void add_curtail_command(CLI::App& app) {
  struct CurtailFlags {
    OrderFlags order;
    double percent = 0;
  };
  const auto flags = std::make_shared<CurtailFlags>();
  CLI::App* command =
      app.add_subcommand("curtail", "Limit the power of every turbine, or of those named");
  add_quantity_option(*command, "percent,--percent", flags->percent, {"%", 0, 100, "%"},
                      "Of each one's rated power; 100 lifts the limit")
      ->default_str("")
      ->required();
  command->footer("Example: tidal curtail 60");
  flags->order.add_with_turbines_to(*command, OrderFlags::NoTurbine::means_all);
  command->callback([flags] {
    const gateway::Summary summary = fetch_summary(flags->order);
    submit_order(flags->order, {}, {}, {}, {}, [&](gateway::Submission& order) {
      gateway::curtail(order, flags->percent, *summary.types);
    });
  });
}

void add_restart_command(CLI::App& app) {
  struct RestartFlags {
    OrderFlags order;
    Cycle stop = gateway::the_latched_stop;
    bool unproven = false;
    std::vector<unsigned> without_gateways;
  };
  const auto flags = std::make_shared<RestartFlags>();
  CLI::App* command = app.add_subcommand(
      "restart", "Acknowledge a safe stop and restart; running turbines are left alone");
  command
      ->add_option("--stop-cycle,--stop", flags->stop.value,
                   "Only the stop that began in this cycle")
      ->check(CLI::Range(std::int64_t{1}, INT64_MAX));
  command->footer("Example: tidal restart --turbine A07");
  flags->order.add_with_turbines_to(*command, OrderFlags::NoTurbine::is_an_error);
  CLI::App* turbines = command->get_option_group("Turbines");
  CLI::Option* unproven =
      turbines->add_flag("--unproven", flags->unproven,
                         "Only those that restarted with no proof that they had no safe stop");
  command
      ->add_option("--without-gateway", flags->without_gateways,
                   "Do without this gateway, which may know of an earlier stop but cannot say")
      ->check(CLI::Range(0U, unsigned{limits::gateways - 1}))
      ->type_name("N")
      ->needs(unproven);
  turbines->require_option(1, 2);
  turbines->get_option("--all")->excludes("--turbine");
  command->callback([flags] {
    const auto cause = flags->unproven ? std::optional{StopCause::unproven} : std::nullopt;
    GatewaySet left_out;
    for (const unsigned each : flags->without_gateways)
      left_out.insert(static_cast<GatewayIndex>(each));
    submit_order(flags->order, {.release_stop = flags->stop}, {}, cause, left_out);
  });
}

// Like "150", or "150 at 397 turbines; 100 at turbine A03,A17" if they differ.
std::string values_at(const Json& turbines, const std::string& parameter, const SiteNames& names) {
  constexpr std::size_t most_named = 4;
  std::map<int, std::vector<TurbineId>> by_value;
  for (const Json& each : turbines) {
    // During a rollout, some turbines run a law that lacks it.
    if (!each.contains("parameters") || !each.at("parameters").contains(parameter)) continue;
    by_value[each.at("parameters").at(parameter)].push_back(each.at("turbine"));
  }
  std::vector<std::string> parts;
  parts.reserve(by_value.size());
  for (const auto& [value, where] : by_value) {
    parts.push_back(
        where.size() == turbines.size() ? fmt::to_string(value)
        : where.size() > most_named
            ? fmt::format("{} at {} turbines", value, where.size())
            : fmt::format("{} at turbine {}", value, selection_text(where, names.turbines)));
  }
  return parts.empty() ? "not known" : fmt::format("{}", fmt::join(parts, "; "));
}

std::string parameters_page(std::string_view law_json, const SiteNames& names) {
  const Json law = Json::parse(law_json);
  std::string text = fmt::format("control law {}\n", law.value("law", ""));
  for (const Json& each : law.at("parameters")) {
    text += fmt::format("\n{} = {}\n  {}. From {} to {}, by default {}.\n", each.value("name", ""),
                        values_at(law.at("turbines"), each.at("name"), names),
                        as_typed(each, "meaning"), plain(each, "minimum"), plain(each, "maximum"),
                        plain(each, "default"));
  }
  return text;
}

// From words like "power_ramp_kw_s=100".
Change tuning_from_words(const std::vector<std::string>& assignments) {
  Json values;
  for (const std::string& word : assignments) {
    const std::size_t sign = word.find('=');
    if (sign == std::string::npos) throw InputError(fmt::format("write {} as NAME=VALUE", word));
    const auto number = Json::parse(word.substr(sign + 1), nullptr, false);
    values[word.substr(0, sign)] = number.is_number() ? number : Json{};
  }
  return gateway::tuning_from(values);
}

void add_parameters_command(CLI::App& app) {
  struct ParametersFlags {
    OrderFlags order;
    std::vector<std::string> assignments;
    SeenFlags seen;
  };
  const auto flags = std::make_shared<ParametersFlags>();
  CLI::App* show = app.add_subcommand("parameters", "Show or change the control law's parameters");
  show->footer("Example: tidal parameters");
  flags->order.add_to(*show);  // the same flags, so that a --dir before `set` counts too

  CLI::App* set = show->add_subcommand("set", "Change some of them, as an engineer");
  set->footer("Example: tidal parameters set power_ramp_kw_s=100 --all");
  set->add_option("values", flags->assignments, "Like power_ramp_kw_s=100")
      ->type_name("NAME=VALUE")
      ->required();
  flags->order.add_with_turbines_to(*set, OrderFlags::NoTurbine::is_an_error);
  flags->seen.add_to(*set);

  show->callback([flags, set] {
    if (!set->parsed()) {
      return flags->order.get_and_print("/api/v1/parameters",
                                        flags->order.with_names(parameters_page));
    }
    submit_order(flags->order, tuning_from_words(flags->assignments), flags->seen);
  });
}

// A unit honours the order for only a second, and the order may be lost on its way. So it is
// repeated until the unit has started. A unit that falls silent is not blocked either.
bool force_cold_start(const GatewayFlags& flags, TurbineId turbine, Version seen,
                      const std::vector<unsigned>& without_gateways) {
  constexpr Duration retry_period = 200ms;
  constexpr int attempts = 15;
  gateway::Client client = flags.connect();
  const std::string path = gateway::turbine_path(turbine);
  const auto blocked_at = [&] { return gateway::blocked_version_from(body_of(client.get(path))); };
  if (blocked_at() != seen) {
    flags.print(client.get(path), flags.with_names(turbine_page));
    fmt::print(stderr,
               "refused: the unit's cold start is not blocked at this generation and revision\n");
    return false;
  }
  const auto is_deciding = [&] {
    const Json status = Json::parse(body_of(client.get(path)));
    return !status.contains("hold") && status.value("whole_replicas", 0) > 0;
  };
  Json order = Json::parse(gateway::to_json(seen));
  if (!without_gateways.empty()) order["without_gateways"] = without_gateways;
  bool has_started = false;
  for (int attempt = 0; !has_started && attempt < attempts; ++attempt) {
    if (blocked_at() == seen) {
      // One that is out of date is answered by the next look.
      const gateway::Reply reply = client.post(path + "/reform", order.dump());
      const bool is_refused = reply.status >= 400 && reply.status < 404;
      if (is_refused && attempt == 0) body_of(reply);  // which throws
    }
    std::this_thread::sleep_for(retry_period);
    has_started = is_deciding();
  }
  flags.print(client.get(path), flags.with_names(turbine_page));
  if (!has_started) {
    fmt::print(stderr,
               "the unit has not started; it needs two replicas that can reach each other\n");
  }
  return has_started;
}

void add_force_cold_start_command(CLI::App& app) {
  struct ColdStartFlags {
    GatewayFlags gateway;
    IdSelection turbine;
    Version seen;
    std::vector<unsigned> without_gateways;
  };
  const auto flags = std::make_shared<ColdStartFlags>();
  CLI::App* command = app.add_subcommand(
      "force-cold-start", "Start a blocked unit from setpoints that may not be the newest");
  command->alias("reform");
  add_selection_option(*command, "--turbine", "TURBINE", flags->turbine, "The unit's turbine")
      ->required();
  command->add_option("--generation,--formation", flags->seen.generation.value, "Of the setpoints")
      ->required();
  command->add_option("--revision", flags->seen.revision.value, "Of the setpoints")->required();
  command
      ->add_option("--without-gateway", flags->without_gateways,
                   "Leave out this gateway, which is away; check your permits first")
      ->check(CLI::Range(0U, unsigned{limits::gateways - 1}))
      ->type_name("N");
  flags->gateway.add_to(*command);
  command->footer(
      "Example: tidal force-cold-start --turbine A07 --generation 120345 --revision 18\n\n"
      "`tidal status --turbine N` shows the setpoints, and this command with their numbers.");
  command->callback([flags] {
    const TurbineId turbine = only_one(flags->gateway.turbines_in(flags->turbine), "turbine");
    fail_unless(force_cold_start(flags->gateway, turbine, flags->seen, flags->without_gateways));
  });
}

bool start_demo_fault(const GatewayFlags& flags, const Json& fault) {
  using gateway::HttpStatus;
  const gateway::Reply reply = flags.connect().send("POST", "/api/v1/demo/faults", fault.dump());
  const bool began = HttpStatus{reply.status} == HttpStatus::accepted;
  if (!began && HttpStatus{reply.status} != HttpStatus::conflict) body_of(reply);  // which throws
  const std::string text = began ? pasteable(
                                       "The fault has begun, and ends by itself. `tidal status "
                                       "--watch` shows what comes of it.")
                                 : "refused: " + gateway::detail_of(reply.body);
  fmt::print("{}\n", flags.json() ? reply.body : text);
  return began;
}

void add_demo_fault(CLI::App& demo, const std::string& name, const std::string& target,
                    const char* description) {
  struct DemoFlags {
    GatewayFlags gateway;
    IdSelection target;
    double for_ms = os::DemoFault::usual_ms;
  };
  const auto flags = std::make_shared<DemoFlags>();
  CLI::App* command = demo.add_subcommand(name, description);
  const bool is_host = target == "host";
  add_selection_option(*command, "--" + target, is_host ? "HOST" : "TURBINE", flags->target,
                       "Which one")
      ->required();
  auto* length = add_quantity_option(*command, "--for", flags->for_ms,
                                     {"ms", os::DemoFault::shortest_ms, os::DemoFault::longest_ms},
                                     "Until it is undone");
  add_old_flag(*command, "--for-ms", length, "ms");
  flags->gateway.add_to(*command);
  command->footer("Example: tidal demo " + name + " --" + target + " 2 --for 5s");
  command->callback([=] {
    const auto chosen = is_host ? flags->gateway.hosts_in(flags->target)
                                : flags->gateway.turbines_in(flags->target);
    const Json fault{{"fault", boost::replace_all_copy(name, "-", "_")},
                     {target, only_one(chosen, target)},
                     {"for_ms", std::lround(flags->for_ms)}};
    fail_unless(start_demo_fault(flags->gateway, fault));
  });
}

void add_demo_command(CLI::App& app) {
  CLI::App* demo = app.add_subcommand("demo", "Break an array started by `tidal up`, for a while");
  demo->require_subcommand(1);
  demo->footer(
      "Example: tidal demo kill-leader --turbine 2\n\n"
      "Run `tidal status --turbine 2 --watch` beside it.");
  add_demo_fault(*demo, "kill-leader", "turbine",
                 "Kill a turbine's leader; another replica takes over");
  add_demo_fault(*demo, "stall-host", "host", "Freeze every controller of one host");
  add_demo_fault(*demo, "lose-two-replicas", "turbine",
                 "Kill two replicas; the turbine stops safely, and may need `tidal restart`");
}

}  // namespace

void add_order_commands(CLI::App& app) {
  add_set_command(app);
  add_curtail_command(app);
  add_restart_command(app);
  add_parameters_command(app);
  add_force_cold_start_command(app);
  add_demo_command(app);
}

}  // namespace tidal
