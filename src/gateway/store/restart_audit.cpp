#include "gateway/store/restart_audit.hpp"

#include <fmt/format.h>

#include "record/names.hpp"

namespace tidal::gateway {
namespace {

constexpr const char* kind = "automatic_restart";
constexpr Duration period = 200ms;
// Each gateway waits this much longer than the one before it, and so finds that one's note.
constexpr Duration pause = 2s;
// An entry twice is better than none, so a gateway that is away is not awaited for longer.
constexpr Duration longest_wait = 2 * peer_timeout;
// A unit reports its last restart for ever, but a note is not kept for ever.
constexpr Duration oldest_recorded = 30 * 24h;

}  // namespace

RestartAudit::RestartAudit(const EventLoop& loop, const ArrayView& array, Ledger& notes,
                           AuditLog& trail)
    : loop_(loop), array_(array), notes_(notes), trail_(trail) {
  notes_.subscribe(kind, [this](const LedgerEntry& entry) {
    recorded_[entry.body.at("turbine")].emplace(entry.body.at("number"), entry.body.at("cycle"));
  });
}

void RestartAudit::advance() {
  const LocalTime now = loop_.now();
  if (now < due_) return;
  due_ = now + period;
  bool has_news = false;
  for (const TurbineId id : array_.numbers().in_service()) {
    const LastAutomaticRestart last = array_.last_automatic_restart(id);
    const RestartName name{last.number, last.cycle.value};
    if (last.number == 0 || recorded_[id].contains(name)) continue;
    const std::int64_t age_cycles = array_.turbine(id, now).cycle - last.cycle;
    if (age_cycles < oldest_recorded / array_.cycle_length())
      has_news |= seen_.try_emplace({id, name}, last, now).second;
  }
  if (has_news) notes_.start_anti_entropy();
  std::erase_if(seen_, [&](const auto& each) {
    const auto& [turbine, name] = each.first;
    const auto& [restart, seen] = each.second;
    if (!recorded_[turbine].contains(name) && is_its_turn(seen)) record(turbine, restart);
    return recorded_[turbine].contains(name);
  });
}

bool RestartAudit::is_its_turn(LocalTime seen) const {
  const Duration waited = loop_.now() - seen - pause * notes_.own_gateway();
  const bool has_all_notes =
      notes_.status().has_read_file() && notes_.status().caught_up_at() >= seen;
  return waited >= (has_all_notes ? 0ns : longest_wait);
}

void RestartAudit::record(TurbineId turbine, const LastAutomaticRestart& restart) {
  trail_.record({.action = "restart", .turbines = {turbine}, .who = "the unit"},
                {.outcome = AuditOutcome::done,
                 .detail = fmt::format("automatic restart number {}, after a stop for {}",
                                       restart.number, name_of(restart.cause)),
                 .cycle = restart.cycle});
  notes_.append(kind,
                {{"turbine", turbine}, {"number", restart.number}, {"cycle", restart.cycle.value}},
                2 * oldest_recorded);
}

}  // namespace tidal::gateway
