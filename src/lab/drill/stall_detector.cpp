#include "lab/drill/stall_detector.hpp"

#include <algorithm>
#include <utility>

#include "lab/drill/steal.hpp"
#include "lab/drill/threads.hpp"
#include "os/clocks.hpp"

namespace tidal::lab {
namespace {

constexpr Duration steal_sample_period = 100ms;
constexpr int slots_per_withholding = 10;  // pieces this close together make one record

template <typename Span>
void add_all(std::set<const Span*>& hits, std::type_identity_t<std::span<const Span>> spans) {
  for (const Span& span : spans) hits.insert(&span);
}

}  // namespace

void add_piece(std::vector<Withholding>& pieces, TimeSpan late, Duration slot) {
  const Duration amount = late.until - late.from;
  if (amount < slot / 2) return;
  if (pieces.empty() || late.from > pieces.back().from + slots_per_withholding * slot) {
    pieces.push_back({late, {}});
  }
  pieces.back().until = late.until;
  pieces.back().amount += amount;
}

// The totals are rounded down, so a rise of one tick proves nothing.
void add_steal(std::vector<Withholding>& steals, TimeSpan span, Duration rise, Duration tick) {
  if (rise > tick) steals.push_back({span, rise - tick});
}

void StallDetector::add(const std::map<os::Core, Instances>& nodes_by_core) {
  for (const auto& [core, nodes] : nodes_by_core) {
    WatchedCore& watched = cores_[core];
    watched.at_home.insert(nodes.begin(), nodes.end());
    if (watched.thread.joinable()) continue;
    watched.thread =
        std::jthread{[&watched, slot = slot_, own = core](const std::stop_token& stop) {
          pin_and_prioritize({own}, stall_detector_priority);
          watch(stop, slot, watched);
        }};
  }
}

void StallDetector::watch(const std::stop_token& stop, Duration slot, WatchedCore& watched) {
  TrueTime woke = os::true_now();
  while (!stop.stop_requested()) {
    const TrueTime due = woke + slot;
    os::sleep_until(due);
    woke = os::true_now();
    if (woke - due >= stall_slots * slot) watched.stalls.push_back({due, woke});
    add_piece(watched.pieces, {due, woke}, slot);
  }
}

void StallDetector::sample_steal(const std::stop_token& stop) {
  for (bool is_last = false; !is_last;) {
    is_last = stop.stop_requested();
    steal_samples_.push_back({.by_core = read_steal().by_core});
    steal_samples_.back().at = os::true_now();
    if (!is_last) os::sleep_until(os::true_now() + steal_sample_period);
  }
}

// Gives each core its steal time, and returns their mean share of the judged window.
std::optional<double> StallDetector::share_out_steal(const RunInfo& run) {
  Duration stolen{};
  Duration watched_for{};
  for (std::size_t index = 1; index < steal_samples_.size(); ++index) {
    const StealSample& last = steal_samples_[index - 1];
    const StealSample& next = steal_samples_[index];
    for (auto& [core, watched] : cores_) {
      if (!last.by_core.contains(core) || !next.by_core.contains(core)) continue;
      const Duration rise = next.by_core.at(core) - last.by_core.at(core);
      add_steal(watched.steals, {last.at, next.at}, rise, steal_tick());
      if (next.at < run.judged_from || last.at > run.judged_until) continue;
      stolen += rise;
      watched_for += next.at - last.at;
    }
  }
  return watched_for > 0ns ? std::optional{100 * in_s(stolen) / in_s(watched_for)} : std::nullopt;
}

void StallDetector::record(RecordBuffer& records, os::Core core, const Instances& parts,
                           const Hits& hits) {
  for (const auto [node, host] : parts) {
    for (const TimeSpan* stall : hits.stalls) {
      records.add({stall->from, node,
                   Fault{.kind = FaultKind::machine_stall, .until = stall->until}, host});
    }
    for (const bool is_steal : {false, true}) {
      for (const Withholding* span : is_steal ? hits.steals : hits.pieces) {
        const CpuWithheld record{span->until, span->amount, static_cast<std::uint16_t>(core),
                                 is_steal};
        records.add({span->from, node, record, host});
      }
    }
  }
  records.flush();
}

StallSummary StallDetector::finish(RecordBuffer& records, const RunInfo& run,
                                   const GroupTable& groups,
                                   std::optional<std::span<const os::LateVisit>> visits) {
  steal_sampler_ = {};
  for (auto& [core, watched] : cores_) watched.thread = {};
  StallSummary seen{.steal_percent = share_out_steal(run)};
  for (const auto& [core, watched] : cores_) {
    std::map<Instance, Hits> visitors;
    for (const os::LateVisit& visit : visits.value_or(std::span<const os::LateVisit>{})) {
      if (visit.core != core) continue;
      Hits& hits = visitors[visit.controller];
      add_all(hits.stalls, spans_that_delayed(watched.stalls, visit, run.timing.cycle));
      add_all(hits.pieces, spans_that_delayed(watched.pieces, visit, run.timing.cycle));
      add_all(hits.steals, spans_that_delayed(watched.steals, visit, run.timing.cycle));
    }
    for (const Instance node : watched.at_home) {
      Hits hits = std::exchange(visitors[node], {});
      if (!visits || node.node.is_turbine()) add_all(hits.stalls, watched.stalls);
      add_all(hits.pieces, watched.pieces);
      add_all(hits.steals, watched.steals);
      record(records, core, groups.parts_of({node}), hits);
    }
    for (const auto& [node, hits] : visitors) record(records, core, groups.parts_of({node}), hits);
    for (const TimeSpan& stall : watched.stalls) {
      if (stall.until < run.judged_from || stall.from > run.judged_until) continue;
      ++seen.count;
      seen.longest = std::max(seen.longest, stall.until - stall.from);
    }
  }
  cores_.clear();
  return seen;
}

}  // namespace tidal::lab
