#include "gateway/energy/backup_routes.hpp"

#include "gateway/energy/period_message.hpp"
#include "gateway/http/fields.hpp"

namespace tidal::gateway {
namespace {

using Json = nlohmann::json;

// Of rows, spans and stretches. That many fit a request's body, and hold up no reading for long.
constexpr std::size_t most_items = 500;
constexpr std::int64_t latest_utc_ms = std::int64_t{1} << 42U;

std::size_t items_in(const EnergyPeriod& period) {
  return period.rows.size() + period.spans.size() + period.stretches.size();
}

// Each has all of some turbines, so merging these in turn does the same as merging the whole.
std::vector<EnergyPeriod> pieces_of(const EnergyPeriod& period) {
  std::map<TurbineId, EnergyPeriod> by_turbine;
  for (const EnergyRow& row : period.rows) by_turbine[row.turbine].rows.push_back(row);
  for (const EnergySpan& span : period.spans) by_turbine[span.turbine].spans.push_back(span);
  for (const EnergyStretch& it : period.stretches) by_turbine[it.turbine].stretches.push_back(it);
  std::vector<EnergyPeriod> pieces{{.start = period.start, .retirements = period.retirements}};
  for (const auto& [turbine, own] : by_turbine) {
    if (items_in(pieces.back()) + items_in(own) > most_items) pieces.push_back({period.start});
    std::ranges::copy(own.rows, std::back_inserter(pieces.back().rows));
    std::ranges::copy(own.spans, std::back_inserter(pieces.back().spans));
    std::ranges::copy(own.stretches, std::back_inserter(pieces.back().stretches));
  }
  return pieces;
}

// A batch is the body of one later POST. Small periods share one.
Json page_from(EnergyLog& log, PeriodLength length, UtcTime from, UtcTime to) {
  Json page{{"batches", Json::array()}};
  std::size_t items = 0;
  while (const std::optional<EnergyPeriod> period = log.first_period(length, from, to)) {
    const std::size_t more = items_in(*period) + 1;
    if (items > 0 && items + more > most_items) {
      page["next_utc_ms"] = milliseconds_of(from);
      break;
    }
    for (const EnergyPeriod& piece : pieces_of(*period)) {
      if (items == 0) page["batches"].push_back({{"length_s", length.count()}});
      page["batches"].back()["periods"].push_back(to_message(piece));
    }
    items += more;
    from = period->start + length;
  }
  return page;
}

PeriodLength length_of(std::optional<std::int64_t> seconds) {
  const PeriodLength length{seconds.value_or(0)};
  if (length != ten_minutes && length != one_day) reject("length_s", "must be 600 or 86400");
  return length;
}

std::vector<EnergyPeriod> take_periods(Fields& fields) try {
  std::vector<EnergyPeriod> periods;
  for (const std::string& each :
       fields.take("periods").value_or(Json{}).get<std::vector<std::string>>()) {
    periods.push_back(period_in(each).value());
  }
  return periods;
} catch (const std::exception&) {
  reject("periods", "must be those of a batch that a GET gave");
}

// Writing the log can forge any report.
void require_turn(const Call& call, const EnergyRecorder& recorder) {
  if (!call.caller.credential.empty()) {
    throw HttpError(HttpStatus::forbidden, "this needs the site token, in place of any login");
  }
  if (recorder.has_room()) return;
  throw HttpError(HttpStatus::too_many_requests, "the energy log is busy; try again shortly", 1s);
}

Worker::Failed refusal_of(const Call& call) {
  return [respond = call.respond](const std::string& why) {
    respond(problem_response(HttpStatus::service_unavailable,
                             fmt::format("the energy log has failed ({}); mend its disk", why)));
  };
}

void get_periods(EnergyRecorder& recorder, const Call& call) {
  require_turn(call, recorder);
  const PeriodLength length = length_of(call.number("length_s").value_or(one_day.count()));
  const UtcTime from{1ms * call.number("from_utc_ms", 0, latest_utc_ms).value_or(0)};
  const UtcTime now = recorder.utc();
  recorder.with_log(
      [=](EnergyLog& log) {
        const UtcTime oldest = length == one_day ? UtcTime{} : first_detailed_day(now);
        const UtcTime to = start_of_period(now, length) + length;
        return json_response(page_from(log, length, std::max(from, oldest), to).dump());
      },
      call.respond, refusal_of(call));
}

void post_periods(const ArrayView& array, EnergyRecorder& recorder, const Call& call) {
  require_turn(call, recorder);
  Fields fields{call.request.body};
  const PeriodLength length = length_of(fields.integer<std::int64_t>("length_s", 0, INT32_MAX));
  std::vector<EnergyPeriod> periods = take_periods(fields);
  fields.expect_no_more();
  const UtcTime now = recorder.utc();
  if (std::ranges::any_of(periods, [&](const EnergyPeriod& it) { return it.start > now; })) {
    throw HttpError(HttpStatus::conflict, "they are dated after this gateway's clock; check that");
  }
  // A recent day is the sum of its ten-minute periods, and an older one has none.
  std::erase_if(periods, [&](const EnergyPeriod& period) {
    return (period.start < first_detailed_day(now)) != (length == one_day);
  });
  for (EnergyPeriod& period : periods) {
    const auto is_lacking = [&](const auto& each) { return each.turbine >= array.turbines(); };
    std::erase_if(period.rows, is_lacking);
    std::erase_if(period.spans, is_lacking);
  }
  const auto merge = [length, now, periods](EnergyLog& log) {
    for (const EnergyPeriod& period : periods) log.restore(length, period, now);
  };
  const auto answer = [&recorder, respond = call.respond, refuse = refusal_of(call)] {
    recorder.after_sync([respond] { respond(json_response("{}")); }, refuse);
  };
  recorder.with_log(merge, answer, refusal_of(call));
}  // NOLINT(clang-analyzer-cplusplus.NewDeleteLeaks): it loses track of a std::function's captures

}  // namespace

void add_energy_backup_routes(Router& router, const ArrayView& array, EnergyRecorder& recorder) {
  router.add({"GET", energy_log_path, AccessRole::engineer,
              std::bind_front(get_periods, std::ref(recorder))});
  router
      .add({"POST", energy_log_path, AccessRole::engineer,
            std::bind_front(post_periods, std::cref(array), std::ref(recorder))})
      .takes_repeats = true;
}

}  // namespace tidal::gateway
