#include "gateway/watch/watch.hpp"

#include "gateway/survey/frame.hpp"

namespace tidal::gateway {
namespace {

constexpr Duration survey_period = 100ms;

}  // namespace

Watch::Watch(Gateway& gateway, Loop& loop, Ledger& ledger, const Place& place)
    : gateway_(gateway),
      loop_(loop),
      ledger_(ledger),
      index_(place.index),
      schedule_(place.schedule),
      cluster_(schedule_),
      alarms_(ledger, schedule_.config),
      lookout_(schedule_, alarms_.book()),
      historian_(loop, place.folder) {
  gateway.set_listener(std::bind_front(&Watch::hear, this));
}

void Watch::advance() {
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

void Watch::hear(NodeId replica, const Report& report, ArrayTime sent, LocalTime arrived) {
  if (report.synchronized) cluster_.hear_time(replica, sent, arrived);
  chronicle_.hear(replica.unit, report);
}

std::string Watch::cluster_json() const { return cluster_.json(survey(), gateway_states()); }

Survey Watch::survey() const {
  const LocalTime now = loop_.now();
  return survey_of(gateway_.view(), schedule_, now, loop_.utc(),
                   [&](Instance instance) { return gateway_.hears(instance, now); });
}

GatewayStates Watch::gateway_states() const {
  GatewayStates gateways{index_};
  for (std::size_t index = 0; index < schedule_.gateways.size(); ++index) {
    gateways.is_up.push_back(ledger_.is_in_touch(static_cast<std::uint16_t>(index)));
  }
  return gateways;
}

}  // namespace tidal::gateway
