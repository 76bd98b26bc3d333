// Connects one node to a real socket, its own oscillator and its record ring. One wake of the loop
// in core/clock/node.hpp is `listen`, `advance` and `transmit`; none of them blocks or allocates.
#pragma once

#include <sched.h>

#include "core/clock/node.hpp"
#include "os/brief.hpp"
#include "os/port.hpp"
#include "os/record_ring.hpp"
#include "os/shell/node_brief.hpp"
#include "os/true_clock.hpp"
#include "record/records.hpp"

namespace tidal::os {

// A Wake, on the machine's clock.
struct Alarm {
  TrueTime at;
  bool on_datagram = false;
};

class Shell {
 public:
  // Throws InputError if the node's port is taken.
  Shell(const NodeBrief& brief, RecordRing& records, const Inheritance& inheritance);

  [[nodiscard]] LocalTime now() const { return oscillator_.read(true_now()); }
  [[nodiscard]] Incarnation first_incarnation() const { return incarnation_; }
  [[nodiscard]] const Port& port() const { return port_; }
  [[nodiscard]] bool is_retired() const { return node_configs_.is_withdrawn(); }
  [[nodiscard]] LabPanel* panel() const { return panel_; }

  void listen(Node auto& node, Inbox& inbox) {
    const TrueTime woke = true_now();
    if (woke >= next_probe_) record_measurements(node.clock(), node.traffic(), woke);
    node.set_losing_records(records_.is_losing());
    if (panel_ != nullptr) follow_lab_clock();
    node_configs_.update(node);  // while the outbox is empty
    for (int batch = 0; batch < batches_per_wake; ++batch) {
      const auto arrivals = port_.receive(inbox);
      for (const auto& [bytes, at] : arrivals) node.receive(bytes, oscillator_.read(at));
      if (arrivals.size() < Inbox::capacity) return;
      ::sched_yield();  // a flood at one node must not starve the others on its core
    }
  }

  // The node's notes are safe before anything that follows from them can be sent.
  Alarm advance(Node auto& node) {
    advanced_at_ = true_now();
    const Wake wake = node.advance(oscillator_.read(advanced_at_));
    record_notes(node);
    return {oscillator_.when(wake.at), wake.on_datagram};
  }

  void transmit(Node auto& node) {
    while (const auto datagram = node.transmit(now())) {
      if (panel_ != nullptr && panel_->stop_before_command) stop_if_command(*datagram);
      port_.send(*datagram);
    }
    record_notes(node);
  }

  void record(TrueTime at, const Record& record);
  void record_totals(const Traffic& traffic, TrueTime at);

 private:
  // However much is waiting, the node gets to act on its timetable.
  static constexpr int batches_per_wake = 16;

  void record_notes(Node auto& node) {
    for (const auto& note : node.log_entries()) {
      std::visit([this](const auto& chosen) { record(advanced_at_, chosen); }, note);
    }
    node.clear_log_entries();
  }

  void record_measurements(const ArrayClock& clock, const Traffic& traffic, TrueTime woke);
  void follow_lab_clock();
  void stop_if_command(const Datagram& datagram);

  Instance self_;
  Incarnation incarnation_;
  Port port_;
  BriefBoard::CharterReader node_configs_;
  Oscillator oscillator_;
  RecordRing& records_;
  TrueTime advanced_at_;
  TrueTime next_probe_;

  LabPanel* panel_;
  std::uint32_t panel_changes_seen_ = 0;
  Duration clock_stepped_{};
  double own_drift_ppm_;
};

}  // namespace tidal::os
