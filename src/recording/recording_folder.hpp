// A plant's recordings, a file for each. They stay after a gateway has fetched them, since another
// gateway may be down. A recording waits in memory until the disk has taken it, and is served from
// there meanwhile, so a failing disk loses none.
//
// Only `get` and `save_one` wait for the disk, and only one thread may call those.
#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <mutex>
#include <set>

#include "recording/recording_file.hpp"

namespace tidal::recording {

// Each kind has its own room, so that an engineer's recordings push out none of a stop.
enum class RecordingKind : std::uint8_t { stop, triggered };

class RecordingFolder {
 public:
  static constexpr std::size_t kept_of_each_kind = 8;  // for each turbine

  explicit RecordingFolder(std::filesystem::path folder);

  [[nodiscard]] bool has(RecordingId id) const;
  // Replaces an earlier file of that recording.
  void put(RecordingId id, RecordingKind kind, Buffer file);

  // Null if there is none, or it is damaged.
  [[nodiscard]] std::shared_ptr<const Buffer> get(RecordingId id) const;
  // Returns false if nothing was left to do, or the disk failed.
  bool save_one();

 private:
  struct KeptFile {
    RecordingKind kind = RecordingKind::stop;
    std::shared_ptr<const Buffer> unsaved;
    bool is_on_disk = false;
  };

  void drop_surplus(TurbineId turbine, RecordingKind kind);
  [[nodiscard]] std::filesystem::path path_of(RecordingId id, RecordingKind kind) const;

  std::filesystem::path folder_;
  mutable std::mutex mutex_;  // guards all below
  std::map<RecordingId, KeptFile> kept_;
  std::set<RecordingId> unsaved_;
  std::vector<std::filesystem::path> dropped_;
};

}  // namespace tidal::recording
