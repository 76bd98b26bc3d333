// The alarms, as derived from the events that gateways exchange (alarm_event.hpp): each point's
// occurrences, gathered into floods, and the shelvings that cover them.
#pragma once

#include <map>
#include <span>

#include "gateway/monitoring/alarm_occurrences.hpp"
#include "gateway/monitoring/alarm_shelves.hpp"

namespace tidal::gateway {

// What an operator sees: one occurrence, or a flood of one kind that came together.
struct Alarm {
  std::string id;  // includes a flood's size, so that nobody acknowledges more than they have seen
  std::vector<Occurrence> occurrences;

  [[nodiscard]] const AlarmEvent& raised() const { return occurrences.front().raised(); }
  [[nodiscard]] const AlarmTraits& traits() const { return traits_of(raised().point.kind); }
  [[nodiscard]] bool is_active() const;
  [[nodiscard]] bool is_acknowledged() const;
  [[nodiscard]] bool is_over() const { return !is_active() && is_acknowledged(); }
};

class AlarmTable {
 public:
  static constexpr std::size_t most_occurrences = 10'000;

  // Events take effect at the next `refresh`.
  void add(const AlarmEvent& event);
  void add_entry(const nlohmann::json& events, LamportStamp stamp);  // as the ledger has them
  void refresh();

  [[nodiscard]] std::span<const Alarm> alarms() const { return alarms_; }  // oldest first

  // A point has several, oldest first, if gateways raised it without knowing of each other.
  [[nodiscard]] const std::multimap<AlarmPoint, Occurrence>& active() const { return active_; }

  // An occurrence is found by the id of any of its raises, since those arrive in any order.
  [[nodiscard]] std::optional<Alarm> find(std::string_view id) const;

  [[nodiscard]] bool has_events(const AlarmPoint& point) const { return points_.contains(point); }

  // `now`, or the next cycle that no raise of the point has in its id.
  [[nodiscard]] Cycle unused_cycle(const AlarmPoint& point, Cycle now) const;

  [[nodiscard]] const AlarmShelves& shelves() const { return shelves_; }

  // The shelving that is in force for the alarm, or null.
  [[nodiscard]] const Shelving* shelf_of(const Alarm& alarm, const ClockReadings& now) const;

  // Changes whenever anything above does.
  [[nodiscard]] std::uint64_t version(const ClockReadings& now) const;

 private:
  struct PointRecord {
    std::set<AlarmEvent> events;
    std::vector<Occurrence> occurrences;  // as of the last `refresh`
    bool has_changed = false;
  };

  void forget_oldest(std::vector<Occurrence>& occurrences);

  std::map<AlarmPoint, PointRecord> points_;
  AlarmShelves shelves_;
  bool has_changed_ = false;
  std::uint64_t changes_ = 0;
  std::vector<Alarm> alarms_;
  std::multimap<AlarmPoint, Occurrence> active_;
};

}  // namespace tidal::gateway
