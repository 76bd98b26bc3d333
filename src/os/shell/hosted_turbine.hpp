// One turbine in its shell. tidal-plant and tidal-turbine both run their turbines with this, and
// differ only in the object that each turbine controls: a model, or a device.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>

#include "core/base/working_set.hpp"
#include "os/shell/programs.hpp"
#include "recording/turbine_recorder.hpp"

namespace tidal::os {

// What a plant gives each of its turbines at the start.
struct TurbineSetting {
  const NodeConfig& config;
  const PlantArgs& plant;
  Incarnation incarnation{};  // these two are its group's
  LocalTime now;
  std::optional<TurbineDiskState> found;
  std::uint64_t energy_j = 0;
  RetainedProof& retained;
  const FaultControls* controls = nullptr;  // only in a drill
  std::uint64_t life = 0;  // how often the turbine has been replaced in this process
};

// Its group's Station wakes it, and the main thread saves its state.
class HostedTurbine {
 public:
  HostedTurbine(const HostedTurbine&) = delete;
  HostedTurbine& operator=(const HostedTurbine&) = delete;
  virtual ~HostedTurbine() = default;

  [[nodiscard]] TurbineId id() const { return id_; }
  // Null if it takes no part in its group. The next three are then never called.
  virtual StationUnit* unit() { return nullptr; }

  // Before each wake. Returns whether the turbine is ready for it.
  virtual bool prepare() { return false; }
  // After the wake, and before the shell records or sends anything.
  virtual void retain_proof() {}
  // After the frames have left. Returns whether its state must be saved at once.
  virtual bool hand_over() { return false; }

  // These are for the main thread.
  [[nodiscard]] virtual SavedTurbine to_save() const = 0;
  virtual void confirm_saved(const TurbineDiskState& state) = 0;
  [[nodiscard]] virtual std::uint64_t energy_j() const = 0;
  virtual void shut_down() = 0;  // only after the turbine's last wake

  // These are for the RecordingStore. The first comes before the turbine's first wake. The second
  // brings `stored` up to date, in several calls if much is new, and returns whether it changed.
  virtual void resume_recording(const Recording& /*stored*/) {}
  virtual bool collect_recording(Recording& /*stored*/) { return false; }

  // For any thread. It may be null.
  [[nodiscard]] virtual std::shared_ptr<recording::TurbineRecorder> recorder() const { return {}; }

 protected:
  explicit HostedTurbine(TurbineId id) : id_(id) {}

 private:
  TurbineId id_;
};

template <ControlledObject Object>
class HostedTurbineOf final : public HostedTurbine {
 public:
  HostedTurbineOf(const TurbineSetting& setting, Object object)
      : HostedTurbine(setting.config.self.unit),
        retained_(setting.retained),
        recorder_(std::make_shared<recording::TurbineRecorder>(
            id(), setting.plant.types.of(id()), setting.config.timetable.timing.cycle)),
        turbine_(setting.config,
                 {.incarnation = setting.incarnation,
                  .now = setting.now,
                  .disk_state = setting.found,
                  .retained = setting.retained.read(),
                  .first_cycle = setting.plant.first_cycle,
                  .life = setting.life},
                 std::move(object)),
        energy_j_(setting.energy_j),
        to_save_{id(), turbine_.disk_state()} {
    if (setting.controls != nullptr) {
      sensor_fault_ = &setting.controls->sensor_faults.at(id() - setting.config.group.first);
    }
    retained_.write(turbine_.proof());
    turbine_.set_recorder(*recorder_);
    turbine_.object().set_energy_j(setting.energy_j);
    batch_.entries.reserve(batch_entries);
    if (measurements() > 0) batch_.signals.reserve(batch_entries);
  }

  StationUnit* unit() override { return &turbine_; }

  bool prepare() override {
    // A turbine has left the cache since its last wake; see journal/placing-groups.md.
    prefetch_lines(std::as_bytes(std::span{this, 1}));
    if constexpr (requires { &Object::set_sensor_fault; }) {
      if (sensor_fault_ != nullptr) turbine_.object().set_sensor_fault(*sensor_fault_);
    }
    turbine_.on_saved(saved_);
    is_ready_ = turbine_.is_ready();
    return is_ready_;
  }

  void retain_proof() override { retained_.write(turbine_.proof()); }

  // If another thread holds a lock just now, this tries again in the next cycle.
  bool hand_over() override {
    if (!is_ready_) return false;
    energy_j_ = turbine_.object().energy_j();
    if (const std::unique_lock lock{batch_mutex_, std::try_to_lock}) {
      starts_anew_ |= turbine_.black_box().hand_over(batch_);
    }
    const std::unique_lock lock{mutex_, std::try_to_lock};
    if (!lock) return false;
    const TurbineDiskState before = std::exchange(to_save_.state, turbine_.disk_state());
    return to_save_.state.differs_urgently_from(before) || turbine_.awaits_save();
  }

  [[nodiscard]] SavedTurbine to_save() const override {
    const std::scoped_lock lock{mutex_};
    return to_save_;
  }

  void confirm_saved(const TurbineDiskState& state) override { saved_ = state.used; }

  [[nodiscard]] std::uint64_t energy_j() const override { return energy_j_; }

  void shut_down() override {
    to_save_.state = turbine_.final_disk_state();
    const std::scoped_lock lock{batch_mutex_};
    batch_.entries.reserve(BlackBox::max_kept + batch_entries);
    starts_anew_ |= turbine_.black_box().hand_over(batch_);
  }

  void resume_recording(const Recording& stored) override {
    turbine_.black_box().resume(stored, measurements());
  }

  bool collect_recording(Recording& stored) override {
    const std::scoped_lock lock{batch_mutex_};
    const bool has_changed = starts_anew_ || !batch_.entries.empty();
    if (std::exchange(starts_anew_, false)) stored = {};
    const auto move_over = [](auto& from, auto& to) {
      to.insert(to.end(), from.begin(), from.end());
      to.erase(to.begin(), to.end() - std::min(std::ssize(to), BlackBox::max_kept));
      from.clear();
    };
    move_over(batch_.entries, stored.entries);
    move_over(batch_.signals, stored.signals);
    return has_changed;
  }

  [[nodiscard]] std::shared_ptr<recording::TurbineRecorder> recorder() const override {
    return recorder_;
  }

 private:
  static constexpr std::size_t batch_entries = 128;

  std::size_t measurements() { return turbine_.object().instruments().measurements_per_sample(); }

  RetainedProof& retained_;
  std::shared_ptr<recording::TurbineRecorder> recorder_;
  const std::atomic<SensorFault>* sensor_fault_ = nullptr;
  TurbineNode<Object> turbine_;
  bool is_ready_ = false;
  std::atomic<Cycle> saved_;
  std::atomic<std::uint64_t> energy_j_;
  mutable std::mutex mutex_;  // guards `to_save_`
  SavedTurbine to_save_;
  std::mutex batch_mutex_;  // guards these two
  Recording batch_;
  bool starts_anew_ = false;
};

using TurbineMaker = std::function<std::unique_ptr<HostedTurbine>(const TurbineSetting&)>;

// Runs the turbines of a plant until SIGTERM, and then saves the proof that lets them run again by
// themselves. `make` is called again, on another thread, for a turbine whose type has changed. The
// earlier one has been destroyed by then. Throws InputError, but only while starting.
void run_turbines(const ChildContext& context, const TurbineMaker& make);

}  // namespace tidal::os
