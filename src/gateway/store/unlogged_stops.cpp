#include "gateway/store/unlogged_stops.hpp"

namespace tidal::gateway {
namespace {

// Each gateway waits this much longer than the one before it, and so finds that one's entry.
constexpr Duration pause = 1s;

// Orders wait for the thread that reads a page.
constexpr std::size_t entries_per_page = 100;

}  // namespace

UnloggedStops::UnloggedStops(const EventLoop& loop, const ArrayView& array, Ledger& ledger,
                             AuditLog& trail)
    : loop_(loop), array_(array), ledger_(ledger), trail_(trail), due_(loop.now() + pause) {}

void UnloggedStops::advance() {
  if (is_reading_ || loop_.now() < due_) return;
  if (!sought_.is_seeking()) return begin_search();
  if (has_whole_trail()) read_page();
}

// The entry may be at any gateway, so nothing is concluded while one is away. And only the file is
// searched, which lacks the newest entries while the disk fails.
bool UnloggedStops::has_whole_trail() const {
  return ledger_.status().caught_up_at() >= sought_since_ && !ledger_.persister().is_failing();
}

// The setpoints of a unit that is held may be from old disks, and an engineer has yet to judge
// them.
void UnloggedStops::begin_search() {
  const LocalTime now = loop_.now();
  for (TurbineId id = 0; id < array_.turbines(); ++id) {
    if (taken_up_.contains(id)) continue;
    const TurbineView turbine = array_.turbine(id, now);
    if (!turbine.has_setpoints || turbine.awaits_locks) continue;
    taken_up_[id] = turbine.newest.generation_id;
    sought_.seek(id, turbine.newest, array_.known_stops(id, now).saved, turbine.cycle, array_);
  }
  position_ = {};
  first_tick_.reset();
  has_read_to_end_ = false;
  due_ = sought_since_ = now + pause * (1 + 2 * ledger_.own_gateway());
}

void UnloggedStops::read_page() {
  is_reading_ = true;
  const AuditQuery query{.before = position_, .limit = entries_per_page};
  ledger_.persister().read([query](LedgerFile& file) { return search_trail(file, query); },
                           std::bind_front(&UnloggedStops::take_page, this),
                           [this](const std::string&) {
                             is_reading_ = false;
                             due_ = loop_.now() + pause;
                           });
}

// A long trail takes minutes to read, in which another gateway may record the same finding. So the
// entries that have come since the search began are read last.
void UnloggedStops::take_page(const AuditPage& page) {
  is_reading_ = false;
  if (!has_whole_trail()) return;
  for (std::size_t index = 0; index < page.entries.size(); ++index) {
    sought_.compare(page.entries[index], page.ticks[index]);
  }
  if (!first_tick_) first_tick_ = page.ticks.empty() ? INT64_MAX : page.ticks.front();
  position_ = page.next.value_or(LedgerFile::Position{});
  if (has_read_to_end_ && (!page.next || page.next->tick < first_tick_)) return record_found();
  has_read_to_end_ |= !page.next;
  if (page.next) sought_.settle(page.next->tick);
}

// What a unit had before a cold start cannot be compared with the entries from after it.
void UnloggedStops::record_found() {
  std::erase_if(taken_up_, [&](const auto& each) {
    const TurbineView turbine = array_.turbine(each.first, loop_.now());
    const bool is_outdated = turbine.has_setpoints && turbine.newest.generation_id != each.second;
    if (is_outdated) sought_.give_up(each.first);
    return is_outdated;
  });
  for (const auto& [event, result] : sought_.finish()) trail_.record(event, result);
}

}  // namespace tidal::gateway
