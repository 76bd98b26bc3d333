// The simulator's tidal-gateway: the production core, called directly instead of over HTTP.
#pragma once

#include <map>

#include "gateway/core/gateway.hpp"
#include "gateway/core/key_book.hpp"
#include "lab/sim/process.hpp"

namespace tidal::lab::sim {

class GatewayProcess final : public Process {
 public:
  using Done = std::function<void(const gateway::Result&)>;
  using Reconfigured = std::function<void(const gateway::ReconfigurationResult&)>;

  using Process::Process;

  // Does `call` now or, if paused, on waking and after the datagrams that came meanwhile.
  void when_awake(std::function<void()> call);

  [[nodiscard]] bool has_read_its_calls() const { return is_running() && held_calls_.empty(); }

  // These only while it is running. If it dies first, `done` is never called.
  void submit(const gateway::Submission& submission, Done done);
  void reform(TurbineId turbine, Version seen);
  void set_drained(const std::vector<NodeId>& seats, bool drained);
  void reconfigure(const std::vector<gateway::Goal>& goals, Reconfigured done = {});
  void raise_format();
  [[nodiscard]] const gateway::ArrayView& view() const { return gateway_->view(); }
  gateway::KeyBook& keys() { return *keys_; }
  void write_down(const gateway::KeyClaim& claim);
  [[nodiscard]] bool has_written_down(Hash key) const;

 private:
  void boot(DiskFate /*disk*/) override;
  void halt() override;
  void relink() override { gateway_->relink(node_config()); }
  void receive(Bytes bytes, LocalTime arrived) override { gateway_->receive(bytes, arrived); }
  Wake advance(LocalTime now) override;
  std::optional<Datagram> transmit(LocalTime now) override { return gateway_->transmit(now); }
  void write_notes() override;
  [[nodiscard]] const ArrayClock* clock() const override { return nullptr; }
  [[nodiscard]] const Traffic* traffic() const override { return &gateway_->traffic(); }

  [[nodiscard]] gateway::GatewayNodeConfig node_config() const;

  std::optional<gateway::Gateway> gateway_;
  std::optional<gateway::KeyBook> keys_;
  std::vector<gateway::KeyClaim> claims_on_disk_;
  std::vector<std::function<void()>> held_calls_;
  std::map<gateway::Ticket, Done> callers_;
  std::map<gateway::ReconfigurationTicket, Reconfigured> engineers_;
};

}  // namespace tidal::lab::sim
