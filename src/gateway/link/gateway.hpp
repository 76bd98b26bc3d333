// The gateway's link to the units: it sends operators' requests to the replicas, and collects their
// answers and reports. It holds nothing that a turbine needs, so a gateway that dies only leaves
// its own callers without an answer.
//
// Like a replica it touches no socket or clock, so the simulator runs it too. A shell loops:
//
//   gateway.receive(bytes, arrived)     for each datagram waiting
//   gateway.submit(submission, now)     for each that has come
//   wake = gateway.advance(now)
//   send(*gateway.transmit(now))        until there is none
//   hand back gateway.take_finished()
//   sleep until wake, a datagram or a submission
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <vector>

#include "core/link/array_links.hpp"
#include "gateway/link/array_view.hpp"
#include "gateway/link/drainer.hpp"
#include "gateway/link/export_controller.hpp"
#include "gateway/link/order_book.hpp"
#include "gateway/link/reconfigurer.hpp"
#include "gateway/link/send_times.hpp"
#include "gateway/link/submission.hpp"
#include "gateway/link/witness.hpp"

namespace tidal::gateway {

// All that a gateway needs to know of the schedule and the keys.
struct GatewayNodeConfig {
  NodeId self;
  Hash schedule{};
  Duration cycle_length{};
  TurbineId turbines = 0;
  std::vector<Peer> peers;
  std::size_t gateways = 0;
  std::vector<TurbineId> retired_turbines;
  TurbineTypes types{};
  Laws laws;
  TurbineId first_stage = 0;
  std::int64_t horizon_cycles = 0;
  NetworkIndex networks = 1;
};

GatewayNodeConfig gateway_node_config_of(std::uint16_t index, const Schedule& schedule,
                                         std::vector<Peer> peers, Laws laws);
GatewayNodeConfig gateway_node_config_of(std::uint16_t index, const Schedule& schedule,
                                         const SiteKey& site_key, Laws laws);

class Gateway {
 public:
  // The incarnation is random and never zero. It also goes into the request ids that it makes.
  Gateway(const GatewayNodeConfig& node_config, Incarnation incarnation, Formats formats = {});

  void receive(Bytes bytes, LocalTime arrived, NetworkIndex network = 0);

  // Called with each report, after the view has been updated from it.
  using ReportListener =
      std::function<void(NodeId, const Report&, ArrayTime sent, LocalTime arrived)>;
  void set_listener(ReportListener listener) { listener_ = std::move(listener); }
  using SignalListener = std::function<void(TurbineId, const SignalReport&)>;
  void set_signal_listener(SignalListener listener) { signal_listener_ = std::move(listener); }
  using PartListener = std::function<void(TurbineId, const RecordingPart&)>;
  void set_part_listener(PartListener listener) { part_listener_ = std::move(listener); }
  // Sends it once. The replica passes it on to its turbine.
  void ask_for_recording(NodeId replica, const RecordingWanted& wanted) {
    if (!view_.numbers().is_retired(replica.unit)) links_.post(replica, wanted);
  }

  // Every submission finishes, at the latest after about two hundred cycles.
  Ticket submit(Submission submission, LocalTime now);

  // Whether every turbine that the submission names has too many requests waiting to take another.
  [[nodiscard]] bool has_no_room_for(const Submission& submission) const {
    return orders_.has_no_room_for(submission);
  }

  [[nodiscard]] bool is_past_last_cycle(const Submission& submission, LocalTime now) const {
    return gateway::is_past_last_cycle(submission, view_, now);
  }

  // Sends an engineer's order to force a cold start, once. False unless the unit's cold start is
  // blocked and `seen` is the newest version that its replicas report.
  bool force_cold_start(TurbineId turbine, Version seen, LocalTime now);
  [[nodiscard]] bool is_blocked_at(TurbineId turbine, Version seen, LocalTime now) const;

  // Its shell must load it, or no turbine starts after a cold start. The link sends its
  // testimonies.
  Witness& witness() { return witness_; }
  [[nodiscard]] const Witness& witness() const { return witness_; }

  // As Witness::confirm.
  bool confirm(TurbineId turbine, GenerationId generation, GatewaySet left_out, LocalTime until,
               Keep keep);

  // Sends each of the unit's replicas a frame that has only the header's time stamps.
  void send_time_to(TurbineId turbine);

  // These take engineers' orders and give their results. `advance` carries the orders out.
  Drainer& drainer() { return drainer_; }
  Reconfigurer& reconfigurer() { return reconfigurer_; }

  ExportController& export_controller() { return export_controller_; }
  [[nodiscard]] const ExportController& export_controller() const { return export_controller_; }

  // Returns when to call again.
  LocalTime advance(LocalTime now);
  std::optional<Datagram> transmit(LocalTime now);
  std::vector<Finished> take_finished();

  [[nodiscard]] const ArrayView& view() const { return view_; }
  // For a result that another gateway got, and that this one gives to a caller.
  void note_replayed(const Result& result);
  // Whether a datagram has come from it lately. Candidates send no reports, so
  // this is all that a gateway knows of them.
  [[nodiscard]] bool is_reachable(Instance instance, LocalTime now) const;
  // The latest.
  [[nodiscard]] std::optional<SpareReport> report_of_spare(HostId spare) const;

  // A replica's reports do not show that it hears this gateway. This is false if it has left a
  // request unanswered, and has answered none since. It is then asked something harmless.
  bool check_that_it_answers(NodeId replica, LocalTime now) {
    return orders_.check_that_it_answers(replica, view_, now);
  }
  [[nodiscard]] bool speaks(Instance instance, Format format) const {
    return links_.speaks(instance, format);
  }
  [[nodiscard]] Formats formats() const { return links_.formats(); }
  [[nodiscard]] const Traffic& traffic() const { return links_.traffic(); }
  // Its shell counts these.

  // Takes new keys, or a new plan's turbines and links.
  void relink(const GatewayNodeConfig& node_config);

 private:
  struct UnsentMessage {
    NodeId to;
    std::variant<TimeOnly, ForceColdStart, DrainOrder, Reconfiguration, ExportAllowance, Testimony,
                 Recollection, RunCheck>
        message;
    LocalTime until = LocalTime::max();  // it is dropped if it has not left by then
  };

  void send_to_unit(TurbineId turbine, const auto& message, LocalTime until = LocalTime::max());
  void order_unit(TurbineId turbine, const auto& order, LocalTime now);
  [[nodiscard]] Recollection recollection_of(TurbineId turbine) const;
  void read(const Delivery& delivery, LocalTime arrived);
  bool check_delay(const Delivery& delivery, Duration delay);
  void bear_witness(NodeId replica, const Report& report, LocalTime now);
  void hear_spare(const Delivery& frame, LocalTime arrived);
  [[nodiscard]] std::optional<Reconfiguration> lost_raise(TurbineId turbine, const Report& report,
                                                          LocalTime now) const;
  [[nodiscard]] bool is_ready_to_vouch(TurbineId turbine, LocalTime now) const;
  void control_export(LocalTime now);
  void sort_finished();
  [[nodiscard]] Duration cycles(std::int64_t count) const { return view_.cycle_length() * count; }

  ArrayLinks links_;
  SendTimes send_times_;
  ArrayView view_;
  Witness witness_;
  Drainer drainer_;
  std::map<HostId, SpareReport> spare_reports_;
  Reconfigurer reconfigurer_;
  ExportController export_controller_;
  Ticket shares_ticket_;  // of its submission, whose result no caller waits for
  ReportListener listener_;
  SignalListener signal_listener_;
  PartListener part_listener_;
  OrderBook orders_;
  Format format_of_array_ = 0;  // the highest that any unit has reported
  std::deque<UnsentMessage> outbox_;
  std::vector<Finished> finished_;
};

}  // namespace tidal::gateway
