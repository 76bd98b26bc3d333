// The routes that show the array: as it is now, its alarms, and its history. None of them sends
// anything to a controller.
#pragma once

#include "gateway/http/router.hpp"
#include "gateway/link/array_view.hpp"
#include "gateway/locks/lock_table.hpp"
#include "gateway/monitoring/monitoring.hpp"
#include "gateway/monitoring/status.hpp"

namespace tidal::gateway {

class MonitoringRoutes {
 public:
  MonitoringRoutes(Router& router, const ArrayView& array, Monitoring& monitoring,
                   const LockTable& locks);

  // Call this when the schedule has changed.
  void describe_schedule();

 private:
  void get_cycles(const Call& call) const;
  [[nodiscard]] Cycles cycles_at(LocalTime now) const;
  void get_summary(const Call& call) const;
  void get_status(const Call& call);
  void get_turbine(const Call& call) const;
  void get_cluster(const Call& call) const;
  void get_names(const Call& call) const;
  void get_signals(const Call& call);
  void get_stream(const Call& call);

  void get_alarms(const Call& call);
  void post_acknowledge(const Call& call);
  void post_shelve(const Call& call);
  void refresh_alarms_or_refuse();
  Alarm alarm_named_in(const Call& call);
  void change_alarm(const Call& call, const Alarm& alarm, AuditEvent event,
                    std::vector<AlarmEvent> events);

  [[nodiscard]] HistoryQuery history_query_of(const Call& call) const;
  void get_history(const Call& call);
  void get_signal_history(const Call& call);
  void get_stops(const Call& call);
  void get_stop(const Call& call);
  void get_time(const Call& call);
  void answer_from_history(const Call& call, std::function<HttpResponse(History&)> read);
  [[nodiscard]] TurbineId turbines() const { return monitoring_.schedule().config.turbines; }

  const ArrayView& array_;
  Monitoring& monitoring_;
  const LockTable& locks_;
  SharedAlarms& alarms_ = monitoring_.alarms();
  Historian& historian_ = monitoring_.historian();

  HttpResponse schedule_;
  ArrayStatus status_{array_, &locks_};
};

}  // namespace tidal::gateway
