#include "os/shell/turbine_slot.hpp"

namespace tidal::os {

TurbineSlot::TurbineSlot(const TurbineSetting& setting, const TurbineMaker& make)
    : HostedTurbine(setting.config.self.unit),
      make_(make),
      incarnation_(setting.incarnation),
      retained_(setting.retained),
      controls_(setting.controls),
      type_(setting.config.type),
      signals_(setting.plant.types.of(id()).signals),
      turbine_(make(setting)) {
  if (turbine_->unit() != nullptr) wanted_ = turbine_.get();
}

// It claims a turbine first, and only then makes sure that it has not been withdrawn meanwhile.
bool TurbineSlot::follow(Station& station) {
  HostedTurbine* const wanted = wanted_;
  HostedTurbine* const before = present_;
  if (wanted == before) return false;
  if (before != nullptr) station.withdraw(*before->unit());
  present_ = wanted;
  if (wanted == nullptr) return false;
  if (wanted_ != wanted) {
    present_ = nullptr;
    return false;
  }
  station.admit(*wanted->unit());
  return true;
}

void TurbineSlot::withdraw() {
  const std::scoped_lock lock{mutex_};
  awaits_save_ = false;
  wanted_ = nullptr;
}

// The proof passes from one turbine to the next in memory. On the disk it would outlast their runs.
void TurbineSlot::replace(const NodeConfig& config, const PlantArgs& plant, LocalTime now) {
  const SignalCatalog& signals = plant.types.of(id()).signals;
  const bool has_other_signals = std::exchange(signals_, signals) != signals;
  std::unique_lock lock{mutex_};
  turbine_->shut_down();
  is_recording_new_ |= turbine_->collect_recording(recording_);
  TurbineDiskState last = turbine_->to_save().state;
  // A recording and a stop's reason know a signal only by its position.
  if (has_other_signals) {
    is_recording_new_ |= !recording_.signals.empty();
    recording_.signals.clear();
    last.latch.reason = {};
    if (last.proof) last.proof->latch.reason = {};
  }
  retained_.write(last.proof);
  between_ = last;
  between_.proof.reset();
  energy_between_j_ = turbine_->energy_j();
  is_saving_it_ = false;
  std::unique_ptr<HostedTurbine> next = std::move(turbine_);
  lock.unlock();

  // A device may be slow to close and to open, and the others' states are saved meanwhile.
  next.reset();
  type_ = config.type;
  next = make_(
      {config, plant, incarnation_, now, last, energy_between_j_, retained_, controls_, ++life_});
  lock.lock();
  next->resume_recording(recording_);
  turbine_ = std::move(next);
  awaits_save_ = turbine_->unit() != nullptr;
}

SavedTurbine TurbineSlot::to_save() const {
  const std::scoped_lock lock{mutex_};
  is_saving_it_ = turbine_ != nullptr;
  return turbine_ ? turbine_->to_save() : SavedTurbine{id(), between_};
}

void TurbineSlot::confirm_saved(const TurbineDiskState& state) {
  const std::scoped_lock lock{mutex_};
  if (!is_saving_it_) return;
  turbine_->confirm_saved(state);
  if (std::exchange(awaits_save_, false)) wanted_ = turbine_.get();
}

std::uint64_t TurbineSlot::energy_j() const {
  const std::scoped_lock lock{mutex_};
  return turbine_ ? turbine_->energy_j() : energy_between_j_;
}

void TurbineSlot::resume_recording(const Recording& stored) {
  recording_ = stored;
  turbine_->resume_recording(stored);
}

bool TurbineSlot::collect_recording(Recording& stored) {
  const std::scoped_lock lock{mutex_};
  if (turbine_) is_recording_new_ |= turbine_->collect_recording(recording_);
  if (is_recording_new_) stored = recording_;
  return std::exchange(is_recording_new_, false);
}

std::shared_ptr<recording::TurbineRecorder> TurbineSlot::recorder() const {
  const std::scoped_lock lock{mutex_};
  return turbine_ ? turbine_->recorder() : nullptr;
}

}  // namespace tidal::os
