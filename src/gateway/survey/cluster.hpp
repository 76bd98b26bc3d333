// The machines behind the turbines: which hosts serve, how much redundancy is left, and how far
// apart the clocks are.
#pragma once

#include <string>
#include <vector>

#include "gateway/survey/survey.hpp"

namespace tidal::gateway {

// The gateways, as one of them sees them.
struct GatewayStates {
  std::uint16_t self = 0;
  std::vector<bool> is_up;
};

class Cluster {
 public:
  explicit Cluster(const Schedule& schedule);

  // From a replica that is sure of its clock. Compared with the gateway's own, which is right for
  // none of them but the same for all, the stamps show the skew without a datagram of their own.
  void hear_time(NodeId replica, ArrayTime sent, LocalTime arrived);

  [[nodiscard]] std::string json(const Survey& survey, const GatewayStates& gateways) const;

 private:
  struct ClockReading {
    Duration offset{};
    LocalTime arrived = LocalTime::min();
  };

  const Schedule& schedule_;
  std::vector<std::array<ClockReading, replicas_per_unit>> readings_;  // by turbine
};

}  // namespace tidal::gateway
