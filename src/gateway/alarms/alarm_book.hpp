// The alarms that follow from a set of marks.
//
// A point's marks are read in the order of their cycles. An occurrence begins when a gateway raises
// it, and ends when all who raised it have cleared it. So gateways that notice a fault at different
// moments make one alarm of it, and gateways that disagree cannot make it chatter. An
// acknowledgement names a raise, and so can never reach a later occurrence.
#pragma once

#include <map>
#include <set>
#include <span>
#include <vector>

#include "gateway/alarms/mark.hpp"

namespace tidal::gateway {

struct Occurrence {
  std::vector<Mark> raises;
  std::set<std::uint16_t> holders;  // the gateways that have yet to clear it
  std::optional<Mark> cleared;
  std::optional<Mark> acknowledged;
  bool is_latest = true;  // of its point

  [[nodiscard]] const Mark& raised() const { return raises.front(); }
};

// What an operator sees: one occurrence, or a flood of one kind that came together.
struct Alarm {
  std::string id;  // includes a flood's size, so that nobody acknowledges more than they have seen
  std::vector<Occurrence> occurrences;

  [[nodiscard]] const Mark& raised() const { return occurrences.front().raised(); }
  [[nodiscard]] const AlarmTraits& traits() const { return traits_of(raised().point.kind); }
  [[nodiscard]] bool is_active() const;
  [[nodiscard]] bool is_acknowledged() const;
  [[nodiscard]] bool is_over() const { return !is_active() && is_acknowledged(); }
};

class AlarmBook {
 public:
  static constexpr std::size_t most_occurrences = 10'000;

  // Marks count from the next `refresh`.
  void add(const Mark& mark);
  void refresh();

  [[nodiscard]] std::span<const Alarm> alarms() const { return alarms_; }  // oldest first
  [[nodiscard]] const std::map<AlarmPoint, Occurrence>& active() const { return active_; }

  // An occurrence answers to the id of any of its raises, since those arrive in any order.
  [[nodiscard]] std::optional<Alarm> find(std::string_view id) const;

  [[nodiscard]] bool has_marks(const AlarmPoint& point) const { return marks_.contains(point); }

  // `now`, or later if need be to follow all marks of the point. Cycles can start again from zero.
  [[nodiscard]] Cycle next_cycle(const AlarmPoint& point, Cycle now) const;
  [[nodiscard]] Cycle next_shelving_cycle(const AlarmPoint& point, Cycle now) const;

  // The shelving that holds it now, or null.
  [[nodiscard]] const Mark* shelf_of(const Alarm& alarm, const Calendar& now) const;

  // Changes whenever anything above does.
  [[nodiscard]] std::uint64_t version(const Calendar& now) const;

 private:
  void forget_oldest(std::vector<Occurrence>& occurrences);

  std::map<AlarmPoint, std::set<Mark>> marks_;
  std::map<AlarmPoint, Mark> shelves_;  // the latest of each point; a turbine's stops share one
  bool has_changed_ = false;
  std::uint64_t changes_ = 0;
  std::vector<Alarm> alarms_;
  std::map<AlarmPoint, Occurrence> active_;
};

inline constexpr Duration longest_shelving = 24h;

}  // namespace tidal::gateway
