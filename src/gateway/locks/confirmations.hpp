// An engineer's order to let held turbines start (core/unit/seal.hpp). Where this gateway objects,
// the witnessed locks, law, parameters, and any stop or lower limit, are first taken again as that
// engineer's own audited orders. A turbine whose law or parameters still differ stays held, until
// the engineer says which to keep. A gateway is left out only by name. A forced cold start confirms
// too.
#pragma once

#include <list>

#include "gateway/locks/lock_table.hpp"
#include "gateway/orders/routes.hpp"

namespace tidal::gateway {

class Confirmations {
 public:
  Confirmations(Router& router, Gateway& gateway, const EventLoop& loop, AuditLog& trail,
                OrderRoutes& orders, const LockTable& table);

  void advance();

 private:
  // How far an order has got with one turbine.
  struct TurbineProgress {
    std::optional<GenerationId> generation;  // none until a forced unit has started
    std::optional<Change> retaken;
    std::function<void()> conclude_law;  // audits that order. Empty if there is none
    bool has_sent_parameters = false;
    bool is_sent = false;
  };

  struct ConfirmResult {
    std::vector<TurbineId> confirmed;
    std::vector<TurbineId> not_awaiting;
    std::vector<TurbineId> unknown;    // still waiting, or not heard
    std::vector<TurbineId> forgotten;  // of those: this gateway no longer knows why it objected
    GatewaySet left_out;
    GatewaySet awaited;  // by those that are still waiting
    nlohmann::json differences = nlohmann::json::array();
  };

  struct ConfirmOrder {
    AuditEvent by;  // only who gave it, and from where
    GatewaySet left_out;
    Keep keep = Keep::surely_later;
    std::map<TurbineId, TurbineProgress> awaited;
    CallDeadline deadline;  // it takes several rounds, so it has longer than other changes
    ConfirmResult result;
    std::function<void(const ConfirmResult&)> done;
  };

  void post_confirmation(const Call& call);
  void begin(ConfirmOrder order, std::span<const TurbineId> turbines,
             std::span<const GenerationId> seen);
  void on_forced_cold_start(AuditEvent by, TurbineId turbine, GatewaySet left_out);
  void end_if_abandoned(ConfirmOrder& order);
  // Returns whether the order is done with this turbine.
  bool carry_on(ConfirmOrder& order, TurbineId turbine, TurbineProgress& progress);
  void retake_law(const ConfirmOrder& order, TurbineId turbine, Hash law,
                  TurbineProgress& progress);
  // Returns whether the unit has all that the order is to retake.
  bool retake_all(const ConfirmOrder& order, TurbineId turbine, TurbineProgress& progress);
  void retake(const ConfirmOrder& order, TurbineId turbine, const Change& change);
  // Null unless the turbine's law or parameters differ from the witnessed ones.
  [[nodiscard]] nlohmann::json difference_at(TurbineId turbine, const TurbineView& view) const;
  void give_up(ConfirmResult& result, TurbineId turbine, const TurbineView& view) const;

  Gateway& gateway_;
  const Witness& witness_ = gateway_.witness();
  const EventLoop& loop_;
  AuditLog& trail_;
  Dispatcher& dispatcher_;
  const LockTable& table_;
  std::list<ConfirmOrder> orders_;
};

}  // namespace tidal::gateway
