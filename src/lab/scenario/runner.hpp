// Turns a scenario's events and its operators' requests into timed calls on an executor, and
// records the faults. The simulator and the drill share this, so a scenario means the same in both.
// Not thread-safe: make every call from the executor's thread.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "lab/scenario/active_faults.hpp"
#include "lab/scenario/executor.hpp"
#include "lab/scenario/scenario.hpp"
#include "lab/scenario/selection.hpp"

namespace tidal::lab {

// The pauses of one noisy machine. Their lengths are log-normal with σ = 1, capped at the maximum.
// The gaps between them are exponential, with the mean that gives the capped pauses the requested
// share of the time.
class StallSeries {
 public:
  struct StallInterval {
    TrueTime at;
    Duration length{};
  };

  StallSeries(const verb::Stall& stall, Random random, TrueTime from, TrueTime until);

  // Returns nothing once the series is over. No pause extends past its end.
  std::optional<StallInterval> next();

 private:
  verb::Stall stall_;
  Random random_;
  TrueTime running_from_;
  TrueTime until_;
};

class ScenarioRunner {
 public:
  // Construct it when every turbine has had its first command: the scenario's times count from
  // then. All three arguments must outlive it. The executor may replace the schedule during a
  // stage.
  ScenarioRunner(const Scenario& scenario, const Schedule& schedule, Executor& executor);

  // When to call `run_due` next; at the latest, the scenario's end.
  [[nodiscard]] TrueTime next_due() const;
  void run_due();

  // Call when an operator learns that a request is saved. May change `next_due`.
  void acknowledged(TurbineId turbine);

  [[nodiscard]] TrueTime end() const { return end_; }

  // Records the faults that are still active, without undoing them.
  void finish();

 private:
  using FiringId = std::uint64_t;

  struct PendingFiring {
    std::uint32_t event = 0;
    std::uint32_t times_left = 0;
  };
  struct PendingUndo {
    FiringId firing = 0;
  };
  // One machine's next pause under a `stall` event.
  struct PendingStall {
    std::uint32_t event = 0;
    Instances machine;
    StallSeries series;
    Duration length{};
  };

  // One firing of an event, until it is undone.
  struct Firing {
    const Verb* verb = nullptr;
    Instances target;  // nodes, unless the verb is aimed at single units
    std::optional<LinkRule> links;
    std::vector<Entry> faults;
    TrueTime in_force_from;  // when it had been applied to every node
  };

  void fire_or_await(const PendingFiring& due, TrueTime at);
  void fire(const PendingFiring& due, TrueTime at, TurbineId acknowledged);
  std::optional<LinkRule> rule_for(const Verb& verb, const Instances& target,
                                   Selection& selection) const;
  void start_stalls(const PendingFiring& due, TrueTime at, const Instances& target);
  void schedule_next_stall(PendingStall stall);
  void pause(PendingStall stall);
  void begin(std::uint32_t index, Firing firing, std::optional<Duration> lasts);
  std::vector<Entry> faults_of(std::uint32_t index, const Firing& firing);
  void apply(FiringId id, const Firing& firing);
  void give_order(const Verb& any_verb, const Instances& target);
  void change_links();
  void change_row_losses(const Instances& parts);
  void undo(FiringId id);
  void set_drained(const Instances& target, bool drained, bool in_place = false);
  void set_locked(const Instances& target, const std::string& holder, bool locked);
  void record(Firing& firing, TrueTime in_force_until, std::optional<TrueTime> until);

  const Scenario& scenario_;
  const Schedule& schedule_;
  GroupTable groups_;
  Instances all_nodes_;
  Instances all_parts_;
  Executor& executor_;
  TrueTime end_;
  Random random_;
  Workload workload_;
  ActiveFaults active_faults_;
  LinkTable links_;
  std::multimap<TrueTime, std::variant<PendingFiring, PendingUndo, PendingStall>> pending_;
  std::vector<PendingFiring> awaiting_acknowledgement_;
  std::map<FiringId, Firing> in_force_;
  FiringId firings_ = 0;
  std::size_t lock_orders_ = 0;
};

}  // namespace tidal::lab
