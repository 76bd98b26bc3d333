#include "gateway/monitoring/routes.hpp"

#include <fmt/format.h>

#include "config/describe.hpp"
#include "gateway/http/fields.hpp"
#include "gateway/http/known_parameters.hpp"
#include "gateway/link/submission.hpp"
#include "gateway/monitoring/events.hpp"
#include "gateway/monitoring/status.hpp"

namespace tidal::gateway {
namespace {

using Json = nlohmann::json;

constexpr std::size_t longest_text = 200;
constexpr std::int64_t longest_span_s = 10LL * 366 * 86'400;
constexpr std::int64_t latest_utc_ms = 10'000'000'000'000;

AlarmQuery::Show parse_show(const std::string& word) {
  if (word == "current") return AlarmQuery::Show::current;
  if (word == "shelved") return AlarmQuery::Show::shelved;
  if (word == "all") return AlarmQuery::Show::all;
  throw InputError("show must be current, shelved or all");
}

HttpResponse no_such_stop() {
  return problem_response(HttpStatus::not_found,
                          "this gateway has recorded no such stop; /api/v1/stops lists those that "
                          "it has, and another gateway may have more");
}

}  // namespace

MonitoringRoutes::MonitoringRoutes(Router& router, const ArrayView& array, Monitoring& monitoring,
                                   const LockTable& locks)
    : array_(array), monitoring_(monitoring), locks_(locks) {
  router.add("GET", "/api/v1/cycles", AccessRole::view, &MonitoringRoutes::get_cycles, this);
  router.add("GET", "/api/v1/summary", AccessRole::view, &MonitoringRoutes::get_summary, this);
  router.add("GET", "/api/v1/status", AccessRole::view, &MonitoringRoutes::get_status, this);
  router.add("GET", "/api/v1/turbines/{turbine}", AccessRole::view, &MonitoringRoutes::get_turbine,
             this);
  router.add("GET", "/api/v1/cluster", AccessRole::view, &MonitoringRoutes::get_cluster, this);
  router.add("GET", "/api/v1/names", AccessRole::view, &MonitoringRoutes::get_names, this);
  router.add("GET", "/api/v1/signals", AccessRole::view, &MonitoringRoutes::get_signals, this);
  router.add("GET", "/api/v1/stream", AccessRole::view, &MonitoringRoutes::get_stream, this);
  router.add({"GET", "/api/v1/schedule", AccessRole::view,
              [this](const Call& call) { call.respond(schedule_); }});
  describe_schedule();

  router.add("GET", "/api/v1/alarms", AccessRole::view, &MonitoringRoutes::get_alarms, this);
  router
      .add("POST", "/api/v1/alarms/{alarm}/acknowledge", AccessRole::operate,
           &MonitoringRoutes::post_acknowledge, this)
      .takes_repeats = true;
  router.add("POST", "/api/v1/alarms/{alarm}/shelve", AccessRole::operate,
             &MonitoringRoutes::post_shelve, this);

  router.add("GET", "/api/v1/history", AccessRole::view, &MonitoringRoutes::get_history, this);
  router.add("GET", "/api/v1/turbines/{turbine}/history", AccessRole::view,
             &MonitoringRoutes::get_history, this);
  router.add("GET", "/api/v1/turbines/{turbine}/signals/history", AccessRole::view,
             &MonitoringRoutes::get_signal_history, this);
  router.add("GET", "/api/v1/stops", AccessRole::view, &MonitoringRoutes::get_stops, this);
  router.add("GET", "/api/v1/stops/{stop}", AccessRole::view, &MonitoringRoutes::get_stop, this);
  router.add("GET", "/api/v1/time", AccessRole::view, &MonitoringRoutes::get_time, this);
}

void MonitoringRoutes::describe_schedule() {
  schedule_ = json_response(describe_in_json(monitoring_.schedule()));
}

void MonitoringRoutes::get_cycles(const Call& call) const {
  monitoring_.cycle_reads().answer("cycles", call.respond, [this](LocalTime now) {
    return json_response(to_json(cycles_at(now)));
  });
}

Cycles MonitoringRoutes::cycles_at(LocalTime now) const {
  Cycles cycles{array_.cycle_length(), array_.cycles(now),
                array_.known_stops(every_turbine(array_.turbines()), now)};
  cycles.horizon_cycles = array_.horizon_cycles();
  for (const TurbineId turbine : array_.numbers().in_service()) {
    const auto is_heard = [&](ReplicaIndex index) {
      return array_.fresh_gist(turbine, index, now) != nullptr &&
             monitoring_.check_that_it_answers(NodeId::replica(turbine, index));
    };
    // It takes two replicas' answers to know that an order is saved.
    const std::array heard{is_heard(0), is_heard(1), is_heard(2)};
    if (std::ranges::count(heard, true) < 2) cycles.unheard.push_back(turbine);
  }
  return cycles;
}

void MonitoringRoutes::get_summary(const Call& call) const {
  monitoring_.reads().answer("summary", call.respond, [this](LocalTime now) {
    return json_response(to_json(array_.summary(now)));
  });
}

void MonitoringRoutes::get_status(const Call& call) {
  monitoring_.reads().answer("status", call.respond, [this](LocalTime now) {
    return json_response_of(status_.json(now, monitoring_.networks()));
  });
}

void MonitoringRoutes::get_turbine(const Call& call) const {
  const auto turbine = static_cast<TurbineId>(call.index("turbine", array_.turbines()));
  std::string json = turbine_json(array_, turbine, monitoring_.schedule(), call.now, &locks_);
  const auto more = monitoring_.signals().json(turbine, array_.turbine(turbine, call.now),
                                               array_.types().of(turbine).signals);
  if (!more.empty()) {
    auto whole = nlohmann::ordered_json::parse(json);
    whole.update(more, /*merge_objects=*/true);
    json = whole.dump();
  }
  call.respond(json_response(std::move(json)));
}

void MonitoringRoutes::get_cluster(const Call& call) const {
  monitoring_.reads().answer("cluster", call.respond, [this](LocalTime) {
    return json_response(monitoring_.cluster_json());
  });
}

void MonitoringRoutes::get_names(const Call& call) const {
  const auto list = [](std::vector<std::string> names, std::size_t count) {
    names.resize(count);
    Json json = Json::array();
    for (const std::string& name : names) json.push_back(name.empty() ? Json{} : Json(name));
    return json;
  };
  const SiteNames& names = monitoring_.names();
  const Json answer{{"turbines", list(names.turbines, turbines())},
                    {"hosts", list(names.hosts, monitoring_.schedule().config.hosts.size())}};
  call.respond(json_response(answer.dump()));
}

void MonitoringRoutes::get_signals(const Call& call) {
  monitoring_.reads().answer("signals", call.respond, [this](LocalTime now) {
    std::vector<TurbineView> views;
    const auto declares_any = [](const TurbineType& type) { return !type.signals.empty(); };
    const TurbineId count =
        std::ranges::any_of(array_.types().all, declares_any) ? array_.turbines() : 0;
    for (TurbineId id = 0; id < count; ++id) views.push_back(array_.turbine(id, now));
    const FarmSignals signals = monitoring_.signals().of_farm(views, array_.shared_types());
    return json_response(signals_json(signals, monitoring_.clocks().utc));
  });
}

void MonitoringRoutes::get_stream(const Call& call) {
  call.respond(stream_response(monitoring_.stream()));
}

void MonitoringRoutes::get_alarms(const Call& call) {
  expect_only(call, {"show", "search", "limit"});
  const AlarmQuery query{parse_show(call.text("show").value_or("current")),
                         call.text("search").value_or(""),
                         static_cast<std::size_t>(call.number("limit", 1, 1'000).value_or(200))};
  if (character_count(query.search) > longest_text)
    throw InputError("search for 200 characters at most");
  refresh_alarms_or_refuse();
  call.respond(json_response(alarms_.listed(query, monitoring_.clocks()).dump()));
}

void MonitoringRoutes::post_acknowledge(const Call& call) {
  if (!call.request.body.empty()) Fields{call.request.body}.expect_no_more();
  const Alarm alarm = alarm_named_in(call);
  const ClockReadings now = monitoring_.clocks();
  std::vector<AlarmEvent> events;
  for (const Occurrence& one : alarm.occurrences) {
    // A repeat is written too: the first may not have reached a second disk.
    AlarmEvent& event = events.emplace_back(one.answer(AlarmEvent::Action::acknowledge, 0, now));
    event.by = one.acknowledged ? one.acknowledged->by : call.caller.name;
    if (one.acknowledged) event.utc = one.acknowledged->utc;
  }
  change_alarm(call, alarm, {.action = "alarm.acknowledge", .after = {{"acknowledged", true}}},
               std::move(events));
}

void MonitoringRoutes::post_shelve(const Call& call) {
  Fields fields{call.request.body};
  const auto seconds = fields.integer<std::int64_t>("for_s", 0, longest_shelving / 1s);
  const Json reason = fields.take("reason").value_or("");
  fields.expect_no_more();
  if (!seconds) reject("for_s", "is needed; zero takes the alarm off the shelf");
  if (!reason.is_string() || character_count(reason.get<std::string>()) > longest_text) {
    reject("reason", "must be text of 200 characters at most");
  }
  const Alarm alarm = alarm_named_in(call);
  const ClockReadings now = monitoring_.clocks();
  if (now.cycle == Cycle{} || (*seconds > 0 && !monitoring_.snapshot().is_cycle_confirmed())) {
    throw HttpError(
        HttpStatus::service_unavailable,
        "this gateway does not hear the array, so it cannot time a shelving; try another");
  }
  std::vector<AlarmEvent> events;
  for (const Occurrence& one : alarm.occurrences) {
    if (one.cleared && alarm.is_active() && *seconds > 0) continue;  // it no longer stands there
    std::ranges::move(
        alarms_.table().shelves().shelve(one, 1s * *seconds, call.caller.name, reason, now),
        std::back_inserter(events));
  }
  change_alarm(call, alarm,
               {.action = "alarm.shelve", .after = {{"for_s", *seconds}, {"reason", reason}}},
               std::move(events));
}

// A gateway that has had no answer from the others does serve, as its own alarms are better than
// none.
void MonitoringRoutes::refresh_alarms_or_refuse() {
  if (alarms_.is_catching_up()) {
    throw HttpError(HttpStatus::service_unavailable,
                    "this gateway is catching up on the alarms; try another, or again shortly", 1s);
  }
  alarms_.refresh();
}

Alarm MonitoringRoutes::alarm_named_in(const Call& call) {
  refresh_alarms_or_refuse();
  if (auto alarm = alarms_.table().find(call.path.at("alarm"))) return std::move(*alarm);
  throw HttpError(HttpStatus::not_found,
                  "there is no such alarm, or more have joined it; list the alarms again");
}

void MonitoringRoutes::change_alarm(const Call& call, const Alarm& alarm, AuditEvent event,
                                    std::vector<AlarmEvent> events) {
  const Json before = alarms_.list().describe(alarm, monitoring_.clocks());
  event.subject = "alarm " + alarm.id;
  event.turbines = before["turbines"].get<std::vector<TurbineId>>();
  event.before = {{"state", before["state"]}, {"shelved", before.contains("shelved")}};
  event.needs_no_disk = true;
  call.audit_unless_overdue(
      std::move(event),
      [this, alarm, events = std::move(events),
       respond = call.respond](const AuditLog::Conclude& conclude) {
        alarms_.write(events, [this, alarm, respond, conclude](LedgerReceipt receipt) {
          conclude({receipt.saved ? AuditOutcome::saved : AuditOutcome::done});
          const Json after = alarms_.list().describe(alarms_.table().find(alarm.id).value_or(alarm),
                                                     monitoring_.clocks());
          respond(json_response(with_receipt(after, receipt).dump()));
        });
      },
      slow_disk_grace);
}

HistoryQuery MonitoringRoutes::history_query_of(const Call& call) const {
  expect_only(call, {"last_s", "from_utc_ms", "to_utc_ms", "points"});
  const ClockReadings now = monitoring_.clocks();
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
  return query;
}

void MonitoringRoutes::get_history(const Call& call) {
  answer_from_history(
      call, [query = history_query_of(call), now = monitoring_.clocks()](History& history) {
        return json_response(history.history(query, now).dump());
      });
}

void MonitoringRoutes::get_signal_history(const Call& call) {
  const HistoryQuery query = history_query_of(call);
  const SignalCatalog& catalog = array_.types().of(query.turbine.value_or(0)).signals;
  answer_from_history(call, [query, catalog, now = monitoring_.clocks()](History& history) {
    return json_response(history.signal_history(query, catalog, now).dump());
  });
}

void MonitoringRoutes::get_stops(const Call& call) {
  expect_only(call, {"turbine"});
  const std::optional<TurbineId> turbine{call.number("turbine", 0, turbines() - 1)};
  answer_from_history(call, [turbine, now = monitoring_.clocks()](History& history) {
    return json_response(history.stops(turbine, now).dump());
  });
}

void MonitoringRoutes::get_stop(const Call& call) {
  const std::string format = call.text("format").value_or("json");
  if (format != "json" && format != "csv") throw InputError("format must be json or csv");
  const auto id = recording::parse_recording_id(call.path.at("stop"));
  if (!id) return call.respond(no_such_stop());
  answer_from_history(call, [id = *id, format, now = monitoring_.clocks()](History& history) {
    const History::Json stop = history.stop(id.turbine, id.cycle, now);
    if (stop.is_null()) return no_such_stop();
    if (format == "json") return json_response(stop.dump());
    return text_response("text/csv", recording_csv(whole_recording(stop)));
  });
}

void MonitoringRoutes::get_time(const Call& call) {
  const ClockReadings now = monitoring_.clocks();
  if (now.cycle == Cycle{}) {
    throw HttpError(HttpStatus::service_unavailable,
                    "this gateway has had no report from the array yet");
  }
  const std::int64_t present = now.cycle - Cycle{};
  const Cycle cycle =
      Cycle{} + call.number("cycle", 0, max_duration / now.cycle_length).value_or(present);
  answer_from_history(call, [cycle, now](History& history) {
    return json_response(history.time_of(cycle, now).dump());
  });
}

void MonitoringRoutes::answer_from_history(const Call& call,
                                           std::function<HttpResponse(History&)> read) {
  if (!historian_.has_room_to_read()) {
    throw HttpError(HttpStatus::service_unavailable, "history is busy; try another gateway");
  }
  historian_.read(std::move(read), call.respond, [respond = call.respond](const std::string& why) {
    respond(problem_response(HttpStatus::service_unavailable,
                             fmt::format("cannot read history ({}); try another gateway", why)));
  });
}

}  // namespace tidal::gateway
