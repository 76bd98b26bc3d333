// Appends entries to a series of files. Writing blocks on the disk, so a thread that runs the cycle
// must not use this.
#pragma once

#include <cstdint>
#include <deque>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "record/file_format.hpp"
#include "record/records.hpp"

namespace tidal {

enum class IfUnwritable : std::uint8_t { refuse, go_on };

class RecordWriter {
 public:
  // Writes `run`/records/`name`.N.rec, numbered after any files that an earlier writer of that name
  // left. With a cap, the oldest files are deleted to stay under it, which the reader detects.
  // To refuse a folder that is not writable, it throws InputError. A full disk is never refused.
  RecordWriter(const std::filesystem::path& run, std::string name,
               std::optional<std::uint64_t> cap_bytes = std::nullopt,
               IfUnwritable if_unwritable = IfUnwritable::refuse);
  ~RecordWriter();
  RecordWriter(const RecordWriter&) = delete;
  RecordWriter& operator=(const RecordWriter&) = delete;

  void append(const Entry& entry) { append_encoded(Encoded<Entry>{entry}.bytes()); }

  // Takes any number of complete entries, concatenated, in the newest format.
  void append_encoded(Bytes entries);

  // Writes out what has been appended. This also happens whenever a chunk fills.
  void flush();

  // Counts entries that were dropped before they reached the writer.
  void note_overrun(std::uint64_t entries);

  // The losses since the writer was made. They are also reported in the files.
  [[nodiscard]] const LostEntries& lost() const { return lost_; }

 private:
  struct Segment {
    std::uint64_t number = 0;
    std::uint64_t bytes = 0;
  };

  void pack_chunk(Format format);
  bool write_chunk();
  [[nodiscard]] bool write_empty_chunk(int file, std::uint64_t offset) const;
  bool start_segment();
  void drop_oldest_segments();

  std::filesystem::path folder_;
  std::string name_;
  std::optional<std::uint64_t> cap_bytes_;
  std::deque<Segment> segments_;  // the last is the one being written
  int file_ = -1;
  std::vector<std::byte> waiting_;
  std::vector<std::byte> older_;  // the same entries, in the older format
  std::vector<std::byte> columns_;
  std::vector<std::byte> chunk_;
  LostEntries lost_;
  LostEntries unreported_;  // so far reported only by the empty chunk at the end
};

}  // namespace tidal
