// A recording's file or a trace's rows, however damaged, are read or refused.
#include <nlohmann/json.hpp>

#include "core/base/hash.hpp"
#include "fuzz/target.hpp"
#include "recording/recording_file.hpp"

namespace tidal::fuzz {

// Without its checksum, which no fuzzer could get right.
std::vector<Input> seeds() {
  const recording::RecordingHead head{
      {7, Cycle{9'000}}, 10ms, {{"cycle"}, {"oil", "degC", 10}, {"mode", "", 1, {"on", "off"}}}};
  const Input block = recording::pack_rows({3, {9'000, 415, 0, 9'001, recording::no_value, 1}});
  Input file = write_recording_file(head, std::array{Bytes{block}});
  file.resize(file.size() - sizeof(Hash));
  return {file};
}

std::size_t try_input(Bytes input) {
  // Nor would it reach the decoder of rows through zstd.
  if (const auto rows = recording::unpack_rows(recording::compress(input), 3))
    ensure(recording::unpack_rows(pack_rows(*rows), 3) == rows, "packing changed the rows");
  Input file = input_of(input);
  std::ranges::copy(Encoded{hash_bytes(input)}.bytes(), std::back_inserter(file));
  if (const auto table = recording::read_recording_file(file)) (void)table_json(*table).dump();
  return 0;
}

}  // namespace tidal::fuzz
