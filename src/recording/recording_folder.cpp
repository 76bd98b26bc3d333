#include "recording/recording_folder.hpp"

#include <fstream>

#include "os/replace_file.hpp"

namespace tidal::recording {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view extension_of(RecordingKind kind) {
  return kind == RecordingKind::stop ? ".stop" : ".triggered";
}

}  // namespace

RecordingFolder::RecordingFolder(fs::path folder) : folder_(std::move(folder)) {
  std::error_code error;
  for (fs::directory_iterator file{folder_, error}; !error && file != end(file);
       file.increment(error)) {
    const std::optional<RecordingId> id = parse_recording_id(file->path().stem().string());
    for (const RecordingKind kind : {RecordingKind::stop, RecordingKind::triggered}) {
      if (!id || file->path().extension() != extension_of(kind)) continue;
      kept_[*id] = {.kind = kind, .is_on_disk = true};
      drop_surplus(id->turbine, kind);
    }
  }
}

fs::path RecordingFolder::path_of(RecordingId id, RecordingKind kind) const {
  return folder_ / text_of(id).append(extension_of(kind));
}

bool RecordingFolder::has(RecordingId id) const {
  const std::scoped_lock lock{mutex_};
  return kept_.contains(id);
}

void RecordingFolder::put(RecordingId id, RecordingKind kind, Buffer file) {
  const std::scoped_lock lock{mutex_};
  KeptFile& kept = kept_.try_emplace(id, KeptFile{kind}).first->second;
  kept.unsaved = std::make_shared<const Buffer>(std::move(file));
  unsaved_.insert(id);
  drop_surplus(id.turbine, kind);
}

void RecordingFolder::drop_surplus(TurbineId turbine, RecordingKind kind) {
  std::vector<RecordingId> alike;
  for (auto each = kept_.lower_bound({turbine}); each != kept_.end(); ++each) {
    if (each->first.turbine != turbine) break;
    if (each->second.kind == kind) alike.push_back(each->first);
  }
  if (alike.size() <= kept_of_each_kind) return;
  const RecordingId oldest = alike.front();
  if (kept_.at(oldest).is_on_disk) dropped_.push_back(path_of(oldest, kind));
  kept_.erase(oldest);
  unsaved_.erase(oldest);
}

std::shared_ptr<const Buffer> RecordingFolder::get(RecordingId id) const {
  std::unique_lock lock{mutex_};
  const auto found = kept_.find(id);
  if (found == kept_.end()) return nullptr;
  if (found->second.unsaved) return found->second.unsaved;
  const fs::path path = path_of(id, found->second.kind);
  lock.unlock();

  std::error_code error;
  const std::uintmax_t size = file_size(path, error);
  if (error || size > most_file_bytes) return nullptr;
  auto file = std::make_shared<Buffer>(size);
  // NOLINTNEXTLINE(*-reinterpret-cast): streams take only chars
  std::ifstream{path, std::ios::binary}.read(reinterpret_cast<char*>(file->data()),
                                             std::ssize(*file));
  return is_intact(*file) ? file : nullptr;
}

bool RecordingFolder::save_one() {
  std::unique_lock lock{mutex_};
  if (!dropped_.empty()) {
    const fs::path path = std::move(dropped_.back());
    dropped_.pop_back();
    lock.unlock();
    std::error_code ignored;  // the next start tries again
    remove(path, ignored);
    return true;
  }
  if (unsaved_.empty()) return false;
  const RecordingId id = *unsaved_.begin();
  kept_.at(id).is_on_disk = true;  // so that it is removed, should it be dropped meanwhile
  const KeptFile saving = kept_.at(id);
  lock.unlock();

  if (!os::replace_file(path_of(id, saving.kind), *saving.unsaved)) return false;
  lock.lock();
  const auto kept = kept_.find(id);
  if (kept != kept_.end() && kept->second.unsaved == saving.unsaved) {
    kept->second.unsaved = nullptr;
    unsaved_.erase(id);
  }
  return true;
}

}  // namespace tidal::recording
