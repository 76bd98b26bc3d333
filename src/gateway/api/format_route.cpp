#include "gateway/api/format_route.hpp"

#include <fmt/format.h>

#include "gateway/core/format_raise.hpp"
#include "gateway/json/fields.hpp"

namespace tidal::gateway {
namespace {

std::optional<std::string> objection_to(Format format, const Gateway& gateway,
                                        const Schedule& schedule, LocalTime now) {
  const Format own = gateway.formats().newest;
  if (format < own) return fmt::format("this gateway raises units only to its own format, {}", own);
  if (format > own) {
    return fmt::format("this gateway does not speak format {}; finish the upgrade first", format);
  }
  for (const Location& spare : schedule.spares) {
    const Instance monitor = schedule.planned(NodeId::monitor(spare.host));
    if (gateway.hears(monitor, now) && !gateway.speaks(monitor, format)) {
      return fmt::format("host {}, a spare, does not speak format {}; upgrade it first", spare.host,
                         format);
    }
  }
  const ArrayView& array = gateway.view();
  const std::optional<NodeId> replica = obstacle_to(format, array, now);
  if (!replica) return std::nullopt;
  const bool is_heard = array.is_fresh(array.replica(replica->unit, replica->index), now);
  return fmt::format("replica {} of turbine {} {}; see `tidal hosts`", replica->index,
                     replica->unit,
                     is_heard ? fmt::format("does not speak format {}", format) : "is not heard");
}

Format lowest_format(const ArrayView& array, LocalTime now) {
  Format lowest = newest_format;
  for (const TurbineId turbine : array.numbers().in_service()) {
    lowest = std::min(lowest, array.turbine(turbine, now).configuration.format);
  }
  return lowest;
}

ReconfigurationCalls::Order read_order(const Call& call, const Gateway& gateway,
                                       const Schedule& schedule, LocalTime now) {
  Fields fields{call.request.body};
  const auto format = fields.integer<Format>("format", first_format, UINT8_MAX);
  fields.expect_no_more();
  if (!format) reject("format", "is missing; give that of the new build");
  if (const auto objection = objection_to(*format, gateway, schedule, now)) {
    throw HttpError(HttpStatus::conflict, "nothing was changed, as " + *objection);
  }
  return {.goals = goals_for(*format, gateway.view()),
          .deed = {.action = "format.raise",
                   .subject = "array",
                   .before = {{"format", lowest_format(gateway.view(), now)}},
                   .after = {{"format", *format}}},
          .words = {fmt::format("are in format {}", *format)}};
}

}  // namespace

void add_format_route(ReconfigurationCalls& calls, const Gateway& gateway, const Loop& loop,
                      const Watch& watch) {
  calls.add_route("/api/v1/format", [&gateway, &loop, &watch](const Call& call) {
    return read_order(call, gateway, watch.schedule(), loop.now());
  });
}

}  // namespace tidal::gateway
