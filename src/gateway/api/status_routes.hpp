// The routes that show the array as it is now. They send nothing to any controller.
#pragma once

#include "gateway/core/array_view.hpp"
#include "gateway/http/router.hpp"
#include "gateway/watch/watch.hpp"

namespace tidal::gateway {

class StatusRoutes {
 public:
  StatusRoutes(Router& router, const ArrayView& array, Watch& watch);

  // Call this when the watch's schedule has changed.
  void describe_schedule();

 private:
  void get_cycles(const Call& call) const;
  void get_summary(const Call& call) const;
  void get_status(const Call& call);
  void get_turbine(const Call& call) const;
  void get_cluster(const Call& call) const;
  void get_stream(const Call& call);

  const ArrayView& array_;
  Watch& watch_;

  HttpResponse schedule_;

  // The last answer to /status, which all readers share until it is old or a setpoint changes.
  HttpResponse status_;
  LocalTime status_written_;
  std::uint64_t status_editions_ = 0;  // ArrayView::editions_heard at that time
};

}  // namespace tidal::gateway
