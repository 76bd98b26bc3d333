// Tests a new control law against the one in service, on the simulated rotor, before any turbine
// runs it. The results are a table for the terminal and a page of plots.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "core/control/installed_law.hpp"
#include "core/schedule/tdma.hpp"

namespace tidal::lab {

inline constexpr Duration trace_period = 200ms;

// Some forty replicas share a core, four in each phase, and a leader runs the law twice.
inline constexpr int steps_per_slot = 20;

// One law's results in one case.
struct LawRun {
  std::vector<Sensors> trace;  // one every trace_period, with the true speed
  double energy_kwh = 0;
  double top_speed_percent = 0;   // of rated
  double top_torque_percent = 0;  // likewise
  double pitch_travel_deg = 0;
  Duration longest_step{};
  std::optional<std::string> refusal;  // the run ends there

  // The speed and torque are as shares of their ratings.
  void add_cycle(Duration cycle, double speed, double torque, double power_w,
                 double pitch_change_deg);
};

struct TrialCase {
  std::string_view name;
  std::string_view description;
  LawRun candidate;
  LawRun in_service;
  std::optional<LawRun> recorded{};  // what a real turbine did
};

struct LawTrial {
  std::string_view candidate;
  std::string_view in_service;
  Duration step_limit{};
  std::vector<TrialCase> cases;
  std::optional<std::string> refusal;  // of the candidate: the first reason, with its case
  bool is_replay = false;              // which times no step; see law_replay.hpp
};

// Installs a LawGuard, so no other may exist.
LawTrial try_law(const InstalledLaw& candidate, const InstalledLaw& in_service,
                 const Timing& timing, const Ratings& ratings, const SignalTable& signals = {});

std::string trial_table(const LawTrial& trial);
std::string trial_html(const LawTrial& trial);

}  // namespace tidal::lab
