// The latest cycles of one turbine, packed in memory. Recordings are cut from it.
#pragma once

#include <deque>

#include "recording/recording_file.hpp"

namespace tidal::recording {

class Tape {
 public:
  Tape(SignalCatalog catalog, Duration cycle_length);

  // Cycles must rise. `signals` is as in `append_row`.
  void add(const BlackBoxEntry& entry, const SignalValues* signals);
  [[nodiscard]] Cycle newest() const { return newest_; }
  void forget_before(Cycle cycle);

  [[nodiscard]] RecordingHead head_of(RecordingId id) const {
    return {id, cycle_length_, columns_};
  }
  // As far as the tape goes. None if it has no cycle of that recording.
  std::optional<Buffer> file_of(RecordingId id);

  // The first rows after that cycle, with only these columns. None if it lacks one of those.
  [[nodiscard]] std::optional<CycleRows> rows_after(Cycle cycle,
                                                    std::span<const std::uint8_t> columns,
                                                    std::size_t most_rows) const;

 private:
  struct TapeBlock {
    Cycle first;
    Cycle last;
    Buffer packed;
  };

  void close_block();

  SignalCatalog catalog_;
  Duration cycle_length_;
  RecordedColumns columns_;
  std::deque<TapeBlock> blocks_;
  CycleRows latest_;  // that are in no block yet
  Cycle newest_;
};

}  // namespace tidal::recording
