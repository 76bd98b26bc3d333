// A group's node on the turbines' side: its links, its clock, and the group's turbines. An I/O
// station that is larger than a group runs one of these for each of its groups.
//
// It wakes once in a cycle, even for one that no turbine may open, because the controllers need its
// time. Votes wait in the socket until then, and are judged by when they arrived.
#pragma once

#include <span>
#include <vector>

#include "core/actuator/station_unit.hpp"
#include "core/group/seat_clocks.hpp"
#include "core/link/node_links.hpp"

namespace tidal {

struct StationStart {
  Incarnation incarnation{};  // random, never zero. Each turbine is started with the same
  LocalTime now;
  Sync sync = Sync::on;
  Formats formats{};
};

class Station {
 public:
  // The turbines are those in service of one group, in order, and `config` is that of any of them.
  // They belong to the shell, which saves their states, and they outlive the station.
  Station(const NodeConfig& config, const StationStart& start,
          std::span<StationUnit* const> turbines);
  // A copy that runs these copies of its turbines, for a test that tries many futures.
  Station(const Station& other, std::span<StationUnit* const> turbines) : Station(other) {
    turbines_.assign(turbines.begin(), turbines.end());
  }

  // See core/clock/node.hpp.
  void receive(Bytes bytes, LocalTime arrived, NetworkIndex network = 0);
  Wake advance(LocalTime now);
  std::optional<Datagram> transmit(LocalTime now);
  void take_log_entries(const auto& record) {
    for (StationUnit* turbine : turbines_) {
      const NodeId id = NodeId::turbine(turbine->links().unit());
      for (const TurbineLogEntry& entry : turbine->log_entries()) record(id, entry);
      turbine->clear_log_entries();
    }
  }
  void for_each_unit(const auto& visit) const {
    for (const StationUnit* turbine : turbines_) visit(NodeId::turbine(turbine->links().unit()));
  }
  [[nodiscard]] Stamp stamp_of(TurbineId unit, LocalTime now) const;
  [[nodiscard]] const ArrayClock& clock() const { return clock_; }
  [[nodiscard]] const Traffic& traffic() const { return links_.traffic(); }
  // A turbine that is no longer listed has been retired, and is never woken again.
  void relink(std::span<const NodeConfig> units);
  // These two replace a turbine between wakes, as for another type, while the others go on. The new
  // one must have a later life than the old. Neither allocates, if the old one was withdrawn first.
  void withdraw(const StationUnit& turbine);
  void admit(StationUnit& turbine);
  void set_losing_records(bool losing);
  // For fault injection. If bit n is set, the group's nth unit is not given its rows.
  void lose_rows(std::uint64_t units) { units_losing_rows_ = units; }

 private:
  Station(const Station&) = default;

  [[nodiscard]] StationUnit* turbine_of(TurbineId unit) const;

  Timetable timetable_;
  NodeLinks links_;
  std::vector<StationUnit*> turbines_;
  SeatClocks seat_clocks_;
  ArrayClock clock_;
  LocalTime wake_;
  std::uint64_t units_losing_rows_ = 0;
};

static_assert(Node<Station>);

}  // namespace tidal
