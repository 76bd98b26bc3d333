// Picks out of each survey what is worth remembering.
//
// Surveys come only ten times a second, so nothing here is guessed from how they look: missed
// cycles are the actuator's own count, and an epoch tells the cycle in which it was claimed.
#pragma once

#include <set>
#include <vector>

#include "gateway/history/events.hpp"
#include "gateway/history/trends.hpp"
#include "gateway/survey/survey.hpp"

namespace tidal::gateway {

// All that is to be remembered of one survey.
struct Chapter {
  Calendar calendar;
  std::vector<Readings> readings;  // the array's, and then each turbine's
  std::vector<TurbineEvent> events;
  std::vector<std::pair<TurbineId, Latch>> stops;  // that needed a restart, however briefly
  std::vector<std::pair<TurbineId, BlackBoxEntry>> moments;
};

class Chronicle {
 public:
  void hear(TurbineId turbine, const Report& report);

  // All since the last call.
  Chapter take(const Survey& survey);

 private:
  void hear_of(TurbineId turbine, const Latch& latch);
  void compare(TurbineId id, const TurbineView& before, const TurbineView& after);
  void compare(TurbineId id, const Configuration& before, const Configuration& after);

  Chapter next_;
  std::vector<TurbineView> last_measured_;

  // Turbines repeat these for as long as they are stopped.
  std::set<std::pair<TurbineId, Cycle>> stops_heard_;
  std::set<std::pair<TurbineId, Cycle>> moments_heard_;
  LocalTime forget_at_;
};

}  // namespace tidal::gateway
