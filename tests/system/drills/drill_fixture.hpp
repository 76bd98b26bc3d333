// Short drills on real processes, as large as the machine can carry. Promises are judged here, and
// speed is not.
//
// A real machine stalls, and the checker must excuse what a stall caused. So most drills also run
// in the simulator, at full size, where nothing is excused.
//
// A machine that withholds CPU can still break P4: that is the open bug NOISE-3. A drill that fails
// only so, by its own records, is reported as an expected failure, which ctest shows as skipped.
#pragma once

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <unistd.h>

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>

#include "lab/check/check.hpp"
#include "lab/drill/drill.hpp"
#include "lab/scenario/scenario.hpp"
#include "lab/sim/simulation.hpp"
#include "os/realtime.hpp"
#include "record/record_reader.hpp"
#include "system/harness/own_cores.hpp"
#include "system/harness/starvation.hpp"

namespace tidal::lab {

class Drills : public testing::Test {
 protected:
  ~Drills() override {
    if (!HasFailure()) remove_all(out_);
  }

  void TearDown() override { starvation_.skip_if_any(); }

  [[nodiscard]] virtual bool is_simulated() const { return false; }

  [[nodiscard]] virtual ArraySize array_size() const {
    if (is_simulated())
      return {.turbines = TIDAL_SIMULATED_TURBINES, .hosts = TIDAL_SIMULATED_TURBINES / 10};
    const std::size_t cores = os::allowed_cores().size();
    if (cores >= 32) return {.turbines = 400, .hosts = 40};
    if (cores >= 8) return {.turbines = 60, .hosts = 12};
    return {.turbines = 8, .hosts = 6};
  }

  // `events` is a list of TOML inline tables, and `timing` holds the keys of that table.
  void drill(int duration_s, std::string_view events, std::string_view timing = "") {
    const ArraySize size = array_size();
    fmt::print("This machine has {} cores. The drill has {} turbines on {} hosts.\n",
               os::allowed_cores().size(), size.turbines, size.hosts);
    const std::string wiring =
        fmt::format("networks = {}, turbines_per_station = {}, turbines_per_controller = {}",
                    size.networks, size.turbines_per_station, size.turbines_per_controller);
    scenario_ = parse_scenario(fmt::format(R"(
      name = "test"
      duration_s = {}
      event = [{}]
      timing = {{{}}}
      array = {{turbines = {}, hosts = {}, spares = {}, spare_after_s = {}, zones = {}, {}}}
      clocks = {{drift_ppm = 200, pattern = "extremes"}}
      operators = {{count = {}, setpoints_per_s = {}, zipf = 1.1, watch_hz = 10}})",
                                           duration_s, events, timing, size.turbines, size.hosts,
                                           size.spares, in_s(size.spare_after), size.zones, wiring,
                                           size.hosts, std::max(size.turbines / 2, 20)),
                               "the test's scenario");
    scenario_.timing.restart = restart_;
    if (is_simulated()) {
      EXPECT_THAT(sim::simulate_into(out_, scenario_).failures, testing::IsEmpty());
    } else {
      await_own_cores();
      run_drill(scenario_, {.out = out_, .programs = TIDAL_BINARY_DIR});
    }
    judge();
  }

  void judge() {
    report_ = check_folder(out_, {}, {.programs = TIDAL_BINARY_DIR});
    fmt::print("{}", summarize(report_));
    starvation_.expect_pass(report_, "the records are in " + out_.string());
  }

  // For a demand on service. `concerned` are the turbines that fall short, if that is known.
  void expect_service(bool held, const std::string& what, const Turbines& concerned = {}) {
    starvation_.expect_service(report_, held, what, concerned);
  }

  // A stall may take the last few cycles of a real drill, but may leave no turbine stopped.
  void expect_recovery(bool stalls_may_stop = false) {
    Turbines out = report_.uncommanded_turbines;
    std::ranges::copy(report_.degraded_turbines, std::back_inserter(out));
    const bool none_stopped = stalls_may_stop || report_.stopped_turbines.empty();
    expect_service(
        is_simulated() ? report_.recovered() : none_stopped && report_.recovered_but_for_stalls(),
        "every unit has recovered", out);
  }

  // A turbine that should have stopped and has not is never put down to the machine.
  void expect_stopped(const Turbines& expected) {
    EXPECT_THAT(report_.stopped_turbines, testing::IsSupersetOf(expected));
    Turbines others;
    std::ranges::set_difference(report_.stopped_turbines, expected, std::back_inserter(others));
    expect_service(others.empty(), "no other turbine is stopped", others);
  }

  void expect_no_latched_stop() {
    expect_service(report_.figures.latched_stops == 0, "no stop latched", report_.stopped_turbines);
  }

  // How many of the run's records are an R that is `wanted`.
  template <typename R>
  std::size_t count(const std::function<bool(const R&)>& wanted) const {
    std::size_t found = 0;
    read_records(out_, [&](const Entry& entry) {
      if (const R* record = std::get_if<R>(&entry.record); record && wanted(*record)) ++found;
    });
    return found;
  }

  [[nodiscard]] std::size_t events_of(EventKind kind) const {
    return count<Event>([&](const Event& event) { return event.kind == kind; });
  }

  // Unlike the report's figure, this includes the released stops before and after the judged
  // window.
  [[nodiscard]] std::size_t ride_throughs() const {
    std::size_t found = 0;
    for (const UnitEvidence& unit : load_evidence(out_).units) found += ride_throughs(unit);
    return found;
  }

  static std::size_t ride_throughs(const UnitEvidence& unit) {
    std::size_t found = 0;
    for (Latch last; const LatchChanged& change : unit.latches) {
      if (std::exchange(last, change.latch).recoverable && !change.latch.is_set()) ++found;
    }
    return found;
  }

  // For a drill whose one event hits one replica of every unit.
  void expect_of_each_unit(
      const std::function<bool(const UnitEvidence&, const Recorded<Fault>&)>& holds) const {
    const Evidence evidence = load_evidence(out_);
    for (TurbineId turbine = 0; turbine < scenario_.array.turbines; ++turbine) {
      const UnitEvidence& unit = evidence.units.at(turbine);
      const auto hit = std::ranges::find_if(
          unit.faults, [](const Fault& fault) { return fault.kind != FaultKind::machine_stall; });
      EXPECT_TRUE(hit != unit.faults.end() && holds(unit, *hit)) << "turbine " << turbine;
    }
  }

  std::filesystem::path out_ =
      std::filesystem::temp_directory_path() /
      fmt::format(
          "tidal-{}-{}",
          boost::replace_all_copy(
              std::string{testing::UnitTest::GetInstance()->current_test_info()->name()}, "/", "-"),
          ::getpid());
  std::optional<RestartRules> restart_;
  Scenario scenario_;
  RunReport report_;
  Starvation starvation_;
};

}  // namespace tidal::lab
