// Detects stalls of the machine itself, when the hypervisor or the kernel takes a core away, so
// that they are not blamed on the protocol. On each core, a thread with a higher priority than any
// node sleeps a slot at a time, and records when it wakes late.
//
// A stall is a wake that is at least two slots late. That can cost a node its turn, and is far
// above ordinary jitter. It is recorded from when the thread should have woken, so every stall of
// three slots is detected, and none is recorded as longer than it was.
//
// A core can also be withheld in smaller pieces. The detector adds those up, and samples each
// core's steal time too. Neither excuses anything: they only tell the machine's lateness from the
// system's.
#pragma once

#include <algorithm>
#include <map>
#include <set>
#include <thread>
#include <vector>

#include "lab/drill/record_buffer.hpp"
#include "lab/scenario/instances.hpp"
#include "os/fault_injection.hpp"
#include "os/realtime.hpp"
#include "record/run_info.hpp"

namespace tidal::lab {

inline constexpr int stall_slots = 2;

struct StallSummary {
  std::size_t count = 0;
  Duration longest{};
  std::optional<double> steal_percent;  // the mean of the watched cores
};

struct TimeSpan {
  TrueTime from;
  TrueTime until;

  bool operator==(const TimeSpan&) const = default;
};

// Those of a core's spans, which are sorted, that can have made a controller late in this visit. A
// core's backlog outlasts its cause, so the cycle before counts too.
template <std::derived_from<TimeSpan> Span>
std::span<const Span> spans_that_delayed(const std::vector<Span>& spans, const os::LateVisit& visit,
                                         Duration cycle) {
  const auto first = std::ranges::upper_bound(spans, visit.due - cycle, {}, &TimeSpan::until);
  return {first, std::ranges::lower_bound(first, spans.end(), visit.done, {}, &TimeSpan::from)};
}

// The machine withheld a core for at least `amount` of the span.
struct Withholding : TimeSpan {
  Duration amount{};
};

// Adds a late wake of the detector to the list, unless it is within ordinary jitter.
void add_piece(std::vector<Withholding>& pieces, TimeSpan late, Duration slot);

// What the kernel's totals of steal time for a core prove, if they rose by `rise` in the span.
void add_steal(std::vector<Withholding>& steals, TimeSpan span, Duration rise, Duration tick);

class StallDetector {
 public:
  // Watches each of these cores, for the nodes whose home it is.
  StallDetector(const std::map<os::Core, Instances>& nodes_by_core, Duration slot) : slot_(slot) {
    add(nodes_by_core);
  }
  void add(const std::map<os::Core, Instances>& nodes_by_core);  // some may be known already

  // Stops watching, and records each stall as a fault of the stations on its core, and of the
  // controllers that it made late there. Without `visits`, that is every node of the core. Also
  // records the time withheld. Returns a summary of the stalls in the run's judged window.
  StallSummary finish(RecordBuffer& records, const RunInfo& run, const GroupTable& groups,
                      std::optional<std::span<const os::LateVisit>> visits);

 private:
  struct WatchedCore {
    std::set<Instance> at_home;
    std::vector<TimeSpan> stalls;
    std::vector<Withholding> pieces;
    std::vector<Withholding> steals;
    std::jthread thread;
  };

  // What one node suffered on one core.
  struct Hits {
    std::set<const TimeSpan*> stalls;
    std::set<const Withholding*> pieces;
    std::set<const Withholding*> steals;
  };

  struct StealSample {
    TrueTime at;
    std::map<os::Core, Duration> by_core;
  };

  static void watch(const std::stop_token& stop, Duration slot, WatchedCore& watched);
  void sample_steal(const std::stop_token& stop);
  std::optional<double> share_out_steal(const RunInfo& run);
  static void record(RecordBuffer& records, os::Core core, const Instances& parts,
                     const Hits& hits);

  Duration slot_;
  std::map<os::Core, WatchedCore> cores_;
  std::vector<StealSample> steal_samples_;
  std::jthread steal_sampler_{[this](const std::stop_token& stop) { sample_steal(stop); }};
};

}  // namespace tidal::lab
