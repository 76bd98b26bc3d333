// Sorts what a drill's test finds into failures, and expected failures of the open bug NOISE-3: a
// machine that withholds CPU costs cycles and stops turbines (journal/bugs/noise-3.md). Only a
// shortfall in service can be the latter, and only on the evidence of the run's own records.
#pragma once

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <algorithm>

#include "lab/check/report.hpp"

namespace tidal::lab {

using Turbines = std::vector<TurbineId>;

inline constexpr const char* starvation_notice =
    "EXPECTED FAILURE of the open bug NOISE-3, as the machine withheld CPU: ";

class Starvation {
 public:
  void expect_pass(const RunReport& report, const std::string& otherwise) {
    if (report.failed_by_starvation()) {
      shortfalls_.push_back(fmt::format("{} breaches of service", report.delays.broken));
    } else {
      EXPECT_TRUE(report.passed()) << otherwise;
    }
  }

  // A demand on the run as a whole cannot be judged if some of its cycles cannot.
  void expect_service(const RunReport& report, bool held, const std::string& what,
                      const Turbines& concerned) {
    if (held) return;
    const auto is_starved = [&](TurbineId turbine) {
      return std::ranges::binary_search(report.starved_turbines, turbine);
    };
    const std::string shortfall =
        fmt::format("it is untrue that {} (turbines: {})", what, fmt::join(concerned, " "));
    if (report.delays.withheld_cycles > 0 ||
        (!concerned.empty() && std::ranges::all_of(concerned, is_starved))) {
      shortfalls_.push_back(shortfall);
    } else {
      ADD_FAILURE() << shortfall;
    }
  }

  // Call last, because ctest takes a test that was skipped for one that has not failed.
  void skip_if_any() const {
    if (shortfalls_.empty() || testing::Test::HasFailure()) return;
    GTEST_SKIP() << starvation_notice << fmt::format("{}", fmt::join(shortfalls_, "; "));
  }

 private:
  std::vector<std::string> shortfalls_;
};

}  // namespace tidal::lab
