// The whole of spec/openapi.json, put together. Each group of routes adds itself to the router.
#pragma once

#include <filesystem>

#include "gateway/api/demo_routes.hpp"
#include "gateway/api/host_routes.hpp"
#include "gateway/api/order_routes.hpp"
#include "gateway/api/status_routes.hpp"
#include "gateway/api/watch_routes.hpp"

namespace tidal::gateway {

struct ApiSetup {
  std::uint16_t index = 0;  // of this gateway
  Schedule schedule;
  std::string token;
  std::filesystem::path folder;  // for its databases; if empty, they are kept in memory
  const os::DemoBlock* demo = nullptr;
};

class Api {
 public:
  Api(Gateway& gateway, Loop& loop, ApiSetup setup);

  void handle(const HttpRequest& request, const Respond& respond) {
    router_.handle(request, loop_.now(), respond);
  }

  // Call this after the core has advanced, and about every millisecond.
  void advance();

  [[nodiscard]] std::span<const Route> routes() const { return router_.routes(); }

 private:
  Loop& loop_;
  ApiSetup setup_;
  Ledger ledger_;
  AuditTrail trail_;
  Router router_;
  DemoRoutes demo_;
  HostRoutes hosts_;
  StatusRoutes status_;
  WatchRoutes watch_;
  OrderRoutes orders_;
};

}  // namespace tidal::gateway
