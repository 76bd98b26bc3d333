#include "os/shell/recording_store.hpp"

#include <fstream>
#include <sstream>

#include "os/pack.hpp"
#include "os/replace_file.hpp"
#include "os/shell/repeating_thread.hpp"

namespace tidal::os {
namespace {

namespace fs = std::filesystem;

constexpr Duration collecting_period = 250ms;

// A file is a checksum, and then the recording in this format, whichever the units speak.
constexpr Format file_format = 12;

template <typename T>
void put_all(const std::vector<T>& values, std::vector<std::byte>& bytes) {
  pack(values.size(), bytes, file_format);
  for (const T& value : values) {
    std::ranges::copy(Encoded<T>{value, file_format}.bytes(), std::back_inserter(bytes));
  }
}

template <typename T>
bool get_all(Decoder& decoder, std::vector<T>& values) {
  std::size_t count = 0;
  if (!decoder.get(count) || std::cmp_greater(count, BlackBox::max_kept)) return false;
  values.resize(count);
  return std::ranges::all_of(values, [&](T& value) { return decoder.get(value); });
}

Recording read_recording(const fs::path& file) {
  std::ostringstream content;
  content << std::ifstream{file}.rdbuf();
  Decoder decoder{as_bytes(std::span{content.view()}), file_format};
  Hash checksum{};
  Recording recording;
  const bool is_intact = decoder.get(checksum) && checksum == hash_bytes(decoder.rest()) &&
                         get_all(decoder, recording.entries) && get_all(decoder, recording.signals);
  return is_intact ? recording : Recording{};
}

bool write_recording(const fs::path& file, const Recording& recording) {
  std::error_code error;
  if (recording.entries.empty()) {
    fs::remove(file, error);
    return !error;
  }
  std::vector<std::byte> body;
  put_all(recording.entries, body);
  put_all(recording.signals, body);
  std::vector<std::byte> bytes;
  pack(hash_bytes(body), bytes, file_format);
  bytes.insert(bytes.end(), body.begin(), body.end());
  return replace_file(file, bytes);
}

}  // namespace

RecordingStore::RecordingStore(const fs::path& data_folder,
                               std::span<const std::unique_ptr<HostedTurbine>> turbines) {
  for (const auto& turbine : turbines) {
    const fs::path file = data_folder / "recordings" / std::to_string(turbine->id());
    turbines_.push_back({turbine.get(), file, read_recording(file)});
    turbine->resume_recording(turbines_.back().recording);
  }
  thread_ = repeating_thread(collecting_period, [this] { save_changes(); });
}

RecordingStore::~RecordingStore() {
  thread_ = {};
  save_changes();
}

void RecordingStore::save_changes() {
  for (StoredTurbine& each : turbines_) {
    each.is_unsaved |= each.turbine->collect_recording(each.recording);
    each.is_unsaved = each.is_unsaved && !write_recording(each.file, each.recording);
  }
}

}  // namespace tidal::os
