#include "lab/sim/process.hpp"

#include <fmt/format.h>

#include "core/wire/header.hpp"
#include "lab/scenario/scenario.hpp"
#include "lab/sim/trace.hpp"

namespace tidal::lab::sim {
namespace {

// About what Linux's default receive buffer holds. A gateway receives from every node, and asks for
// more.
constexpr std::size_t socket_datagrams = 256;
constexpr std::size_t gateway_socket_datagrams = 8192;

constexpr std::uint32_t most_idle_turns = 100;

LocalTime on_machine(TrueTime time) { return LocalTime{time.time_since_epoch()}; }

}  // namespace

SimulatedProcess::SimulatedProcess(Environment& env, Instance id)
    : env_(env),
      id_(id),
      clock_error_(clock_error_of(env.scenario, id.node)),
      oscillator_(clock_error_, env.now()) {}

void SimulatedProcess::listen() {
  port_ = &env_.network.port_of(id_, schedule());
  port_->attach(id(), *this);
}

std::vector<NodeConfig> SimulatedProcess::unit_configs() const {
  return unit_configs_of(id_, schedule(), site_key);
}

void SimulatedProcess::set_row_loss(TurbineId unit, double percent) {
  row_loss_percent_[unit] = percent;
  if (percent == 0) row_loss_percent_.erase(unit);
}

std::uint64_t SimulatedProcess::draw_lost_rows() {
  std::uint64_t lost = 0;
  for (const auto& [unit, percent] : row_loss_percent_) {
    if (env_.random.chance(percent / 100)) lost |= std::uint64_t{1} << (unit - id().unit);
  }
  return lost;
}

void SimulatedProcess::set_wanted(bool wanted) {
  if (std::exchange(wanted_, wanted) == wanted || killed_) return;
  wanted ? start_incarnation() : end_incarnation();
}

void SimulatedProcess::set_plan(const Schedule& schedule) {
  schedule_ = &schedule;
  has_new_plan_ = is_alive();
}

void SimulatedProcess::start(DiskFate disk) {
  killed_ = false;
  fate_ = std::max(fate_, disk);
  if (wanted_) start_incarnation();
}

void SimulatedProcess::kill() {
  killed_ = true;
  paused_ = pause_at_command_ = false;
  if (is_alive()) end_incarnation();
}

void SimulatedProcess::start_incarnation() {
  env_.trace(id_, "starts");
  const bool rebooted = env_.random.chance(0.5);  // which resets its clock
  if (rebooted) oscillator_ = {clock_error_, env_.now()};
  incarnation_ = Incarnation{env_.random.next() | 1U};
  effort_ = {};
  listen();
  if (pool_ != nullptr) {
    pace_.emplace(schedule().config.timing, units(), on_machine(env_.now()));
    rest_ = {on_machine(env_.now())};
    is_joining_ = true;
    asked_with_ = precedence();
  }
  boot(std::exchange(fate_, DiskFate::keep));
  schedule_step(LoopStep::wake, env_.now() + draw_between(env_.random, 100us, 3ms));
}

void SimulatedProcess::end_incarnation() {
  env_.trace(id_, killed_ ? "is killed" : "is ended by its host");
  record_traffic();
  halt();
  std::exchange(port_, nullptr)->detach(*this);
  incarnation_ = {};
  wake_on_datagram_ = has_new_plan_ = false;
  latest_alarm_.reset();
  held_frames_.clear();
  clear_socket();
  if (sealed_ != nullptr) env_.network.recycle(*std::exchange(sealed_, nullptr));
  ++step_token_;
  leave_core();
}

void SimulatedProcess::pause() {
  env_.trace(id_, "is paused");
  paused_ = true;
  pause_at_command_ = false;
  ++step_token_;
  leave_core();
}

void SimulatedProcess::resume() {
  pause_at_command_ = false;
  if (!std::exchange(paused_, false) || !is_alive()) return;
  env_.trace(id_, "resumes");
  schedule_step(step_, std::max(step_at_, env_.now() + draw_lateness()));
}

void SimulatedProcess::set_drift(double ppm) {
  clock_error_.drift_ppm = ppm;
  oscillator_.set_drift(env_.now(), ppm);
}

void SimulatedProcess::set_hog(const std::optional<verb::CpuHog>& hog) {
  const double stolen = hog && pool_ != nullptr ? std::min(hog->steal_percent, 99.9) / 100 : 0;
  slowdown_ = 1 / (1 - stolen);
  hogged_ = hog && stolen == 0;
}

void SimulatedProcess::record_clock() {
  if (!is_alive()) return;
  for_each_unit([this](NodeId part) {
    const Stamp stamp = stamp_of(part.unit);
    record(part, ClockProbe{stamp.time, stamp.state});
  });
}

void SimulatedProcess::record_for_each_unit(const Record& what) {
  for_each_unit([&](NodeId part) { record(part, what); });
}

void SimulatedProcess::record_traffic() {
  if (!is_alive() || traffic() == nullptr) return;
  record(id(), TrafficTotals{incarnation_, *traffic(), effort_});
}

void SimulatedProcess::arrive(Packet& packet) {
  const bool has_many_senders = id().is_gateway() || id().is_monitor();
  const std::size_t room = has_many_senders ? gateway_socket_datagrams : socket_datagrams;
  const auto is_beside = [&](const QueuedDatagram& each) {
    return each.packet->network == packet.network;
  };
  if (socket_.size() >= room &&
      std::cmp_greater_equal(std::ranges::count_if(socket_, is_beside), room))
    return env_.network.recycle(packet);
  socket_.push_back({&packet, env_.now()});
  if (pace_) return rest_.ends_at_datagram && step_ == LoopStep::wake ? interrupt() : void();
  if (wake_on_datagram_ && step_ == LoopStep::wake) interrupt();
  if (latest_alarm_ && step_ == LoopStep::wake && !woken_early_ && is_from_station(packet)) {
    latest_alarm_.reset();
    const TrueTime due = std::max(on_tick(alarm_), env_.now()) + draw_lateness();
    if (due < step_at_) schedule_step(LoopStep::wake, due);
  }
}

void SimulatedProcess::interrupt() {
  interrupted_ = true;
  if (step_ != LoopStep::wake || std::exchange(woken_early_, true)) return;
  const TrueTime soon = env_.now() + draw_lateness();
  if (soon < step_at_) schedule_step(LoopStep::wake, soon);
}

void SimulatedProcess::schedule_step(LoopStep step, TrueTime time) {
  if (step != LoopStep::wake) time += draw_overload_delay(env_.overload.between_steps);
  step_ = step;
  step_at_ = time;
  if (paused_) return;
  env_.queue.at(time, *this, ++step_token_);
}

void SimulatedProcess::prefetch(std::uint64_t token) const {
  if (token != step_token_) return;
  prefetch_bytes(&hogged_, 3 * cache_line_bytes);
  if (step_ == LoopStep::wake) {
    for (const QueuedDatagram& queued : socket_) prefetch_bytes(queued.packet, usual_packet_bytes);
  } else if (step_ == LoopStep::send) {
    __builtin_prefetch(sealed_);
  }
  prefetch_node(step_);
}

void SimulatedProcess::handle(std::uint64_t token) {
  if (token != step_token_) return;
  if (pool_ != nullptr && !has_core_) {
    woken_early_ = true;  // it is awake, so that no input can wake it again
    return ask_for_core();
  }
  switch (step_) {
    case LoopStep::wake: return pace_ ? end_rest() : drain_socket();
    case LoopStep::advance: return advance_node();
    case LoopStep::rest: return rest();
    case LoopStep::seal: return seal_next();
    case LoopStep::send: return send_sealed();
  }
}

int SimulatedProcess::precedence() const {
  const bool goes_last = is_joining_ || pace_->is_behind();
  if (goes_last) return precedence_levels;
  return pressure_->is_short(on_machine(env_.now())) ? precedence_of(schedule(), id().unit) : 0;
}

void SimulatedProcess::ask_for_core() { pool_->ask(*this, asked_with_); }

// Only once it runs can it see that it is behind, and give way.
void SimulatedProcess::end_rest() {
  pace_->note_rest_ended(rest_.until, on_machine(env_.now()));
  if (!is_joining_)
    pressure_->note_start(rest_.until, on_machine(env_.now()), schedule().config.timing);
  if (precedence() == asked_with_) return drain_socket();
  asked_with_ = precedence();
  leave_core();
  work_left_ = 0ns;
  ask_for_core();
}

void SimulatedProcess::rest() {
  asked_with_ = precedence();
  rest_ = pace_->plan_rest(on_machine(env_.now()), /*is_flooded=*/false);
  woken_early_ = rest_.ends_at_datagram && !socket_.empty();
  const TrueTime until{rest_.until.time_since_epoch()};
  const bool at_once = woken_early_ || until <= env_.now();
  woken_early_ = at_once;
  leave_core();
  if (at_once) work_left_ = 0ns;
  schedule_step(LoopStep::wake, at_once ? env_.now() + 1us : until + draw_lateness());
}

void SimulatedProcess::on_core() {
  has_core_ = true;
  const Duration work = work_left_ ? *work_left_ : draw_cost(env_.scenario.cores.wake);
  work_left_.reset();
  schedule_step(step_, env_.now() + work);
}

void SimulatedProcess::on_preempted() {
  has_core_ = false;
  work_left_ = step_at_ - env_.now();
  ++step_token_;
}

void SimulatedProcess::leave_core() {
  has_core_ = false;
  work_left_.reset();
  if (pool_ != nullptr) pool_->leave(*this);
}

Duration SimulatedProcess::draw_cost(Duration mean) {
  return duration_cast<Duration>(slowdown_ * draw_between(env_.random, mean / 2, mean * 3 / 2));
}

std::size_t SimulatedProcess::units() const { return schedule().units[id().unit].group.size; }

void SimulatedProcess::drain_socket() {
  if (finds_memory_corrupt()) {
    kill();
    return start(DiskFate::keep);
  }
  if (std::exchange(has_new_plan_, false)) {
    env_.trace(id_, "takes a new plan");
    relink();
  }
  if (!socket_.empty()) idle_turns_ = 0;
  const std::uint64_t delivered_before = pace_ ? traffic()->delivered : 0;
  for (const QueuedDatagram& each : socket_)
    receive(each.packet->bytes(), oscillator_.read(each.arrived), each.packet->network);
  const int datagrams = static_cast<int>(socket_.size());
  Duration work = 2us * (1 + datagrams);
  if (pace_) {
    for (const QueuedDatagram& each : socket_) {
      if (is_from_station(*each.packet)) pace_->note_sample(on_machine(each.arrived));
    }
    const auto frames = static_cast<std::int64_t>(traffic()->delivered - delivered_before);
    work = draw_cost(env_.scenario.cores.receive * frames);
  }
  clear_socket();
  if (!pace_) return schedule_step(LoopStep::advance, env_.now() + work);
  if (pace_->due() > on_machine(env_.now() + work))
    return schedule_step(LoopStep::rest, env_.now() + work);
  // The cost of a wake covers one replica.
  work += draw_cost(env_.scenario.cores.replica * static_cast<std::int64_t>(units() - 1));
  schedule_step(LoopStep::advance, env_.now() + work);
}

void SimulatedProcess::clear_socket() {
  for (const QueuedDatagram& queued : socket_) env_.network.recycle(*queued.packet);
  socket_.clear();
}

// Log entries are recorded before the sends as well as after, so that a kill in between loses none.
void SimulatedProcess::advance_node() {
  advanced_ = env_.now();
  ++effort_.wakes;
  interrupted_ = false;
  const LocalTime now = local_now();
  const Wake wake = advance(now);
  record_log_entries();
  // The timer is set here, so that a later clock step does not move it. An idle node may ask for
  // any distant time.
  alarm_ = oscillator_.when(std::clamp(wake.at, now, now + 1h));
  wake_on_datagram_ = wake.on_datagram;
  latest_alarm_.reset();
  if (wake.latest) latest_alarm_ = oscillator_.when(std::clamp(*wake.latest, now, now + 1h));
  idle_turns_ = wake.latest.value_or(wake.at) <= now ? idle_turns_ + 1 : 0;
  if (idle_turns_ > most_idle_turns) {
    throw BusyLoopError{fmt::format("{} keeps asking to wake in the past, at {:.6f} s",
                                    describe(id_), in_s(env_.now().time_since_epoch()))};
  }
  schedule_step(LoopStep::seal, env_.now() + draw_between(env_.random, 2us, 10us));
}

void SimulatedProcess::seal_next() {
  auto datagram = transmit(local_now());
  for (; datagram && datagram->after_save; datagram = transmit(local_now())) {
    held_frames_.push_back({*datagram, {datagram->bytes.begin(), datagram->bytes.end()}});
  }
  if (!datagram) return sleep();
  idle_turns_ = 0;
  sealed_ = &env_.network.pack(datagram->bytes);
  sealed_frame_ = *datagram;
  sealed_frame_.bytes = sealed_->bytes();
  if (pause_at_command_ && datagram->has_command) {
    record_for_each_unit(FaultInForce{});
    pause();
  }
  const Duration work =
      pool_ != nullptr ? draw_cost(env_.scenario.cores.send) : draw_between(env_.random, 4us, 16us);
  schedule_step(LoopStep::send, env_.now() + work);
}

void SimulatedProcess::send(const Datagram& frame) {
  effort_.bytes_sent += env_.network.send(id_, frame, port_->machine());
}

void SimulatedProcess::send_sealed() {
  send(sealed_frame_);
  env_.network.recycle(*std::exchange(sealed_, nullptr));
  seal_next();
}

void SimulatedProcess::release_held_frames(bool is_synced) {
  std::vector<HeldFrame> held = std::exchange(held_frames_, {});
  if (!is_synced || held.empty()) return;
  for (auto& [frame, bytes] : held) {
    frame.bytes = bytes;
    send(frame);
  }
}

void SimulatedProcess::sleep() {
  on_frames_sealed();
  record_log_entries();
  if (pace_) {
    is_joining_ = is_joining_ && is_catching_up();
    pace_->finish_wake({on_machine(alarm_), false, on_machine(latest_alarm_.value_or(alarm_))},
                       on_machine(env_.now()));
    return rest();
  }
  woken_early_ = interrupted_ || (wake_on_datagram_ && !socket_.empty());
  const auto is_sample = [](const QueuedDatagram& each) { return is_from_station(*each.packet); };
  if (latest_alarm_ && std::ranges::any_of(socket_, is_sample)) latest_alarm_.reset();
  const TrueTime alarm = latest_alarm_.value_or(alarm_);
  const bool at_once = woken_early_ || alarm <= env_.now();
  schedule_step(LoopStep::wake, at_once ? env_.now() + 1us : on_tick(alarm) + draw_lateness());
}

bool SimulatedProcess::is_from_station(const Packet& packet) {
  Header header;
  return Decoder{packet.bytes()}.get(header) && header.from.is_turbine();
}

TrueTime SimulatedProcess::on_tick(TrueTime alarm) const {
  return id().is_replica() ? rounded_up(alarm, env_.schedule.config.timing.tick()) : alarm;
}

// A real-time thread wakes about 50 us late, and one time in a thousand over 200 us. With a hog the
// model is harsher than reality: the thread behaves as if it had no priority.
Duration SimulatedProcess::draw_lateness() {
  Random& random = env_.random;
  if (hogged_) return draw_between(random, 50us, 4ms);
  if (const Duration held = draw_overload_delay(env_.overload.at_wake); held > 0ns) return held;
  return random.chance(0.01) ? draw_between(random, 80us, 240us) : draw_between(random, 20us, 80us);
}

Duration SimulatedProcess::draw_overload_delay(double chance) {
  const bool held = env_.overload.affects(id()) && env_.random.chance(chance);
  return held ? draw_between(env_.random, 50us, env_.overload.longest) : 0ns;
}

}  // namespace tidal::lab::sim
