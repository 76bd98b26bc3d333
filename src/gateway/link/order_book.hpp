// The orders that a gateway has open. It gives each TurbineOrder its timer and its answers, and
// collects what they send.
//
// All of an order's requests are made in one call, however many turbines it has. So those for one
// group are posted together, and share a frame (core/link/row_codec.hpp).
#pragma once

#include <map>
#include <set>
#include <vector>

#include "core/link/array_links.hpp"
#include "gateway/link/job_list.hpp"
#include "gateway/link/turbine_order.hpp"

namespace tidal::gateway {

struct Finished {
  Ticket ticket;
  Result result;
};

class OrderBook {
 public:
  OrderBook(std::size_t gateways, Laws laws, const RequestIds& ids);

  // These three are as their namesakes in Gateway, where `open` is `submit`.
  Ticket open(Submission submission, const ArrayView& array, LocalTime now);
  [[nodiscard]] bool has_no_room_for(const Submission& submission) const;
  bool check_that_it_answers(NodeId replica, const ArrayView& array, LocalTime now);

  // Serves the orders that are due, stops first. `clock` is for Request::clock.
  void advance(const ArrayView& array, Mark clock, LocalTime now);
  void on_answer(NodeId replica, const Answer& answer, const ArrayView& array, LocalTime now);
  [[nodiscard]] LocalTime next_due() const;

  // A request whose link has spent its budget waits here for a moment, and then shares a frame with
  // those that came meanwhile. So the busier a link is, the more orders each of its frames has.
  void post_to(ArrayLinks& links, const ArrayView& array, LocalTime now);
  std::vector<Finished> take_finished() { return std::exchange(finished_, {}); }

 private:
  struct BookedOrder {
    AcceptedOrder order;
    std::vector<TurbineOrder> parts;  // by position
    std::size_t unfinished = 0;
    LocalTime due;  // no part is due earlier
  };

  struct UnsentRequest {
    TurbineId turbine = 0;
    ReplicaSet replicas;
    Request request;
    LocalTime made;
  };

  struct PartOfOrder {
    Ticket ticket;
    std::size_t position = 0;
  };

  void serve(Ticket ticket, const ArrayView& array, Mark clock, LocalTime now);
  void take(const OrderOutput& output, PartOfOrder part, BookedOrder& booked, LocalTime now);
  // Sets its timer, or closes it if all its parts have ended.
  void settle(Ticket ticket, BookedOrder& booked, LocalTime due);
  [[nodiscard]] bool has_room_at(TurbineId turbine, bool is_new) const;

  std::size_t share_;  // of a replica's queue of waiting requests
  Laws laws_;
  RequestIds ids_;
  Ticket last_ticket_;
  std::map<Ticket, BookedOrder> orders_;
  std::set<std::pair<LocalTime, Ticket>> timers_;  // one for each order
  std::vector<std::vector<PartOfOrder>> open_at_;  // by turbine, oldest first
  std::map<NodeId, LocalTime> not_answering_;      // with when each was last asked
  std::vector<UnsentRequest> unsent_;
  LocalTime next_offer_ = LocalTime::max();  // of those that wait for their links
  std::vector<Finished> finished_;
};

}  // namespace tidal::gateway
