#include "gateway/energy/backup_routes.hpp"

#include <charconv>

#include "gateway/http/fields.hpp"
#include "gateway/http/known_parameters.hpp"

namespace tidal::gateway {
namespace {

using Json = nlohmann::json;

// That many records fit a request's body.
constexpr std::size_t most_in_batch = 500;

// A batch is the body of one later POST.
Json batches_of(const EnergyRecords& records) {
  std::vector<EnergyRecords> parts;
  std::size_t count = 0;
  const auto part = [&]() -> EnergyRecords& {
    return count++ % most_in_batch == 0 ? parts.emplace_back() : parts.back();
  };
  for (const auto& each : records.retirements) part().retirements.insert(each);
  for (const DatedRow& each : records.dated_rows) part().dated_rows.push_back(each);
  for (const EnergySpan& each : records.spans) part().spans.push_back(each);
  for (const Succession& each : records.successions) part().successions.push_back(each);
  Json batches = Json::array();
  for (const EnergyRecords& each : parts) batches.push_back({{"records", to_message(each)}});
  return batches;
}

ChangeMark mark_in(const std::string& text) {
  ChangeMark mark;
  const char* const end = text.data() + text.size();
  const char* const dash = std::from_chars(text.data(), end, mark.opening).ptr;
  if (dash == end || *dash != '-' || std::from_chars(dash + 1, end, mark.change).ptr != end) {
    reject("after", "must be the \"next\" of the page before");
  }
  return mark;
}

EnergyRecords take_old_periods(Fields& fields) {
  const PeriodLength length{fields.take("length_s").value().get<std::int64_t>()};
  EnergyRecords all;
  for (const std::string& each : fields.take("periods").value().get<std::vector<std::string>>()) {
    EnergyRecords period = records_in_old_period(length, each);
    std::ranges::copy(period.spans, std::back_inserter(all.spans));
    std::ranges::copy(period.dated_rows, std::back_inserter(all.dated_rows));
    all.retirements.merge(period.retirements);
  }
  return all;
}

EnergyRecords take_records(Fields& fields) try {
  const std::optional<Json> records = fields.take("records");
  return records ? records_in(records->get<std::string>()) : take_old_periods(fields);
} catch (const std::exception&) {
  throw InputError("the body must be one of the batches that a GET gave");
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
  expect_only(call, {"after"});
  recorder.with_log(
      [mark = mark_in(call.text("after").value_or("0-0"))](EnergyLog& log) {
        const auto [records, reached, is_last] = log.changes_after(mark);
        Json page{{"batches", batches_of(records)}};
        if (!is_last) page["next"] = fmt::format("{}-{}", reached.opening, reached.change);
        return json_response(page.dump());
      },
      call.respond, refusal_of(call));
}

void post_periods(const ArrayView& array, EnergyRecorder& recorder, const Call& call) {
  require_turn(call, recorder);
  Fields fields{call.request.body};
  EnergyRecords records = take_records(fields);
  fields.expect_no_more();
  std::erase_if(records.spans,
                [&](const EnergySpan& it) { return it.turbine >= array.turbines(); });
  std::erase_if(records.dated_rows,
                [&](const DatedRow& it) { return it.row.turbine >= array.turbines(); });
  const auto merge = [records](EnergyLog& log) { log.merge(records); };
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
