// Wires the gateway's subjects into the HTTP interface of spec/openapi.json. It touches no socket,
// so tests drive it directly.
#pragma once

#include <filesystem>

#include "gateway/accounts/routes.hpp"
#include "gateway/energy/backfill.hpp"
#include "gateway/energy/routes.hpp"
#include "gateway/export_limit/routes.hpp"
#include "gateway/locks/confirmations.hpp"
#include "gateway/locks/lost_latches.hpp"
#include "gateway/locks/routes.hpp"
#include "gateway/locks/shared_descent.hpp"
#include "gateway/locks/witness_handover.hpp"
#include "gateway/locks/witness_keeper.hpp"
#include "gateway/maintenance/routes.hpp"
#include "gateway/monitoring/metrics.hpp"
#include "gateway/monitoring/routes.hpp"
#include "gateway/orders/routes.hpp"
#include "gateway/recordings/routes.hpp"
#include "gateway/server/demo_routes.hpp"
#include "gateway/shift/logbook.hpp"
#include "gateway/shift/webhook_routes.hpp"
#include "gateway/store/audit_trail.hpp"
#include "gateway/store/counted_answers.hpp"
#include "gateway/store/restart_audit.hpp"
#include "gateway/store/routes.hpp"
#include "gateway/store/unlogged_stops.hpp"

namespace tidal::gateway {

struct ApiSetup {
  std::uint16_t index = 0;  // of this gateway
  Schedule schedule;
  std::string token;
  std::filesystem::path folder;  // for its databases; if empty, they are kept in memory
  const os::DemoMailbox* demo = nullptr;
  PeerTransport transport;  // to the other gateways' `answer_gateway`; empty if there are none
  HashCost hash_cost = HashCost::full;
  SiteNames names;
  WebhookTransport post;  // if empty, the webhook sends nothing
  IsRunning is_running;
  BootId boot = 0;                     // as in LedgerSetup
  Duration longest_disk_wait = 200ms;  // in real time, before it serves anything
};

class Api {
 public:
  Api(Gateway& gateway, EventLoop& loop, ApiSetup setup);

  void handle(const HttpRequest& request, const Respond& respond);

  [[nodiscard]] std::shared_ptr<DatedConnection> open_connection(LocalTime opened) const {
    return order_routes_.open_connection(opened);
  }

  // A Modbus write that became no call.
  void record_refusal(const AuditEvent& event, const std::string& why) {
    router_.record_refusal(event, why);
  }

  std::string answer_gateway(std::string_view message) {
    if (message.starts_with(AwaitedCopies::prefix)) return copies_.answer(message);
    if (message.starts_with(WitnessHandover::prefix)) return handover_.answer(message);
    if (message.starts_with(LostLatches::prefix)) return lost_latches_.answer(message);
    return message.starts_with(EnergyBackfill::prefix) ? backfill_.answer(message)
                                                       : ledgers_.answer(message);
  }

  // Takes a new plan for the same gateways, and names. Call it together with Gateway::relink.
  void follow(Schedule schedule, SiteNames names = {});

  // Call this before and after the link advances, and every millisecond or two.
  void advance();

  // Whether all that this gateway has written to its ledgers, or witnessed, is on its own disk.
  [[nodiscard]] bool has_synced_own_entries();

  // Has the other gateways take this one's entries and energy records, so that its disk may go.
  void leave();
  [[nodiscard]] Departure departure();

  [[nodiscard]] std::span<const Route> routes() const { return router_.routes(); }

 private:
  [[nodiscard]] bool is_disk_failing();

  ApiSetup setup_;
  Ledgers ledgers_;
  CountedAnswers counted_answers_;
  AuditTrail trail_;
  UnloggedStops unlogged_stops_;
  RestartAudit restart_audit_;
  Credentials credentials_;
  PasswordHasher passwords_;
  WitnessKeeper witness_keeper_;
  WitnessHandover handover_;
  SharedDescent descent_;
  AwaitedCopies copies_;
  KnownPlans plans_;
  LockTable locks_;
  Monitoring monitoring_;
  CallCounts calls_;
  EnergyRecorder energy_;
  EnergyBackfill backfill_;

  Router router_;
  AccountRoutes account_routes_;
  LedgerRoutes ledger_routes_;
  OrderRoutes order_routes_;
  Confirmations confirmations_;
  LostLatches lost_latches_;
  LockRoutes lock_routes_;
  MonitoringRoutes monitoring_routes_;
  RecordingRoutes recording_routes_;
  ExportRoutes export_routes_;
  MaintenanceRoutes maintenance_routes_;
  LogbookRoutes logbook_routes_;
  Webhook webhook_;
  WebhookRoutes webhook_routes_;
  EnergyRoutes energy_routes_;
  DemoRoutes demo_routes_;
};

}  // namespace tidal::gateway
