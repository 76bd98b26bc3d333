// The routes by which engineers change the array while it runs: they drain hosts, move replicas,
// switch the control law and raise the format. Each change is audited, runs as a job in the link,
// and is answered when that job has ended.
#pragma once

#include "gateway/accounts/credentials.hpp"
#include "gateway/http/router.hpp"
#include "gateway/link/gateway.hpp"
#include "gateway/maintenance/answers.hpp"
#include "gateway/maintenance/fleet.hpp"
#include "gateway/monitoring/monitoring.hpp"
#include "gateway/orders/awaited_copies.hpp"

namespace tidal::gateway {

class MaintenanceRoutes {
 public:
  MaintenanceRoutes(Router& router, Gateway& gateway, const EventLoop& loop,
                    const Monitoring& monitoring, const Credentials& credentials,
                    AwaitedCopies& copies, Ledger& ledger, std::uint16_t own_index);

  // Answers the calls whose jobs have ended.
  void advance();

 private:
  using Proceed = std::function<void(const std::optional<std::string>& obstacle)>;
  using Reconfigured = std::function<void(const ReconfigurationResult&)>;

  // A raise that waits for every gateway to say anew which format it speaks.
  struct GatewayCheck {
    Format format = 0;
    LocalTime since;
    Proceed proceed;
  };

  void check_gateways(Format format, const Proceed& proceed);
  [[nodiscard]] bool try_to_finish(const GatewayCheck& check) const;
  void get_hosts(const Call& call);
  void require_known_replicas(HostId host, LocalTime now) const;
  [[nodiscard]] DrainCaller owner_for(const Call& call) const;
  [[nodiscard]] DrainCaller owner_for_hand_back(std::optional<HostId> host, const Call& call) const;
  void set_drained(bool draining, const Call& call);
  void begin_drain(HostId host, bool draining, DrainCaller caller, const Respond& respond,
                   const AuditLog::Conclude& conclude);
  void run_drain(HostId host, bool draining, DrainCaller caller,
                 std::function<void(const DrainResult&)> done);
  void answer_drain(HostId host, bool draining, const Respond& respond,
                    const AuditLog::Conclude& conclude, const DrainResult& result) const;

  void move_replicas(const Call& call);
  void get_laws(const Call& call) const;
  void switch_law(const Call& call);
  void raise_format(const Call& call);
  void note_trips();
  void await_copies_of_laws(const Reconfigured& done, ReconfigurationResult result);

  // The event's turbines are filled in from the goals. Every gateway must speak `format`, if given.
  // The caller's own drain of the host `undrained` is ended first.
  void reconfigure(const Call& call, const std::vector<Goal>& goals, AuditEvent event,
                   const GoalWording& words, Format format = 0,
                   std::optional<HostId> undrained = {});

  Gateway& gateway_;
  const ArrayView& array_ = gateway_.view();
  const EventLoop& loop_;
  const Monitoring& monitoring_;
  const Credentials& credentials_;
  AwaitedCopies& copies_;
  Ledger& ledger_;
  std::uint16_t own_index_;
  LawTrips noted_trips_;
  std::vector<GatewayCheck> gateway_checks_;
  std::map<Ticket, std::function<void(const DrainResult&)>> drains_;
  std::map<Ticket, Reconfigured> reconfigurations_;
};

}  // namespace tidal::gateway
