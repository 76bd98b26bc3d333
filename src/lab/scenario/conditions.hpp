// What overlapping faults add up to. Each node's condition is worked out afresh from all the faults
// that hold it, and the executor is told only the difference. So no order of beginnings and ends
// can start a node twice, or heal it while some other fault still stands.
#pragma once

#include <map>
#include <optional>

#include "lab/scenario/executor.hpp"

namespace tidal::lab {

class Conditions {
 public:
  Conditions(const Scenario& scenario, Executor& executor)
      : scenario_(scenario), executor_(executor) {}

  // `verb` must stay where it is until it is lifted.
  void impose(std::uint64_t id, const Verb& verb, const Instances& instances);
  void lift(std::uint64_t id, const Instances& instances);

  [[nodiscard]] bool is_dead(Instance instance) {
    return instances_[instance].condition.life == Life::dead;
  }

 private:
  enum class Life : std::uint8_t { running, pausing_before_send, paused, dead };

  struct Condition {
    Life life = Life::running;
    DiskFate fate = DiskFate::keep;  // what its next start will find
    std::optional<double> drift_ppm;
    DiskTrouble disk;
    SensorFault sensor = SensorFault::none;
    std::optional<verb::CpuHog> hog;
    double garbage_per_s = 0;
  };

  struct ColdStartBlock {
    const Verb* verb = nullptr;
    std::size_t nodes = 0;  // how many share it
  };

  struct Held {
    std::map<std::uint64_t, ColdStartBlock> holds;  // oldest first
    Condition condition;                            // as the executor has it
  };

  static Condition sum(const Held& held);
  void update(const Instances& instances);
  void update_surroundings(Instance instance, const Condition& before, const Condition& after);
  void change_life(const Instances& instances, Life from, Life to, DiskFate fate);

  const Scenario& scenario_;
  Executor& executor_;
  std::map<Instance, Held> instances_;
};

}  // namespace tidal::lab
