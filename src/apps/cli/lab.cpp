// The commands that test the array and judge its records: check, export, sim, drill, campaign and
// sweep.
#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <fstream>
#include <iostream>
#include <nlohmann/json.hpp>
#include <random>
#include <regex>
#include <thread>

#include "apps/cli/commands.hpp"
#include "client/terminal.hpp"
#include "lab/check/check.hpp"
#include "lab/drill/drill.hpp"
#include "lab/report/report_files.hpp"
#include "lab/scenario/scenario.hpp"
#include "lab/sim/campaign.hpp"
#include "lab/sim/generator.hpp"
#include "lab/sim/simulation.hpp"
#include "os/clocks.hpp"
#include "os/system.hpp"

namespace tidal {
namespace {

namespace sim = lab::sim;

Progress shown_progress() {
  return Progress{[](std::string_view stage, double share) { show_progress(stage, share); }};
}

void add_verdict_flags(CLI::App& command, bool& json, const std::string& example) {
  command.add_flag("--json", json, "Print report.json, with any other `failures`");
  command.footer("Example: " + example +
                 "\n\nWrites report.json and report.html. Exits with 0 if every promise held, 1 if "
                 "not, 2 on bad input, 3 if none broke but some could not be judged in full, and "
                 "77 if the machine stalled too much to tell.");
}

// Writes report.html, prints the verdict, and exits with 0 only if every promise held. `failures`
// are those that break no promise, such as a missed limit of the scenario.
void give_verdict(const std::filesystem::path& run, const lab::RunReport& report,
                  const std::vector<std::string>& failures, bool json) {
  lab::write_page(run, report, shown_progress());
  clear_progress();
  if (json) {
    nlohmann::json printed = lab::report_json(report);
    printed["failures"] = failures;
    fmt::print("{}\n", printed.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
  } else {
    fmt::print("{}", lab::summarize(report));
    for (const std::string& each : failures) fmt::print("FAILED: {}\n", each);
    fmt::print("Pictures: {}\n", (run / "report.html").string());
  }
  constexpr int not_judged = 77;  // which test runners take for a skip
  if (report.is_too_starved_to_judge() && report.failed_by_starvation() && failures.empty())
    throw CLI::RuntimeError(not_judged);
  fail_unless(report.passed() && failures.empty());
  constexpr int partly_judged = 3;
  if (!report.held_in_full()) throw CLI::RuntimeError(partly_judged);
}

void add_horizon_flag(CLI::App& command, std::optional<int>& cycles) {
  command.add_option("--horizon", cycles, "For how many cycles a deputy may command alone")
      ->check(CLI::Range{std::int64_t{0}, limits::longest_horizon_cycles});
}

void add_trace_flags(CLI::App& command, sim::Trace& trace) {
  const auto choose_unit = [&trace](TurbineId unit) {
    trace.out = &std::cout;
    trace.unit = unit;
  };
  auto* chosen = command.add_option_function<TurbineId>(
      "--trace", choose_unit, "Print the frames, log entries and faults of this turbine's unit");
  const auto add_time = [&](const char* name, TrueTime& time, const char* help) {
    const auto set = [name, &time](const std::string& text) {
      time = TrueTime{from_seconds(QuantityRule{"s", 0, 1e9, "s"}.read(name, text))};
    };
    command.add_option_function<std::string>(name, set, help)->type_name("DURATION")->needs(chosen);
  };
  add_time("--from", trace.from, "Trace from this virtual time after the processes start");
  add_time("--until", trace.until, "Trace until this one");
}

void add_check_command(CLI::App& app) {
  struct CheckFlags {
    std::filesystem::path run;
    lab::LibraryFolders folders;
    bool json = false;
  };
  const auto flags = std::make_shared<CheckFlags>();
  CLI::App* command = app.add_subcommand("check", "Check a finished run against P1 to P8");
  command->add_option("DIR", flags->run, "The run's folder")->type_name("DIR")->required();
  command
      ->add_option("--laws", flags->folders.laws,
                   "The site's libraries, if they are not in DIR/laws")
      ->type_name("DIR")
      ->check(CLI::ExistingDirectory.description(""));
  add_verdict_flags(*command, flags->json, "tidal check run");
  command->callback([flags] {
    give_verdict(flags->run, lab::check_folder(flags->run, shown_progress(), flags->folders), {},
                 flags->json);
  });
}

void export_run(const std::string& run, bool json) {
  const RecordLosses losses = lab::export_csv(run, shown_progress());
  clear_progress();
  if (json) {
    const nlohmann::json printed{
        {"folder", run}, {"files_capped", losses.files_capped}, {"damage", losses.damage}};
    fmt::print("{}\n", printed.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
  }
  if (losses.files_capped > 0) {
    fmt::print(stderr, "tidal: a cap dropped the oldest {} files of records\n",
               losses.files_capped);
  }
  for (const std::string& damage : losses.damage) fmt::print(stderr, "tidal: {}\n", damage);
  fail_unless(losses.damage.empty());
}

void add_export_command(CLI::App& app) {
  CLI::App* command = app.add_subcommand("export", "Write a finished run's records as CSV files");
  const CLI::Option* folder =
      command->add_option("DIR", "The run's folder")->type_name("DIR")->required();
  const CLI::Option* json =
      command->add_flag("--json")->description("Print what the records lack, as JSON");
  command->footer(
      "Example: tidal export run && head run/commands.csv\n\nExits with 1 if records were lost, "
      "other than to their cap.");
  command->callback([=] { export_run(folder->as<std::string>(), json->as<bool>()); });
}

struct SimFlags {
  std::string scenario;
  std::string out;
  std::optional<std::uint64_t> seed;
  std::optional<int> horizon;
  sim::Trace trace;
  bool json = false;
};

void add_scenario_and_out(CLI::App& command, auto& flags) {
  command.add_option("scenario", flags.scenario, "The scenario's TOML file")
      ->type_name("FILE")
      ->required();
  command.add_option("--out", flags.out, "The folder for records and reports")
      ->type_name("DIR")
      ->required();
}

void add_sim_command(CLI::App& app) {
  auto flags = std::make_shared<SimFlags>();
  auto* command = app.add_subcommand("sim", "Run a scenario in virtual time, and check it");
  add_scenario_and_out(*command, *flags);
  command->add_option("--seed", flags->seed, "Instead of the scenario's own");
  add_horizon_flag(*command, flags->horizon);
  add_trace_flags(*command, flags->trace);
  add_verdict_flags(*command, flags->json,
                    "tidal sim scenarios/host-stall.toml --out /tmp/stall --seed 7");
  command->get_option("--json")->excludes("--trace");
  command->callback([flags] {
    lab::Scenario scenario = lab::load_scenario(flags->scenario);
    scenario.seed = flags->seed.value_or(scenario.seed);
    scenario.timing.horizon_cycles = flags->horizon.value_or(scenario.timing.horizon_cycles);
    const sim::Run run = sim::simulate_into(flags->out, scenario, flags->trace,
                                            shown_progress().stage("simulating"));
    if (scenario.cores.count > 0 && !flags->json) {
      clear_progress();
      fmt::print("Of {} shared cores, {:.2f} were busy.\n", scenario.cores.count, run.busy_cores);
    }
    give_verdict(flags->out, run.report, run.failures, flags->json);
  });
}

struct DrillFlags {
  std::string scenario;
  std::string out;
  lab::Resize resize;
  std::optional<int> horizon;
  bool json = false;

  void print(std::string_view remark) const {
    clear_progress();
    fmt::print(json ? stderr : stdout, "{}\n", pasteable(remark));
    (void)std::fflush(stdout);
  }
};

lab::Scenario scenario_of(const DrillFlags& flags) {
  lab::Scenario scenario = lab::load_scenario(flags.scenario);
  scenario.timing.horizon_cycles = flags.horizon.value_or(scenario.timing.horizon_cycles);
  if (flags.resize.is_asked()) {
    scenario = resized(scenario, flags.resize);
    flags.print(
        "The scenario is resized: its load is scaled to match, and its [expect] limits are off.");
  }
  return scenario;
}

void drill_and_check(const DrillFlags& flags) {
  const lab::Scenario scenario = scenario_of(flags);
  require_known_figures(scenario, report_json(lab::RunReport{}));
  const Progress progress = shown_progress().stage("drilling");
  flags.print(fmt::format("Drilling \"{}\": {} turbines on {} hosts for {} s.", scenario.name,
                          scenario.array.turbines, scenario.array.hosts, in_s(scenario.duration)));
  const auto carry_on = [&](Duration played) {
    progress(in_s(played), in_s(scenario.duration));
    return !os::termination_requested();
  };
  os::catch_termination();
  run_drill(scenario, {.out = flags.out,
                       .log = std::bind_front(&DrillFlags::print, flags),
                       .keep_going = carry_on});
  os::stop_catching_termination();

  const lab::RunReport report = lab::check_folder(flags.out, progress);
  give_verdict(flags.out, report, missed_expectations(scenario, report_json(report)), flags.json);
}

void add_drill_command(CLI::App& app) {
  auto flags = std::make_shared<DrillFlags>();
  auto* command = app.add_subcommand("drill", "Run a scenario on real processes, and check it");
  add_scenario_and_out(*command, *flags);
  command->add_option("--turbines", flags->resize.turbines, "Instead of the scenario's own")
      ->check(count_of_turbines());
  command->add_option("--hosts", flags->resize.hosts, "Instead of the scenario's own")
      ->check(count_of_hosts());
  auto* length =
      add_quantity_option(*command, "--for", flags->resize.duration_s, {"s", 0.1, in_s(24h)},
                          "Instead of the scenario's own duration");
  add_old_flag(*command, "--duration", length, "s");
  add_horizon_flag(*command, flags->horizon);
  add_verdict_flags(
      *command, flags->json,
      "tidal drill scenarios/leaders-killed.toml --out /tmp/drill --turbines 24 --hosts 6");
  command->callback([flags] { drill_and_check(*flags); });
}

struct CampaignFlags {
  std::optional<std::string> seeds;
  std::uint64_t count = 1000;
  unsigned jobs = std::max(1U, std::thread::hardware_concurrency());
  std::optional<std::filesystem::path> keep;
  std::string only;
  sim::Trace trace;
  bool json = false;
};

struct SeedRange {
  std::uint64_t first = 0;
  std::uint64_t count = 0;
};

SeedRange seeds_of(const CampaignFlags& flags) {
  if (!flags.seeds) return {std::uint64_t{std::random_device{}()} << 20U, flags.count};
  std::smatch parts;
  if (std::regex_match(*flags.seeds, parts, std::regex{R"((\d{1,18})(?:\.\.(\d{1,18}))?)"})) {
    const std::uint64_t first = std::stoull(parts[1]);
    const std::uint64_t last = parts[2].matched ? std::stoull(parts[2]) : first;
    if (last >= first) return {first, last - first + 1};
  }
  throw InputError{
      fmt::format("--seeds {}: write one seed, or a range like 1..2000", *flags.seeds)};
}

std::string pasteable_replay(std::uint64_t seed) {
  const std::string command = sim::replay_command(seed);
  return pasteable_command(command.substr(command.find(' ') + 1));
}

// A broken invariant aborts every thread, so the seed must be printed from a signal handler.
void print_seed_on_crash() {
  static const std::string replay = pasteable_replay(0);
  static const std::string opening = "CRASHED: " + replay.substr(0, replay.rfind(' '));
  const auto handler = [](int signal) {
    using namespace std::string_view_literals;
    const std::string_view command = sim::current_replay_command();
    const std::string_view seed = command.substr(std::min(command.rfind(' '), command.size()));
    for (const auto part : {std::string_view{opening}, seed, "\n"sv}) {
      std::ignore = ::write(STDERR_FILENO, part.data(), part.size());
    }
    std::ignore = std::signal(signal, SIG_DFL);
  };
  for (const int signal : {SIGABRT, SIGSEGV, SIGFPE}) std::ignore = std::signal(signal, handler);
}

void keep_scenarios(const CampaignFlags& flags, std::uint64_t seed) {
  if (!flags.keep) return;
  for (int number = 1; const lab::Scenario& scenario : sim::draw_scenarios(seed)) {
    write_text(*flags.keep / fmt::format("seed-{}-{}.toml", seed, number++), to_toml(scenario));
  }
}

bool run_one_seed(const CampaignFlags& flags, std::uint64_t seed) {
  keep_scenarios(flags, seed);
  const std::vector<sim::Run> runs = sim::run_seed(seed, flags.trace, flags.only);
  for (const sim::Run& run : runs) fmt::print("{}", summarize(run));
  return std::ranges::all_of(runs, &sim::Run::passed);
}

nlohmann::json campaign_json(const sim::CampaignTotals& totals) {
  nlohmann::json out{{"seeds", totals.seeds},
                     {"unit_hours", in_s(totals.unit_time) / 3600},
                     {"unserved_per_million", totals.unserved_per_million()},
                     {"latched_stops", totals.latched_stops},
                     {"commit", this_commit()}};
  for (int number = 1; const lab::CheckCount& tally : totals.promises) {
    out["promises"][fmt::format("P{}", number++)] = {
        {"checked", tally.checked}, {"broken", tally.broken}, {"verdict", verdict_on(tally)}};
  }
  for (const auto& [branch, reached] : totals.coverage) {
    out["reached"][branch] = {{"times", reached.times}, {"seeds", reached.seeds}};
  }
  return out;
}

bool run_seeds(const CampaignFlags& flags, SeedRange seeds) {
  // With --json, standard output holds nothing but the JSON.
  std::FILE* log = flags.json ? stderr : stdout;
  fmt::print(log, "Seeds {}..{}\n", seeds.first, seeds.first + seeds.count - 1);
  auto failures = nlohmann::json::array();
  const auto on_failure = [&](const sim::Run& run) {
    const std::uint64_t seed = run.report.run.seed;
    clear_progress();
    fmt::print(log, "FAILED: {}  # {}\n", pasteable_replay(seed), first_failure(run));
    std::ignore = std::fflush(log);
    failures.push_back({{"seed", seed}, {"what", first_failure(run)}});
    keep_scenarios(flags, seed);
  };
  const auto totals = sim::run_campaign(seeds.first, seeds.count, flags.jobs, on_failure,
                                        shown_progress().stage("simulating"), flags.only);
  clear_progress();
  nlohmann::json printed = campaign_json(totals);
  printed.update({{"first_seed", seeds.first}, {"failures", failures}});
  fmt::print("{}", flags.json ? printed.dump() + '\n' : summarize(totals));
  return totals.failed == 0;
}

void add_campaign_command(CLI::App& app) {
  auto flags = std::make_shared<CampaignFlags>();
  auto* command = app.add_subcommand("campaign", "Simulate many scenarios, each drawn from a seed");
  auto* seeds = command->add_option("--seeds", flags->seeds, "A range like 1..2000, or one seed")
                    ->type_name("RANGE");
  command->add_option("--count", flags->count, "Or: this many fresh seeds")
      ->capture_default_str()
      ->check(CLI::Range(1, 1 << 20))
      ->excludes(seeds);
  command->add_option("--only", flags->only, "Play only the runs with this text in their names");
  command->add_option("--jobs", flags->jobs, "Threads")->check(CLI::Range(1, 1024));
  command
      ->add_option("--keep", flags->keep,
                   "A folder for the scenarios of each seed that fails, or of the only one")
      ->type_name("DIR");
  add_trace_flags(*command, flags->trace);
  command->add_flag("--json", flags->json, "Print the totals and the failures as JSON")
      ->excludes("--trace");
  command->footer("Example: tidal campaign --seeds 1..2000 --keep failures");
  command->callback([flags] {
    const SeedRange chosen = seeds_of(*flags);
    if (flags->trace.out != nullptr && chosen.count > 1) {
      throw InputError{"--trace follows one run: give --seeds one seed"};
    }
    if (flags->keep) std::filesystem::create_directories(*flags->keep);
    print_seed_on_crash();
    const bool passed = chosen.count == 1 && !flags->json ? run_one_seed(*flags, chosen.first)
                                                          : run_seeds(*flags, chosen);
    fail_unless(passed);
  });
}

void sweep_both_faults(std::uint64_t seed, int horizon_cycles, bool json) {
  nlohmann::json costs;
  std::string text;
  bool passed = true;
  const auto sweep = [&](const char* key, const char* title, const lab::Verb& fault) {
    const auto points = sim::sweep_leader_fault(fault, seed, horizon_cycles);
    text += fmt::format("{}: {}", title, summarize(points));
    for (const sim::SweepPoint& point : points) {
      costs[key].push_back({{"phase_us", point.phase / 1us},
                            {"missed", point.missed},
                            {"passed", point.kept_promises}});
      passed = passed && point.kept_promises;
    }
  };
  sweep("kill", "Killed", lab::verb::Kill{});
  sweep("pause", "Paused", lab::verb::Pause{});
  fmt::print("{}", json ? costs.dump() + '\n' : text);
  fail_unless(passed);
}

void add_sweep_command(CLI::App& app) {
  auto seed = std::make_shared<std::uint64_t>(1);
  auto horizon_cycles = std::make_shared<std::optional<int>>();
  auto* command = app.add_subcommand(
      "sweep", "Kill and pause a leader at each 50 us of the cycle, in virtual time");
  command
      ->add_option("--seed", *seed, "For clocks, delays and wake-ups")

      ->capture_default_str();
  add_horizon_flag(*command, *horizon_cycles);
  const CLI::Option* json =
      command->add_flag("--json")->description("Print every fault's cost as JSON");
  command->footer("Example: tidal sweep --seed 7");
  command->callback(
      [=] { sweep_both_faults(*seed, horizon_cycles->value_or(0), json->as<bool>()); });
}

}  // namespace

void add_lab_commands(CLI::App& app) {
  add_check_command(app);
  add_export_command(app);
  add_sim_command(app);
  add_drill_command(app);
  add_campaign_command(app);
  add_sweep_command(app);
}

}  // namespace tidal
