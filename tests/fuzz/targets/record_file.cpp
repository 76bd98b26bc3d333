// A record file, however damaged, is read as far as it is sound or refused with a reason.
#include <fstream>

#include "fuzz/target.hpp"
#include "os/scratch_folder.hpp"
#include "record/file_format.hpp"
#include "record/record_reader.hpp"
#include "record/record_writer.hpp"
#include "record/run_info.hpp"

namespace tidal::fuzz {
namespace {

const ScratchFolder run;
const std::filesystem::path file = segment_path(records_folder(run.path()), "fuzz", 0);

// Makes the first chunk's checksums right, which no fuzzer could. Later chunks stay as they are.
void fix_checksums(Input& bytes) {
  if (bytes.size() < chunk_header_bytes) return;
  ChunkInfo info = value_in<ChunkInfo>(bytes);
  for (std::uint32_t* size : {&info.stored_bytes, &info.plain_bytes}) {
    if (*size <= largest_chunk_bytes) *size %= 1U << 16U;  // more is only slower to allocate
  }
  const Bytes rest = Bytes{bytes}.subspan(chunk_header_bytes);
  info.content = hash_bytes(rest.first(std::min<std::size_t>(info.stored_bytes, rest.size())));
  Encoder{bytes}.put(ChunkHeader{info, hash_of(info)});
}

// A fuzzer would hardly reach these two decoders through zstd, so they are called directly.
void try_columns(Bytes input) {
  Input columns;
  Input entries;
  from_columns(input, entries);
  to_columns(input, columns);
  ensure(from_columns(columns, entries) && std::ranges::equal(entries, input),
         "columns changed the bytes");
}

}  // namespace

std::vector<Input> seeds() {
  RecordWriter writer{run.path(), "fuzz"};
  for (const Record& record : {Record{Stepped{}}, Record{Requested{}}, Record{Fault{}}}) {
    writer.append({.record = record});
    writer.append({.record = CommandRecord{}});
    writer.flush();
  }
  std::ifstream written{file, std::ios::binary};
  return {input_of(std::string{std::istreambuf_iterator{written}, {}})};
}

std::size_t try_input(Bytes input) {
  try_columns(input);
  Input bytes = input_of(input);
  fix_checksums(bytes);
  std::filesystem::create_directories(file.parent_path());
  write_text(file, text_of(bytes));
  unless_refused([] { read_records(run.path(), [](const Entry& /*entry*/) {}); });
  return 0;
}

}  // namespace tidal::fuzz
