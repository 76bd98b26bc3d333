// The simulated operators. Like the real client, they label a request before its first attempt and
// take it to another gateway when theirs dies, stalls or is cut off. They record what they were
// told.
#pragma once

#include <deque>
#include <map>

#include "lab/scenario/auto_restart.hpp"
#include "lab/scenario/shift.hpp"
#include "lab/scenario/workload.hpp"
#include "lab/sim/key_ledger.hpp"

namespace tidal::lab::sim {

class ControlRoom {
 public:
  ControlRoom(Stage& stage, std::deque<GatewayProcess>& gateways);

  void request(OperatorRequest request);
  void restart_turbine(TurbineId turbine);
  void reform(TurbineId turbine);
  void set_drained(HostId host, bool drained);
  void hand_back(const std::vector<HostId>& hosts);
  void set_law(const std::vector<TurbineId>& turbines, std::string_view law);
  void raise_format();

  // They pass over what they are asked to do to any other. Every gateway must know of these.
  void run_only(std::vector<TurbineId> turbines) { turbines_ = std::move(turbines); }

  // Null if none is running.
  GatewayProcess* running_gateway(std::size_t preferred);

  // Records every request that is still open as unknown.
  void finish();

 private:
  struct Call {
    OperatorRequest request;
    gateway::Submission submission;
    RequestId id{};
    TrueTime sent;
    std::uint32_t attempts = 0;  // only the latest one's answer is listened to
    GatewayProcess* gateway = nullptr;
    Incarnation gateway_life{};
    TrueTime attempted{};  // of the latest attempt
  };

  // The first attempt of a keyed call, while it waits at a paused gateway.
  struct Unread {
    const GatewayProcess* gateway = nullptr;
    Incarnation gateway_life{};
    std::optional<std::pair<Call, gateway::Result>> answered;  // the second, not yet recorded
  };

  void attempt(Call& call);
  void look_around();
  bool is_cut_off(const Call& call);
  [[nodiscard]] bool is_lost_without_trace(const Call& call) const;
  void conclude(const Call& call, const gateway::Result& result);
  bool put_off_record(const Call& call, const gateway::Result& result);
  void settle_unread(RequestId id);
  void record(const Call& call, const gateway::Result& result);
  void give_up(const Call& call, RequestOutcome outcome);
  [[nodiscard]] bool is_run(TurbineId turbine) const {
    return std::ranges::binary_search(turbines_, turbine);
  }
  Latch latch_of(TurbineId turbine);

  Stage& stage_;
  std::deque<GatewayProcess>& gateways_;
  KeyLedger ledger_;
  Shift shift_;
  std::vector<TurbineId> turbines_;
  std::map<RequestId, Call> calls_;
  std::map<RequestId, Unread> unread_;
  AutoRestart auto_restart_;
};

}  // namespace tidal::lab::sim
