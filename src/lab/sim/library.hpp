// A scenario's DISCON library in the simulator. The real library computes every step, in real
// processes, but takes no virtual time over it. There are three of those, one for each index of a
// replica, so a unit's votes and checkpoints must agree between processes as they must at a site.
#pragma once

#include "core/law/library_law.hpp"
#include "core/law/shared_discon.hpp"
#include "core/unit/state_machine.hpp"
#include "lab/sim/environment.hpp"

namespace tidal::lab::sim {

// One replica's copy. Like a real one it takes some cycles to start, and ends if it is not wanted.
class SimulatedLibrary final : public RunningLaw {
 public:
  SimulatedLibrary(Environment& env, ReplicaIndex index);
  SimulatedLibrary(const SimulatedLibrary&) = delete;
  SimulatedLibrary& operator=(const SimulatedLibrary&) = delete;
  ~SimulatedLibrary() override = default;

  [[nodiscard]] std::span<const HostedLaw> as_hosted() const { return {&hosted_, 1}; }

  bool prepare() override;
  LawStep step(const LawInput& input) override;
  [[nodiscard]] Hash digest() const override { return law_.digest(); }
  [[nodiscard]] Bytes checkpoint(std::span<std::byte> room) const override {
    return law_.checkpoint(room);
  }
  [[nodiscard]] bool restore(Bytes checkpoint) override;
  void reset() override;
  void interrupt() override { law_.interrupt(); }
  std::span<std::byte> memory() override { return law_.memory(); }

 private:
  Environment& env_;
  SharedDiscon library_;
  LibraryLaw law_;
  HostedLaw hosted_;
  std::optional<TrueTime> last_wanted_;
  TrueTime ready_at_;
  bool has_state_ = false;  // it was reset or restored while it was ready
};

}  // namespace tidal::lab::sim
