// Where the rules put their verdicts on one unit.
#pragma once

#include <fmt/format.h>

#include "lab/check/report.hpp"

namespace tidal::lab {

class Findings {
 public:
  explicit Findings(TurbineId turbine) : turbine_(turbine) {}

  // Counts one check, and returns whether it held. The message is made only if it did not.
  template <typename... Arguments>
  bool expect(bool held, PromiseId promise, Cycle cycle, fmt::format_string<Arguments...> otherwise,
              Arguments&&... arguments) {
    Tally& tally = tallies_.at(static_cast<std::size_t>(promise));
    ++tally.checked;
    if (held) return true;
    ++tally.broken;
    keep_if_early(violations_, {promise, turbine_, cycle,
                                fmt::format(otherwise, std::forward<Arguments>(arguments)...)});
    return false;
  }

  // Counts checks that held, made all at once.
  void credit(PromiseId promise, std::uint64_t checks) {
    tallies_.at(static_cast<std::size_t>(promise)).checked += checks;
  }

  void lack(std::string_view what) {
    missing_evidence_.push_back(fmt::format("turbine {}: {}", turbine_, what));
  }

  void add_to(Report& report) const;

 private:
  // One fault breaks a promise over and over, and only the earliest times tell a person anything.
  // `kept` stays in the order of their cycles, which is not that in which the rules find them.
  static void keep_if_early(std::vector<Violation>& kept, Violation violation);

  TurbineId turbine_;
  Tallies tallies_{};
  std::vector<Violation> violations_;
  std::vector<std::string> missing_evidence_;
};

}  // namespace tidal::lab
