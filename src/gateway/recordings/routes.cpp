#include "gateway/recordings/routes.hpp"

#include <fmt/format.h>

#include "gateway/http/fields.hpp"
#include "gateway/http/known_parameters.hpp"
#include "gateway/orders/json.hpp"

namespace tidal::gateway {
namespace {

using Json = nlohmann::ordered_json;
using NextStep = RecorderCalls::NextStep;

constexpr Duration advancing_period = 20ms;
constexpr Duration disk_retry_period = 10s;
// A turbine's tape has only this much to spare.
constexpr Duration trigger_patience = 10s;
constexpr Duration trace_patience = 1s;
constexpr Duration first_traced_time = 1s;
constexpr std::size_t most_readers = 8;
constexpr std::size_t most_tracers = 32;

struct TableQuery {
  bool is_csv = false;
  std::optional<std::string> signals;
};

TableQuery table_query_of(const Call& call) {
  const std::string format = call.text("format").value_or("json");
  if (format != "json" && format != "csv") throw InputError("format must be json or csv");
  return {format == "csv", call.text("signals")};
}

HttpResponse table_response(const Json& table, bool is_csv) {
  if (!is_csv) return json_response(table.dump());
  return text_response("text/csv",
                       recording::table_csv_header(table) + recording::table_csv_rows(table));
}

HttpResponse no_such_recording() {
  return problem_response(HttpStatus::not_found,
                          "this gateway has no such recording; /api/v1/recordings lists those that "
                          "it has, and another gateway may have more");
}

HttpResponse recording_response(Json about, const std::optional<Blob>& file,
                                const TableQuery& query) try {
  if (about.is_null()) return no_such_recording();
  if (!file && !query.is_csv) return json_response(about.dump());
  if (!file) {
    return problem_response(HttpStatus::conflict,
                            fmt::format("this recording is {}, so it has no rows here",
                                        about["state"].get<std::string>()));
  }
  const std::optional<recording::RecordingTable> table = recording::read_recording_file(*file);
  if (!table) throw std::runtime_error("the recording is damaged");
  std::vector<std::size_t> chosen;
  if (query.signals) chosen = choose_columns(table->head.columns, *query.signals);
  Json rows = table_json(*table, chosen);
  for (auto each = rows.begin(); each != rows.end(); ++each) about[each.key()] = std::move(*each);
  return table_response(about, query.is_csv);
} catch (const InputError& error) {
  return problem_response(HttpStatus::bad_request, error.what());
}

HttpResponse history_failure(const std::string& why) {
  return problem_response(HttpStatus::service_unavailable,
                          fmt::format("cannot use history ({}); try another gateway", why));
}

// `table` has the columns that were asked for, and no rows yet.
HttpResponse trace_response(const RecordingPart* part, recording::RecordingTable table, UtcTime utc,
                            bool is_csv) {
  if (part == nullptr) {
    return problem_response(HttpStatus::gateway_timeout,
                            "the turbine did not answer; its links may have no room to spare");
  }
  auto rows = recording::unpack_rows(part->content.bytes(), table.head.columns.size());
  if (!rows) {
    return problem_response(HttpStatus::conflict,
                            "the turbine has another type than this gateway knows it by");
  }
  table.rows = std::move(*rows);
  const RecordingId id = table.head.id;
  Json json{{"turbine", id.turbine}, {"cycle", id.cycle.value}, {"utc_ms", milliseconds_of(utc)}};
  json.update(table_json(table));
  return table_response(json, is_csv);
}

}  // namespace

RecordingRoutes::RecordingRoutes(Router& router, Gateway& gateway, EventLoop& loop,
                                 Monitoring& monitoring, std::uint16_t index)
    : view_(gateway.view()),
      loop_(loop),
      monitoring_(monitoring),
      calls_(view_, static_cast<GatewayIndex>(index),
             static_cast<std::uint32_t>(loop.now().time_since_epoch() / 1us),
             std::bind_front(&Gateway::ask_for_recording, &gateway)),
      fetcher_(view_, monitoring.schedule(), calls_,
               std::bind_front(&RecordingRoutes::store, this)) {
  gateway.set_part_listener([this](TurbineId turbine, const RecordingPart& part) {
    calls_.on_part(turbine, part, loop_.now());
  });
  router.add("GET", "/api/v1/recordings", AccessRole::view, &RecordingRoutes::get_recordings, this);
  router.add("POST", "/api/v1/recordings", AccessRole::engineer, &RecordingRoutes::post_recordings,
             this);
  router.add("GET", "/api/v1/recordings/{recording}", AccessRole::view,
             &RecordingRoutes::get_recording, this);
  router.add("GET", "/api/v1/turbines/{turbine}/trace", AccessRole::view,
             &RecordingRoutes::get_trace, this);
}

// ---- Fetching ----

void RecordingRoutes::advance() {
  const LocalTime now = loop_.now();
  if (now < advance_at_) return;
  advance_at_ = now + advancing_period;
  calls_.advance(now);
  if (!historian_.has_room_to_read()) return;
  if (now >= read_awaited_at_ || historian_.new_stops() != stops_read_) read_awaited();
  fetcher_.advance(now);
}

void RecordingRoutes::read_awaited() {
  read_awaited_at_ = LocalTime::max();
  stops_read_ = historian_.new_stops();
  historian_.read(
      [now = monitoring_.clocks()](History& history) { return history.recordings(now).awaited(); },
      [this](const std::vector<RecordingId>& ids) { fetcher_.await(ids); },
      [this](const std::string& /*why*/) { read_awaited_at_ = loop_.now() + disk_retry_period; });
}

// One that the disk does not take is still awaited, and so is fetched again.
void RecordingRoutes::store(RecordingId id, std::optional<Blob> file) {
  historian_.read(
      [id, file = std::move(file), now = monitoring_.clocks()](History& history) {
        history.recordings(now).store(id, file);
      },
      [] {},
      [this](const std::string& /*why*/) { read_awaited_at_ = loop_.now() + disk_retry_period; });
}

// ---- Routes ----

void RecordingRoutes::require_room_to_read() const {
  if (!historian_.has_room_to_read() || readers_ >= most_readers)
    throw HttpError(HttpStatus::service_unavailable, "history is busy; try another gateway", 1s);
}

void RecordingRoutes::get_recordings(const Call& call) {
  expect_only(call, {"turbine"});
  const std::optional<TurbineId> turbine{call.number("turbine", 0, view_.turbines() - 1)};
  require_room_to_read();
  historian_.read(
      [turbine, now = monitoring_.clocks()](History& history) {
        return json_response(history.recordings(now).list(turbine).dump());
      },
      call.respond,
      [respond = call.respond](const std::string& why) { respond(history_failure(why)); });
}

void RecordingRoutes::get_recording(const Call& call) {
  expect_only(call, {"format", "signals"});
  const TableQuery query = table_query_of(call);
  const std::optional<RecordingId> id = recording::parse_recording_id(call.path.at("recording"));
  if (!id) return call.respond(no_such_recording());
  require_room_to_read();
  ++readers_;
  const auto respond = [this, respond = call.respond](HttpResponse response) {
    --readers_;
    respond(std::move(response));
  };
  const auto fail = [respond](const std::string& why) { respond(history_failure(why)); };
  historian_.read(
      [id = *id, now = monitoring_.clocks()](History& history) {
        const StoredRecordings stored = history.recordings(now);
        return std::pair{stored.describe(id), stored.file_of(id)};
      },
      [this, query, respond, fail](std::pair<Json, std::optional<Blob>> found) {
        const auto render = [query, found = std::move(found)] {
          return recording_response(found.first, found.second, query);
        };
        renderer_.run(render, respond, fail);
      },
      fail);
}

void RecordingRoutes::post_recordings(const Call& call) {
  Fields fields{call.request.body};
  const std::vector<TurbineId> turbines = take_turbines(fields, view_.numbers());
  fields.expect_no_more();
  require_room_to_read();
  const ClockReadings now = monitoring_.clocks();
  std::vector<RecordingId> ids;
  Json answer{{"recordings", Json::array()}, {"unheard", Json::array()}};
  for (const TurbineId turbine : turbines) {
    const TurbineView view = view_.turbine(turbine, now.local);
    if (view.is_measured() && view.cycle != Cycle{}) {
      answer["recordings"].push_back(text_of(ids.emplace_back(RecordingId{turbine, view.cycle})));
    } else {
      answer["unheard"].push_back(turbine);
    }
  }
  if (ids.empty()) {
    throw HttpError(HttpStatus::service_unavailable,
                    "this gateway hears none of those turbines; try another");
  }
  historian_.read(
      [ids, now, by = call.caller.name](History& history) {
        history.recordings(now).await_triggered(ids, by);
      },
      [this, ids, body = answer.dump(), respond = call.respond] {
        trigger(ids);
        respond(json_response(body, HttpStatus::created));
      },
      [respond = call.respond](const std::string& why) { respond(history_failure(why)); });
}

// A turbine that never hears its trigger says later that the recording is absent.
void RecordingRoutes::trigger(const std::vector<RecordingId>& ids) {
  for (const auto& [turbine, cycle] : ids) {
    calls_.begin(
        turbine, {.wish = RecordingWish::trigger, .cycle = cycle}, trigger_patience,
        [](const RecordingPart* /*any*/, RecordingWanted& /*wanted*/) { return NextStep::end; },
        loop_.now());
  }
  read_awaited_at_ = loop_.now();
}

void RecordingRoutes::get_trace(const Call& call) {
  expect_only(call, {"signals", "after", "format"});
  const auto turbine = static_cast<TurbineId>(call.index("turbine", view_.turbines()));
  const TableQuery query = table_query_of(call);
  const TurbineView view = view_.turbine(turbine, call.now);
  const Cycle recent =
      view.cycle + -std::min(first_traced_time / view_.cycle_length(), view.cycle - Cycle{});
  // Cycles go back if a turbine loses its disk, and the caller's is then far ahead.
  const Cycle after = Cycle{} + call.number("after").value_or(recent - Cycle{});
  RecordingWanted wanted{.wish = RecordingWish::trace,
                         .cycle = after > view.cycle + stale_cycles ? recent : after,
                         .type = view_.tag_of(turbine)};
  recording::RecordingTable table{{{turbine, view.cycle}, view_.cycle_length()}};
  const auto columns = recording::columns_of(view_.types().of(turbine).signals);
  for (const std::size_t index : choose_columns(columns, query.signals.value_or(""))) {
    if (wanted.columns.full()) throw InputError("trace at most 15 signals at once");
    wanted.columns.push_back(static_cast<std::uint8_t>(index));
    table.head.columns.push_back(columns[index]);
  }
  if (!view.is_measured() || view.cycle == Cycle{})
    throw HttpError(HttpStatus::service_unavailable, "this gateway does not hear that turbine", 1s);
  if (tracers_ >= most_tracers)
    throw HttpError(HttpStatus::service_unavailable, "this gateway serves too many traces", 1s);
  ++tracers_;
  const auto listen = [this, table, utc = loop_.utc(), query, respond = call.respond](
                          const RecordingPart* part, RecordingWanted& /*wanted*/) {
    --tracers_;
    respond(trace_response(part, table, utc, query.is_csv));
    return NextStep::end;
  };
  calls_.begin(turbine, wanted, trace_patience, listen, call.now);
}

}  // namespace tidal::gateway
