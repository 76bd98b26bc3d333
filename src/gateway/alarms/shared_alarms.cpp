#include "gateway/alarms/shared_alarms.hpp"

namespace tidal::gateway {
namespace {

using Json = nlohmann::json;

constexpr const char* ledger_kind = "alarm";
constexpr Duration marks_kept = 90 * 24h;
constexpr std::size_t marks_per_entry = 50;

}  // namespace

SharedAlarms::SharedAlarms(Ledger& ledger, const ArrayConfig& config)
    : ledger_(ledger), list_(book_, config) {
  ledger.follow(ledger_kind, [this](const LedgerEntry& entry) {
    for (const Json& json : entry.body) {
      if (const auto mark = mark_from(json)) book_.add(*mark);
    }
  });
}

Json SharedAlarms::counts(const Calendar& now) {
  if (is_catching_up()) return nullptr;
  refresh();
  return list_.counts(now);
}

// Entries are saved in order, so the last one answers for all.
void SharedAlarms::write(std::span<const Mark> marks, const Ledger::Settled& settled) {
  while (!marks.empty()) {
    Json body = Json::array();
    for (; !marks.empty() && body.size() < marks_per_entry; marks = marks.subspan(1)) {
      body.push_back(to_json(marks.front()));
    }
    ledger_.append(ledger_kind, body, marks_kept, marks.empty() ? settled : nullptr);
  }
  book_.refresh();
}

}  // namespace tidal::gateway
