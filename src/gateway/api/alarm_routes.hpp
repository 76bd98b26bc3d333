// The routes by which operators list alarms, acknowledge them and shelve them.
#pragma once

#include "gateway/alarms/shared_alarms.hpp"
#include "gateway/http/router.hpp"

namespace tidal::gateway {

class AlarmRoutes {
 public:
  AlarmRoutes(Router& router, Loop& loop, const ArrayView& array, SharedAlarms& alarms);

 private:
  void get_alarms(const Call& call);
  void post_acknowledge(const Call& call);
  void post_shelve(const Call& call);

  [[nodiscard]] Calendar calendar() const { return array_.calendar(loop_.now(), loop_.utc()); }
  void refresh_or_refuse();
  Alarm alarm_named_in(const Call& call);
  void perform(const Call& call, const Alarm& alarm, Deed deed, std::vector<Mark> marks);

  Loop& loop_;
  const ArrayView& array_;
  SharedAlarms& alarms_;
};

}  // namespace tidal::gateway
