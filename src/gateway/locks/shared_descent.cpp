#include "gateway/locks/shared_descent.hpp"

namespace tidal::gateway {
namespace {

using Json = nlohmann::json;

constexpr const char* descent_kind = "descent";
constexpr const char* ended_kind = "ended_stops";
constexpr Duration period = 500ms;
constexpr std::size_t facts_per_entry = 250;

Json json_of(HistoryPoint point) { return {point.generation, point.top.value}; }
HistoryPoint point_in(const Json& json) { return {json.at(0), {json.at(1)}}; }

void append(Ledger& ledger, const char* kind, const auto& facts, const auto& to_json) {
  Json body = Json::array();
  for (const auto& [turbine, fact] : facts) {
    body.push_back(to_json(turbine, fact));
    if (body.size() == facts_per_entry)
      ledger.append(kind, std::exchange(body, Json::array()), forever);
  }
  if (!body.empty()) ledger.append(kind, body, forever);
}

}  // namespace

SharedDescent::SharedDescent(Witness& witness, const EventLoop& loop, Ledger& ledger)
    : witness_(witness), loop_(loop), ledger_(ledger) {
  ledger.subscribe(descent_kind, [this](const LedgerEntry& entry) {
    for (const Json& each : entry.body)
      witness_.add_link(each.at(0), {point_in(each.at(1)), point_in(each.at(2)), each.at(3)});
  });
  ledger.subscribe(ended_kind, [this](const LedgerEntry& entry) {
    for (const Json& each : entry.body)
      witness_.add_end(each.at(0), {each.at(1), point_in(each.at(2))});
  });
}

// It waits for the ledger, or it would write again what that has.
void SharedDescent::advance() {
  if (loop_.now() < next_turn_ || !ledger_.status().is_ready()) return;
  next_turn_ = loop_.now() + period;
  append(ledger_, descent_kind, witness_.take_new_links(),
         [](TurbineId turbine, const DescentLink& link) {
           return Json{turbine, json_of(link.later), json_of(link.earlier), link.is_direct};
         });
  append(ledger_, ended_kind, witness_.take_new_ends(),
         [](TurbineId turbine, const EndedStop& end) {
           return Json{turbine, end.stop, json_of(end.by)};
         });
}

}  // namespace tidal::gateway
