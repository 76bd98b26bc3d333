#include <fmt/core.h>
#include <unistd.h>

#include <csignal>
#include <filesystem>
#include <fstream>
#include <nlohmann/json.hpp>
#include <random>
#include <regex>
#include <thread>

#include "apps/cli/commands.hpp"
#include "apps/cli/progress_line.hpp"
#include "apps/cli/trace_flags.hpp"
#include "lab/scenario/scenario_file.hpp"
#include "lab/sim/campaign.hpp"
#include "lab/sim/drawn_scenario.hpp"

namespace tidal {
namespace {

namespace sim = lab::sim;

struct CampaignFlags {
  std::optional<std::string> seeds;
  std::uint64_t count = 1000;
  unsigned jobs = std::max(1U, std::thread::hardware_concurrency());
  std::optional<std::filesystem::path> keep;
  sim::Trace trace;
  bool json = false;
};

struct Seeds {
  std::uint64_t first = 0;
  std::uint64_t count = 0;
};

Seeds seeds_of(const CampaignFlags& flags) {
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

// A broken invariant aborts every thread, and must still leave its seed behind.
void name_seed_on_crash() {
  const auto handler = [](int signal) {
    using namespace std::string_view_literals;
    for (const auto part : {"CRASHED: "sv, sim::current_replay_command(), "\n"sv}) {
      std::ignore = ::write(STDERR_FILENO, part.data(), part.size());
    }
    std::ignore = std::signal(signal, SIG_DFL);
  };
  for (const int signal : {SIGABRT, SIGSEGV, SIGFPE}) std::ignore = std::signal(signal, handler);
}

void keep_scenarios(const CampaignFlags& flags, std::uint64_t seed) {
  if (!flags.keep) return;
  for (int number = 1; const lab::Scenario& scenario : sim::draw_scenarios(seed)) {
    std::ofstream{*flags.keep / fmt::format("seed-{}-{}.toml", seed, number++)}
        << to_toml(scenario);
  }
}

bool replay(const CampaignFlags& flags, std::uint64_t seed) {
  keep_scenarios(flags, seed);
  const std::vector<sim::Run> runs = sim::run_seed(seed, flags.trace);
  for (const sim::Run& run : runs) fmt::print("{}", summarize(run));
  return std::ranges::all_of(runs, &sim::Run::passed);
}

nlohmann::json json_of(const sim::CampaignTotals& totals) {
  nlohmann::json out{{"seeds", totals.seeds},
                     {"unit_hours", in_s(totals.unit_time) / 3600},
                     {"unserved_per_million", totals.unserved_per_million()},
                     {"latched_stops", totals.latched_stops},
                     {"commit", this_commit()}};
  for (int number = 1; const lab::Tally& tally : totals.promises) {
    out["promises"][fmt::format("P{}", number++)] = {
        {"checked", tally.checked}, {"broken", tally.broken}, {"verdict", verdict_on(tally)}};
  }
  for (const auto& [branch, reached] : totals.coverage) {
    out["reached"][branch] = {{"times", reached.times}, {"seeds", reached.seeds}};
  }
  return out;
}

bool run_many(const CampaignFlags& flags, Seeds seeds) {
  if (flags.trace.out != nullptr) {
    throw InputError{"--trace follows one run: give --seeds one seed"};
  }
  // With --json, these lines are only news along the way.
  std::FILE* news = flags.json ? stderr : stdout;
  fmt::print(news, "Seeds {}..{}\n", seeds.first, seeds.first + seeds.count - 1);
  auto failures = nlohmann::json::array();
  const auto on_failure = [&](const sim::Run& run) {
    const std::uint64_t seed = run.report.run.seed;
    clear_progress();
    fmt::print(news, "FAILED: {}  # {}\n", sim::replay_command(seed), first_complaint(run));
    std::ignore = std::fflush(news);
    failures.push_back({{"seed", seed}, {"what", first_complaint(run)}});
    keep_scenarios(flags, seed);
  };
  const auto totals = sim::run_campaign(seeds.first, seeds.count, flags.jobs, on_failure,
                                        shown_progress().stage("simulating"));
  clear_progress();
  nlohmann::json printed = json_of(totals);
  printed.update({{"first_seed", seeds.first}, {"failures", failures}});
  fmt::print("{}", flags.json ? printed.dump() + '\n' : summarize(totals));
  return totals.failed == 0;
}

}  // namespace

void add_campaign_command(CLI::App& app) {
  auto flags = std::make_shared<CampaignFlags>();
  auto* command = app.add_subcommand("campaign", "Simulate many scenarios, each drawn from a seed");
  auto* seeds = command->add_option("--seeds", flags->seeds, "A range like 1..2000, or one seed");
  command->add_option("--count", flags->count, "Or: this many fresh seeds")
      ->capture_default_str()
      ->check(CLI::Range(1, 1 << 20))
      ->excludes(seeds);
  command->add_option("--jobs", flags->jobs, "Threads")->check(CLI::Range(1, 1024));
  command->add_option("--keep", flags->keep,
                      "A folder for the scenarios of each seed that fails, or of the only one");
  add_trace_flags(*command, flags->trace);
  command->add_flag("--json", flags->json, "Print the totals and the failures as JSON")
      ->excludes("--trace");
  command->footer("Example: tidal campaign --seeds 1..2000 --keep failures");
  command->callback([flags] {
    const Seeds chosen = seeds_of(*flags);
    if (flags->keep) std::filesystem::create_directories(*flags->keep);
    name_seed_on_crash();
    const bool passed =
        chosen.count == 1 && !flags->json ? replay(*flags, chosen.first) : run_many(*flags, chosen);
    fail_unless(passed);
  });
}

}  // namespace tidal
