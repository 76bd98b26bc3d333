// Connects one node to its oscillator and its record ring. One wake of the loop in
// core/clock/node.hpp is `prepare`, `deliver` for each frame, `advance` and `transmit`. None of
// them blocks or allocates. Log entries and clock probes are recorded under the id of their unit's
// replica or turbine, and all else under the node's.
#pragma once

#include "core/clock/node.hpp"
#include "os/hardware_clock.hpp"
#include "os/launch_args.hpp"
#include "os/port.hpp"
#include "os/record_ring.hpp"
#include "os/shell/programs.hpp"
#include "record/records.hpp"

namespace tidal::os {

// A node's Wake, converted to true time.
struct NextWake {
  TrueTime at;
  TrueTime latest = at;
};

class NodeShell {
 public:
  NodeShell(const NodeArgs& args, RecordRing records, const ChildContext& context);

  [[nodiscard]] LocalTime now() const { return oscillator_.read(true_now()); }
  [[nodiscard]] Incarnation first_incarnation() const { return incarnation_; }
  [[nodiscard]] bool is_retired() const { return node_configs_.is_withdrawn(); }
  [[nodiscard]] FaultControls* controls() const { return controls_; }

  [[nodiscard]] std::span<const NodeConfig> node_configs() const { return node_configs_.units(); }

  // For a unit that has joined the node, and may have missed the newest.
  void relink_again() { node_configs_.forget(); }

  // Returns whether it has given the node new `node_configs`.
  bool prepare(Node auto& node) {
    const TrueTime woke = true_now();
    if (woke >= next_probe_) record_measurements(node, woke);
    node.set_losing_records(records_.is_losing());
    if (controls_ != nullptr) follow_lab_clock();
    return node_configs_.update(node);  // safe here, because the outbox is empty
  }

  // Returns whether the datagram was of use.
  bool deliver(Node auto& node, const ReceivedDatagram& datagram, NetworkIndex network) {
    return os::deliver(node, datagram.bytes, oscillator_.read(datagram.at), network);
  }

  // The node's log entries are recorded before any datagram that results from them is sent.
  NextWake advance(Node auto& node) {
    advanced_at_ = true_now();
    ++wakes_;
    const Wake wake = node.advance(oscillator_.read(advanced_at_));
    record_log_entries(node);
    return {oscillator_.when(wake.at), oscillator_.when(wake.latest.value_or(wake.at))};
  }

  // Calls `post` with each frame, as soon as it has been sealed.
  void transmit(Node auto& node, const auto& post) {
    while (const auto datagram = node.transmit(now())) {
      if (controls_ != nullptr && controls_->stop_before_command) stop_if_command(*datagram);
      post(*datagram);
    }
    record_log_entries(node);
  }

  void send(const Port& port, const Datagram& datagram) {
    bytes_sent_ += port.send(self_.node, datagram);
  }

  void add_to(WorkingSet& pages) const {
    pages.add_range(reinterpret_cast<std::uintptr_t>(records_.positions()), 1);
    pages.add(controls_);
    node_configs_.add_to(pages);
  }
  [[nodiscard]] const std::byte* next_record() const { return records_.next_place(); }

  void record(TrueTime at, const Record& record) { record_of(self_.node, at, record); }
  void record_of(NodeId part, TrueTime at, const Record& record);
  void record_totals(const Traffic& traffic, TrueTime at);

 private:
  void record_log_entries(Node auto& node) {
    node.take_log_entries([this](NodeId part, const auto& entry) {
      std::visit([this, part](const auto& chosen) { record_of(part, advanced_at_, chosen); },
                 entry);
    });
  }

  // Records the clock probes that fell due while the node slept. Its clock has not been adjusted
  // since, so the readings at those instants can still be computed.
  void record_measurements(Node auto& node, TrueTime woke) {
    for (skip_old_probes(woke); next_probe_ <= woke; next_probe_ += clock_probe_period) {
      const LocalTime then = oscillator_.read(next_probe_);
      node.for_each_unit([&](NodeId part) {
        const Stamp stamp = node.stamp_of(part.unit, then);
        record_of(part, next_probe_, ClockProbe{stamp.time, stamp.state});
      });
      // A drill finds the busiest 100 ms from these.
      if (controls_ != nullptr || next_probe_.time_since_epoch() % totals_period == 0ns) {
        record_totals(node.traffic(), next_probe_);
      }
    }
  }

  void skip_old_probes(TrueTime woke);
  void follow_lab_clock();
  void stop_if_command(const Datagram& datagram);

  static constexpr Duration totals_period = 1s;
  static_assert(totals_period % clock_probe_period == 0ns);

  Instance self_;
  Incarnation incarnation_;
  SharedArgs::NodeConfigReader node_configs_;
  HardwareOscillator oscillator_;
  RecordRing records_;
  std::uint64_t wakes_ = 0;
  std::uint64_t bytes_sent_ = 0;
  TrueTime advanced_at_;
  TrueTime next_probe_;

  FaultControls* controls_;
  std::uint32_t changes_seen_ = 0;
  Duration clock_stepped_{};
  double own_drift_ppm_;
};

}  // namespace tidal::os
