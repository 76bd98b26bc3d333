// Whatever run.json and the records say, the checker gives a verdict or a reason for refusing.
#include <nlohmann/json.hpp>

#include "config/toml_table.hpp"
#include "fuzz/target.hpp"
#include "lab/check/check.hpp"
#include "lab/scenario/scenario.hpp"
#include "lab/sim/simulation.hpp"
#include "os/scratch_folder.hpp"

namespace tidal::fuzz {
namespace {

const ScratchFolder run;

constexpr std::string_view short_run = R"(
  name = "seed"
  duration_s = 0.15
  array = { turbines = 1, hosts = 3 }
  operators = { count = 1, setpoints_per_s = 20 }
  event = [{ at_s = 0.02, do = "kill", target = "leader:all", for_ms = 20 }]
)";

}  // namespace

// The first piece is run.json, and each of the others an entry.
std::vector<Input> seeds() {
  Input entries;
  const auto record = [&](const Entry& entry) { append_value(entries, entry); };
  RunInfo info = lab::sim::simulate(lab::parse_scenario(short_run, "seed"), {}, record).report.run;

  std::vector<Input> inputs;
  for (const RunKind kind : {RunKind::simulation, RunKind::drill, RunKind::service}) {
    info.kind = kind;
    if (kind == RunKind::service) info.judged_from = info.judged_until = std::nullopt;
    write_run_info(run.path(), info);
    Input& input = inputs.emplace_back();
    append_piece(input, input_of(read_text_file(run / "run.json")));
    input.insert(input.end(), entries.begin(), entries.end());
  }
  return inputs;
}

std::size_t try_input(Bytes input) {
  const std::vector<Bytes> pieces = pieces_of(input);
  if (pieces.empty()) return 0;
  write_text(run / "run.json", text_of(pieces.front()));
  unless_refused([&] {
    const RunInfo info = read_run_info(run.path());
    lab::Evidence evidence;
    for (const Bytes piece : std::span{pieces}.subspan(1)) evidence.add(value_in<Entry>(piece));
    const lab::RunReport report = lab::check(info, evidence);
    lab::summarize(report);
    lab::report_json(report).dump();
  });
  return 0;
}

}  // namespace tidal::fuzz
