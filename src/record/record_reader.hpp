// Reads back what the record writers of a run left, and says what is missing from it.
#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "record/records.hpp"

namespace tidal {

// Lets a long piece of work say how far it has got. By default it tells nobody.
class Progress {
 public:
  using Listener = std::function<void(std::string_view stage, double share_done)>;

  Progress() = default;
  explicit Progress(Listener listener, std::string_view stage = "")
      : listener_(std::move(listener)), stage_(stage) {}

  // For a part of the work, which counts from nothing again.
  [[nodiscard]] Progress stage(const char* name) const { return Progress{listener_, name}; }

  void operator()(auto done, auto of) const {
    if (listener_ && of > 0) listener_(stage_, static_cast<double>(done) / static_cast<double>(of));
  }

 private:
  Listener listener_;
  std::string_view stage_;
};

// A file that ends in the middle of a chunk is not counted as damaged: its writer was killed.
struct RecordLosses {
  std::vector<std::string> damage;  // a sentence for each place
  // Set if a cap dropped the oldest records: every writer's are complete from this time on.
  std::optional<TrueTime> complete_from;
  std::uint64_t files_capped = 0;  // how many it deleted
};

// How many threads go through a long run: one for each core, within a limit that bounds the memory.
std::size_t reading_threads();

// An hour of 400 turbines leaves a billion entries, so a reader may share them out among threads.
// Each lane has one, and keeps its entries in order. Lanes keep no order among themselves.
struct Lanes {
  std::size_t count = 1;
  std::size_t units_together = 1;  // so many neighbours are in the same lane

  [[nodiscard]] std::size_t of(NodeId node) const {
    return count == 1 || node.is_gateway() ? 0 : node.unit / units_together % count;
  }
};

// Calls `take` with each entry in `run`/records, writer by writer, in the order written. Throws
// InputError if there are no record files, or if some are of a later format.
RecordLosses read_records(const std::filesystem::path& run,
                          const std::function<void(const Entry&)>& take,
                          const Progress& progress = {}, const Lanes& lanes = {});

}  // namespace tidal
