// Keeps watch: ten times a second it surveys the array, and hands that one survey to the alarms,
// the history and the live stream. All of it comes from reports that replicas send anyway.
#pragma once

#include "gateway/alarms/lookout.hpp"
#include "gateway/alarms/shared_alarms.hpp"
#include "gateway/core/gateway.hpp"
#include "gateway/history/historian.hpp"
#include "gateway/http/broadcast.hpp"

namespace tidal::gateway {

class Watch {
 public:
  struct Place {
    std::uint16_t index = 0;  // of this gateway
    const Schedule& schedule;
    const std::filesystem::path& folder;  // for history; if empty, that is kept in memory
  };

  // The ledger is for the alarms, and tells which gateways are in touch.
  Watch(Gateway& gateway, Loop& loop, Ledger& ledger, const Place& place);

  // Does nothing until a survey is due.
  void advance();

  // Each of these is worked out anew.
  [[nodiscard]] Calendar calendar() const {
    return gateway_.view().calendar(loop_.now(), loop_.utc());
  }
  [[nodiscard]] Survey survey() const;
  [[nodiscard]] std::string cluster_json() const;

  [[nodiscard]] const Schedule& schedule() const { return schedule_; }
  [[nodiscard]] SharedAlarms& alarms() { return alarms_; }
  [[nodiscard]] Historian& historian() { return historian_; }
  [[nodiscard]] Broadcast& stream() { return stream_; }

 private:
  void hear(NodeId replica, const Report& report, ArrayTime sent, LocalTime arrived);
  [[nodiscard]] GatewayStates gateway_states() const;

  const Gateway& gateway_;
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
};

}  // namespace tidal::gateway
