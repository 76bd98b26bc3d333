#include "gateway/metrics/metrics.hpp"

#include <algorithm>

#include "gateway/json/names.hpp"
#include "gateway/metrics/exposition.hpp"

namespace tidal::gateway {
namespace {

// What is not current is left out, so a graph has a gap and not a flat line.
void add_turbines(Exposition& out, std::span<const TurbineView> turbines) {
  const auto each = [&](std::string_view name, std::string_view help, auto figure) {
    out.metric(name, help);
    for (std::size_t id = 0; id < turbines.size(); ++id) {
      if (turbines[id].is_measured()) out.value("turbine", id, figure(turbines[id].sample));
    }
  };
  each("turbine_missed_cycles_total", "Cycles with no command, as the actuator counts them.",
       [](const Sample& it) { return it.echo.missed_cycles; });
  each("turbine_safe_stop", "Whether a safe stop is latched.",
       [](const Sample& it) { return it.echo.latch.is_set(); });
  each("turbine_power_watts", "Electrical power.",
       [](const Sample& it) { return it.sensors.power_w; });

  out.metric("turbines", "Turbines in each condition.");
  for (int number = 0; number <= static_cast<int>(Condition::last); ++number) {
    const auto condition = static_cast<Condition>(number);
    out.value("condition", name_of(condition),
              std::ranges::count(turbines, condition, &TurbineView::condition));
  }
  out.metric("units", "Turbines that are heard of, by how many whole replicas they have.");
  for (int whole = 0; whole <= replicas_per_unit; ++whole) {
    out.value("whole_replicas", whole, std::ranges::count_if(turbines, [&](const TurbineView& it) {
                return it.condition != Condition::stale && it.whole_replicas == whole;
              }));
  }
  out.metric("turbines_losing_records", "Turbines whose log of commands has a recent hole.")
      .value(std::ranges::count_if(turbines, [](const TurbineView& it) {
        return it.is_measured() && it.sample.echo.losing_records;
      }));
}

void add_traffic(Exposition& out, const Traffic& traffic) {
  out.metric("gateway_sent_datagrams_total", "Datagrams sent to replicas.").value(traffic.sent);
  out.metric("gateway_received_datagrams_total", "Datagrams read, by what became of them.");
  out.value("verdict", "delivered", traffic.delivered);
  out.value("verdict", "malformed", traffic.malformed);
  out.value("verdict", "forged", traffic.forged);
  out.value("verdict", "other_schedule", traffic.other_schedule);
  out.value("verdict", "stale", traffic.stale);
}

}  // namespace

std::string metrics_text(const Gateway& gateway, const OutcomeCounts& outcomes, LocalTime now) {
  const ArrayView& array = gateway.view();
  const Summary summary = array.summary(now);
  std::vector<TurbineView> turbines(array.turbines());
  for (TurbineId id = 0; id < array.turbines(); ++id) turbines[id] = array.turbine(id, now);

  Exposition out;
  add_turbines(out, turbines);
  out.metric("cycle_seconds", "The length of a cycle.").value(in_s(summary.cycle_length));
  out.metric("whole_replicas", "Replicas that are full members of a deciding unit.")
      .value(summary.whole_replicas);
  out.metric("power_watts", "Power of the turbines with current measurements.")
      .value(summary.power_w);
  out.metric("gateway_requests_total", "Requests answered, once for each turbine named.");
  for (std::size_t outcome = 0; outcome < outcomes.size(); ++outcome) {
    out.value("outcome", name_of(static_cast<RequestOutcome>(outcome)), outcomes.at(outcome));
  }
  add_traffic(out, gateway.traffic());
  return std::move(out).text();
}

}  // namespace tidal::gateway
