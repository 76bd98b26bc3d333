#include "core/group/station.hpp"

#include <algorithm>

namespace tidal {
namespace {

// A turbine whose clock steps back must wait until it reaches unused cycles again. So a station
// follows its controllers back only this far. Beyond that, they have to step forward to it.
constexpr Duration longest_step_back = 1s;

ArrayTime latest_of(std::span<StationUnit* const> turbines, const auto& time_of) {
  ArrayTime latest = ArrayTime::min();
  for (const StationUnit* turbine : turbines) latest = std::max(latest, (turbine->*time_of)());
  return latest;
}

}  // namespace

Station::Station(const NodeConfig& config, const StationStart& start,
                 std::span<StationUnit* const> turbines)
    : timetable_(config.timetable),
      links_({.self = config.node(),
              .incarnation = start.incarnation,
              .schedule = config.schedule,
              .cycle = config.timetable.timing.cycle,
              .address = config.address,
              .formats = start.formats,
              .networks = config.networks()},
             config.peers),
      turbines_(turbines.begin(), turbines.end()),
      clock_(config, start.now, latest_of(turbines, &StationUnit::guess),
             latest_of(turbines, &StationUnit::floor), start.sync),
      wake_(start.now) {}

StationUnit* Station::turbine_of(TurbineId unit) const {
  const auto unit_of = [](const StationUnit* turbine) { return turbine->links().unit(); };
  const auto found = std::ranges::lower_bound(turbines_, unit, {}, unit_of);
  return found != turbines_.end() && unit_of(*found) == unit ? *found : nullptr;
}

void Station::receive(Bytes bytes, LocalTime arrived, NetworkIndex network) {
  const Delivery* frame = links_.open(bytes, arrived, network);
  if (frame == nullptr || !frame->from.is_replica()) return;
  const Arrival arrival{arrived, clock_.estimate(arrived)};
  while (Row* row = links_.next_row()) {
    if ((units_losing_rows_ >> (row->unit - frame->from.unit) & 1U) != 0) continue;
    if (StationUnit* turbine = turbine_of(row->unit)) turbine->receive(*row, arrival, links_);
  }
  const auto holds_seat = [&](HostId host) {
    return std::ranges::any_of(turbines_, [&](const StationUnit* turbine) {
      return turbine->links().assignment().hosts[frame->from.index] == host;
    });
  };
  if (seat_clocks_.counts(*frame, arrived, timetable_.timing, holds_seat))
    clock_.observe(*frame, arrived);
}

Wake Station::advance(LocalTime now) {
  const Duration cycle_length = timetable_.timing.cycle;
  if (now < wake_) {
    if (wake_ - now <= 2 * cycle_length) return {wake_};  // too early
    // The oscillator has jumped back. Array time goes on from where this wake was due.
    clock_.undo_jump(wake_, now);
  }
  clock_.correct(now);
  const Moment moment{now, clock_.estimate(now), clock_.state(now)};
  bool has_opened = false;
  for (StationUnit* turbine : turbines_) has_opened |= turbine->advance(moment, wake_, links_);

  const Cycle cycle = timetable_.cycle_at(moment.time);
  if (has_opened) clock_.raise_floor(timetable_.start_of(cycle) - longest_step_back);
  wake_ = moment.state == ClockState::cold ? now + cycle_length
                                           : clock_.when(timetable_.start_of(cycle + 1));
  return {wake_};
}

Stamp Station::stamp_of(TurbineId unit, LocalTime now) const {
  return {clock_.estimate(now) + turbine_of(unit)->links().lead(), clock_.state(now)};
}

std::optional<Datagram> Station::transmit(LocalTime now) {
  return links_.transmit(now, clock_.stamp(now));
}

void Station::relink(std::span<const NodeConfig> units) {
  if (units.empty()) return turbines_.clear();
  links_.relink(units.front().peers);
  std::erase_if(turbines_, [&](const StationUnit* turbine) {
    return !units.front().group.serves(turbine->links().unit());
  });
  for (const NodeConfig& config : units) {
    if (StationUnit* turbine = turbine_of(config.self.unit)) turbine->relink(config);
  }
}

void Station::withdraw(const StationUnit& turbine) { std::erase(turbines_, &turbine); }

void Station::admit(StationUnit& turbine) {
  const auto unit_of = [](const StationUnit* each) { return each->links().unit(); };
  turbine.join(links_.endpoint());
  turbines_.insert(std::ranges::upper_bound(turbines_, unit_of(&turbine), {}, unit_of), &turbine);
}

void Station::set_losing_records(bool losing) {
  for (StationUnit* turbine : turbines_) turbine->set_losing_records(losing);
}

}  // namespace tidal
