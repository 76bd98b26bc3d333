#include "lab/sim/process.hpp"

#include <fmt/format.h>

#include "lab/scenario/crystals.hpp"
#include "lab/sim/describe.hpp"

namespace tidal::lab::sim {
namespace {

// About what Linux's default receive buffer holds. A gateway hears everyone, and asks for more.
constexpr std::size_t socket_datagrams = 256;
constexpr std::size_t gateway_socket_datagrams = 8192;

constexpr std::uint32_t most_idle_turns = 100;

bool is_command(Bytes datagram) {
  const auto frame = peek(datagram);
  return frame && std::holds_alternative<SoloCommand>(frame->message);
}

}  // namespace

Process::Process(Stage& stage, Instance id)
    : stage_(stage),
      id_(id),
      crystal_(crystal_of(stage.scenario, id.node)),
      oscillator_(crystal_, stage.now()) {
  stage.network.bind(id, receiver_);
}

void Process::set_wanted(bool wanted) {
  if (std::exchange(wanted_, wanted) == wanted || killed_) return;
  wanted ? begin_life() : end_life();
}

void Process::set_plan(const Schedule& schedule) {
  schedule_ = &schedule;
  has_new_plan_ = is_alive();
}

void Process::start(DiskFate disk) {
  killed_ = false;
  fate_ = std::max(fate_, disk);
  if (wanted_) begin_life();
}

void Process::kill() {
  killed_ = true;
  paused_ = pause_at_command_ = false;
  if (is_alive()) end_life();
}

void Process::begin_life() {
  stage_.trace.fault(stage_.now(), id_, "starts");
  const bool rebooted = stage_.random.chance(0.5);  // and so its clock begins again
  if (rebooted) oscillator_ = {crystal_, stage_.now()};
  incarnation_ = Incarnation{stage_.random.next() | 1U};
  boot(std::exchange(fate_, DiskFate::keep));
  plan(Step::wake, stage_.now() + draw_between(stage_.random, 100us, 3ms));
}

void Process::end_life() {
  stage_.trace.fault(stage_.now(), id_, killed_ ? "is killed" : "is ended by its host");
  record_traffic();
  halt();
  incarnation_ = {};
  wake_on_datagram_ = has_new_plan_ = false;
  clear_socket();
  if (sealed_ != nullptr) stage_.network.recycle(*std::exchange(sealed_, nullptr));
  ++plans_;
}

void Process::pause() {
  stage_.trace.fault(stage_.now(), id_, "is paused");
  paused_ = true;
  pause_at_command_ = false;
  ++plans_;
}

void Process::resume() {
  pause_at_command_ = false;
  if (!std::exchange(paused_, false) || !is_alive()) return;
  stage_.trace.fault(stage_.now(), id_, "resumes");
  plan(step_, std::max(step_at_, stage_.now() + draw_lateness()));
}

void Process::set_drift(double ppm) {
  crystal_.drift_ppm = ppm;
  oscillator_.set_drift(stage_.now(), ppm);
}

void Process::record_clock() {
  if (!is_alive() || clock() == nullptr) return;
  const Stamp stamp = clock()->stamp(local_now());
  record(ClockProbe{stamp.time, stamp.state});
}

void Process::record_traffic() {
  if (is_alive() && traffic() != nullptr) record(TrafficTotals{incarnation_, *traffic()});
}

void Process::arrive(Packet& packet) {
  const bool hears_everyone = id().is_gateway() || id().is_monitor();
  const std::size_t room = hears_everyone ? gateway_socket_datagrams : socket_datagrams;
  if (!is_alive() || socket_.size() == room) return stage_.network.recycle(packet);
  socket_.push_back({&packet, stage_.now()});
  if (wake_on_datagram_ && step_ == Step::wake) interrupt();
}

void Process::interrupt() {
  interrupted_ = true;
  if (step_ != Step::wake || std::exchange(roused_, true)) return;
  const TrueTime soon = stage_.now() + draw_lateness();
  if (soon < step_at_) plan(Step::wake, soon);
}

void Process::plan(Step step, TrueTime time) {
  if (step != Step::wake) time += draw_hold_up(stage_.overload.between_steps);
  step_ = step;
  step_at_ = time;
  if (paused_) return;
  stage_.agenda.at(time, *this, ++plans_);
}

void Process::prefetch(std::uint64_t token) const {
  if (token != plans_) return;
  prefetch_bytes(&hogged_, 3 * cache_line_bytes);
  if (step_ == Step::wake) {
    for (const Queued& queued : socket_) prefetch_bytes(queued.packet, usual_packet_bytes);
  } else if (step_ == Step::send) {
    __builtin_prefetch(sealed_);
    stage_.network.prefetch_socket(sealed_for_.node);
  }
  prefetch_node(step_);
}

void Process::handle(std::uint64_t token) {
  if (token != plans_) return;
  switch (step_) {
    case Step::wake: return drain_socket();
    case Step::advance: return advance_node();
    case Step::seal: return seal_next();
    case Step::send:
      stage_.network.send(id_, sealed_for_, *std::exchange(sealed_, nullptr));
      return seal_next();
  }
}

void Process::drain_socket() {
  if (finds_memory_corrupt()) {
    kill();
    return start(DiskFate::keep);
  }
  if (std::exchange(has_new_plan_, false)) {
    stage_.trace.fault(stage_.now(), id_, "takes a new plan");
    relink();
  }
  if (!socket_.empty()) idle_turns_ = 0;
  for (const auto& [packet, arrived] : socket_) receive(packet->bytes(), oscillator_.read(arrived));
  const Duration work = 2us * static_cast<int>(1 + socket_.size());
  clear_socket();
  plan(Step::advance, stage_.now() + work);
}

void Process::clear_socket() {
  for (const Queued& queued : socket_) stage_.network.recycle(*queued.packet);
  socket_.clear();
}

// Notes are taken before the sends as well, so that a kill in between hides nothing.
void Process::advance_node() {
  advanced_ = stage_.now();
  interrupted_ = false;
  const LocalTime now = local_now();
  const Wake wake = advance(now);
  write_notes();
  // The timer is set here, so a later jump of the clock does not move it. A node with nothing to do
  // may name any distant time.
  alarm_ = oscillator_.when(std::clamp(wake.at, now, now + 1h));
  wake_on_datagram_ = wake.on_datagram;
  idle_turns_ = wake.at <= now ? idle_turns_ + 1 : 0;
  if (idle_turns_ > most_idle_turns) {
    throw Spinning{fmt::format("{} keeps asking to wake in the past, at {:.6f} s", describe(id_),
                               in_s(stage_.now().time_since_epoch()))};
  }
  plan(Step::seal, stage_.now() + draw_between(stage_.random, 2us, 10us));
}

void Process::seal_next() {
  const auto datagram = transmit(local_now());
  if (!datagram) return sleep();
  idle_turns_ = 0;
  sealed_for_ = {datagram->to, datagram->host};
  sealed_ = &stage_.network.pack(datagram->bytes);
  if (pause_at_command_ && is_command(datagram->bytes)) {
    record(HeldCommand{});
    pause();
  }
  plan(Step::send, stage_.now() + draw_between(stage_.random, 4us, 16us));
}

void Process::sleep() {
  write_notes();
  roused_ = interrupted_ || (wake_on_datagram_ && !socket_.empty());
  const bool at_once = roused_ || alarm_ <= stage_.now();
  const bool on_tick = id().is_replica() && !wake_on_datagram_;
  const TrueTime due = on_tick ? rounded_up(alarm_, stage_.schedule.config.timing.tick()) : alarm_;
  plan(Step::wake, at_once ? stage_.now() + 1us : due + draw_lateness());
}

// A real-time thread wakes about 50 us late, and one time in a thousand over 200 us. Against a hog
// the model is harsher than the real thing: as if the thread had no priority.
Duration Process::draw_lateness() {
  Random& random = stage_.random;
  if (hogged_) return draw_between(random, 50us, 4ms);
  if (const Duration held = draw_hold_up(stage_.overload.at_wake); held > 0ns) return held;
  return random.chance(0.01) ? draw_between(random, 80us, 240us) : draw_between(random, 20us, 80us);
}

Duration Process::draw_hold_up(double chance) {
  const bool held = stage_.overload.strikes(id()) && stage_.random.chance(chance);
  return held ? draw_between(stage_.random, 50us, stage_.overload.longest) : 0ns;
}

}  // namespace tidal::lab::sim
