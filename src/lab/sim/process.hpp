// A simulated process with its socket and its clock. It runs the shell loop of core/clock/node.hpp,
// and time passes between any two steps of that loop. So a kill or a pause can fall after the
// socket is read and before the clock is, between two sends, or between sealing a frame and sending
// it.
#pragma once

#include <optional>
#include <stdexcept>

#include "core/clock/node.hpp"
#include "lab/sim/stage.hpp"
#include "os/oscillator.hpp"

namespace tidal::lab::sim {

// A node keeps asking to be woken at once, and does nothing. A real one would hold its core.
class Spinning : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

class Process : private Handler {
 public:
  Process(Stage& stage, Instance id);

  // It runs while its host has a use for it, unless a fault has killed it. At first it is neither.
  void set_wanted(bool wanted);

  // Its machine has this plan from now on. A living node takes it at its next wake.
  void set_plan(const Schedule& schedule);
  [[nodiscard]] bool has_new_plan() const { return has_new_plan_; }

  void start(DiskFate disk);
  void kill();
  void pause();
  void pause_before_send() { pause_at_command_ = true; }
  void resume();
  void install(Formats build) { installed_ = build; }

  void step_clock(Duration step) { oscillator_.step(step); }
  void set_drift(double ppm);
  void set_hog(bool hogged) { hogged_ = hogged; }

  void record_clock();
  void record_traffic();

  [[nodiscard]] Instance instance() const { return id_; }
  [[nodiscard]] bool is_alive() const { return incarnation_ != Incarnation{}; }
  [[nodiscard]] bool is_running() const { return is_alive() && !paused_; }
  [[nodiscard]] Incarnation incarnation() const { return incarnation_; }
  [[nodiscard]] LocalTime local_now() const { return oscillator_.read(stage_.now()); }

 protected:
  enum class Step : std::uint8_t { wake, advance, seal, send };

  // The node inside.
  virtual void boot(DiskFate disk) = 0;
  virtual void halt() = 0;
  virtual void relink() = 0;
  virtual bool finds_memory_corrupt() { return false; }  // as it wakes; if so, it starts again
  virtual void receive(Bytes bytes, LocalTime arrived) = 0;
  virtual Wake advance(LocalTime now) = 0;
  virtual std::optional<Datagram> transmit(LocalTime now) = 0;
  virtual void write_notes() = 0;
  virtual void prefetch_node(Step /*next*/) const {}  // only while it is alive
  [[nodiscard]] virtual const ArrayClock* clock() const = 0;
  [[nodiscard]] virtual const Traffic* traffic() const = 0;  // null if it goes unrecorded

  // For input that does not come through the socket.
  void interrupt();

  void write_notes_of(Node auto& node) {
    for (const auto& note : node.log_entries()) {
      std::visit(
          [this](const auto& record) {
            stage_.record({advanced_, id(), record, id_.host});
          },
          note);
    }
    node.clear_log_entries();
  }

  // Does `task` after `delay`, unless this life of the process has ended by then.
  void later(Duration delay, auto task) {
    stage_.agenda.after(delay, [this, life = incarnation_, task] {
      if (life == incarnation_) task();
    });
  }

  [[nodiscard]] Stage& stage() const { return stage_; }
  [[nodiscard]] const Schedule& schedule() const { return *schedule_; }
  [[nodiscard]] Formats installed() const { return installed_; }
  [[nodiscard]] NodeId id() const { return id_.node; }
  void record(const Record& record) { stage_.record({stage_.now(), id(), record, id_.host}); }

 private:
  struct Queued {
    Packet* packet = nullptr;
    TrueTime arrived;
  };

  struct Receiver final : Handler {
    explicit Receiver(Process& owner) : process(owner) {}
    void handle(std::uint64_t token) override { process.arrive(Packet::of(token)); }
    Process& process;
  };

  void begin_life();
  void end_life();
  void arrive(Packet& packet);
  void handle(std::uint64_t token) final;
  void prefetch(std::uint64_t token) const final;
  void plan(Step step, TrueTime time);
  void drain_socket();
  void clear_socket();
  void advance_node();
  void seal_next();
  void sleep();
  Duration draw_lateness();
  Duration draw_hold_up(double chance);

  // Those that an arrival needs come first, to share cache lines.
  Receiver receiver_{*this};
  Stage& stage_;
  Incarnation incarnation_{};  // zero while dead
  std::uint64_t plans_ = 0;    // only the latest plan is carried out
  Instance id_;
  Step step_ = Step::wake;
  bool wake_on_datagram_ = false;
  bool interrupted_ = false;
  bool roused_ = false;  // input has already cut this sleep short
  boost::container::small_vector<Queued, 4> socket_;

  bool has_new_plan_ = false;
  bool wanted_ = false;
  bool killed_ = false;
  DiskFate fate_ = DiskFate::keep;  // what its next life will find
  bool paused_ = false;
  bool pause_at_command_ = false;
  bool hogged_ = false;
  Formats installed_;
  std::uint32_t idle_turns_ = 0;
  TrueTime step_at_;
  TrueTime advanced_;
  TrueTime alarm_;
  Instance sealed_for_;
  Packet* sealed_ = nullptr;  // until it is sent
  const Schedule* schedule_ = nullptr;
  os::Crystal crystal_;
  os::Oscillator oscillator_;
};

}  // namespace tidal::lab::sim
