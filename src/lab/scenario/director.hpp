// Plays a scenario's events and its operators' requests on an executor, and records the faults.
// Not thread-safe: make every call from the one thread that the executor is called on.
#pragma once

#include <map>
#include <vector>

#include "lab/scenario/conditions.hpp"
#include "lab/scenario/executor.hpp"
#include "lab/scenario/stalls.hpp"

namespace tidal::lab {

class Director {
 public:
  // Make it when every turbine is first commanded: the scenario's times count from then. All three
  // arguments must outlive it. The executor may replace the schedule as a stage goes on.
  Director(const Scenario& scenario, const Schedule& schedule, Executor& executor);

  // When to call `run_due` next; at the latest, the scenario's end.
  [[nodiscard]] TrueTime next_due() const;
  void run_due();

  // Call as an operator hears that a request is saved. It may change `next_due`.
  void acknowledged(TurbineId turbine);

  [[nodiscard]] TrueTime end() const { return end_; }

  // Records the faults that have lasted to the end, and undoes none of them.
  void finish();

 private:
  using FiringId = std::uint64_t;

  struct Fire {
    std::uint32_t event = 0;
    std::uint32_t times_left = 0;
  };
  struct Undo {
    FiringId firing = 0;
  };
  // One machine's next pause under a `stall` event.
  struct Stall {
    std::uint32_t event = 0;
    Instances machine;
    StallSeries series;
    Duration length{};
  };

  // One firing of an event, until it is undone.
  struct Firing {
    const Verb* verb = nullptr;
    Instances target;
    std::optional<LinkRule> links;
    std::vector<Entry> faults;
  };

  void cue(const Fire& due, TrueTime at);
  void fire(const Fire& due, TrueTime at, TurbineId acknowledged);
  void start_stalls(const Fire& due, TrueTime at, const Instances& target);
  void cue_next(Stall stall);
  void pause(Stall stall);
  void begin(std::uint32_t index, Firing firing, std::optional<Duration> lasts);
  std::vector<Entry> faults_of(std::uint32_t index, const Firing& firing);
  void apply(FiringId id, const Firing& firing);
  void undo(FiringId id);
  void set_drained(const Instances& target, bool drained);
  void record(Firing& firing, std::optional<TrueTime> until);

  const Scenario& scenario_;
  const Schedule& schedule_;
  Instances everyone_;
  Executor& executor_;
  TrueTime end_;
  Random random_;
  Workload workload_;
  Conditions conditions_;
  LinkTable links_;
  std::multimap<TrueTime, std::variant<Fire, Undo, Stall>> cues_;
  std::vector<Fire> awaiting_acknowledgement_;
  std::map<FiringId, Firing> in_force_;
  FiringId firings_ = 0;
};

}  // namespace tidal::lab
