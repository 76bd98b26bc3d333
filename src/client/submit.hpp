// Sends one change of setpoints through as many gateways as it takes, and applies it at most once.
//
// Before the first attempt, the change gets a label: a random id, and for each turbine the cycle in
// which it expires. A unit remembers an id until that expiry, and so recognizes a retry. To choose
// the expiries, the client must know roughly which cycle each turbine is in.
#pragma once

#include "client/gateway_pool.hpp"
#include "gateway/monitoring/status.hpp"

namespace tidal::gateway {

// Asks a gateway for the turbines' cycles now and then, and counts on by the local clock between.
class CycleEstimate {
 public:
  explicit CycleEstimate(GatewayPool& gateways) : gateways_(gateways) {}

  // Lists no turbines if no gateway answers. It waits for a gateway only if the estimate is stale,
  // if it lacks `highest_turbine`, which the array may have gained since, or if told to ask anew.
  boost::asio::awaitable<Cycles> current(TurbineId highest_turbine = 0, bool asks_anew = false);

  // The default length, until a gateway has reported another.
  [[nodiscard]] Duration cycle_length() const { return reported_.length; }

 private:
  boost::asio::awaitable<void> refresh();
  boost::asio::awaitable<void> ask_until_known();
  boost::asio::awaitable<std::optional<Cycles>> ask_best_informed();
  [[nodiscard]] bool is_fresh() const;

  GatewayPool& gateways_;
  int refreshes_ = 0;  // under way
  Cycles reported_{.length = Timing{}.cycle};
  std::chrono::steady_clock::time_point reported_at_;
  std::chrono::steady_clock::time_point asked_at_;
};

// The result has an entry for each turbine, whatever happens. It is what all the gateways' answers
// prove together. A stop that expires is issued again, under a new id.
boost::asio::awaitable<Result> submit_through(GatewayPool& gateways, CycleEstimate& cycles,
                                              Submission submission);

}  // namespace tidal::gateway
