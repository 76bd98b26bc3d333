// A simulated process with its socket and its clock. It runs the shell loop of core/clock/node.hpp,
// and time passes between any two steps of that loop. So a kill or a pause can fall after the
// socket is read and before the clock is, between two sends, or between sealing a frame and sending
// it.
#pragma once

#include <optional>
#include <stdexcept>

#include "core/clock/node.hpp"
#include "core/group/controller_pace.hpp"
#include "core/schedule/precedence.hpp"
#include "lab/sim/core_pool.hpp"
#include "lab/sim/environment.hpp"
#include "os/clocks.hpp"

namespace tidal::lab::sim {

// Thrown if a node keeps asking to be woken at once and does nothing. A real one would occupy its
// core.
class BusyLoopError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

class SimulatedProcess : public PacketReceiver, private EventHandler, private CoreUser {
 public:
  SimulatedProcess(Environment& env, Instance id);

  // A process runs while its host wants it and no fault has killed it. It begins unwanted.
  void set_wanted(bool wanted);

  // Installs a schedule on the process's machine. A live node adopts it at its next wake.
  void set_plan(const Schedule& schedule);
  [[nodiscard]] bool has_new_plan() const { return has_new_plan_; }

  // From now on it works only while it has one of these cores, and pays the scenario's costs there.
  // It then keeps the production ControllerPace, and has the priorities of a real controller.
  void share(CorePool& pool, HostPressure<>& pressure) {
    pool_ = &pool;
    pressure_ = &pressure;
  }

  void start(DiskFate disk);
  virtual void warn_of_power_failure() {}  // only while it is alive, and just before a kill
  void kill();
  void pause();
  void pause_before_send() { pause_at_command_ = true; }
  void resume();
  void install(Formats build) { installed_ = build; }

  void step_clock(Duration step) { oscillator_.step(step); }
  void set_drift(double ppm);
  // On shared cores, a hog that steals a share of them makes all the work take longer.
  void set_hog(const std::optional<verb::CpuHog>& hog);

  void set_row_loss(TurbineId unit, double percent);

  void arrive(Packet& packet) final;

  void record_clock();
  void record_traffic();

  [[nodiscard]] Instance instance() const { return id_; }
  [[nodiscard]] bool is_alive() const { return incarnation_ != Incarnation{}; }
  [[nodiscard]] bool is_running() const { return is_alive() && !paused_; }
  [[nodiscard]] Incarnation incarnation() const { return incarnation_; }
  [[nodiscard]] LocalTime local_now() const { return oscillator_.read(env_.now()); }

 protected:
  enum class LoopStep : std::uint8_t { wake, advance, seal, send, rest };

  using UnitVisitor = std::function<void(NodeId part)>;

  // The interface to the node that the process runs.
  virtual void boot(DiskFate disk) = 0;
  virtual void halt() = 0;
  virtual void relink() = 0;
  virtual bool finds_memory_corrupt() { return false; }  // at each wake; true restarts the process
  virtual void receive(Bytes bytes, LocalTime arrived, NetworkIndex network) = 0;
  virtual Wake advance(LocalTime now) = 0;
  virtual std::optional<Datagram> transmit(LocalTime now) = 0;
  virtual void on_frames_sealed() {}
  [[nodiscard]] virtual bool is_catching_up() const { return false; }
  virtual void record_log_entries() = 0;
  virtual void for_each_unit(const UnitVisitor& /*visit*/) const {}
  virtual void prefetch_node(LoopStep /*next*/) const {}  // only while it is alive
  [[nodiscard]] virtual Stamp stamp_of(TurbineId /*unit*/) const { return {}; }
  [[nodiscard]] virtual const Traffic* traffic() const = 0;  // null if it goes unrecorded

  [[nodiscard]] std::vector<NodeConfig> unit_configs() const;

  // For a `lose_rows` fault. Bit n is set if the group's nth unit is to lose its rows of a frame.
  std::uint64_t draw_lost_rows();

  // Sends or drops the frames that have waited for a save.
  void release_held_frames(bool is_synced);

  // Wakes the process for input that does not come through the socket.
  void interrupt();

  void record_log_entry(NodeId part, const auto& entry) {
    std::visit(
        [&](const auto& record) {
          env_.record({advanced_, part, record, id_.host});
        },
        entry);
  }

  // Runs `task` after `delay`, unless this incarnation has ended by then.
  void later(Duration delay, auto task) {
    env_.queue.after(delay, [this, started_as = incarnation_, task] {
      if (started_as == incarnation_) task();
    });
  }

  [[nodiscard]] Environment& env() const { return env_; }
  [[nodiscard]] const Schedule& schedule() const { return *schedule_; }
  [[nodiscard]] Formats installed() const { return installed_; }
  [[nodiscard]] NodeId id() const { return id_.node; }
  void record(NodeId part, const Record& what) { env_.record({env_.now(), part, what, id_.host}); }
  void record_for_each_unit(const Record& what);

 private:
  struct QueuedDatagram {
    Packet* packet = nullptr;
    TrueTime arrived;
  };

  // The bytes of `frame` are set when it is sent.
  struct HeldFrame {
    Datagram frame;
    std::vector<std::byte> bytes;
  };

  void listen();
  void start_incarnation();
  void end_incarnation();
  void handle(std::uint64_t token) final;
  void prefetch(std::uint64_t token) const final;
  void on_core() final;
  void on_preempted() final;
  void leave_core();
  Duration draw_cost(Duration mean);
  [[nodiscard]] int precedence() const;
  void ask_for_core();
  void end_rest();
  void rest();
  [[nodiscard]] std::size_t units() const;
  void schedule_step(LoopStep step, TrueTime time);
  void drain_socket();
  void clear_socket();
  void advance_node();
  void seal_next();
  void send(const Datagram& frame);
  void send_sealed();
  void sleep();
  [[nodiscard]] static bool is_from_station(const Packet& packet);
  [[nodiscard]] TrueTime on_tick(TrueTime alarm) const;
  Duration draw_lateness();
  Duration draw_overload_delay(double chance);

  // The members that an arriving packet needs come first, so that they share cache lines.
  Environment& env_;
  Incarnation incarnation_{};     // zero while dead
  std::uint64_t step_token_ = 0;  // the token of the next step; older tokens are ignored
  Instance id_;
  LoopStep step_ = LoopStep::wake;
  bool wake_on_datagram_ = false;
  bool interrupted_ = false;
  bool woken_early_ = false;  // input has already cut this sleep short
  boost::container::small_vector<QueuedDatagram, 4> socket_;

  bool has_new_plan_ = false;
  bool wanted_ = false;
  bool killed_ = false;
  DiskFate fate_ = DiskFate::keep;  // what the next incarnation will find
  bool paused_ = false;
  bool pause_at_command_ = false;
  bool hogged_ = false;
  bool has_core_ = false;
  CorePool* pool_ = nullptr;            // null if it has a core to itself
  std::optional<ControllerPace> pace_;  // from here to `work_left_`, only with a pool
  HostPressure<>* pressure_ = nullptr;
  ControllerPace::Rest rest_;
  int asked_with_ = 0;  // the precedence
  bool is_joining_ = true;
  double slowdown_ = 1;
  std::optional<Duration> work_left_;  // before its next step, while it is preempted
  Formats installed_;
  std::uint32_t idle_turns_ = 0;
  Effort effort_;
  TrueTime step_at_;
  TrueTime advanced_;
  std::optional<TrueTime> latest_alarm_;  // while it waits for its turbine; see Wake
  TrueTime alarm_;
  SimulatedPort* port_ = nullptr;
  Datagram sealed_frame_;     // its bytes are those of `sealed_`
  Packet* sealed_ = nullptr;  // until it is sent
  std::vector<HeldFrame> held_frames_;
  std::map<TurbineId, double> row_loss_percent_;
  const Schedule* schedule_ = nullptr;
  os::Crystal clock_error_;
  os::Oscillator oscillator_;
};

}  // namespace tidal::lab::sim
