// Decides whether a turbine that has restarted may run by itself.
//
// A stop can latch while no replica is watching and no disk is working. So the absence of a stop
// from a disk proves nothing, and a turbine that restarts needs *proof* of how its last run ended.
// Only two things give that: memory that is written at every wake and outlives the process, and a
// record that is written after the last wake, at a shutdown or a warning that the power is failing.
// The turbine erases that record from its disk before it runs again.
//
// An old disk could bring such a record back. So each *run*, from one start of the turbine to the
// next, has a random id, a proof names the runs that led to it, and the unit keeps the id of the
// last run that it has seen. The first command with a majority behind it settles the matter: a
// proof that lacks the unit's run is void. Only then does the turbine show its own run, and it
// obeys nothing until the unit has that on two disks. The unit so knows of every run in which the
// rotor was driven, and keeps no copy of the latch.
//
// An empty disk is a proof that names no run. A unit that has seen a run refuses it, and a new unit
// does not. That is how a first start differs from a lost disk.
//
// The unit accepts an old proof if its disks have gone back with the turbine's, or if the stop
// latched in a run that it never saw. A replica that saw the latch then has the unit *refute* the
// run, before any command (core/unit/unsaved_latch.hpp). So does a gateway, which the unit asks
// first, and so does a gateway's silence about a proof from a disk (core/unit/run_checks.hpp). If
// the unit is held, that takes an engineer's confirmation. See gateway/link/watched_latch.hpp.
#pragma once

#include <algorithm>
#include <optional>

#include "core/wire/frames.hpp"

namespace tidal {

// Oldest first. The earlier ones let a unit with old disks recognize a later run.
using Runs = Bounded<RunId, 4>;

// The latch as the last of `runs` left it.
struct Proof {
  Latch latch;
  Runs runs;
  // A run has been admitted since the proof last lay on a disk. So a crash before the admission
  // does not make a disk's proof pass for memory's.
  bool was_admitted = false;
  bool law_may_hold_stop = false;  // see core/unit/state_machine.hpp

  friend bool operator==(const Proof&, const Proof&) = default;
};

// One run, from its start until its unit has saved it.
class RunAdmission {
 public:
  // For a turbine that is tested without a unit: it has no runs, and obeys from the start.
  RunAdmission() = default;
  RunAdmission(RunId own, const std::optional<Proof>& found)
      : own_(own), stage_(RunStage::unchecked), is_retained_(found && found->was_admitted) {
    if (found) proven_ = found->runs;
    law_may_hold_stop_ = found && found->law_may_hold_stop;
  }

  // Call this for each majority command that passes the fence. Returns true if the turbine may
  // have lost a stop. The caller must then latch one at once.
  [[nodiscard]] bool finds_unproven(const Command& command) {
    const bool is_unproven = stage_ == RunStage::unchecked && !check_against(command.turbine_run);
    law_may_hold_stop_ = command.law_may_hold_stop;
    if (command.turbine_run == own_ && command.is_run_saved) stage_ = RunStage::admitted;
    return is_unproven || command.turbine_run == refuted_run;
  }

  [[nodiscard]] bool is_admitted() const { return stage_ == RunStage::admitted; }

  // Whether the run began on a proof that no old disk can have brought back.
  [[nodiscard]] bool is_retained() const { return is_retained_; }

  [[nodiscard]] bool law_may_hold_stop() const { return law_may_hold_stop_; }

  // For the samples. An unchecked run is not shown, or the unit would forget the one to check by.
  [[nodiscard]] RunId shown() const { return stage_ == RunStage::unchecked ? RunId{} : own_; }

  // What the next run may rely on. Until the check, a run has only the proof that it found.
  [[nodiscard]] std::optional<Proof> proof_of(const Latch& latch) const {
    if (!proven_) return std::nullopt;
    return Proof{latch, *proven_, is_retained_ || is_admitted(), law_may_hold_stop_};
  }

 private:
  enum class RunStage : std::uint8_t { unchecked, shown, admitted };

  bool check_against(RunId known) {
    stage_ = RunStage::shown;
    const bool is_proven = proven_ && (known == RunId{} || std::ranges::count(*proven_, known) > 0);
    Runs& runs = is_proven ? *proven_ : proven_.emplace();
    if (runs.full()) runs.pop_front();
    runs.push_back(own_);
    return is_proven;
  }

  RunId own_{};
  RunStage stage_ = RunStage::admitted;
  bool is_retained_ = false;
  bool law_may_hold_stop_ = false;
  std::optional<Runs> proven_;
};

}  // namespace tidal
