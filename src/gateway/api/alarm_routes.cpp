#include "gateway/api/alarm_routes.hpp"

#include "gateway/json/fields.hpp"

namespace tidal::gateway {
namespace {

using Json = nlohmann::json;

constexpr std::size_t longest_text = 200;

AlarmQuery::Show parse_show(const std::string& word) {
  if (word == "current") return AlarmQuery::Show::current;
  if (word == "shelved") return AlarmQuery::Show::shelved;
  if (word == "all") return AlarmQuery::Show::all;
  throw InputError("show must be current, shelved or all");
}

}  // namespace

AlarmRoutes::AlarmRoutes(Router& router, Watch& watch) : watch_(watch), alarms_(watch.alarms()) {
  router.add("GET", "/api/v1/alarms", Right::view, &AlarmRoutes::get_alarms, this);
  router.add("POST", "/api/v1/alarms/{alarm}/acknowledge", Right::operate,
             &AlarmRoutes::post_acknowledge, this);
  router.add("POST", "/api/v1/alarms/{alarm}/shelve", Right::operate, &AlarmRoutes::post_shelve,
             this);
}

void AlarmRoutes::get_alarms(const Call& call) {
  const AlarmQuery query{parse_show(call.text("show").value_or("current")),
                         call.text("search").value_or(""),
                         static_cast<std::size_t>(call.number("limit", 1, 1'000).value_or(200))};
  if (query.search.size() > longest_text) throw InputError("search for 200 bytes at most");
  refresh_or_refuse();
  call.respond(json_response(alarms_.list().list(query, watch_.calendar()).dump()));
}

void AlarmRoutes::post_acknowledge(const Call& call) {
  if (!call.request.body.empty()) Fields{call.request.body}.expect_no_more();
  const Alarm alarm = alarm_named_in(call);
  const UtcTime now = watch_.calendar().utc;
  std::vector<Mark> marks;
  for (const Occurrence& one : alarm.occurrences) {
    // A repeat is written too: the first may not have reached a second disk.
    marks.push_back(one.acknowledged.value_or(Mark{.point = one.raised().point,
                                                   .cycle = one.raised().cycle,
                                                   .verb = Mark::Verb::acknowledge,
                                                   .utc = now,
                                                   .by = call.caller.name}));
  }
  perform(call, alarm, {.action = "alarm.acknowledge", .after = {{"acknowledged", true}}},
          std::move(marks));
}

void AlarmRoutes::post_shelve(const Call& call) {
  Fields fields{call.request.body};
  const auto seconds = fields.integer<std::int64_t>("for_s", 0, longest_shelving / 1s);
  const Json reason = fields.take("reason").value_or("");
  fields.expect_no_more();
  if (!seconds) reject("for_s", "is needed; zero takes the alarm off the shelf");
  if (!reason.is_string() || reason.get<std::string>().size() > longest_text) {
    reject("reason", "must be text of 200 bytes at most");
  }
  const Alarm alarm = alarm_named_in(call);
  const Calendar now = watch_.calendar();
  if (now.cycle == Cycle{}) {
    throw HttpError(HttpStatus::service_unavailable,
                    "this gateway has not heard the array, so it cannot time a shelving");
  }
  std::vector<Mark> marks;
  for (const Occurrence& one : alarm.occurrences) {
    marks.push_back(
        {.point = one.raised().point,
         .cycle = alarms_.book().next_shelving_cycle(one.raised().point, now.cycle),
         .verb = Mark::Verb::shelve,
         .utc = now.utc,
         .until = *seconds == 0 ? Cycle{} : now.cycle + 1s * *seconds / now.cycle_length,
         .by = call.caller.name,
         .note = reason});
  }
  perform(call, alarm,
          {.action = "alarm.shelve", .after = {{"for_s", *seconds}, {"reason", reason}}},
          std::move(marks));
}

// A gateway that has asked the others in vain does answer, as its own alarms are better than none.
void AlarmRoutes::refresh_or_refuse() {
  if (alarms_.is_catching_up()) {
    throw HttpError(HttpStatus::service_unavailable,
                    "this gateway is catching up on the alarms; try another, or again shortly", 1s);
  }
  alarms_.refresh();
}

Alarm AlarmRoutes::alarm_named_in(const Call& call) {
  refresh_or_refuse();
  if (auto alarm = alarms_.book().find(call.path.at("alarm"))) return std::move(*alarm);
  throw HttpError(HttpStatus::not_found,
                  "there is no such alarm, or more have joined it; list the alarms again");
}

void AlarmRoutes::perform(const Call& call, const Alarm& alarm, Deed deed,
                          std::vector<Mark> marks) {
  const Json before = alarms_.list().describe(alarm, watch_.calendar());
  deed.subject = "alarm " + alarm.id;
  deed.turbines = before["turbines"].get<std::vector<TurbineId>>();
  deed.before = {{"state", before["state"]}, {"shelved", before.contains("shelved")}};
  call.audit(std::move(deed), [this, alarm, marks = std::move(marks),
                               respond = call.respond](const AuditTrail::Conclude& conclude) {
    alarms_.write(marks, [this, alarm, respond, conclude](LedgerReceipt receipt) {
      conclude({receipt.saved ? DeedOutcome::saved : DeedOutcome::done});
      const Json after =
          alarms_.list().describe(alarms_.book().find(alarm.id).value_or(alarm), watch_.calendar());
      respond(json_response(with_receipt(after, receipt).dump()));
    });
  });
}

}  // namespace tidal::gateway
