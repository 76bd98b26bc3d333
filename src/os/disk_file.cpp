#include "os/disk_file.hpp"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <thread>
#include <vector>

namespace tidal::os {
namespace {

Descriptor open_folder(const std::filesystem::path& folder) {
  return Descriptor{::open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)};
}

bool sync_folder(const std::filesystem::path& folder) {
  return ::fsync(open_folder(folder).number()) == 0;
}

bool write_all(const Descriptor& file, std::size_t offset, Bytes bytes) {
  return ::pwrite(file.number(), bytes.data(), bytes.size(), static_cast<off_t>(offset)) ==
         std::ssize(bytes);
}

}  // namespace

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

DiskFile::DiskFile(std::filesystem::path path, std::size_t size, LabPanel* lab)
    : path_(std::move(path)),
      size_(size),
      lab_(lab),
      file_(::open(path_.c_str(), O_RDONLY | O_CLOEXEC)) {}

bool DiskFile::read(std::size_t offset, std::span<std::byte> bytes) {
  return ::pread(file_.number(), bytes.data(), bytes.size(), static_cast<off_t>(offset)) ==
         std::ssize(bytes);
}

bool DiskFile::write(std::size_t offset, Bytes bytes) {
  if (suffers(DiskFault::full) || !prepare()) return false;
  if (lab_ != nullptr) lab_->unsynced_offset = static_cast<std::int64_t>(offset) + 1;
  return write_all(file_, offset, bytes);
}

bool DiskFile::sync() {
  if (lab_ != nullptr) std::this_thread::sleep_for(lab_->disk_delay.load());
  if (suffers(DiskFault::failing) || !prepare() || ::fdatasync(file_.number()) != 0) return false;
  if (lab_ != nullptr) lab_->unsynced_offset = 0;
  return true;
}

// Gives the file all its blocks, so that later saves change no metadata and need no free space, and
// makes its name durable. An earlier life may have died halfway through this, so each life does it.
bool DiskFile::prepare() {
  if (prepared_) return true;
  const std::filesystem::path folder = path_.parent_path();
  ::mkdir(folder.c_str(), 0777);
  file_ = Descriptor{::open(path_.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600)};
  if (!file_.is_open()) return false;
  const auto end = static_cast<std::size_t>(::lseek(file_.number(), 0, SEEK_END));
  if (end < size_ && !write_all(file_, end, std::vector<std::byte>(size_ - end))) return false;
  prepared_ = sync_folder(folder) && sync_folder(folder / "..");
  return prepared_;
}

bool DiskFile::suffers(DiskFault fault) const {
  return lab_ != nullptr && lab_->disk_fault == fault;
}

}  // namespace tidal::os
