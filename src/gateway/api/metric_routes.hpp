// /metrics: what the core knows, and the hosts, alarms, ledgers and calls around it.
// deploy/prometheus has the alerts that rest on these names.
#pragma once

#include "gateway/api/watch_routes.hpp"
#include "gateway/metrics/call_counts.hpp"
#include "gateway/metrics/exposition.hpp"
#include "gateway/metrics/metrics.hpp"
#include "gateway/metrics/survey_metrics.hpp"

namespace tidal::gateway {

class MetricRoutes {
 public:
  struct Sources {
    const Gateway& gateway;
    const Timing& timing;
    const OutcomeCounts& outcomes;
    WatchRoutes& watch;
    std::map<std::string_view, Ledger*> ledgers;
  };

  MetricRoutes(Router& router, const Loop& loop, Sources sources);

  Respond counting(const HttpRequest& request, Respond respond) {
    return calls_.counting(request, std::move(respond));
  }

 private:
  void get_metrics(const Call& call) const;
  void add_ledgers(Exposition& out) const;

  Sources sources_;
  CallCounts calls_;
};

}  // namespace tidal::gateway
