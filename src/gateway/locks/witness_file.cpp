#include "gateway/locks/witness_file.hpp"

#include <fmt/format.h>

namespace tidal::gateway {
namespace {

namespace fs = std::filesystem;

// The second format of a rolling upgrade may take one more block.
constexpr std::size_t blocks_for(std::size_t turbines) {
  return os::BlockLog::blocks_for(turbines, max_encoded_bytes<WitnessCopy>()) + 1;
}

[[noreturn]] void fail_to_read(const fs::path& path) {
  throw std::runtime_error(fmt::format("cannot read {}", path.string()));
}

WitnessCopy& copy_at(std::size_t turbine, WitnessCopies& copies) {
  if (turbine >= copies.size()) copies.resize(turbine + 1);
  return copies[turbine];
}

template <typename Item>
void read_pages(const fs::path& prefix, Item WitnessCopy::*part, WitnessCopies& copies) {
  using Page = typename TurbinePages<Item>::Page;
  using PageStore = typename TurbinePages<Item>::PageStore;
  for (std::size_t first = 0; first < limits::turbines; first += Page::capacity) {
    const fs::path path = fmt::format("{}-{}", prefix.string(), first / Page::capacity);
    if (!exists(symlink_status(path))) continue;
    os::DiskFile file{path, PageStore::file_bytes()};
    const PageStore store{file};
    if (!store.is_loaded()) fail_to_read(path);
    for (std::size_t turbine = first; const Item& item : store.found().value_or(Page{})) {
      copy_at(turbine++, copies).*part = item;
    }
  }
}

}  // namespace

os::BlockLog& WitnessFile::open() {
  const fs::path path = folder_ / name;
  std::error_code missing;
  const std::uintmax_t bytes = file_size(path, missing);
  const std::size_t blocks =
      std::max(blocks_for(turbines_), missing ? 0 : bytes / os::Store::block_bytes);
  log_.reset();
  return log_.emplace(file_.emplace(path, blocks * os::Store::block_bytes),
                      os::BlockLogShape{.keys = limits::turbines, .blocks = blocks});
}

WitnessCopies WitnessFile::load() {
  if (!os::make_process_folder(folder_)) {
    throw std::runtime_error(fmt::format("cannot find {}", folder_.string()));
  }
  copies_.clear();
  read_pages(folder_ / "witness", &WitnessCopy::entry, copies_);
  read_pages(folder_ / "witness-notes", &WitnessCopy::note, copies_);
  const os::BlockLog& log = open();
  if (log.trouble().is_any()) fail_to_read(folder_ / name);
  for (std::size_t turbine = 0; turbine < limits::turbines; ++turbine) {
    const std::optional<os::StoredValue>& value = log.value(turbine);
    if (!value) continue;
    const std::optional<WitnessCopy> copy = decode<WitnessCopy>(value->bytes, value->format);
    if (!copy) fail_to_read(folder_ / name);
    copy_at(turbine, copies_) = *copy;
  }
  return copies_;
}

// A farm that has grown gets a longer file, which is given every turbine again.
bool WitnessFile::save(const WitnessChanges& changes) {
  for (const auto& [turbine, copy] : changes) copy_at(turbine, copies_) = copy;
  const bool begins_anew = !log_ || log_->trouble().is_any() || copies_.size() > turbines_;
  turbines_ = std::max(turbines_, copies_.size());
  os::BlockLog& log = begins_anew ? open() : *log_;
  const auto put = [&](std::size_t turbine) {
    const Format format = format_to_save(copies_[turbine]);
    log.put(turbine, Encoded{copies_[turbine], format}.bytes(), format);
  };
  for (const auto& change : changes) put(change.first);
  for (std::size_t turbine = 0; begins_anew && turbine < copies_.size(); ++turbine) put(turbine);
  return log.sync();
}

}  // namespace tidal::gateway
