// A recording as the plant stores it, sends it, and a gateway stores it in turn. The file names its
// own columns, so it keeps its meaning when the turbine's type changes, and in any later release.
//
// It is a list of pieces, each after its length in four bytes: a header in JSON, and then blocks of
// packed rows in their order. A checksum of eight bytes ends it.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "recording/columns.hpp"

namespace tidal::recording {

inline constexpr Duration time_before = 60s;
inline constexpr Duration time_after = 30s;

// Far above what 64 signals of pure noise take at the shortest cycle.
inline constexpr std::size_t most_file_bytes = std::size_t{64} << 20U;

struct RecordingId {
  TurbineId turbine = 0;
  Cycle cycle;  // of the stop or the trigger

  friend auto operator<=>(const RecordingId&, const RecordingId&) = default;
};

// Like "7-51234".
std::string text_of(RecordingId id);
std::optional<RecordingId> parse_recording_id(std::string_view text);

struct RecordingHead {
  RecordingId id;
  Duration cycle_length{};
  RecordedColumns columns;

  // The blocks may begin earlier and end later than these two.
  [[nodiscard]] Cycle first() const {
    return id.cycle + -std::min(time_before / cycle_length, id.cycle - Cycle{});
  }
  [[nodiscard]] Cycle last() const { return id.cycle + time_after / cycle_length; }
};

Buffer write_recording_file(const RecordingHead& head, std::span<const Bytes> blocks);

struct RecordingTable {
  RecordingHead head;
  CycleRows rows;  // a cycle that the turbine slept through has none
};

// Any bytes are safe. None unless they are an intact recording.
std::optional<RecordingTable> read_recording_file(Bytes file);
// Only tests the checksum.
bool is_intact(Bytes file);

// The `cycle_us`, `cycles` and `columns` of spec/openapi.json. `chosen` is as from
// `choose_columns`, or empty for all.
nlohmann::ordered_json table_json(const RecordingTable& table,
                                  std::vector<std::size_t> chosen = {});

// For such an object that also has `cycle`, and its `utc_ms`, from which the rows' times count.
std::string table_csv_header(const nlohmann::ordered_json& table);
std::string table_csv_rows(const nlohmann::ordered_json& table);

}  // namespace tidal::recording
