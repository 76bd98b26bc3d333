// Keeps the disk up with the decided setpoints, one write at a time, and never waits for it.
#pragma once

#include <algorithm>
#include <cstdlib>
#include <optional>
#include <utility>

#include "core/base/hash.hpp"
#include "core/unit/revision_log.hpp"

namespace tidal {

class SetpointPersister {
 public:
  // What was read may never have been synced, so it counts as saved only once it is saved again.
  explicit SetpointPersister(const SetpointState& disk) : state_{disk}, log_(setpoint_state()) {}

  // Only decided books: an undecided one could outrank, on disk, what was acknowledged instead.
  void keep(const SetpointState& decided, Cycle cycle, const Requests& requests = {}) {
    state_.setpoint_state = decided;
    cycle_ = cycle;
    log_.extend(decided, requests);
    log_.forget_old(cycle);
  }
  void keep(const Assignment& assignment) { state_.assignment = assignment; }

  // `now` spaces the attempts of a replica that decides nothing.
  const DiskState* next_save(Cycle now = {}) {
    now_ = std::max(now, cycle_);
    const bool just_failed =
        failed_ == state_.version() && std::abs(now_ - failed_in_) < retry_cycles;
    if (saving_ || saved_ == state_.version() || just_failed) return nullptr;
    saving_ = state_.version();
    saving_stop_ = setpoint_state().last_stop;
    return &state_;
  }

  void save_finished(bool synced) {
    if (synced && saving_) {
      saved_ = *saving_;
      if (saved_stop_.stop != saving_stop_) saved_stop_ = {saving_stop_};
    }
    failed_ = synced ? std::nullopt : saving_;
    failed_in_ = std::max(now_, cycle_);
    saving_.reset();
  }

  // The newest book known to be decided, and when; until the first, the one from the disk.
  [[nodiscard]] const SetpointState& setpoint_state() const { return state_.setpoint_state; }
  [[nodiscard]] Cycle cycle() const { return cycle_; }
  [[nodiscard]] const RevisionLog& log() const { return log_; }

  [[nodiscard]] SavedStop saved_stop() const { return saved_stop_; }

  // True once for each stop that reaches the disk.
  bool take_news_of_stop() {
    return std::exchange(told_stop_, saved_stop_.stop) != saved_stop_.stop;
  }

  [[nodiscard]] Version saved() const { return saved_.setpoints; }
  [[nodiscard]] const DiskVersion& on_disk() const { return saved_; }
  [[nodiscard]] bool is_behind() const { return saved() != setpoint_state().version; }
  [[nodiscard]] bool is_failing() const { return failed_.has_value(); }
  [[nodiscard]] bool has_saved(Revision revision) const { return covers(saved(), revision); }
  [[nodiscard]] bool failed_to_save(Revision revision) const {
    return failed_ && covers(failed_->setpoints, revision);
  }

  void add_regions(Regions& regions) {
    add_region(regions, state_, failed_in_);
    log_.add_regions(regions);
  }

 private:
  static constexpr std::int64_t retry_cycles = 10;

  [[nodiscard]] bool covers(Version version, Revision revision) const {
    return version.generation == setpoint_state().version.generation &&
           version.revision >= revision;
  }

  DiskState state_;
  Cycle cycle_;
  DiskVersion saved_;
  std::optional<DiskVersion> saving_;
  std::optional<DiskVersion> failed_;
  StopId saving_stop_{};
  SavedStop saved_stop_;
  StopId told_stop_{};
  Cycle now_;
  Cycle failed_in_;
  RevisionLog log_;
};

}  // namespace tidal
