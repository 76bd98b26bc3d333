#include "gateway/store/audit_trail.hpp"

#include <fmt/format.h>

#include "record/names.hpp"

namespace tidal::gateway {
namespace {

using Json = nlohmann::json;

constexpr Duration longest_wait = 5ms;

std::string_view name_of(AuditOutcome outcome) {
  return name_among(outcome, "begun", "saved", "done", "partial", "refused", "unknown");
}

Ledger::Settled when_saved(const AuditResult& result) {
  if (!result.on_saved) return {};
  return [on_saved = result.on_saved](LedgerReceipt) { on_saved(); };
}

void put_unless_empty(Json& body, const char* field, Json value) {
  const bool is_empty = value.is_string() ? value.get_ref<std::string&>().empty() : value.empty();
  if (!is_empty) body[field] = std::move(value);
}

// An error may quote its whole request, and an entry is kept for ever.
std::string clipped(const std::string& text) {
  constexpr std::size_t longest = 16 * 1024;
  return text.size() <= longest ? text : text.substr(0, longest) + "...";
}

constexpr std::size_t bytes_per_search = std::size_t{4} << 20U;

// A result has its event's tick. It names the event's log under this key if it is in a later one.
constexpr const char* events_log = "events_log";

// An event, overwritten with its result if it has one.
Json entry_of(LedgerFile& file, const LedgerFile::RowGroup& group) {
  Json entry{{"id", fmt::format("{:x}-{}", group.position.log, group.rows.front().number)},
             {"utc_ms", group.rows.front().utc_ms}};
  for (const LedgerRow& row : group.rows) entry.update(Json::parse(row.body));
  if (entry.value("outcome", "") != name_of(AuditOutcome::begun)) return entry;
  for (const LedgerRow& row : file.read_at(group.position.tick)) {
    const Json result = Json::parse(row.body);
    if (result.value(events_log, Json{}) == group.position.log) entry.update(result);
  }
  entry.erase(events_log);
  return entry;
}

bool fits(const Json& entry, const AuditQuery& query) {
  if (!entry.contains("action")) return false;  // a result whose event has been pruned
  if (entry.at("utc_ms") < query.from_utc_ms) return false;
  for (const auto& [field, value] : query.exactly) {
    if (entry.value(field, "") != value) return false;
  }
  const Json turbines = entry.value("turbines", Json::array());
  return (!query.turbine ||
          std::find(turbines.begin(), turbines.end(), *query.turbine) != turbines.end()) &&
         (query.text.empty() || entry.dump().find(query.text) != std::string::npos);
}

}  // namespace

AuditTrail::AuditTrail(EventLoop& loop, Ledger& ledger, std::uint16_t gateway,
                       std::function<Cycle()> cycle)
    : loop_(loop), ledger_(ledger), gateway_(gateway), cycle_(std::move(cycle)) {
  // This marks where the trail may have a gap.
  record({.action = "gateway.start", .who = "the gateway"}, {AuditOutcome::done});
}

// The kinds "deed" and "conclusion" are part of the ledger's stored format.
void AuditTrail::perform(const AuditEvent& event, const Act& act) {
  const Ledger::EntryRef ref =
      ledger_.append("deed", body_of(event, {AuditOutcome::begun}), forever);
  pending_.push_back({ref, loop_.now() + longest_wait, act});
  if (!event.is_stop) return;
  ledger_.advance();  // so that the entry is sent to the other gateways before the stop is sent
  while (!pending_.empty()) act_on_first();
}

void AuditTrail::record(const AuditEvent& event, const AuditResult& result) {
  ledger_.append("deed", body_of(event, result), forever, when_saved(result));
}

void AuditTrail::advance() {
  while (!pending_.empty() && (ledger_.survives_crash(pending_.front().ref) ||
                               loop_.now() >= pending_.front().deadline)) {
    act_on_first();
  }
  if (const std::size_t dropped = ledger_.take_dropped()) {
    dropped_ += dropped;
    record({.action = "audit.overflow", .who = "the gateway"},
           {AuditOutcome::done,
            fmt::format("its disk took none of {} entries since it started; they are lost "
                        "unless another gateway was connected",
                        dropped_)});
  }
}

void AuditTrail::act_on_first() {
  const PendingAct first = std::move(pending_.front());
  pending_.pop_front();
  first.act([this, ref = first.ref](const AuditResult& result) {
    Json body = body_of(result);
    if (ledger_.own_log() != ref.stamp.log) body[events_log] = ref.stamp.log;
    ledger_.append_linked(ref, "conclusion", body, forever, when_saved(result));
  });
}

Json AuditTrail::body_of(const AuditResult& result) const {
  Json body{{"outcome", name_of(result.outcome)}};
  const Cycle cycle = result.cycle == Cycle{} ? cycle_() : result.cycle;
  if (cycle != Cycle{}) body["cycle"] = cycle.value;
  put_unless_empty(body, "detail", clipped(result.detail));
  put_unless_empty(body, "before", result.before);
  return body;
}

Json AuditTrail::body_of(const AuditEvent& event, const AuditResult& result) const {
  Json body = body_of(result);
  body["gateway"] = gateway_;
  body["who"] = event.who;
  body["action"] = event.action;
  put_unless_empty(body, "from", event.from);
  put_unless_empty(body, "turbines", event.turbines);
  put_unless_empty(body, "subject", event.subject);
  put_unless_empty(body, "before", event.before);
  put_unless_empty(body, "after", event.after);
  return body;
}

AuditPage search_trail(LedgerFile& file, const AuditQuery& query) {
  AuditPage page{.next = query.before};
  for (std::size_t bytes = 0;;) {
    const std::vector<LedgerFile::RowGroup> groups =
        file.read_before(*page.next, query.until_utc_ms);
    if (groups.empty()) return {std::move(page.entries)};
    for (const LedgerFile::RowGroup& group : groups) {
      // A tick counts microseconds, and is never earlier than the date of its entry.
      if (group.position.tick / 1000 < query.from_utc_ms) return {std::move(page.entries)};
      if (page.entries.size() == query.limit || bytes > bytes_per_search) return page;
      page.next = group.position;
      for (const LedgerRow& row : group.rows) bytes += bytes_of(row);
      Json entry = entry_of(file, group);
      if (fits(entry, query)) page.entries.push_back(std::move(entry));
    }
  }
}

}  // namespace tidal::gateway
