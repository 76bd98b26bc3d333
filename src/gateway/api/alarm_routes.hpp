// The routes by which operators list alarms, acknowledge them and shelve them.
#pragma once

#include "gateway/http/router.hpp"
#include "gateway/watch/watch.hpp"

namespace tidal::gateway {

class AlarmRoutes {
 public:
  AlarmRoutes(Router& router, Watch& watch);

 private:
  void get_alarms(const Call& call);
  void post_acknowledge(const Call& call);
  void post_shelve(const Call& call);

  void refresh_or_refuse();
  Alarm alarm_named_in(const Call& call);
  void perform(const Call& call, const Alarm& alarm, Deed deed, std::vector<Mark> marks);

  const Watch& watch_;
  SharedAlarms& alarms_;
};

}  // namespace tidal::gateway
