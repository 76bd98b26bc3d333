// A drill's `tidal grow` and `tidal retire`. For each stage the supervisor takes the new plan, a
// gateway is asked to move seats until all have moved, and the supervisor takes the finished plan.
// Operators turn to the new turbines as soon as the seats have moved, served or not.
#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <span>
#include <thread>

#include "lab/drill/control_room.hpp"

namespace tidal::lab {

// The first, and then two for each of the config's stages.
std::vector<Schedule> plans_up_to(const ArrayConfig& last);

class StageRunner {
 public:
  using Reload = std::function<void(const Schedule&)>;  // may throw InputError

  // `plans` and `control_room` must outlive it. It calls `reload` on a thread of its own.
  StageRunner(std::span<const Schedule> plans, const gateway::Access& access,
              ControlRoom& control_room, Reload reload);

  // These two never block.
  void ask_for_stage() { asked_ += 2; }
  [[nodiscard]] const Schedule& plan_in_force() const { return plans_[in_force_]; }

  struct Outcome {
    std::map<TurbineId, TrueTime> retired;
    std::vector<Duration> took;  // each stage that was finished
    std::string trouble;         // empty if all were that had been asked for
  };
  Outcome finish();

 private:
  void run(const std::stop_token& stop);
  void begin_stage();
  bool move_seats();
  bool are_all_served();
  void reload_next();

  std::span<const Schedule> plans_;
  gateway::Client client_;
  ControlRoom& control_room_;
  Reload reload_;
  std::atomic<std::size_t> in_force_ = 0;  // these two are places in `plans_`
  std::atomic<std::size_t> asked_ = 0;
  Outcome outcome_;
  std::jthread thread_;
};

}  // namespace tidal::lab
