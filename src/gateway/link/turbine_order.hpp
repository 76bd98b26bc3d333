// One turbine's part of an order, as a state machine. It has two inputs, its timer and an answer,
// and after each it says what to send or that it has ended.
//
// In each stage it first checks the order against what the gateway knows of the turbine, then makes
// one request, and sends that until the answers settle it or its time is up:
//
//   asking   whether the unit remembers a keyed stop      it does: the end. If not: whole
//   whole    the order as it was given                    the end
//   stop     only its stop, which waits for no condition  saved: values. If not: the end
//   values   what came with that stop                     the end
//
// A stop that has expired, in `whole` or `stop`, stays in its stage and is made anew under another
// id for as long as an outage may be ridden through.
#pragma once

#include <bitset>

#include "gateway/link/accepted_order.hpp"
#include "gateway/link/request_ids.hpp"

namespace tidal::gateway {

using ReplicaSet = std::bitset<replicas_per_unit>;

// No request is sent again sooner.
inline constexpr std::int64_t resend_cycles = 3;

// All that one input may read or use besides the machine's own state. Only a timer needs the last
// three.
struct OrderContext {
  AcceptedOrder& order;
  const ArrayView& array;
  Laws laws;
  RequestIds& ids;
  LocalTime now;
  Mark clock{};               // see Request::clock
  bool is_abandoned = false;  // asked once for all turbines, since that takes a system call
  bool has_room = false;      // the turbine's queue can take one more request of this order's kind

  [[nodiscard]] Duration cycles(std::int64_t count) const { return array.cycle_length() * count; }
};

struct OrderOutput {
  ReplicaSet send_to;      // its `request`
  ReplicaSet silent;       // these have left a request unanswered until its time was up
  bool has_ended = false;  // its result is then in the order's
};

class TurbineOrder {
 public:
  TurbineOrder(const AcceptedOrder& order, std::size_t position);

  OrderOutput on_timer(const OrderContext& context);  // once it is due
  OrderOutput on_answer(ReplicaIndex from, const Answer& answer, const OrderContext& context);

  [[nodiscard]] LocalTime due() const { return due_; }  // never, once it has ended
  [[nodiscard]] const std::optional<Request>& request() const { return request_; }
  // Whether it counts against this gateway's share of the unit's queue.
  [[nodiscard]] bool holds_room() const { return holds_room_; }

 private:
  enum class OrderStage : std::uint8_t { asking, whole, stop, values };

  // ---- Transitions ----
  OrderOutput begin(const OrderContext& context);
  OrderOutput send(Cycle unit_cycle, const OrderContext& context);
  OrderOutput give_up(const OrderContext& context);
  OrderOutput conclude(const TurbineResult& result, const OrderContext& context);
  OrderOutput refuse(Reason reason, const OrderContext& context);
  OrderOutput end(TurbineResult result, const OrderContext& context);

  // ---- Before a request ----
  void note_hang(const OrderContext& context);
  [[nodiscard]] bool is_sent_in_two(const Submission& submission) const;
  [[nodiscard]] bool has_room(const OrderContext& context) const;
  // Why the order must not be sent to this turbine, or Reason::none.
  [[nodiscard]] Reason check(const TurbineView& view, const OrderContext& context) const;
  [[nodiscard]] Request make_request(const TurbineView& view, const OrderContext& context) const;
  [[nodiscard]] LocalTime last_wait_for_answers(Cycle unit_cycle,
                                                const OrderContext& context) const;

  // ---- Making a stop anew ----
  bool reissue(const TurbineResult& result, const OrderContext& context);
  void leave_label(const OrderContext& context);
  [[nodiscard]] bool is_key_in_doubt(Reason reason, const OrderContext& context) const;

  TurbineId turbine_;
  std::size_t position_;  // in the submission's turbines, and in its result
  OrderStage stage_;
  LocalTime due_;
  Cycle expiry_;  // zero until chosen, unless the client gave it
  bool holds_room_ = false;
  bool has_hung_;               // it is a stop, and has waited in a gateway that hung
  bool is_overdue_ = false;     // nothing but its stop may still be sent
  bool is_far_behind_ = false;  // see TurbineResult
  // These three are about a stop that has been made anew.
  bool has_left_label_ = false;  // its key could not be checked
  int reissues_ = 0;
  RequestId reissued_as_{};  // zero while it has the submission's id
  // These three are about the present stage's request, once that has been made.
  std::optional<Request> request_;
  LocalTime deadline_;
  AnswerTally tally_;
};

}  // namespace tidal::gateway
