// What a gateway does about a latched stop that the turbine's disk has lost, while the unit is not
// held (gateway/link/watched_latch.hpp).
//
// If an `unproven` stop has taken its place, only another gateway may have seen the cause. So each
// gateway asks the others. One that gives no answer is awaited, unless a restart leaves it out by
// name.
//
// If nothing has taken its place, the turbine would run, so it is switched off, and its unit makes
// it latch again. But first the gateway catches up with its ledger, in which another may have noted
// that the stop has ended (gateway/link/ended_stops.hpp).
#pragma once

#include <map>

#include "gateway/orders/routes.hpp"
#include "gateway/store/ledger.hpp"

namespace tidal::gateway {

class LostLatches {
 public:
  static constexpr std::string_view prefix = "latches ";  // of its messages

  LostLatches(Gateway& gateway, const EventLoop& loop, Ledger& ledger, AuditLog& trail,
              Dispatcher& dispatcher, PeerTransport transport);

  void advance();

  // For another gateway's question.
  [[nodiscard]] std::string answer(std::string_view message) const;

 private:
  void ask(GatewayIndex other);
  void take_reply(GatewayIndex other, const std::string& reply);
  bool has_heard_the_others(TurbineId turbine);
  void switch_off(TurbineId turbine);

  Gateway& gateway_;
  Witness& witness_ = gateway_.witness();
  const EventLoop& loop_;
  Ledger& ledger_;
  AuditLog& trail_;
  Dispatcher& dispatcher_;
  PeerTransport transport_;
  LocalTime next_turn_ = LocalTime::min();
  // When each may be tried again. That is never, while an attempt is under way.
  std::map<GatewayIndex, LocalTime> next_question_;
  std::map<TurbineId, LocalTime> next_stop_;
  std::map<TurbineId, LocalTime> missed_since_;  // of the latches that seem lost
};

}  // namespace tidal::gateway
