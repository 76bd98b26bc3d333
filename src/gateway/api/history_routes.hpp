// The routes that look back: at trends and events, at safe stops, and at when a cycle was.
#pragma once

#include "gateway/http/router.hpp"
#include "gateway/watch/watch.hpp"

namespace tidal::gateway {

class HistoryRoutes {
 public:
  HistoryRoutes(Router& router, Watch& watch);

 private:
  void get_history(const Call& call);
  void get_stops(const Call& call);
  void get_stop(const Call& call);
  void get_time(const Call& call);

  void answer(const Call& call, std::function<HttpResponse(History&)> read);
  [[nodiscard]] TurbineId turbines() const { return watch_.schedule().config.turbines; }

  const Watch& watch_;
  Historian& historian_;
};

}  // namespace tidal::gateway
