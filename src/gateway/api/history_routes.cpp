#include "gateway/api/history_routes.hpp"

#include <fmt/format.h>

#include <charconv>

#include "gateway/history/recordings.hpp"

namespace tidal::gateway {
namespace {

constexpr std::int64_t longest_span_s = 10LL * 366 * 86'400;
constexpr std::int64_t latest_utc_ms = 10'000'000'000'000;

// An id like 7-51234 is a turbine, and the cycle in which it stopped.
std::optional<std::pair<TurbineId, Cycle>> parse_stop(std::string_view id) {
  const char* end = id.data() + id.size();
  std::pair<TurbineId, Cycle> stop;
  const auto first = std::from_chars(id.data(), end, stop.first);
  if (first.ec != std::errc{} || first.ptr == end || *first.ptr != '-') return std::nullopt;
  const auto second = std::from_chars(first.ptr + 1, end, stop.second.value);
  return second.ec == std::errc{} && second.ptr == end ? std::optional{stop} : std::nullopt;
}

HttpResponse no_such_stop() {
  return problem_response(HttpStatus::not_found,
                          "this gateway has recorded no such stop; /api/v1/stops lists those that "
                          "it has, and another gateway may have more");
}

}  // namespace

HistoryRoutes::HistoryRoutes(Router& router, Watch& watch)
    : watch_(watch), historian_(watch.historian()) {
  router.add("GET", "/api/v1/history", Right::view, &HistoryRoutes::get_history, this);
  router.add("GET", "/api/v1/turbines/{turbine}/history", Right::view, &HistoryRoutes::get_history,
             this);
  router.add("GET", "/api/v1/stops", Right::view, &HistoryRoutes::get_stops, this);
  router.add("GET", "/api/v1/stops/{stop}", Right::view, &HistoryRoutes::get_stop, this);
  router.add("GET", "/api/v1/time", Right::view, &HistoryRoutes::get_time, this);
}

void HistoryRoutes::get_history(const Call& call) {
  const Calendar now = watch_.calendar();
  const auto instant = [&](std::string_view name, UtcTime otherwise) {
    return UtcTime{1ms * call.number(name, 0, latest_utc_ms).value_or(milliseconds_of(otherwise))};
  };
  HistoryQuery query{.to = instant("to_utc_ms", now.utc),
                     .most_points = call.number("points", 1, 5'000).value_or(600)};
  query.from = instant("from_utc_ms",
                       query.to - 1s * call.number("last_s", 1, longest_span_s).value_or(600));
  if (query.from >= query.to) throw InputError("from_utc_ms must be before to_utc_ms");
  if (call.path.contains("turbine")) {
    query.turbine = static_cast<TurbineId>(call.index("turbine", turbines()));
  }
  answer(call, [query, now](History& history) {
    return json_response(history.history(query, now).dump());
  });
}

void HistoryRoutes::get_stops(const Call& call) {
  const std::optional<TurbineId> turbine{call.number("turbine", 0, turbines() - 1)};
  answer(call, [turbine, now = watch_.calendar()](History& history) {
    return json_response(history.stops(turbine, now).dump());
  });
}

void HistoryRoutes::get_stop(const Call& call) {
  const std::string format = call.text("format").value_or("json");
  if (format != "json" && format != "csv") throw InputError("format must be json or csv");
  const auto id = parse_stop(call.path.at("stop"));
  if (!id) return call.respond(no_such_stop());
  answer(call, [id = *id, format, now = watch_.calendar()](History& history) {
    const History::Json stop = history.stop(id.first, id.second, now);
    if (stop.is_null()) return no_such_stop();
    if (format == "json") return json_response(stop.dump());
    return text_response("text/csv", recording_csv(stop["cycles"]));
  });
}

void HistoryRoutes::get_time(const Call& call) {
  const Calendar now = watch_.calendar();
  if (now.cycle == Cycle{}) {
    throw HttpError(HttpStatus::service_unavailable, "this gateway has not heard the array yet");
  }
  const std::int64_t present = now.cycle - Cycle{};
  const Cycle cycle =
      Cycle{} + call.number("cycle", 0, max_duration / now.cycle_length).value_or(present);
  answer(call, [cycle, now](History& history) {
    return json_response(history.time_of(cycle, now).dump());
  });
}

void HistoryRoutes::answer(const Call& call, std::function<HttpResponse(History&)> read) {
  if (!historian_.has_room_to_read()) {
    throw HttpError(HttpStatus::service_unavailable, "history is busy; try another gateway");
  }
  historian_.read(std::move(read), call.respond, [respond = call.respond](const std::string& why) {
    respond(problem_response(HttpStatus::service_unavailable,
                             fmt::format("cannot read history ({}); try another gateway", why)));
  });
}

}  // namespace tidal::gateway
