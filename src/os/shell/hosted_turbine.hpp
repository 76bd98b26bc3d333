// One turbine in its shell. tidal-plant and tidal-turbine both run their turbines with this, and
// differ only in the object that each turbine controls: a model, or a device.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>

#include "os/shell/shell.hpp"
#include "os/this_build.hpp"

namespace tidal::os {

// What a plant gives each of its turbines at the start.
struct TurbineSetting {
  const NodeArgs& node;
  const PlantArgs& plant;
  std::optional<TurbineDiskState> found;
  std::uint64_t energy_j = 0;
  RetainedProof& retained;
  Port& port;
  const ChildContext& context;
};

// Its station wakes it, and the main thread saves its state.
class HostedTurbine {
 public:
  HostedTurbine(const HostedTurbine&) = delete;
  HostedTurbine& operator=(const HostedTurbine&) = delete;
  virtual ~HostedTurbine() = default;

  [[nodiscard]] TrueTime due() const { return due_; }
  [[nodiscard]] TurbineId id() const { return id_; }

  virtual void prepare() = 0;
  virtual void deliver(const UnpackedFrame& frame, TrueTime at) = 0;
  void wake(Semaphore& saver) { due_ = advance(saver); }

  // These are for the main thread.
  [[nodiscard]] virtual SavedTurbine to_save() const = 0;
  virtual void confirm_saved(const TurbineDiskState& state) = 0;
  [[nodiscard]] virtual std::uint64_t energy_j() const = 0;
  virtual void shut_down() = 0;  // only after the turbine's last wake

  // These are for the RecordingStore. The first comes before the turbine's first wake. The second
  // brings `stored` up to date, in several calls if much is new, and returns whether it changed.
  virtual void resume_recording(const Recording& /*stored*/) {}
  virtual bool collect_recording(Recording& /*stored*/) { return false; }

 protected:
  explicit HostedTurbine(TurbineId id) : id_(id) {}

 private:
  virtual TrueTime advance(Semaphore& saver) = 0;  // returns when it is next due

  TurbineId id_;
  TrueTime due_;
};

template <ControlledObject Object>
class HostedTurbineOf final : public HostedTurbine {
 public:
  HostedTurbineOf(const TurbineSetting& setting, Object object)
      : HostedTurbine(setting.node.node_config.self.unit),
        self_(setting.node.node_config.self),
        port_(setting.port),
        shell_(setting.node, setting.context.ring(setting.node.records), setting.context),
        turbine_(setting,
                 {.incarnation = shell_.first_incarnation(),
                  .now = shell_.now(),
                  .sync = setting.node.sync,
                  .disk_state = setting.found,
                  .retained = setting.retained.read(),
                  .first_cycle = setting.plant.first_cycle,
                  .formats = these_formats(shell_.controls())},
                 std::move(object)),
        energy_j_(setting.energy_j),
        to_save_{id(), turbine_.disk_state()} {
    turbine_.object().set_energy_j(setting.energy_j);
    batch_.entries.reserve(batch_entries);
    if (measurements() > 0) batch_.signals.reserve(batch_entries);
  }

  void prepare() override {
    if constexpr (requires { &Object::set_sensor_fault; }) {
      if (const FaultControls* controls = shell_.controls()) {
        turbine_.object().set_sensor_fault(controls->sensor_fault);
      }
    }
    turbine_.on_saved(saved_);
    shell_.prepare(turbine_);
  }

  void deliver(const UnpackedFrame& frame, TrueTime at) override {
    if (!shell_.is_retired() && is_ready()) shell_.deliver(turbine_, frame, at);
  }

  [[nodiscard]] SavedTurbine to_save() const override {
    const std::scoped_lock lock{mutex_};
    return to_save_;
  }

  void confirm_saved(const TurbineDiskState& state) override { saved_ = state.used; }

  [[nodiscard]] std::uint64_t energy_j() const override { return energy_j_; }

  void shut_down() override {
    shell_.record_totals(turbine_.traffic(), true_now());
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

 private:
  static constexpr std::size_t batch_entries = 128;
  // Retired turbines are still visited, so that a thread with no others notices termination.
  static constexpr Duration idle_period = 100ms;

  // Retains each change of the latch before the shell can record it or send it. Its station's port
  // follows its links.
  class RetainingTurbine : public TurbineNode<Object> {
   public:
    RetainingTurbine(const TurbineSetting& setting, const TurbineStart& start, Object object)
        : TurbineNode<Object>(setting.node.node_config, start, std::move(object)),
          retained_(setting.retained),
          links_(setting.port.links()) {
      retained_.write(this->proof());
      links_.relink(setting.node.node_config.self, setting.node.node_config.peers);
    }

    void relink(const NodeConfig& node_config) {
      TurbineNode<Object>::relink(node_config);
      links_.relink(node_config.self, node_config.peers);
    }

    Wake advance(LocalTime now) {
      const Wake wake = TurbineNode<Object>::advance(now);
      retained_.write(this->proof());
      return wake;
    }

   private:
    RetainedProof& retained_;
    LinkLayer& links_;
  };

  std::size_t measurements() { return turbine_.object().instruments().measurements_per_sample(); }

  // A device may take a while to come up. Its turbine's first wake waits for that.
  bool is_ready() {
    if constexpr (requires { &Object::is_ready; }) return turbine_.object().is_ready();
    return true;
  }

  TrueTime advance(Semaphore& saver) override {
    if (shell_.is_retired() || !is_ready()) return true_now() + idle_period;
    shell_.add(port_.links().take_counts(self_));
    const TrueTime next = shell_.advance(turbine_).at;
    shell_.transmit(turbine_, std::bind_front(&Port::put, &port_, self_));
    energy_j_ = turbine_.object().energy_j();

    // If the saving thread holds the lock just now, try again in the next cycle.
    if (const std::unique_lock lock{mutex_, std::try_to_lock}) {
      const TurbineDiskState before = std::exchange(to_save_.state, turbine_.disk_state());
      if (to_save_.state.differs_urgently_from(before) || turbine_.awaits_save()) saver.post();
    }
    if (const std::unique_lock lock{batch_mutex_, std::try_to_lock}) {
      starts_anew_ |= turbine_.black_box().hand_over(batch_);
    }
    return next;
  }

  NodeId self_;
  Port& port_;
  NodeShell shell_;
  RetainingTurbine turbine_;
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
// themselves. Throws InputError, but only while starting.
void run_turbines(const ChildContext& context, const TurbineMaker& make);

}  // namespace tidal::os
