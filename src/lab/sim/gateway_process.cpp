#include "lab/sim/gateway_process.hpp"

#include "gateway/core/format_raise.hpp"

namespace tidal::lab::sim {

void GatewayProcess::when_awake(std::function<void()> call) {
  if (is_running()) return call();
  held_calls_.push_back(std::move(call));
  interrupt();
}

void GatewayProcess::submit(const gateway::Submission& submission, Done done) {
  callers_[gateway_->submit(submission, local_now())] = std::move(done);
  interrupt();
}

void GatewayProcess::reform(TurbineId turbine, Version seen) {
  if (gateway_->reform(turbine, seen, local_now())) interrupt();
}

void GatewayProcess::set_drained(const std::vector<NodeId>& seats, bool drained) {
  gateway_->drainer().begin(seats, drained, local_now());
  interrupt();
}

void GatewayProcess::reconfigure(const std::vector<gateway::Goal>& goals, Reconfigured done) {
  engineers_[gateway_->reconfigurer().begin(goals, local_now())] = std::move(done);
  interrupt();
}

void GatewayProcess::raise_format() {
  if (!gateway_->formats().speaks(newest_format)) return;
  if (gateway::obstacle_to(newest_format, view(), local_now())) return;
  reconfigure(gateway::goals_for(newest_format, view()));
}

void GatewayProcess::write_down(const gateway::KeyClaim& claim) {
  keys_->hear(claims_on_disk_.emplace_back(claim), local_now());
}

bool GatewayProcess::has_written_down(Hash key) const {
  return std::ranges::count(claims_on_disk_, key, &gateway::KeyClaim::key) > 0;
}

gateway::GatewayNodeConfig GatewayProcess::node_config() const {
  return gateway::gateway_node_config_of(id().unit, schedule(), site_key);
}

void GatewayProcess::boot(DiskFate /*disk*/) {
  gateway_.emplace(node_config(), incarnation(), installed());
  keys_.emplace(static_cast<std::uint8_t>(id().unit), stage().schedule.gateways.size(), view());
  for (const gateway::KeyClaim& claim : claims_on_disk_) keys_->hear(claim, local_now());
}

void GatewayProcess::halt() {
  keys_.reset();
  gateway_.reset();
  callers_.clear();
  engineers_.clear();
  held_calls_.clear();
}

Wake GatewayProcess::advance(LocalTime now) {
  for (const auto& call : std::exchange(held_calls_, {})) call();
  return {gateway_->advance(now), true};
}

// The answer takes a moment to reach its caller, and is lost if the gateway dies in that moment.
void GatewayProcess::write_notes() {
  gateway_->drainer().take_finished();  // the units' own notes tell what came of them
  for (const auto& result : gateway_->reconfigurer().take_finished()) {
    if (const Reconfigured done = engineers_.extract(result.ticket).mapped()) done(result);
  }
  for (const gateway::Finished& finished : gateway_->take_finished()) {
    later(stage().scenario.network.delay,
          [this, finished] { callers_.extract(finished.ticket).mapped()(finished.result); });
  }
}

}  // namespace tidal::lab::sim
