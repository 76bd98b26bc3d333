// Carries operators' requests to the units, and listens to their reports. It holds nothing that
// a turbine needs: a gateway that dies leaves only its own callers without an answer.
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
#include <set>
#include <vector>

#include "core/base/random.hpp"
#include "gateway/core/array_view.hpp"
#include "gateway/core/drainer.hpp"
#include "gateway/core/reconfigurer.hpp"
#include "gateway/core/tally.hpp"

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
  Ratings ratings;
  Laws laws;
};

GatewayNodeConfig gateway_node_config_of(std::uint16_t index, const Schedule& schedule,
                                         std::vector<Peer> peers);
GatewayNodeConfig gateway_node_config_of(std::uint16_t index, const Schedule& schedule,
                                         const SiteKey& site_key);

// Names a submission within one life of one gateway.
using Ticket = Ordinal<struct TicketTag>;

struct Finished {
  Ticket ticket;
  Result result;
};

class Gateway {
 public:
  // The incarnation is random and never zero. It also seeds the ids that the gateway makes.
  Gateway(const GatewayNodeConfig& node_config, Incarnation incarnation, Formats formats = {});

  void receive(Bytes bytes, LocalTime arrived);

  // Shown each report, once the view has taken it in.
  using Listener = std::function<void(NodeId, const Report&, ArrayTime sent, LocalTime arrived)>;
  void set_listener(Listener listener) { listener_ = std::move(listener); }

  // Every submission finishes, at the latest after some two hundred cycles.
  Ticket submit(Submission submission, LocalTime now);

  // Whether every turbine that it names has too many requests waiting to take a new one.
  [[nodiscard]] bool has_no_room_for(const Submission& submission) const;

  // Passes on an engineer's word, once. False unless the unit is held and `seen` is the newest
  // version that its replicas report.
  bool reform(TurbineId turbine, Version seen, LocalTime now);

  // Takes engineers' orders to drain hosts, and gives their results. `advance` carries them out.
  Drainer& drainer() { return drainer_; }
  Reconfigurer& reconfigurer() { return reconfigurer_; }  // likewise

  // When to call again. Work is done in small batches, so that may be at once.
  LocalTime advance(LocalTime now);
  std::optional<Datagram> transmit(LocalTime now);
  std::vector<Finished> take_finished();

  [[nodiscard]] const ArrayView& view() const { return view_; }
  // Whether it has sent anything lately. That is all that a candidate or a spare's monitor tells.
  [[nodiscard]] bool hears(Instance instance, LocalTime now) const;
  [[nodiscard]] bool speaks(Instance instance, Format format) const {
    return endpoint_.speaks(instance, format);
  }
  [[nodiscard]] Formats formats() const { return endpoint_.formats(); }
  [[nodiscard]] const Traffic& traffic() const { return endpoint_.traffic(); }

  // Takes new keys, or a new plan's turbines and links.
  void relink(const GatewayNodeConfig& node_config);

 private:
  struct Job {
    Submission submission;
    Result result;
    LocalTime submitted;
    std::size_t open_errands = 0;
    bool is_timed = false;  // its start has been settled
    bool starts_too_far = false;
  };

  // One turbine's share of a job.
  struct Errand {
    std::size_t place = 0;  // in the job's result
    LocalTime due;
    Cycle expiry;                    // zero until chosen, unless the client gave it
    std::optional<Request> request;  // once it has been sent
    LocalTime deadline;              // likewise
    Tally tally;
    RequestId reissued_as{};  // zero while it has the job's id
    bool has_room = false;    // it has been sent, or waits for the unit's first report
  };

  using ErrandKey = std::pair<TurbineId, Ticket>;
  using Errands = std::map<ErrandKey, Errand>;

  struct Outgoing {
    NodeId to;
    std::variant<Request, ForceColdStart, DrainOrder, Reconfiguration> message;
  };

  void tell_unit(TurbineId turbine, const auto& message);
  void count(NodeId replica, const Answer& answer, LocalTime now);
  void finish_or_reissue(Errands::iterator entry, LocalTime now);
  [[nodiscard]] LocalTime end_of_ride_through(const Job& job) const;
  RequestId new_id() { return RequestId{ids_.next() | 1U}; }
  void settle_start(Job& job, LocalTime now) const;
  void begin(Errands::iterator entry, LocalTime now);
  [[nodiscard]] KnownStops known_to(const Job& job, std::size_t place) const;
  static Request request_for(const Job& job, const Errand& errand, const TurbineView& view);
  void ask(Errands::iterator entry, LocalTime now);
  void postpone(Errands::iterator entry, LocalTime until);
  void finish(Errands::iterator entry, TurbineResult result);
  [[nodiscard]] Reason objection(TurbineId turbine, const Job& job, const Errand& errand,
                                 LocalTime now) const;
  [[nodiscard]] Duration cycles(std::int64_t count) const { return view_.cycle_length() * count; }
  [[nodiscard]] bool has_room(TurbineId turbine, const Job& job, const Errand& errand) const;
  [[nodiscard]] std::size_t waiting_at(TurbineId turbine) const;

  Endpoint endpoint_;
  ArrayView view_;
  Drainer drainer_;
  Reconfigurer reconfigurer_;
  Listener listener_;
  std::size_t share_;  // of a replica's room for waiting requests
  Random ids_;
  Laws laws_;
  Ticket last_ticket_;
  std::map<Ticket, Job> jobs_;
  Errands errands_;
  std::set<std::pair<LocalTime, ErrandKey>> agenda_;  // one entry for each errand
  std::deque<Outgoing> outbox_;
  std::vector<Finished> finished_;
};

}  // namespace tidal::gateway
