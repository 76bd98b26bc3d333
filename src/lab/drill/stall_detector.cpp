#include "lab/drill/stall_detector.hpp"

#include <algorithm>

#include "lab/drill/steal.hpp"
#include "lab/drill/threads.hpp"
#include "os/clocks.hpp"

namespace tidal::lab {
namespace {

constexpr Duration steal_sample_period = 100ms;
constexpr int slots_per_withholding = 10;  // pieces this close together make one record

}  // namespace

std::vector<TimeSpan> stalls_during(const std::vector<TimeSpan>& stalls, TimeSpan stay,
                                    bool at_home, Duration shortest) {
  std::vector<TimeSpan> parts;
  for (auto stall = std::ranges::upper_bound(stalls, stay.from, {}, &TimeSpan::until);
       stall != stalls.end() && stall->from < stay.until; ++stall) {
    const TimeSpan part{std::max(stall->from, stay.from), std::min(stall->until, stay.until)};
    const bool struck_at_home = at_home && part.from == stall->from;
    if (struck_at_home || part.until - part.from >= shortest) parts.push_back(part);
  }
  return parts;
}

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
    for (const Instance node : nodes) watched.present[node] = {};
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

void StallDetector::end_stay(RecordBuffer& records, os::Core core, Instance node, TrueTime at) {
  WatchedCore& watched = cores_.at(core);
  const TimeSpan stay{watched.present.at(node), at};
  const bool at_home = watched.at_home.contains(node);
  for (const auto [from, until] :
       stalls_during(watched.stalls, stay, at_home, stall_slots * slot_)) {
    records.add(
        {from, node.node, Fault{.kind = FaultKind::machine_stall, .until = until}, node.host});
  }
  for (const bool is_steal : {false, true}) {
    const std::vector<Withholding>& spans = is_steal ? watched.steals : watched.pieces;
    TrueTime& recorded = watched.recorded_until[node].at(is_steal ? 1 : 0);
    for (auto span =
             std::ranges::upper_bound(spans, std::max(stay.from, recorded), {}, &TimeSpan::until);
         span != spans.end() && span->from < stay.until; ++span) {
      const CpuWithheld record{span->until, span->amount, static_cast<std::uint16_t>(core),
                               is_steal};
      records.add({span->from, node.node, record, node.host});
      recorded = span->until;
    }
  }
}

StallSummary StallDetector::finish(RecordBuffer& records, const RunInfo& run,
                                   const std::deque<CoreMove>& moves) {
  steal_sampler_ = {};
  for (auto& [core, watched] : cores_) watched.thread = {};
  StallSummary seen{.steal_percent = share_out_steal(run)};
  constexpr std::size_t moves_per_flush = 10'000;
  for (std::size_t done = 0; const CoreMove& move : moves) {
    if (++done % moves_per_flush == 0) records.flush();
    end_stay(records, move.from, move.node, move.at);
    const CoreChanged change{static_cast<std::uint16_t>(move.from),
                             static_cast<std::uint16_t>(move.to)};
    records.add({move.at, move.node.node, change, move.node.host});
    cores_.at(move.from).present.erase(move.node);
    cores_.at(move.to).present[move.node] = move.at;
  }
  for (const auto& [core, watched] : cores_) {
    for (const auto& [node, since] : watched.present) {
      end_stay(records, core, node, TrueTime::max());
      records.flush();
    }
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
