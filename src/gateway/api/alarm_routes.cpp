#include "gateway/api/alarm_routes.hpp"

#include "gateway/json/fields.hpp"

namespace tidal::gateway {
namespace {

using Json = nlohmann::json;

constexpr const char* ledger_kind = "alarm";
constexpr Duration marks_kept = 90 * 24h;
constexpr std::size_t marks_per_entry = 50;
constexpr std::size_t longest_text = 200;

AlarmQuery::Show parse_show(const std::string& word) {
  if (word == "current") return AlarmQuery::Show::current;
  if (word == "shelved") return AlarmQuery::Show::shelved;
  if (word == "all") return AlarmQuery::Show::all;
  throw InputError("show must be current, shelved or all");
}

}  // namespace

AlarmRoutes::AlarmRoutes(Router& router, Loop& loop, Ledger& ledger, const ArrayView& array,
                         const ArrayConfig& config)
    : loop_(loop), ledger_(ledger), array_(array), list_(book_, config) {
  ledger.follow(ledger_kind, [this](const LedgerEntry& entry) {
    for (const Json& json : entry.body) {
      if (const auto mark = mark_from(json)) book_.add(*mark);
    }
  });
  router.add("GET", "/api/v1/alarms", Right::view, &AlarmRoutes::get_alarms, this);
  router.add("POST", "/api/v1/alarms/{alarm}/acknowledge", Right::operate,
             &AlarmRoutes::post_acknowledge, this);
  router.add("POST", "/api/v1/alarms/{alarm}/shelve", Right::operate, &AlarmRoutes::post_shelve,
             this);
}

// Entries are saved in order, so the last one answers for all.
void AlarmRoutes::write(std::span<const Mark> marks, const Ledger::Settled& settled) {
  while (!marks.empty()) {
    Json body = Json::array();
    for (; !marks.empty() && body.size() < marks_per_entry; marks = marks.subspan(1)) {
      body.push_back(to_json(marks.front()));
    }
    ledger_.append(ledger_kind, body, marks_kept, marks.empty() ? settled : nullptr);
  }
  book_.refresh();
}

void AlarmRoutes::get_alarms(const Call& call) {
  const AlarmQuery query{parse_show(call.text("show").value_or("current")),
                         call.text("search").value_or(""),
                         static_cast<std::size_t>(call.number("limit", 1, 1'000).value_or(200))};
  if (query.search.size() > longest_text) throw InputError("search for 200 bytes at most");
  book_.refresh();
  call.respond(json_response(list_.list(query, calendar()).dump()));
}

void AlarmRoutes::post_acknowledge(const Call& call) {
  if (!call.request.body.empty()) Fields{call.request.body}.expect_no_more();
  const Alarm alarm = alarm_named_in(call);
  std::vector<Mark> marks;
  for (const Occurrence& one : alarm.occurrences) {
    // A repeat is written too: the first may not have reached a second disk.
    marks.push_back(one.acknowledged.value_or(Mark{.point = one.raised().point,
                                                   .cycle = one.raised().cycle,
                                                   .verb = Mark::Verb::acknowledge,
                                                   .utc = loop_.utc(),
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
  const Calendar now = calendar();
  if (now.cycle == Cycle{}) {
    throw HttpError(HttpStatus::service_unavailable,
                    "this gateway has not heard the array, so it cannot time a shelving");
  }
  std::vector<Mark> marks;
  for (const Occurrence& one : alarm.occurrences) {
    marks.push_back(
        {.point = one.raised().point,
         .cycle = book_.next_shelving_cycle(one.raised().point, now.cycle),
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

Alarm AlarmRoutes::alarm_named_in(const Call& call) {
  book_.refresh();
  if (auto alarm = book_.find(call.path.at("alarm"))) return std::move(*alarm);
  throw HttpError(HttpStatus::not_found,
                  "there is no such alarm, or more have joined it; list the alarms again");
}

void AlarmRoutes::perform(const Call& call, const Alarm& alarm, Deed deed,
                          std::vector<Mark> marks) {
  const Json before = list_.describe(alarm, calendar());
  deed.subject = "alarm " + alarm.id;
  deed.turbines = before["turbines"].get<std::vector<TurbineId>>();
  deed.before = {{"state", before["state"]}, {"shelved", before.contains("shelved")}};
  call.audit(std::move(deed), [this, alarm, marks = std::move(marks),
                               respond = call.respond](const AuditTrail::Conclude& conclude) {
    write(marks, [this, alarm, respond, conclude](LedgerReceipt receipt) {
      conclude({receipt.saved ? "saved" : "done"});
      const Json after = list_.describe(book_.find(alarm.id).value_or(alarm), calendar());
      respond(json_response(with_receipt(after, receipt).dump()));
    });
  });
}

}  // namespace tidal::gateway
