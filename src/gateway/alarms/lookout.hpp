// Turns one gateway's opinions into marks, once they have lasted.
//
// It compares them with the book, not with what it said before, so it needs no memory of its own:
// after a restart, or when marks arrive late, it simply adds whatever is missing.
#pragma once

#include <vector>

#include "gateway/alarms/alarm_book.hpp"
#include "gateway/alarms/rules.hpp"

namespace tidal::gateway {

class Lookout {
 public:
  Lookout(const Schedule& schedule, const AlarmBook& book) : schedule_(schedule), book_(book) {}

  // Every stop that needs a restart raises an alarm, however briefly it was latched.
  void hear_of_stop(TurbineId turbine, const Latch& latch);

  // The marks that the book lacks.
  std::vector<Mark> review(const Survey& survey, const GatewayStates& gateways,
                           bool is_history_failing);

 private:
  struct Held {
    Opinion opinion = Opinion::unknown;
    LocalTime since;
  };

  void form_opinions(const AlarmRules& rules, LocalTime now);
  void raise_points(const Calendar& now, std::uint16_t self, std::vector<Mark>& marks) const;
  void clear_points(const Survey& survey, const GatewayStates& gateways,
                    std::vector<Mark>& marks) const;
  [[nodiscard]] bool has_lasted(const AlarmPoint& point, Opinion opinion, LocalTime now) const;

  const Schedule& schedule_;
  const AlarmBook& book_;
  std::array<std::vector<Held>, alarm_traits.size()> opinions_;  // by kind, then subject
  std::map<AlarmPoint, StopCause> new_stops_;
  std::optional<LocalTime> quiet_until_;
};

}  // namespace tidal::gateway
