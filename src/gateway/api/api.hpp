// The whole of spec/openapi.json, put together. Each group of routes adds itself to the router.
#pragma once

#include <filesystem>

#include "gateway/api/account_routes.hpp"
#include "gateway/api/alarm_routes.hpp"
#include "gateway/api/demo_routes.hpp"
#include "gateway/api/history_routes.hpp"
#include "gateway/api/host_routes.hpp"
#include "gateway/api/law_routes.hpp"
#include "gateway/api/ledger_routes.hpp"
#include "gateway/api/metric_routes.hpp"
#include "gateway/api/order_routes.hpp"
#include "gateway/api/session_routes.hpp"
#include "gateway/api/status_routes.hpp"

namespace tidal::gateway {

struct ApiSetup {
  std::uint16_t index = 0;  // of this gateway
  Schedule schedule;
  std::string token;
  std::filesystem::path folder;  // for its databases; if empty, they are kept in memory
  const os::DemoMailbox* demo = nullptr;
  Courier courier;  // to the other gateways' `answer_gateway`; without one, there are none
  HashCost hash_cost = HashCost::full;
};

class Api {
 public:
  Api(Gateway& gateway, Loop& loop, ApiSetup setup);

  void handle(const HttpRequest& request, const Respond& respond) {
    router_.handle(request, calls_.counting(request, respond));
  }

  std::string answer_gateway(std::string_view message) { return ledgers_.answer(message); }

  // Takes a new plan for the same gateways. Call it together with Gateway::relink.
  void follow(Schedule schedule);

  // Call this before and after the core advances, and about every millisecond.
  void advance();

  [[nodiscard]] std::span<const Route> routes() const { return router_.routes(); }

 private:
  ApiSetup setup_;
  Ledgers ledgers_;
  AuditTrail trail_;
  Credentials credentials_;
  Passwords passwords_;
  Watch watch_;
  CallCounts calls_;

  Router router_;
  ReconfigurationCalls reconfigurations_;
  SessionRoutes session_routes_;
  AccountRoutes account_routes_;
  LedgerRoutes ledger_routes_;
  DemoRoutes demo_routes_;
  HostRoutes host_routes_;
  LawRoutes law_routes_;
  StatusRoutes status_routes_;
  AlarmRoutes alarm_routes_;
  HistoryRoutes history_routes_;
  OrderRoutes order_routes_;
  MetricRoutes metric_routes_;
};

}  // namespace tidal::gateway
