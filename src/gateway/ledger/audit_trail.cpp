#include "gateway/ledger/audit_trail.hpp"

#include <fmt/format.h>

namespace tidal::gateway {
namespace {

using Json = nlohmann::json;

constexpr Duration kept_for = 5 * 365 * 24h;
constexpr Duration longest_wait = 5ms;

constexpr int rows_per_read = 200;
constexpr std::size_t bytes_per_search = std::size_t{4} << 20U;

void put_unless_empty(Json& body, const char* field, Json value) {
  if (!value.empty() && value != "") body[field] = std::move(value);
}

bool fits(const Json& entry, const AuditQuery& query) {
  for (const auto& [field, value] : query.exactly) {
    if (entry.value(field, "") != value) return false;
  }
  const Json turbines = entry.value("turbines", Json::array());
  return (!query.turbine ||
          std::find(turbines.begin(), turbines.end(), *query.turbine) != turbines.end()) &&
         (query.text.empty() || entry.dump().find(query.text) != std::string::npos);
}

}  // namespace

AuditTrail::AuditTrail(Loop& loop, Ledger& ledger, std::uint16_t gateway,
                       std::function<Cycle()> cycle)
    : loop_(loop), ledger_(ledger), gateway_(gateway), cycle_(std::move(cycle)) {
  // Where there may be a hole in the trail, this marks it.
  note({.action = "gateway.start", .who = "the gateway"}, {"done"});
}

void AuditTrail::perform(const Deed& deed, const Act& act) {
  const Ledger::Place place = ledger_.append("deed", body_of(deed, {"begun"}), kept_for);
  pending_.push_back({place, loop_.now() + longest_wait, act});
  if (!deed.is_stop) return;
  ledger_.advance();  // so that word of it leaves ahead of it
  while (!pending_.empty()) act_on_first();
}

void AuditTrail::note(const Deed& deed, const Conclusion& conclusion) {
  ledger_.append("deed", body_of(deed, conclusion), kept_for, conclusion.settled);
}

void AuditTrail::advance() {
  while (!pending_.empty() && (ledger_.outlives_us(pending_.front().place) ||
                               loop_.now() >= pending_.front().deadline)) {
    act_on_first();
  }
  if (const std::size_t dropped = ledger_.archive().take_dropped()) {
    note({.action = "audit.overflow", .who = "the gateway"},
         {"done", fmt::format("its disk took none of {} entries; they are lost unless another "
                              "gateway was in touch",
                              dropped)});
  }
}

void AuditTrail::act_on_first() {
  const Pending first = std::move(pending_.front());
  pending_.pop_front();
  first.act([this, place = first.place](const Conclusion& conclusion) {
    ledger_.annex(place, "conclusion", body_of(conclusion), kept_for, conclusion.settled);
  });
}

Json AuditTrail::body_of(const Conclusion& conclusion) const {
  Json body{{"outcome", conclusion.outcome}};
  const Cycle cycle = conclusion.cycle == Cycle{} ? cycle_() : conclusion.cycle;
  if (cycle != Cycle{}) body["cycle"] = cycle.value;
  put_unless_empty(body, "detail", conclusion.detail);
  put_unless_empty(body, "before", conclusion.before);
  return body;
}

Json AuditTrail::body_of(const Deed& deed, const Conclusion& conclusion) const {
  Json body = body_of(conclusion);
  body["gateway"] = gateway_;
  body["who"] = deed.who;
  body["action"] = deed.action;
  put_unless_empty(body, "from", deed.from);
  put_unless_empty(body, "turbines", deed.turbines);
  put_unless_empty(body, "subject", deed.subject);
  put_unless_empty(body, "before", deed.before);
  put_unless_empty(body, "after", deed.after);
  return body;
}

AuditPage search_trail(LedgerFile& file, const AuditQuery& query) {
  AuditPage page{.next = query.before};
  for (std::size_t bytes = 0;;) {
    const auto rows = file.read_before(*page.next, rows_per_read);
    for (std::size_t place = 0; place < rows.size(); ++place) {
      const auto& [position, row] = rows[place];
      if (row.utc_ms < query.from_utc_ms) return {std::move(page.entries)};
      if (page.entries.size() == query.limit || bytes > bytes_per_search) return page;
      bytes += bytes_of(row);
      const bool may_have_its_deed_next = row.kind != "deed" && place + 1 == rows_per_read;
      if (!may_have_its_deed_next &&
          (row.kind == "deed" || place + 1 == rows.size() || rows[place + 1].first != position)) {
        page.next = position;
      }
      if (row.kind != "deed") continue;

      Json entry = Json::parse(row.body);
      if (place > 0 && rows[place - 1].first == position) {
        entry.update(Json::parse(rows[place - 1].second.body));
      }
      entry["id"] = fmt::format("{:x}-{}", position.life, row.number);
      entry["utc_ms"] = row.utc_ms;
      if (fits(entry, query)) page.entries.push_back(std::move(entry));
    }
    if (rows.size() < rows_per_read) return {std::move(page.entries)};
  }
}

}  // namespace tidal::gateway
