// How a unit finds the base of a run on its disks: the first time, and whenever fewer than two
// members are left (base_search.hpp). The base has the newest saved setpoints, and begins a new
// *generation* of the unit.
//
// An acknowledged revision is on two disks, and any disk may be old or empty without knowing it. So
// a unit cold-starts by itself only with reports from all three replicas. If one is missing, or
// the turbine has seen a durable revision that no disk now holds, the unit is *blocked* until an
// engineer has looked at the setpoints and forces the cold start. A replica that is heard but has
// not reported for half a second counts as missing: it may lack a sample, a clock or a disk.
//
// If a site has ever gone back to old disks, cycles have repeated, and the highest version may be
// from the history that it gave up. So a disk that has just been read prevails alone only if the
// turbine has run in its generation, or if it knows of that of another disk. Nor do two prevail
// over a third that they do not know of, if the turbine has run in its generation. Otherwise the
// unit is blocked too. So it is if another disk has other values from a branch that the best has
// not taken in (ancestry.hpp), since that disk may have their last copy.
//
// An engineer who forces a start without one disk gives up whatever only that disk has. If nothing
// then showed a loss, the unit remembers the force, and that disk does not block it on its return.
//
// Stops, locks, moves and generations are all ordered by cycles, so the base is dated after
// everything on those disks.
#pragma once

#include <array>
#include <optional>

#include "core/wire/frames.hpp"

namespace tidal {

class ColdStartTally {
 public:
  void add(const DiskReport& report);

  [[nodiscard]] std::size_t disks() const { return disks_.size(); }
  [[nodiscard]] Version best() const { return best_.version; }
  [[nodiscard]] const Configuration& best_configuration() const { return best_.configuration; }
  // Which of these hosts has been moved to and, as far as the disks know, not yet seated.
  [[nodiscard]] std::optional<Newcomer> newcomer_among(const UnitHosts& hosts) const {
    const bool applies = best_.configuration.assignment.hosts == hosts &&
                         best_.newcomer.value_or(Newcomer{}).replica < replicas_per_unit;
    return applies ? best_.newcomer : std::nullopt;
  }

  // No generation may begin before this cycle.
  [[nodiscard]] Cycle latest() const { return latest_; }
  void add(const ActuatorFeedback& turbine);

  // The saved format, or the higher one that the turbine remembers, unless a replica no longer
  // speaks that. With empty disks `of_array` counts too, and if nobody knows of any it is the
  // newest that all three speak.
  [[nodiscard]] Format format(Format of_array = 0) const;

  [[nodiscard]] bool is_new_unit() const {
    return best_.configuration.format == 0 && !has_run_before_;
  }

  // Whether a replica has decided in the newest generation, and has not restarted since.
  [[nodiscard]] bool has_run_on() const;
  [[nodiscard]] bool is_last_run(RunId run) const {
    return run != RunId{} && run == best_.turbine_run.id;
  }
  [[nodiscard]] bool lacks(HistoryPoint point) const;
  [[nodiscard]] Cycle resumption() const { return resumption_; }  // the latest on any disk

  // Why the disks so far are not enough, if they are not.
  [[nodiscard]] ColdStartBlock blocked_by(Version durable) const;

  // Whether two disks are of one generation, and the turbine has seen nothing later than they have.
  [[nodiscard]] bool shows_no_loss(Version durable) const;

  // No earlier generation can have confirmed a cycle after this state's. `unique` sets the new one
  // apart from every other.
  [[nodiscard]] GroundState initial_state(const Configuration& configuration, Hash unique) const;

 private:
  struct Disk {
    GenerationId id{};  // zero if it is empty, or was migrated from a format without ids
    Cycle generation;
    bool has_decided = false;  // its replica has, since it read the disk, so this is no old copy
    EarlierGenerations earlier;
    SealedState state;
  };

  [[nodiscard]] bool would_lose_orders_of(const Disk& disk) const;
  [[nodiscard]] bool is_best_disk_unrelated(Version durable) const;

  Bounded<Disk, replicas_per_unit> disks_;
  Format oldest_common_ = first_format;
  Format newest_common_ = UINT8_MAX;
  Cycle latest_;
  Cycle resumption_;
  Format at_turbine_ = 0;
  bool law_may_hold_stop_ = false;
  bool has_run_before_ = false;  // as far as the turbine knows
  SetpointState best_;
  Drain drain_;  // the newest that any replica remembers; it is not saved
};

}  // namespace tidal
