// A flight recorder: it keeps the cycles around each safe stop that needs a restart, for operators
// to study.
//
// A slow sensor trips its turbine seconds after its value went bad, and a rotor takes seconds to
// come to rest. So beyond those cycles it keeps one in each second: the *lead-in* before the stop,
// and the *run-down* after it, which ends once the rotor is at rest or the turbine is restarted.
//
// A stop usually means that two or three replicas were down, so only the turbine saw all of it. The
// turbine has no link to a gateway. Instead each sample carries one recorded cycle, and replicas
// forward those in their reports. The recording repeats for as long as the stop is latched, and a
// little longer. So a gateway that returns late still gets all of it. A healthy turbine sends
// nothing.
//
// An entry is *heard* once a majority has answered a sample that carried it. Only such entries make
// way for new ones. While too many are unheard, a restart waits for them to be sent, so no series
// of stops can overflow the recording.
//
// A stop that is ridden through is not kept, since one stall may cause such a stop at every
// turbine. Which kind a stop is shows only when ride-through ends, so the ring buffer is that much
// longer.
//
// A turbine that sends measurements records those too. A replica forwards only two cycles of them
// with a report, so that stops cannot flood the gateways, and such a recording goes that much
// slower. The turbines of a group often stop together, and share their links. So only every third
// of their samples carries an entry.
//
// The shell stores what is kept, a few entries at a time, and the turbine's next run sends it
// again.
#pragma once

#include <optional>
#include <vector>

#include "core/schedule/tdma.hpp"
#include "core/wire/frames.hpp"

namespace tidal {

struct Recording {
  std::vector<BlackBoxEntry> entries;
  std::vector<SignalValues> signals;  // one for each entry, or none
};

class BlackBox {
 public:
  static constexpr Duration coarse_period = 1s;
  static constexpr std::int64_t lead_in_entries = 40;
  static constexpr std::int64_t most_run_down_entries = 60;
  static constexpr std::int64_t dense_entries = 2 * limits::recorded_cycles + 1;
  static constexpr std::int64_t entries_per_stop =
      lead_in_entries + dense_entries + most_run_down_entries;
  // A restart is taken while no more than eight recordings are unheard. The rest of the room is for
  // the end of the last one, the next stop, and a trip during that stop.
  static constexpr std::int64_t max_unheard = 8 * entries_per_stop;
  static constexpr std::int64_t max_kept = max_unheard + 3 * entries_per_stop;

  explicit BlackBox(const Timing& timing, bool has_signals = false, bool is_in_group = false);

  // Call this for each cycle that was opened, once it has closed. `signals` are given if, and only
  // if, it has any.
  void record(const BlackBoxEntry& entry, bool had_majority, const SignalValues* signals = nullptr);

  // Whether the turbine could run, and stop again, without the loss of an unheard entry.
  [[nodiscard]] bool has_room() const;

  // The entry for the next sample to carry.
  std::optional<BlackBoxEntry> next();
  // That entry's signals, or null.
  [[nodiscard]] const SignalValues* signals() const {
    return sent_ < kept_signals_.size() ? &kept_signals_[sent_] : nullptr;
  }
  // The sample had no room for it.
  void on_left_out() { has_sent_first_unheard_ = false; }

  // Appends the entries that it has not handed over yet, as far as the capacity of `batch` allows.
  // Returns true if all earlier ones have been dropped since, and then empties `batch` first.
  [[nodiscard]] bool hand_over(Recording& batch);
  // Before the first cycle. It takes nothing that this turbine could not have recorded.
  void resume(const Recording& stored, std::size_t measurements);

 private:
  [[nodiscard]] std::int64_t repeated_cycles() const;
  void begin_recording(Cycle since);
  void keep(const BlackBoxEntry& entry, const SignalValues* signals);

  // The latest of every `step`th cycle.
  struct RecentCycles {
    RecentCycles(std::int64_t size, std::int64_t step_cycles, bool has_signals);

    [[nodiscard]] bool takes(Cycle cycle) const { return cycle.value % step == 0; }
    [[nodiscard]] std::size_t slot_of(Cycle cycle) const {
      return cycle.value / step % entries.size();
    }
    void add(const BlackBoxEntry& entry, const SignalValues* values);

    std::uint64_t step;
    std::vector<BlackBoxEntry> entries;
    std::vector<SignalValues> signals;  // one for each entry, or none
  };

  void keep_from(const RecentCycles& recent, Cycle cycle, Cycle after);

  RecentCycles every_cycle_;
  RecentCycles every_second_;
  std::vector<BlackBoxEntry> kept_;         // the recording, oldest first
  std::vector<SignalValues> kept_signals_;  // one for each of those, or none
  std::int64_t samples_per_entry_;
  std::int64_t samples_ = 0;
  std::size_t sent_ = 0;         // the last
  std::size_t next_ = 0;         // in the round of all that are kept
  std::size_t heard_ = 0;        // how many of the oldest
  std::size_t handed_over_ = 0;  // likewise
  bool has_dropped_handed_over_ = false;
  bool has_sent_first_unheard_ = false;
  bool had_majority_ = false;
  Cycle keep_until_;
  Cycle run_down_until_;
  Cycle last_kept_;
  Cycle repeat_until_;
};

}  // namespace tidal
