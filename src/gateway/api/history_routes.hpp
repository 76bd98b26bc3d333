// The routes that look back: at trends and events, at safe stops, and at when a cycle was.
#pragma once

#include "gateway/history/historian.hpp"
#include "gateway/http/router.hpp"

namespace tidal::gateway {

class HistoryRoutes {
 public:
  HistoryRoutes(Router& router, Loop& loop, const ArrayView& array, Historian& historian);

 private:
  void get_history(const Call& call);
  void get_stops(const Call& call);
  void get_stop(const Call& call);
  void get_time(const Call& call);

  [[nodiscard]] Calendar calendar() const { return array_.calendar(loop_.now(), loop_.utc()); }
  void answer(const Call& call, std::function<HttpResponse(History&)> read);

  Loop& loop_;
  const ArrayView& array_;
  Historian& historian_;
};

}  // namespace tidal::gateway
