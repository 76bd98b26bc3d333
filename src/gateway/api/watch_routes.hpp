// Keeps watch: ten times a second it surveys the array, and hands that one survey to the alarms,
// the history and the live stream. All of it comes from reports that replicas send anyway.
#pragma once

#include "gateway/alarms/lookout.hpp"
#include "gateway/api/alarm_routes.hpp"
#include "gateway/api/history_routes.hpp"
#include "gateway/core/gateway.hpp"

namespace tidal::gateway {

class WatchRoutes {
 public:
  struct Place {
    std::uint16_t index = 0;
    const Schedule& schedule;
    const std::filesystem::path& folder;
  };

  WatchRoutes(Router& router, Gateway& gateway, Loop& loop, Ledger& ledger, const Place& place);

  // Does nothing until a survey is due.
  void advance();

  [[nodiscard]] Survey survey() const;
  [[nodiscard]] GatewayStates gateway_states() const;
  [[nodiscard]] SharedAlarms& alarms() { return alarms_; }

 private:
  void hear(NodeId replica, const Report& report, ArrayTime sent, LocalTime arrived);
  void get_cluster(const Call& call) const;

  const ArrayView& array_;
  Loop& loop_;
  const Ledger& ledger_;
  std::uint16_t index_;
  const Schedule& schedule_;
  LocalTime survey_due_;
  Broadcast stream_;
  Cluster cluster_;
  SharedAlarms alarms_;
  Lookout lookout_;
  Chronicle chronicle_;
  Historian historian_;

  AlarmRoutes alarm_routes_;
  HistoryRoutes history_routes_;
};

}  // namespace tidal::gateway
