// Tracks which decided setpoints are on this replica's disk, and says what to write next. There is
// one write at a time, and the cycle never waits for it.
//
// A disk that nobody writes to can break unnoticed, and one that hangs never says so. So a write
// that is overdue counts as failing, and a disk is *tested* with a fresh write before the unit
// gives up another replica's.
#pragma once

#include <algorithm>
#include <cstdlib>
#include <optional>
#include <utility>

#include "core/base/hash.hpp"
#include "core/clock/reserved_cycles.hpp"
#include "core/unit/revision_log.hpp"

namespace tidal {

class SetpointPersister {
 public:
  // What was read may never have been synced, so it counts as saved only once it is saved again.
  explicit SetpointPersister(const SetpointState& disk, const UsedKeys& keys = {})
      : disk_state_{disk}, log_(state(), keys) {}

  // Only decided states. On disk an undecided one could outrank what was acknowledged in its place.
  void persist(const SetpointState& decided, Cycle cycle, const Requests& requests = {}) {
    if (decided.generation_id != state().generation_id) move_on_to(decided);
    disk_state_.setpoint_state = decided;
    cycle_ = cycle;
    found_resumption_ = {};
    log_.extend(decided, requests);
    log_.forget_old(cycle);
  }
  // Of a key, where that made no revision that this replica saw. One from the future is ignored.
  void note_use(const KeyUse& use) {
    if (use.latest <= cycle_) log_.note_use(use);
  }
  void forget_keyed_stops(Duration cycle_length) { log_.forget_keyed_stops(cycle_, cycle_length); }
  // Its setpoints then count as if they had just been read from the disk.
  void forget_cycles() {
    cycle_ = {};
    log_.start_over(state());
    log_.extend(state(), {});
  }
  void persist(const Assignment& assignment) { disk_state_.assignment = assignment; }
  // Takes in the rest of what the disk had at the start.
  void recall(const DiskState& disk) {
    raise_ceiling(disk.ceiling);
    resumption_ = found_resumption_ = disk.resumption;
    if (disk.lead > 0ns && is_within_max_duration(disk.lead)) lead_ = disk.lead;
    for (const GenerationId each : disk.earlier_generations) remember(each);
    if (disk.was_assignment_synced.value) saved_.assignment = disk.assignment.since;
  }
  void remember(GenerationId earlier) {
    EarlierGenerations& generations = disk_state_.earlier_generations;
    if (earlier == GenerationId{}) return;
    generations.erase_if([&](GenerationId each) { return each == earlier; });
    if (generations.full()) generations.pop_front();
    generations.push_back(earlier);
  }
  // These count as earlier only than the next generation, since this one may be an old copy's.
  void on_peer_generations(ReplicaIndex peer, const RecentGenerations& generations) {
    of_peers_[peer] = generations;
  }
  void raise_ceiling(Cycle cycle) { disk_state_.ceiling = std::max(ceiling(), cycle); }
  // Keeps the cycle of resumption from 30 to 60 minutes after this one.
  void reserve_cycles(Cycle from, Duration cycle_length) {
    const std::int64_t span = reserved_span / cycle_length;
    if (resumption_ < from + span / 2) resumption_ = from + span;
  }
  // A reservation holds only along with the lead, or a restart would take time back by that much.
  void persist_lead(Duration lead) { lead_ = lead; }

  // `now` lets a replica retry a failed write even while it decides nothing.
  const DiskState* next_save(Cycle now = {}) {
    const Cycle before = std::exchange(now_, std::max(now, cycle_));
    if (saving_ && now_ != before) ++saving_cycles_;
    const bool just_failed =
        failed_ == disk_state_.version() && std::abs(now_ - failed_in_) < retry_cycles;
    const bool is_wanted = saved_ != disk_state_.version() || test_ == Test::wanted || failed_ ||
                           has_unwritten_use() || disk_state_.resumption != resumption_ ||
                           disk_state_.lead != lead_ ||
                           disk_state_.was_assignment_synced.value != may_vouch_for_assignment();
    if (saving_ || !is_wanted || just_failed) return nullptr;
    if (test_ == Test::wanted) test_ = Test::running;
    saving_ = disk_state_.version();
    saving_stop_ = state().last_stop;
    saving_seal_ =
        cycle_ != Cycle{} && !has_saved_seal() ? std::optional{state().sealed()} : std::nullopt;
    disk_state_.used_keys = log_.keys();
    disk_state_.resumption = resumption_;
    disk_state_.lead = lead_;
    disk_state_.was_assignment_synced = {may_vouch_for_assignment()};
    return &disk_state_;
  }

  void save_finished(bool synced) {
    if (synced && saving_) {
      saved_ = *saving_;
      if (saving_seal_) unannounced_seal_ = saving_seal_;
      saved_resumption_ = disk_state_.resumption;
      saved_lead_ = disk_state_.lead;
      saved_use_ = disk_state_.used_keys.last_use;
      if (saved_stop_.stop != saving_stop_) saved_stop_ = {saving_stop_};
    }
    failed_ = synced ? std::nullopt : saving_;
    failed_in_ = std::max(now_, cycle_);
    saving_.reset();
    saving_cycles_ = 0;
    if (test_ == Test::running) test_ = synced ? Test::passed : Test::wanted;
  }

  // Has the state written again, unless that was asked for lately.
  void test_disk(Cycle now) {
    const bool is_under_way = test_ == Test::wanted || test_ == Test::running;
    if (is_under_way || has_passed_test(now)) return;
    test_ = Test::wanted;
    tested_in_ = now;
  }
  [[nodiscard]] bool has_passed_test(Cycle now) const {
    return test_ == Test::passed && std::abs(now - tested_in_) <= 2 * overdue_cycles;
  }

  // The newest state that is known to be decided, and its cycle. At first it is the disk's.
  [[nodiscard]] const SetpointState& state() const { return disk_state_.setpoint_state; }
  [[nodiscard]] Cycle cycle() const { return cycle_; }
  [[nodiscard]] const Assignment& assignment() const { return disk_state_.assignment; }
  [[nodiscard]] Cycle ceiling() const { return disk_state_.ceiling; }
  // No earlier incarnation has let its turbine reach this cycle. Zero once this one has decided.
  [[nodiscard]] Cycle found_resumption() const { return found_resumption_; }
  // Whether a turbine that is told of this cycle can open none that the disk would resume before.
  [[nodiscard]] bool has_reserved(Cycle from, Duration cycle_length) const {
    return saved_resumption_ > from + 2 * longest_alone / cycle_length && saved_lead_ >= lead_;
  }
  [[nodiscard]] Duration lead() const { return lead_; }
  [[nodiscard]] const EarlierGenerations& earlier_generations() const {
    return disk_state_.earlier_generations;
  }
  [[nodiscard]] RecentGenerations recent_generations() const {
    const EarlierGenerations& earlier = earlier_generations();
    return {earlier.empty() ? GenerationId{} : earlier.back(), state().generation_id};
  }
  [[nodiscard]] const RevisionLog& log() const { return log_; }

  [[nodiscard]] SavedStop saved_stop() const { return saved_stop_; }

  // True once for each stop that reaches the disk.
  bool take_newly_saved_stop() {
    return std::exchange(announced_stop_, saved_stop_.stop) != saved_stop_.stop;
  }

  // Once for each decided seal that reaches the disk.
  std::optional<SealedState> take_newly_saved_seal() {
    return std::exchange(unannounced_seal_, {});
  }
  // These three are about the write under way, for frames that go only if it succeeds.
  [[nodiscard]] bool is_saving(Revision revision) const {
    return saving_ && covers(saving_->setpoints, revision);
  }
  [[nodiscard]] SavedStop saving_stop() const { return {saving_stop_}; }
  std::optional<SealedState> take_saving_seal() { return std::exchange(saving_seal_, {}); }

  [[nodiscard]] bool has_saved_seal() const {
    return !is_behind() && saved_.seal == state().seal.top;
  }

  [[nodiscard]] Version saved() const { return saved_.setpoints; }
  [[nodiscard]] const DiskVersion& on_disk() const { return saved_; }
  [[nodiscard]] bool is_behind() const { return saved() != state().version; }
  [[nodiscard]] bool has_saved_assignment() const {
    return saved_.assignment == assignment().since;
  }
  [[nodiscard]] bool is_failing() const { return failed_ || saving_cycles_ > overdue_cycles; }
  [[nodiscard]] bool has_saved(Revision revision) const { return covers(saved(), revision); }
  [[nodiscard]] bool has_saved_use(const KeyUse& use) const {
    return saved_use_.merged_with(use) == saved_use_;
  }
  [[nodiscard]] bool failed_to_save(Revision revision) const {
    return failed_ && covers(failed_->setpoints, revision);
  }

  void add_regions(Regions& regions) {
    add_region(regions, disk_state_, failed_in_);
    log_.add_regions(regions);
  }

 private:
  static constexpr std::int64_t retry_cycles = 10;
  static constexpr std::int64_t overdue_cycles = 100;

  enum class Test : std::uint8_t { none, wanted, running, passed };

  [[nodiscard]] bool covers(Version version, Revision revision) const {
    return version.generation == state().version.generation && version.revision >= revision;
  }

  // Or after a restart, a disk that can no longer sync could never take part in a cold start.
  [[nodiscard]] bool may_vouch_for_assignment() const {
    return assignment().since != Cycle{} && has_saved_assignment();
  }

  [[nodiscard]] bool has_unwritten_use() const {
    return disk_state_.used_keys.last_use != log_.keys().last_use;
  }

  // The generations that the peers' disks are likeliest to hold go in last, so they stay longest.
  void move_on_to(const SetpointState& decided) {
    const GenerationId next = decided.generation_id;
    for (std::size_t age = 0; age < RecentGenerations{}.size(); ++age) {
      for (const RecentGenerations& generations : of_peers_) {
        if (generations[age] != next) remember(generations[age]);
      }
    }
    remember(state().generation_id);
    of_peers_ = {};
    log_.on_new_generation(state().sealed().point(), decided);
  }

  DiskState disk_state_;
  std::array<RecentGenerations, replicas_per_unit> of_peers_{};
  Cycle cycle_;
  Cycle resumption_;  // for the next write
  Cycle saved_resumption_;
  Cycle found_resumption_;
  Duration lead_{};  // for the next write
  Duration saved_lead_{};
  DiskVersion saved_;
  std::optional<DiskVersion> saving_;
  std::optional<DiskVersion> failed_;
  KeyUse saved_use_;  // the last use of a key that is on the disk
  StopId saving_stop_{};
  SavedStop saved_stop_;
  StopId announced_stop_{};
  std::optional<SealedState> saving_seal_;
  std::optional<SealedState> unannounced_seal_;
  std::int64_t saving_cycles_ = 0;  // for which the write under way has lasted
  Test test_ = Test::none;
  Cycle tested_in_;
  Cycle now_;
  Cycle failed_in_;
  RevisionLog log_;
};

}  // namespace tidal
