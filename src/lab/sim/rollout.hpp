// The simulator's `tidal grow` and `tidal retire`. A stage takes three steps: every machine gets
// the new plan, each at a moment of its own; a gateway moves the seats; and every machine gets the
// plan again, without the hosts that the seats have left.
#pragma once

#include <deque>
#include <map>

#include "lab/sim/control_room.hpp"

namespace tidal::lab::sim {

class Rollout {
 public:
  // Gives one machine's instances their plan. That stays where it is until the run ends.
  using Install = std::function<void(const Instances&, const Schedule&)>;

  Rollout(Stage& stage, ControlRoom& control_room, std::deque<GatewayProcess>& gateways,
          Install install);

  // The first, and then two for each stage.
  [[nodiscard]] const std::deque<Schedule>& plans() const { return plans_; }

  void ask_for_stage();
  [[nodiscard]] bool is_finished() const { return present_ == asked_ && step_ == Step::idle; }
  [[nodiscard]] const std::map<TurbineId, TrueTime>& retired() const { return retired_; }

 private:
  enum class Step : std::uint8_t { idle, installing, moving };

  void look();
  void hand_out_next_plan();
  void begin_moving();
  void ask_for_moves();

  Stage& stage_;
  ControlRoom& control_room_;
  std::deque<GatewayProcess>& gateways_;
  Install install_;
  std::deque<Schedule> plans_;
  std::size_t present_ = 0;  // these two are places in `plans_`
  std::size_t asked_ = 0;
  Step step_ = Step::idle;
  std::size_t machines_left_ = 0;
  std::vector<gateway::Goal> goals_;  // not yet reached
  GatewayProcess* mover_ = nullptr;   // while it has a job
  Incarnation movers_life_{};
  std::size_t attempts_ = 0;
  std::map<TurbineId, TrueTime> retired_;
};

}  // namespace tidal::lab::sim
