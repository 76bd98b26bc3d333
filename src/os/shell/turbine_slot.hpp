// A turbine's place in a running plant. When the turbine's type changes, the turbine in it is shut
// down and made anew, as a restart of the plant would do, while the others go on.
//
// Three threads take part, and the one that runs the cycle never waits for the others:
//
//   any thread   `withdraw`, and once `is_withdrawn`, `replace`
//   the saver    saves the new turbine's state, which admits it
//   the cycle    `follow` before each wake, which takes the turbine out of its station or puts it
//   in
#pragma once

#include "core/group/station.hpp"
#include "os/shell/hosted_turbine.hpp"

namespace tidal::os {

// To the threads that save, it stands for whichever turbine is in it.
class TurbineSlot final : public HostedTurbine {
 public:
  TurbineSlot(const TurbineSetting& setting, const TurbineMaker& make);

  // For the cycle's thread, which may use only the `present` turbine. That may be null.
  [[nodiscard]] HostedTurbine* present() const { return present_; }
  void start() { present_ = wanted_.load(); }  // before the station does
  bool follow(Station& station);               // returns whether a turbine has joined

  [[nodiscard]] TypeTag type() const { return type_; }
  void withdraw();
  [[nodiscard]] bool is_withdrawn() const { return present_ == nullptr; }
  void replace(const NodeConfig& config, const PlantArgs& plant, LocalTime now);

  [[nodiscard]] SavedTurbine to_save() const override;
  void confirm_saved(const TurbineDiskState& state) override;
  [[nodiscard]] std::uint64_t energy_j() const override;
  void shut_down() override { turbine_->shut_down(); }
  void resume_recording(const Recording& stored) override;
  bool collect_recording(Recording& stored) override;
  [[nodiscard]] std::shared_ptr<recording::TurbineRecorder> recorder() const override;

 private:
  const TurbineMaker& make_;
  Incarnation incarnation_;
  RetainedProof& retained_;
  const FaultControls* controls_;
  std::uint64_t life_ = 0;
  TypeTag type_;
  SignalCatalog signals_;
  std::atomic<HostedTurbine*> wanted_ = nullptr;
  std::atomic<HostedTurbine*> present_ = nullptr;

  mutable std::mutex mutex_;                // guards all below
  std::unique_ptr<HostedTurbine> turbine_;  // null while it is being replaced
  TurbineDiskState between_;                // these two are saved meanwhile
  std::uint64_t energy_between_j_ = 0;
  mutable bool is_saving_it_ = false;  // the last `to_save` was of this turbine
  bool awaits_save_ = false;
  Recording recording_;
  bool is_recording_new_ = false;
};

}  // namespace tidal::os
