#include "lab/picture/overview.hpp"

#include <algorithm>

#include "lab/check/unit_run.hpp"

namespace tidal::lab {
namespace {

using Part = Failover::Part;

// How closely a time is placed in its cycle.
constexpr int steps_per_cycle = 50;

// What the first reading learns of one unit.
struct Unit {
  // The starts of some cycles. One is added whenever counting on from the last would be a step off.
  std::map<TrueTime, Cycle> marks;
  std::optional<Judged> obeyed;  // the last command so far
  TrueTime obeyed_at;
  Latch latch;  // as it last changed
  std::vector<Failover::RideThrough> ride_throughs;
  std::vector<TrueTime> upsets;
  std::vector<Entry> faults;
  Overview overview;  // of this unit alone, as others are read on other threads
};

void add(Strip& sum, const Strip& more) {
  std::ranges::transform(sum, more, sum.begin(), std::plus{});
}

void add_part(Failover& failover, NodeId node, Cycle cycle, Part part) {
  if (!failover.covers(cycle) || !node.is_replica()) return;
  Part& shown = failover.columns.at(cycle - failover.first).parts.at(node.index);
  shown = std::max(shown, part);
}

void add(Failover& failover, NodeId node, const Stepped& step) {
  add_part(failover, node, step.cycle, Part::proposed);
}

void add(Failover& failover, NodeId node, const Decided& decision) {
  add_part(failover, node, decision.cycle,
           owner_of(decision.epoch) == node.index ? Part::led : Part::followed);
}

void add(Failover& failover, NodeId /*turbine*/, const Sampled& sample) {
  if (!failover.covers(sample.cycle)) return;
  Failover::Column& column = failover.columns.at(sample.cycle - failover.first);
  column.sampled = true;
  column.stopped = sample.latched_stop != Cycle{};
}

// A stopped turbine is sent a command in every cycle, and to turn those away is nothing of note.
// Nor is a second deputy that says the same as the first.
void add(Failover& failover, NodeId /*turbine*/, const Judged& command) {
  if (command.is_solo() && command.verdict == Verdict::duplicate) return;
  if (command.kind == CommandKind::control && command.verdict == Verdict::latched) return;
  if (failover.covers(command.arrival_cycle)) failover.commands.push_back(command);
}

void add(Failover& /*failover*/, NodeId /*node*/, const auto& /*in_no_picture*/) {}

// Reads the records twice: `find_upsets`, then `frame_upsets` once, then `fill_in`. An upset is a
// moment that deserves a picture.
class Surveyor {
 public:
  explicit Surveyor(const RunInfo& info)
      : cycle_(info.timing.cycle),
        ride_through_(info.timing.ride_through),
        from_(info.judged_from.value_or(TrueTime{})),
        until_(info.judged_until.value_or(from_)),
        units_(info.turbines()) {}

  void find_upsets(const Entry& entry) {
    if (entry.node.is_gateway() || entry.node.unit >= units_.size()) return;
    Unit& unit = units_[entry.node.unit];
    if (const auto* sampled = std::get_if<Sampled>(&entry.record)) {
      mark(unit, sampled->cycle, entry.at - sampled->late);
    } else if (const auto* command = std::get_if<Judged>(&entry.record)) {
      if (is_accepted_control(*command)) note_command(unit, *command, entry.at);
    } else if (const auto* change = std::get_if<LatchChanged>(&entry.record)) {
      note_latch(unit, *change, entry.at);
    } else if (const auto* fault = std::get_if<Fault>(&entry.record)) {
      unit.faults.push_back(entry);
      paint(unit.overview.faults[fault->kind], entry.at, fault->until.value_or(until_));
      if (fault->was_leader && fault->kind != FaultKind::machine_stall) {
        unit.upsets.push_back(entry.at);
      }
    }
  }

  // Upsets that follow each other closely share a picture.
  void frame_upsets() {
    for (std::size_t id = 0; id < units_.size(); ++id) {
      Unit& unit = units_[id];
      if (unit.obeyed_at + 2 * cycle_ < until_) {
        paint(unit.overview.uncommanded, unit.obeyed_at + cycle_, until_);
      }
      std::ranges::sort(unit.upsets);
      TrueTime framed_until = from_;
      for (const TrueTime upset : unit.upsets) {
        if (upset < framed_until || upset > until_ || unit.marks.empty()) continue;
        unit.overview.failovers.push_back(frame(static_cast<TurbineId>(id), upset));
        framed_until = unit.overview.failovers.back().begins + (Failover::cycles - 2) * cycle_;
      }
    }
  }

  void fill_in(const Entry& entry) {
    if (entry.node.is_gateway() || entry.node.unit >= units_.size()) return;
    std::vector<Failover>& failovers = units_[entry.node.unit].overview.failovers;
    const Duration reach = 2 * Failover::cycles * cycle_;  // a paused node takes its notes late
    auto near = std::ranges::lower_bound(failovers, entry.at - reach, {}, &Failover::begins);
    for (; near != failovers.end() && near->begins <= entry.at + reach; ++near) {
      std::visit([&](const auto& record) { add(*near, entry.node, record); }, entry.record);
    }
  }

  Overview finish() && {
    Overview all;
    for (Unit& unit : units_) {
      for (const auto& [kind, strip] : unit.overview.faults) add(all.faults[kind], strip);
      add(all.uncommanded, unit.overview.uncommanded);
      std::ranges::move(unit.overview.failovers, std::back_inserter(all.failovers));
    }
    return all;
  }

 private:
  void mark(Unit& unit, Cycle cycle, TrueTime start) const {
    if (!unit.marks.empty()) {
      const auto [marked_start, marked_cycle] = *unit.marks.rbegin();
      if (abs(marked_start + (cycle - marked_cycle) * cycle_ - start) < cycle_ / steps_per_cycle) {
        return;
      }
    }
    unit.marks[start] = cycle;
  }

  void note_command(Unit& unit, const Judged& command, TrueTime at) {
    if (unit.obeyed && command.cycle > unit.obeyed->cycle + 1) {
      paint(unit.overview.uncommanded, unit.obeyed_at + cycle_, at - cycle_);
    }
    const bool new_leader = unit.obeyed && owner_of(command.epoch) != owner_of(unit.obeyed->epoch);
    if (new_leader || command.is_solo()) unit.upsets.push_back(at);
    unit.obeyed = command;
    unit.obeyed_at = at;
  }

  void note_latch(Unit& unit, const LatchChanged& change, TrueTime at) const {
    const Latch before = std::exchange(unit.latch, change.latch);
    if (!change.latch.is_set()) {
      // A restart of the plant latches a stop without a note.
      const bool in_time = (change.cycle - before.since) * cycle_ <= ride_through_;
      if (before.recoverable && in_time) unit.ride_throughs.push_back({before.since, change.cycle});
    } else if (change.latch.since != before.since) {
      // Its picture should show the empty cycles that led to it.
      unit.upsets.push_back(std::max(unit.obeyed_at, at - limits::watchdog_cycles * cycle_));
    }
  }

  void paint(Strip& strip, TrueTime from, TrueTime until) const {
    if (until < from_ || from >= until_ || until_ <= from_) return;
    const auto slice = [&](TrueTime time) {
      const double place =
          in_s(time - from_) / in_s(until_ - from_) * static_cast<double>(strip.size());
      return static_cast<std::size_t>(
          std::clamp(place, 0.0, static_cast<double>(strip.size() - 1)));
    };
    for (std::size_t each = slice(from); each <= slice(std::max(from, until)); ++each) {
      ++strip.at(each);
    }
  }

  [[nodiscard]] Failover frame(TurbineId id, TrueTime upset) const {
    const Unit& unit = units_[id];
    auto mark = unit.marks.upper_bound(upset);
    if (mark != unit.marks.begin()) --mark;
    const std::int64_t on = (upset - mark->first) / cycle_ - Failover::cycles_before;
    Failover failover{id, mark->second + on, mark->first + on * cycle_};
    const auto place = [&](TrueTime time) { return in_s(time - failover.begins) / in_s(cycle_); };
    for (const Entry& entry : unit.faults) {
      const auto& fault = std::get<Fault>(entry.record);
      const Failover::Hit hit{
          entry.node.index, fault.kind, std::max(place(entry.at), 0.0),
          std::min<double>(place(fault.until.value_or(until_)), Failover::cycles)};
      if (hit.from <= hit.until) failover.hits.push_back(hit);
    }
    for (const Failover::RideThrough& stop : unit.ride_throughs) {
      if (stop.since < failover.first + Failover::cycles && stop.released > failover.first) {
        failover.ride_throughs.push_back(stop);
      }
    }
    return failover;
  }

  Duration cycle_;
  Duration ride_through_;
  TrueTime from_;
  TrueTime until_;
  std::vector<Unit> units_;
};

}  // namespace

// The files come writer by writer, so where to look closely is known only after a first reading.
Overview overview_of(const std::filesystem::path& run, const RunInfo& info,
                     const Progress& progress) {
  Surveyor surveyor{info};
  const Lanes lanes{reading_threads()};
  read_records(
      run, [&](const Entry& entry) { surveyor.find_upsets(entry); },
      progress.stage("finding the failovers"), lanes);
  surveyor.frame_upsets();
  read_records(
      run, [&](const Entry& entry) { surveyor.fill_in(entry); }, progress.stage("drawing them"),
      lanes);
  return std::move(surveyor).finish();
}

}  // namespace tidal::lab
