// The turbine's side of its unit's log (core/wire/log.hpp). It appends an entry in each cycle, and
// sends again what a replica has missed. It never changes an entry, and cannot read a note.
//
// The log lives only in memory. So the turbine opens a new *run* when it starts, and also when the
// replicas can no longer continue the old one. A run has no entries until two replicas vote for the
// same first state, its *base*.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <vector>

#include "core/actuator/actuator.hpp"
#include "core/link/link_room.hpp"
#include "core/wire/row.hpp"

namespace tidal {

class SampleLog {
 public:
  SampleLog(const Timing& timing, Incarnation turbine, std::size_t measurements_per_sample = 0,
            RunId saved_by = {}, TypeTag type = {});

  [[nodiscard]] const LogRun& run() const { return frame_.run; }
  [[nodiscard]] bool has_base() const { return frame_.base.has_value(); }

  // ---- In each cycle, in this order ----

  // The frame goes without `recorded` if it has no room.
  void append(const Sample& sample, const std::optional<BlackBoxEntry>& recorded,
              const PackedMeasurements& measurements = {});

  // For each seat: its backlog until there is no more, and then its sample. A link with a budget
  // sends every sample, so there a sample carries no earlier entries.
  std::optional<Backlog> next_backlog(Seat seat, LinkRoom room = LinkRoom::unlimited);
  void leave_out_earlier() { frame_.earlier.reset(); }  // which was for the last seat
  [[nodiscard]] const SampleFrame& frame() const { return frame_; }
  [[nodiscard]] bool sends_twice_to(Seat seat) const;

  void hear(Seat seat, const Delivery& frame, const Vote& vote);
  void close(const VoteCount& count);
  // Whose vote for a command was counted in the cycle that has closed.
  [[nodiscard]] std::array<bool, replicas_per_unit> last_voters() const;
  // The newest version that two of the pair's voters have on their disks.
  [[nodiscard]] Version saved_by_pair(const VoteCount& count) const;
  void seat_learner(ReplicaIndex index);

 private:
  // A replica that has been silent for this many cycles is taken to be gone.
  static constexpr int gone_cycles = 20;

  // What the turbine knows of one seat.
  struct LogReader {
    Incarnation incarnation{};
    int silent_cycles = gone_cycles;
    int tardy_cycles = 0;  // left, for which a ballot that came too late is remembered
    Place wanted;          // zero if it has no state in this run
    Cycle sampled;         // of the last sample that it had, when it wanted that
    bool asks_for_run = false;
    Version saved;
    // The rest is about the open cycle.
    Place unsent;  // the next entry of its backlog
    int backlog_frames = 0;
    std::optional<Hash> base;
    SealedNote note;
  };

  [[nodiscard]] bool is_spent(const Latch& latch) const;
  void open_run(std::uint32_t number);
  void choose_base();
  void keep_entry();
  void count_silences();
  [[nodiscard]] Place backlog_end(const LogReader& reader, LinkRoom room) const;
  // Returns the first place that did not fit.
  Place fill(auto& extract, Place end) const;

  SampleFrame frame_;  // of the open cycle
  std::array<LogReader, seats> readers_;
  Place paired_;  // the last entry whose cycle had a pair
  Preface preface_;
  std::uint32_t outbid_ = 0;
  int lossy_cycles_ = 0;  // left
  // A ring of encoded entries, by place. Each has the room of the longest that this turbine can
  // make.
  std::size_t entry_room_bytes_;
  std::vector<std::uint16_t> entries_;  // their sizes
  std::vector<std::byte> entry_bytes_;
};

}  // namespace tidal
