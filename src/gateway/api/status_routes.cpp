#include "gateway/api/status_routes.hpp"

#include "config/describe.hpp"
#include "gateway/core/submission.hpp"
#include "gateway/json/status.hpp"

namespace tidal::gateway {
namespace {

constexpr Duration status_lifetime = 50ms;  // half a report period

}  // namespace

StatusRoutes::StatusRoutes(Router& router, const ArrayView& array, Watch& watch)
    : array_(array), watch_(watch) {
  router.add("GET", "/api/v1/cycles", Right::view, &StatusRoutes::get_cycles, this);
  router.add("GET", "/api/v1/summary", Right::view, &StatusRoutes::get_summary, this);
  router.add("GET", "/api/v1/status", Right::view, &StatusRoutes::get_status, this);
  router.add("GET", "/api/v1/turbines/{turbine}", Right::view, &StatusRoutes::get_turbine, this);
  router.add("GET", "/api/v1/cluster", Right::view, &StatusRoutes::get_cluster, this);
  router.add("GET", "/api/v1/stream", Right::view, &StatusRoutes::get_stream, this);
  router.add({"GET", "/api/v1/schedule", Right::view,
              [this](const Call& call) { call.respond(schedule_); }});
  describe_schedule();
}

void StatusRoutes::describe_schedule() {
  schedule_ = json_response(describe_in_json(watch_.schedule()));
}

void StatusRoutes::get_cycles(const Call& call) const {
  const Cycles cycles{array_.cycle_length(), array_.cycles(call.now),
                      array_.known_stops(every_turbine(array_.turbines()), call.now)};
  call.respond(json_response(to_json(cycles)));
}

void StatusRoutes::get_summary(const Call& call) const {
  call.respond(json_response(to_json(array_.summary(call.now))));
}

void StatusRoutes::get_status(const Call& call) {
  const std::uint64_t editions = array_.editions_heard();
  if (!status_.body || call.now - status_written_ >= status_lifetime ||
      editions != status_editions_) {
    status_editions_ = editions;
    status_ = json_response(array_json(array_, call.now));
    status_written_ = call.now;
  }
  call.respond(status_);
}

void StatusRoutes::get_turbine(const Call& call) const {
  const auto turbine = static_cast<TurbineId>(call.index("turbine", array_.turbines()));
  call.respond(json_response(turbine_json(array_, turbine, watch_.schedule(), call.now)));
}

void StatusRoutes::get_cluster(const Call& call) const {
  call.respond(json_response(watch_.cluster_json()));
}

void StatusRoutes::get_stream(const Call& call) { call.respond(stream_response(watch_.stream())); }

}  // namespace tidal::gateway
