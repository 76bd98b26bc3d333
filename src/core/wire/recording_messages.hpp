// How a gateway reads a turbine's recordings; docs/recordings.md says what those are.
//
// A turbine has no link to a gateway, so one replica passes each of these on, and remembers nothing
// of it. The gateway asks again for whatever is lost. Nothing is sent unless a gateway asks, and
// these rows travel last on every link (core/link/row_traits.hpp).
#pragma once

#include "core/base/blob.hpp"
#include "core/base/bounded.hpp"
#include "core/base/ids.hpp"
#include "core/base/time.hpp"
#include "core/schedule/turbine_type.hpp"

namespace tidal {

inline constexpr std::uint16_t recording_part_bytes = 1200;
inline constexpr std::size_t most_traced_columns = 32;

enum class RecordingWish : std::uint8_t {
  parts,    // of the file of the recording around `cycle`
  trigger,  // begin a recording around `cycle`, unless there is one
  trace,    // the latest rows after `cycle`, as many as one part holds
  last = trace,
};

struct RecordingWanted {
  GatewayIndex gateway = 0;
  std::uint32_t call = 0;  // each answer repeats it
  RecordingWish wish = RecordingWish::parts;
  Cycle cycle;
  std::uint32_t first_part = 0;
  std::uint64_t parts = 0;  // a bit for each, counted from that one
  // For a trace. The numbers of the columns hold only for a turbine of this type.
  TypeTag type{};
  Bounded<std::uint8_t, most_traced_columns> columns{};
};

enum class RecordingState : std::uint8_t { absent, under_way, finished, last = finished };

struct RecordingPart {
  GatewayIndex gateway = 0;
  std::uint32_t call = 0;
  RecordingState state = RecordingState::absent;
  std::uint32_t total_bytes = 0;  // these three only if it is finished
  std::uint32_t part = 0;
  Blob<recording_part_bytes> content{};
};

}  // namespace tidal
