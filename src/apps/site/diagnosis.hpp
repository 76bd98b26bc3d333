// Holds a machine's vitals against the schedule, and says what to change.
#pragma once

#include <string>
#include <vector>

#include "apps/site/vitals.hpp"

namespace tidal {

struct Finding {
  std::string subject;
  std::string seen;
  std::string remedy;  // empty if all is well
  std::string
      advice;  // on a choice that is the site's to make, so the machine is healthy either way
};

struct Diagnosis {
  std::vector<Finding> findings;
  std::optional<Timing> timing;  // that would suit this machine, if the config's does not

  [[nodiscard]] bool is_healthy() const;
  [[nodiscard]] std::string in_words() const;
  [[nodiscard]] std::string in_json() const;
};

Diagnosis diagnose(const Vitals& vitals, const Schedule& schedule, const os::Share& share);

// No faster than `timing`, and accepted by the planner.
Timing timing_for(Timing timing, Duration network_delay, Duration lateness);

}  // namespace tidal
