// Whether a thing is wrong right now, as one gateway sees it.
//
// A rule may answer that it cannot tell, which neither raises nor clears. That is how one cause
// stays one alarm: the replicas of a lost host, the hosts of a lost zone, the turbines of a lost
// plant, and everything behind a gateway that is cut off, are unknown. So is a drained host
// that is down: that was planned. Frequent stops are one alarm for the whole array, since the same
// stalls bring each turbine to the threshold at another time. A host that a spare has replaced
// stays lost until it is heard again, and replaced until its places are handed back.
#pragma once

#include <string>
#include <vector>

#include "gateway/alarms/mark.hpp"
#include "gateway/survey/cluster.hpp"

namespace tidal::gateway {

enum class Opinion : std::uint8_t { unknown, normal, abnormal };

struct Zone {
  std::string name;
  std::vector<HostId> hosts;
};

// An alarm about a zone has its place in this list as the subject.
std::vector<Zone> zones_of(const ArrayConfig& config);

class AlarmRules {
 public:
  AlarmRules(const Schedule& schedule, const Survey& survey, const GatewayStates& gateways,
             bool is_history_failing);

  [[nodiscard]] std::size_t count(Subject subject) const;

  // On any point but a safe stop, which is a fact and no opinion.
  [[nodiscard]] Opinion opinion_on(const AlarmPoint& point) const;

 private:
  [[nodiscard]] Opinion on_turbine(AlarmKind kind, TurbineId id) const;
  [[nodiscard]] Opinion on_replicas_of(TurbineId id) const;
  [[nodiscard]] Opinion on_host(AlarmKind kind, HostId id) const;
  [[nodiscard]] Opinion on_zone(const Zone& zone) const;
  [[nodiscard]] Opinion on_gateway(AlarmKind kind, std::uint16_t index) const;

  const Schedule& schedule_;
  const Survey& survey_;
  const GatewayStates& gateways_;
  bool is_history_failing_;
  bool is_cut_off_ = true;
  std::vector<Zone> zones_;
  std::vector<Opinion> silent_plants_;
  std::vector<Opinion> plant_records_;
};

}  // namespace tidal::gateway
