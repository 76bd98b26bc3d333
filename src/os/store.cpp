#include "os/store.hpp"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <system_error>
#include <thread>
#include <vector>

#include "os/fault_injection.hpp"
#include "os/slot.hpp"

namespace tidal::os {
namespace {

std::size_t slot_bytes(std::size_t most_value_bytes) {
  static_assert(sizeof(Hash) + max_encoded_bytes<SlotHeader>() == Store::header_bytes);
  const std::size_t needed = Store::header_bytes + most_value_bytes;
  return (needed + Store::block_bytes - 1) / Store::block_bytes * Store::block_bytes;
}

Descriptor open_folder(const std::filesystem::path& folder) {
  return Descriptor{::open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)};
}

bool is_file_at(const std::filesystem::path& path, const Descriptor& file) {
  struct stat named {};
  struct stat opened {};
  return ::stat(path.c_str(), &named) == 0 && ::fstat(file.number(), &opened) == 0 &&
         named.st_dev == opened.st_dev && named.st_ino == opened.st_ino;
}

bool write_all(const Descriptor& file, std::size_t offset, Bytes bytes) {
  return ::pwrite(file.number(), bytes.data(), bytes.size(), static_cast<off_t>(offset)) ==
         std::ssize(bytes);
}

}  // namespace

Store::Store(File& file, std::size_t most_value_bytes, Formats formats, StorePlace place)
    : file_(file), place_(place), slot_(slot_bytes(most_value_bytes)) {
  for (const std::size_t index : {0U, 1U}) {
    if (!file_.read(offset_of(index), slot_)) {
      read_error_ = errno;
      continue;
    }
    const auto contents = contents_of(slot_);
    if (!contents) continue;
    const SlotHeader& header = contents->header;
    if (!formats.reads_file(header.format)) foreign_format_ = header.format;
    if (header.other_stores + 1U != place_.of) foreign_layout_ = header.other_stores + 1U;
    if (!is_loaded() || header.sequence <= sequence_) continue;
    found_.emplace(contents->value.begin(), contents->value.end());
    found_format_ = header.format;
    sequence_ = header.sequence;
    free_slot_ = 1 - index;
  }
  if (!is_loaded()) found_.reset();
  found_unsynced_ = found_.has_value();
}

std::size_t Store::file_bytes(std::size_t most_value_bytes) {
  return 2 * slot_bytes(most_value_bytes);
}

void Store::require_same_layout(const std::filesystem::path& folder) const {
  require_layout(folder, foreign_layout_, place_.of);
}

void Store::require_loaded(const std::filesystem::path& folder) const {
  require_readable(folder, foreign_format_);
  require_same_layout(folder);
  require_no_read_error(folder, read_error_);
}

bool Store::write(Bytes value, Format format) {
  written_ = false;
  if (!is_loaded()) return false;

  // If the previous process was killed between a write and its sync, the only durable value is in
  // the older slot. That slot may not be overwritten until the newer one is synced.
  if (found_unsynced_ && !sync()) return false;

  ++sequence_;
  fill_slot(format, value);
  written_ = file_.write(offset_of(free_slot_), slot_);
  return written_;
}

bool Store::sync() {
  bool synced = prepare_sync() && file_.sync();
  if (synced) found_unsynced_ = false;
  if (synced && written_ && is_outranked()) synced = false;
  if (synced && written_) free_slot_ = 1 - free_slot_;
  written_ = false;  // after a failed sync the kernel may have dropped the write
  return synced;
}

// The previous process may have written what was found, and seen its sync fail. Another sync would
// skip it.
bool Store::prepare_sync() {
  if (!found_unsynced_) return true;
  fill_slot(found_format_, *found_);
  return file_.rewrite(offset_of(1 - free_slot_), slot_);
}

void Store::fill_slot(Format format, Bytes value) {
  write_slot(slot_, {format, static_cast<std::uint8_t>(place_.of - 1), sequence_}, value);
}

// Somebody may have put another copy of the file in its place. If a restart would prefer that
// copy's other slot to what was just written, the next write gets a higher sequence number.
bool Store::is_outranked() {
  if (!file_.read(offset_of(1 - free_slot_), slot_)) return false;
  const auto other = contents_of(slot_);
  if (!other || other->header.sequence < sequence_) return false;
  sequence_ = other->header.sequence;
  return true;
}

bool sync_folder_and_path(const std::filesystem::path& folder) {
  struct stat inner {};
  Descriptor each = open_folder(folder);
  while (::fstat(each.number(), &inner) == 0 && ::fsync(each.number()) == 0) {
    each = Descriptor{::openat(each.number(), "..", O_RDONLY | O_DIRECTORY | O_CLOEXEC)};
    // We have made nothing in a folder that we may not write to, nor on another file system.
    struct stat outer {};
    if (!each.is_open()) return errno == EACCES;
    if (::fstat(each.number(), &outer) != 0) return false;
    if (outer.st_dev != inner.st_dev || outer.st_ino == inner.st_ino) return true;
    if (::faccessat(each.number(), ".", W_OK, 0) != 0) return true;
  }
  return false;
}

bool sync_file_and_path(const std::filesystem::path& file) {
  std::error_code absent;
  const std::filesystem::path target = canonical(file, absent);
  if (absent) return absent == std::errc::no_such_file_or_directory;
  const Descriptor opened{::open(target.c_str(), O_RDONLY | O_CLOEXEC)};
  const bool is_synced =
      opened.is_open() && ::fsync(opened.number()) == 0 &&
      sync_folder_and_path(target.parent_path()) &&
      (!is_symlink(file, absent) || sync_folder_and_path(absolute(file).parent_path()));
  return is_synced || errno == EROFS || errno == EINVAL;
}

bool is_initialized(const std::filesystem::path& data) {
  return ::access((data / markers_folder_name).c_str(), F_OK) == 0;
}

bool make_process_folder(const std::filesystem::path& folder) {
  return ::access(folder.c_str(), F_OK) == 0 ||
         (is_initialized(folder.parent_path()) &&
          (::mkdir(folder.c_str(), 0777) == 0 || errno == EEXIST));
}

Descriptor lock_process_folder(const std::filesystem::path& folder) {
  if (make_process_folder(folder)) return lock_folder(folder);
  throw std::system_error(errno, std::generic_category(),
                          folder.string() + " cannot be used; mount or mend its disk");
}

Descriptor lock_folder(const std::filesystem::path& folder) {
  std::error_code error;
  std::filesystem::create_directories(folder, error);
  if (error) errno = error.value();
  if (error || ::access(folder.c_str(), R_OK | W_OK | X_OK) != 0) {
    fail_to("use the folder " + folder.string(), "choose one that this user may write to");
  }
  return lock_folder_if_there(folder);
}

Descriptor lock_folder_if_there(const std::filesystem::path& folder) {
  Descriptor lock = open_folder(folder);
  if (::flock(lock.number(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK) {
    throw InputError(folder.string() +
                     " is in use by another process; stop it, or choose another folder");
  }
  return lock;
}

void require_readable(const std::filesystem::path& folder,
                      std::optional<std::uint16_t> foreign_format) {
  if (!foreign_format) return;
  throw InputError(folder.string() + " was saved in format " + std::to_string(*foreign_format) +
                   ", which this build cannot read; it is untouched: run the build that wrote it, "
                   "or move the folder away to start empty");
}

DiskFile::DiskFile(std::filesystem::path path, std::size_t size, FaultControls* controls)
    : path_(std::move(path)), size_(size), controls_(controls) {}

// A link that leads nowhere is no missing file, since its disk may be yet to be mounted. Nor is a
// file whose folder has gone with its disk.
bool DiskFile::read(std::size_t offset, std::span<std::byte> bytes) {
  std::ranges::fill(bytes, std::byte{});
  if (!file_.is_open()) {
    if (struct stat name{}; ::lstat(path_.c_str(), &name) != 0) {
      if (errno != ENOENT && errno != ENOTDIR) return false;
      const std::filesystem::path folder = path_.parent_path();
      return ::access(folder.c_str(), F_OK) == 0 || is_initialized(folder.parent_path());
    }
    file_ = Descriptor{::open(path_.c_str(), O_RDONLY | O_CLOEXEC)};
    if (!file_.is_open()) return false;
  }
  // A read stops short at a bad sector too, and only the next one reports it.
  while (!bytes.empty()) {
    const ssize_t count =
        ::pread(file_.number(), bytes.data(), bytes.size(), static_cast<off_t>(offset));
    if (count <= 0) return count == 0;
    offset += static_cast<std::size_t>(count);
    bytes = bytes.subspan(static_cast<std::size_t>(count));
  }
  return true;
}

bool DiskFile::write(std::size_t offset, Bytes bytes) {
  if (has_fault(DiskFault::full) || !prepare()) return false;
  if (controls_ != nullptr) {
    controls_->slot_bytes = bytes.size();
    controls_->unsynced_slots.at(offset / bytes.size()) = true;
  }
  return write_all(file_, offset, bytes);
}

bool DiskFile::rewrite(std::size_t offset, Bytes bytes) {
  return prepare() && write_all(file_, offset, bytes);
}

bool DiskFile::sync() {
  if (controls_ != nullptr) std::this_thread::sleep_for(controls_->disk_delay.load());
  if (has_fault(DiskFault::failing) || !prepare() || ::fdatasync(file_.number()) != 0) return false;
  if (controls_ != nullptr) std::ranges::fill(controls_->unsynced_slots, false);
  // A file that has been deleted or replaced still takes writes, but no restart will find them.
  prepared_ = is_file_at(path_, file_);
  return prepared_;
}

// Allocates all the file's blocks, so that later saves change no metadata and need no free space,
// and makes its name durable. An earlier process may have died halfway through this, so every
// process repeats it.
bool DiskFile::prepare() {
  if (prepared_) return true;
  const std::filesystem::path folder = path_.parent_path();
  if (!make_process_folder(folder)) return false;
  file_ = Descriptor{::open(path_.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600)};
  if (!file_.is_open()) return false;
  const auto end = static_cast<std::size_t>(::lseek(file_.number(), 0, SEEK_END));
  if (end < size_ && !write_all(file_, end, std::vector<std::byte>(size_ - end))) return false;
  prepared_ = sync_folder_and_path(folder);
  return prepared_;
}

bool DiskFile::has_fault(DiskFault fault) const {
  return controls_ != nullptr && controls_->disk_fault == fault;
}

}  // namespace tidal::os
