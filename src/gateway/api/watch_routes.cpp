#include "gateway/api/watch_routes.hpp"

#include "gateway/watch/frame.hpp"
#include "schedule/config/describe.hpp"

namespace tidal::gateway {
namespace {

constexpr Duration survey_period = 100ms;

}  // namespace

WatchRoutes::WatchRoutes(Router& router, Gateway& gateway, Loop& loop, Ledger& ledger,
                         const Place& place)
    : array_(gateway.view()),
      loop_(loop),
      ledger_(ledger),
      index_(place.index),
      schedule_(place.schedule),
      cluster_(schedule_),
      alarms_(ledger, schedule_.config),
      lookout_(schedule_, alarms_.book()),
      historian_(loop, place.folder),
      alarm_routes_(router, loop, array_, alarms_),
      history_routes_(router, loop, array_, historian_) {
  gateway.set_listener(std::bind_front(&WatchRoutes::hear, this));
  router.add({"GET", "/api/v1/stream", Right::view,
              [this](const Call& call) { call.respond(stream_response(stream_)); }});
  router.add("GET", "/api/v1/cluster", Right::view, &WatchRoutes::get_cluster, this);
  router.add_fixed("/api/v1/schedule", Right::view, json_response(describe_in_json(schedule_)));
}

void WatchRoutes::advance() {
  const LocalTime now = loop_.now();
  if (now < survey_due_) return;
  survey_due_ = now + survey_period - now.time_since_epoch() % survey_period;

  const Survey seen = survey();
  Chapter chapter = chronicle_.take(seen);
  alarms_.refresh();
  for (const auto& [turbine, latch] : chapter.stops) lookout_.hear_of_stop(turbine, latch);
  alarms_.write(lookout_.review(seen, gateway_states(), historian_.is_failing()));
  historian_.record(std::move(chapter));
  if (stream_.readers() == 0) return;
  const std::string counts = alarms_.counts(seen.calendar).dump();
  stream_.publish(event_frame("frame", frame_json(seen, counts)));
}

void WatchRoutes::hear(NodeId replica, const Report& report, ArrayTime sent, LocalTime arrived) {
  if (report.sure) cluster_.hear_time(replica, sent, arrived);
  chronicle_.hear(replica.unit, report);
}

void WatchRoutes::get_cluster(const Call& call) const {
  call.respond(json_response(cluster_.json(survey(), gateway_states())));
}

Survey WatchRoutes::survey() const {
  return survey_of(array_, schedule_, loop_.now(), loop_.utc());
}

GatewayStates WatchRoutes::gateway_states() const {
  GatewayStates gateways{index_};
  for (std::size_t index = 0; index < schedule_.gateways.size(); ++index) {
    gateways.is_up.push_back(ledger_.is_in_touch(static_cast<std::uint16_t>(index)));
  }
  return gateways;
}

}  // namespace tidal::gateway
