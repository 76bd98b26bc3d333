#include "lab/drill/stall_detector.hpp"

#include <algorithm>

#include "lab/drill/threads.hpp"
#include "os/clocks.hpp"

namespace tidal::lab {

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
  }
}

StallSummary StallDetector::finish(RecordBuffer& records, const RunInfo& run,
                                   const std::deque<CoreMove>& moves) {
  for (auto& [core, watched] : cores_) watched.thread = {};
  const auto end_stay = [&](const WatchedCore& watched, Instance node, TrueTime at) {
    const TimeSpan stay{watched.present.at(node), at};
    const bool at_home = watched.at_home.contains(node);
    for (const auto [from, until] :
         stalls_during(watched.stalls, stay, at_home, stall_slots * slot_)) {
      records.add(
          {from, node.node, Fault{.kind = FaultKind::machine_stall, .until = until}, node.host});
    }
  };
  constexpr std::size_t moves_per_flush = 10'000;
  for (std::size_t done = 0; const CoreMove& move : moves) {
    if (++done % moves_per_flush == 0) records.flush();
    end_stay(cores_.at(move.from), move.node, move.at);
    cores_.at(move.from).present.erase(move.node);
    cores_.at(move.to).present[move.node] = move.at;
  }
  StallSummary seen;
  for (const auto& [core, watched] : cores_) {
    for (const auto& [node, since] : watched.present) end_stay(watched, node, TrueTime::max());
    for (const TimeSpan& stall : watched.stalls) {
      if (stall.until < run.judged_from || stall.from > run.judged_until) continue;
      seen = {seen.count + 1, std::max(seen.longest, stall.until - stall.from)};
    }
    records.flush();
  }
  cores_.clear();
  return seen;
}

}  // namespace tidal::lab
