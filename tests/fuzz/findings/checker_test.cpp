// Inputs that once crashed the checker.
#include <gtest/gtest.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "lab/check/check.hpp"
#include "os/scratch_folder.hpp"

namespace tidal::lab {
namespace {

const RunInfo one_turbine{.kind = RunKind::simulation, .phases = {0ns}};

Entry sample_at(std::uint64_t cycle, Duration time) {
  return {TrueTime{time}, NodeId::turbine(0), SampleRecord{.cycle = Cycle{cycle}}};
}

TEST(Findings, TheCheckerRefusesAnImpossibleCycleOrTime) {
  Evidence evidence;
  EXPECT_THROW(evidence.add(sample_at(1, Duration::min())), InputError);
  evidence.add(sample_at(std::uint64_t{1} << 60U, 1s));
  EXPECT_THROW(check(one_turbine, evidence), InputError);
}

TEST(Findings, SamplesOutOfOrderBreakAPromiseAndNotTheChecker) {
  Evidence evidence;
  evidence.add({TrueTime{1s}, NodeId::turbine(0), Fault{.until = TrueTime{2s}}});
  evidence.add(sample_at(300, 3s));
  evidence.add(sample_at(200, 4s));
  EXPECT_GT(check(one_turbine, evidence).tally(PromiseId::p1).broken, 0U);
}

TEST(Findings, ARunWithAnImpossibleTimeIsRefused) {
  const ScratchFolder run;
  for (const nlohmann::json& time : {nlohmann::json(1e120), nlohmann::json(INT64_MAX)}) {
    write_run_info(run.path(), one_turbine);
    auto json = nlohmann::json::parse(std::ifstream{run / "run.json"});
    json["judged_until"] = time;
    write_text(run / "run.json", json.dump());
    EXPECT_THROW(read_run_info(run.path()), InputError) << time;
  }
}

}  // namespace
}  // namespace tidal::lab
