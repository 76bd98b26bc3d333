// Many drawn scenarios, each judged against the promises and then held to a full recovery.
#pragma once

#include <functional>

#include "lab/sim/coverage.hpp"
#include "lab/sim/simulation.hpp"

namespace tidal::lab::sim {

// Runs each of the seed's scenarios. It is a failure to end with a turbine uncommanded, a replica
// not whole, or the closing setpoint unsaved.
std::vector<Run> run_seed(std::uint64_t seed, const Trace& trace = {});

struct CampaignTotals {
  std::uint64_t seeds = 0;
  std::uint64_t failed = 0;
  Duration unit_time{};
  std::uint64_t turbine_cycles = 0;
  std::uint64_t unserved = 0;
  std::uint64_t latched_stops = 0;
  Tallies promises{};
  Coverage coverage;

  [[nodiscard]] double unserved_per_million() const;
};

// Calls back from one thread at a time, with the first run of a seed that failed. The totals do not
// depend on `jobs`.
CampaignTotals run_campaign(std::uint64_t first_seed, std::uint64_t count, unsigned jobs,
                            const std::function<void(const Run&)>& on_failure,
                            const Progress& progress = {});

// The command that replays the seed that the calling thread is running, for a crash handler.
std::string_view current_replay_command();
std::string replay_command(std::uint64_t seed);

// One line: the first thing that went wrong in a run that did not pass.
std::string first_complaint(const Run& run);

std::string summarize(const CampaignTotals& totals);

}  // namespace tidal::lab::sim
