// The shelvings of alarms. One covers the occurrence that it names and, until it ends, later ones
// of the same point. A safe stop is a point of its own, so no shelving ever covers a later stop.
//
// A shelving is timed in cycles, and those can leap or go back. So its end is an event too, which
// names it. Whoever first sees that it has run out writes that, and so does an operator who
// replaces it.
#pragma once

#include <map>
#include <span>

#include "gateway/monitoring/alarm_occurrences.hpp"

namespace tidal::gateway {

inline constexpr Duration longest_shelving = 24h;

struct Shelving {
  AlarmEvent made;
  Cycle until;  // earlier than it was made for, if it has been shortened
};

class AlarmShelves {
 public:
  // Events take effect at the next `refresh`.
  void add(const AlarmEvent& event);
  void refresh();

  // The shelving that is in force for the occurrence, or null.
  [[nodiscard]] const Shelving* covering(const Occurrence& occurrence,
                                         const ClockReadings& now) const;

  // The events by which an operator shelves an occurrence, or with zero takes it off the shelf.
  [[nodiscard]] std::vector<AlarmEvent> shelve(const Occurrence& occurrence, Duration span,
                                               const std::string& by, const std::string& reason,
                                               const ClockReadings& now) const;

  // The events that end for good the shelvings which are not in force, or all of them, and that
  // shorten those which a blackout has stretched. `start` is when the caller first heard the array.
  [[nodiscard]] std::vector<AlarmEvent> ends(const ClockReadings& now, const ClockReadings& start,
                                             bool of_all) const;

  // A shelving runs out without a new event.
  [[nodiscard]] std::size_t count_in_force(const ClockReadings& now) const;

 private:
  using ShelvingName = std::pair<AlarmPoint, LamportStamp>;

  void add_stored(const AlarmEvent& event);
  [[nodiscard]] bool was_replaced(const AlarmEvent& shelving) const;

  std::map<ShelvingName, AlarmEvent> made_;
  std::map<ShelvingName, Cycle> shortened_to_;
  std::map<AlarmPoint, AlarmEvent> stored_;  // the last of each point, as add_stored has them
  std::multimap<AlarmPoint, Shelving> standing_;
};

}  // namespace tidal::gateway
