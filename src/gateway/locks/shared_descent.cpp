#include "gateway/locks/shared_descent.hpp"

namespace tidal::gateway {
namespace {

using Json = nlohmann::json;

constexpr const char* descent_kind = "descent";
constexpr Duration period = 500ms;
constexpr std::size_t links_per_entry = 250;

Json json_of(HistoryPoint point) { return {point.generation, point.top.value}; }
HistoryPoint point_in(const Json& json) { return {json.at(0), {json.at(1)}}; }

}  // namespace

SharedDescent::SharedDescent(Witness& witness, const EventLoop& loop, Ledger& ledger)
    : witness_(witness), loop_(loop), ledger_(ledger) {
  ledger.subscribe(descent_kind, [this](const LedgerEntry& entry) {
    for (const Json& each : entry.body)
      witness_.add_link(each.at(0), {point_in(each.at(1)), point_in(each.at(2)), each.at(3)});
  });
}

// It waits for the ledger, or it would write again what that has.
void SharedDescent::advance() {
  if (loop_.now() < next_turn_ || !ledger_.status().is_ready()) return;
  next_turn_ = loop_.now() + period;
  Json links = Json::array();
  const auto write = [&] {
    ledger_.append(descent_kind, std::exchange(links, Json::array()), forever);
  };
  for (const auto& [turbine, link] : witness_.take_new_links()) {
    links.push_back({turbine, json_of(link.later), json_of(link.earlier), link.is_direct});
    if (links.size() == links_per_entry) write();
  }
  if (!links.empty()) write();
}

}  // namespace tidal::gateway
