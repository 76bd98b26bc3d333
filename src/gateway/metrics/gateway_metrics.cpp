#include "gateway/metrics/gateway_metrics.hpp"

namespace tidal::gateway {

void add_requests(Exposition& out, const OutcomeCounts& outcomes) {
  out.metric("gateway_requests_total", "Requests answered, once for each turbine named.");
  for (std::size_t outcome = 0; outcome < outcomes.size(); ++outcome) {
    out.value("outcome", name_of(static_cast<RequestOutcome>(outcome)), outcomes.at(outcome));
  }
}

void add_traffic(Exposition& out, const Traffic& traffic) {
  out.metric("gateway_sent_datagrams_total", "Datagrams sent to replicas.").value(traffic.sent);
  out.metric("gateway_received_datagrams_total", "Datagrams read, by what became of them.");
  out.value("verdict", "delivered", traffic.delivered);
  out.value("verdict", "malformed", traffic.malformed);
  out.value("verdict", "forged", traffic.forged);
  out.value("verdict", "other_schedule", traffic.other_schedule);
  out.value("verdict", "stale", traffic.stale);
}

void add_ledgers(Exposition& out, Ledgers& ledgers) {
  const std::uint16_t gateways = ledgers.accounts().gateways();
  out.metric("gateways", "Gateways in the config.").value(gateways);
  out.metric("ledger_copies", "Gateways that a new entry would reach, this one included.");
  for (const auto& [name, ledger] : ledgers.all()) {
    int copies = 0;
    for (std::uint16_t index = 0; index < gateways; ++index) {
      copies += ledger.is_in_touch(index) ? 1 : 0;
    }
    out.value("ledger", name, copies);
  }
  out.metric("ledger_current", "Whether this gateway knows that it has caught up with the others.");
  for (const auto& [name, ledger] : ledgers.all()) {
    out.value("ledger", name, ledger.standing().is_whole());
  }
  out.metric("ledger_disk_failing", "Whether this gateway's disk refuses entries.");
  for (const auto& [name, ledger] : ledgers.all()) {
    out.value("ledger", name, ledger.archive().is_failing());
  }
}

}  // namespace tidal::gateway
