#include "lab/check/lateness.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>

namespace tidal::lab {
namespace {

// The time that the machine withheld from each node's cores.
class WithheldTime {
 public:
  explicit WithheldTime(const UnitRun& run) : cycle_(run.info.timing.cycle) {
    for (const auto& span : run.evidence.withheld) {
      if (!run.host_history.is_from_host(span)) continue;
      spans_.at(span.index)[{span.core, span.is_steal}].emplace(span.until, &span);
    }
  }

  // A core's backlog outlasts its cause, so the cycle before counts too. The two witnesses see the
  // same time, so their amounts are not added.
  [[nodiscard]] Duration around(ReplicaIndex index, TrueTime due, TrueTime done) const {
    Duration most{};
    for (const auto& [witness, spans] : spans_.at(index)) {
      Duration sum{};
      for (auto each = spans.lower_bound(due - cycle_);
           each != spans.end() && each->second->at < done; ++each) {
        sum += std::clamp(each->second->amount, 0ns, done - due);
      }
      most = std::max(most, sum);
    }
    return most;
  }

 private:
  using SpansByEnd = std::map<TrueTime, const Recorded<CpuWithheld>*>;

  Duration cycle_;
  std::array<std::map<std::pair<std::uint16_t, bool>, SpansByEnd>, turbine_node_index + 1> spans_;
};

// Drills on a quiet virtual machine show up to 2%. Those that failed with no fault had over 13%.
constexpr double heavy_steal_percent = 5;

// Steal is counted in ticks and read every 100 ms, so the records show only a part of a spell.
constexpr Duration unseen_spell = 500ms;

CycleSet withheld_cycles(const UnitRun& run) {
  CycleSet cycles;
  if (run.info.steal_percent < heavy_steal_percent) return cycles;
  for (const auto& span : run.evidence.withheld) {
    if (run.host_history.is_from_host(span))
      cycles += run.timeline.during(span.at - run.info.timing.cycle, span.until + unseen_spell);
  }
  return cycles;
}

}  // namespace

Lateness::Lateness(const UnitRun& run, const std::vector<Outage>& outages) {
  if (run.info.kind != RunKind::drill) return;
  any_starved_ = starved_in_service_ = withheld_ = withheld_cycles(run);
  const WithheldTime withheld{run};
  std::array<CycleSet, turbine_node_index + 1> starved;
  const auto add = [&](ReplicaIndex index, TrueTime due, TrueTime done, CycleRange cycles,
                       std::optional<Duration> queued) {
    if (done <= due || boost::icl::is_empty(cycles)) return;
    const Delay delay{cycles, done - due, queued, withheld.around(index, due, done)};
    delays_.at(index).push_back(delay);
    if (delay.is_starved()) starved.at(index) += cycles;
  };
  for (const auto& wake : run.evidence.late_wakes) {
    if (!run.host_history.is_from_host(wake)) continue;
    const CycleRange cycles = run.timeline.during(wake.due, wake.at + run.info.timing.cycle);
    add(wake.index, wake.due, wake.at, cycles, wake.queued);
  }
  // The turbine is late only in the cycles whose sample was late or absent.
  const RecordList<SampleRecord>& samples = run.evidence.samples;
  for (std::size_t index = 1; index < samples.size(); ++index) {
    const Recorded<SampleRecord>& sample = samples[index];
    const Cycle first = samples[index - 1].cycle + 1;
    add(turbine_node_index, samples[index - 1].at - samples[index - 1].late + run.info.timing.cycle,
        sample.at, through(first, sample.on_time ? sample.cycle - 1 : sample.cycle), {});
  }

  std::array<CycleSet, turbine_node_index + 1> down = starved;
  for (const CycleSet& cycles : starved) any_starved_ += cycles;
  for (const Outage& outage : outages) {
    if (!outage.fault->light_loss) down.at(outage.index()) += outage.lost;
    if (outage.is(FaultKind::machine_stall)) any_starved_ += outage.lost;
    if (outage.is(FaultKind::kill)) starved.at(outage.index()) -= outage.lost;
  }
  for (const CycleSet& cycles : starved) starved_in_service_ += cycles;
  beyond_promise_ = in_any_two({down[0], down[1], down[2]}) + down[turbine_node_index] + withheld_;
}

bool Lateness::starved_any_in(CycleRange cycles) const { return intersects(any_starved_, cycles); }

bool Lateness::starved_any_in_service(CycleRange cycles) const {
  return intersects(starved_in_service_, cycles);
}

std::string Lateness::describe(CycleRange cycles, std::string_view otherwise) const {
  std::vector<std::string> clauses;
  for (ReplicaIndex index = 0; index <= turbine_node_index; ++index) {
    const Delay* worst = nullptr;
    for (const Delay& delay : delays_.at(index)) {
      const bool is_worse = worst == nullptr || delay.late > worst->late;
      if (is_worse && boost::icl::intersects(delay.cycles, cycles)) worst = &delay;
    }
    if (worst == nullptr) continue;
    const std::string cause =
        worst->is_starved() ? fmt::format("the machine withheld {:.1f} ms", in_ms(worst->withheld))
        : worst->queued     ? fmt::format("up to {:.1f} ms on the run queue", in_ms(*worst->queued))
                            : "cause unknown";
    clauses.push_back(
        fmt::format("{} was {:.1f} ms late ({})",
                    index == turbine_node_index ? "the turbine" : fmt::format("replica {}", index),
                    in_ms(worst->late), cause));
  }
  return clauses.empty() ? std::string{otherwise}
                         : fmt::format("while {}", fmt::join(clauses, " and "));
}

}  // namespace tidal::lab
