// A replica's events switch conditions such as "sure" on and off. This says what held at any note.
#pragma once

#include <algorithm>
#include <initializer_list>
#include <map>

#include "lab/check/unit_run.hpp"

namespace tidal::lab {

class Spells {
 public:
  // Where the oldest records were dropped, a replica has the benefit of the doubt.
  Spells(const UnitRun& run, EventKind begins, std::initializer_list<EventKind> ends)
      : holders_(run.holders), blank_{{TrueTime::min(), 0, run.begins_late}} {
    for (const auto& event : run.evidence.events) {
      if (event.kind != begins && std::ranges::count(ends, event.kind) == 0) continue;
      Switches& switches = switches_.try_emplace({event.index, event.host}, blank_).first->second;
      switches.push_back({event.at, event.order, event.kind == begins});
    }
  }

  template <typename T>
  [[nodiscard]] bool held_at(const Noted<T>& note) const {
    const Switches& switches = switches_of(note.index, note.host);
    return std::prev(std::ranges::upper_bound(switches, note.order, {}, &Switch::order))->on;
  }

  // Of the replica that made this command. If it was alone, it may not have known of a move since
  // its last decision.
  [[nodiscard]] bool held_sometime(const Judged& command, TrueTime from, TrueTime until) const {
    const auto held_for_holder_in = [&](Cycle cycle) {
      const ReplicaIndex index = command.replica;
      return held_sometime(switches_of(index, holders_.in(index, cycle)), from, until);
    };
    return held_for_holder_in(command.cycle) ||
           (command.is_solo() && held_for_holder_in(command.decided));
  }

 private:
  struct Switch {
    TrueTime at;
    std::uint32_t order = 0;
    bool on = false;
  };
  using Switches = std::vector<Switch>;

  static bool held_sometime(const Switches& switches, TrueTime from, TrueTime until) {
    return std::any_of(std::prev(std::ranges::lower_bound(switches, from, {}, &Switch::at)),
                       std::ranges::upper_bound(switches, std::max(from, until), {}, &Switch::at),
                       [](const Switch& change) { return change.on; });
  }

  [[nodiscard]] const Switches& switches_of(ReplicaIndex index, HostId host) const {
    for (const auto& [writer, switches] : switches_) {
      if (writer.first == index && Holders::may_be_same(writer.second, host)) return switches;
    }
    return blank_;
  }

  const Holders& holders_;
  Switches blank_;
  std::map<std::pair<ReplicaIndex, HostId>, Switches> switches_;
};

}  // namespace tidal::lab
