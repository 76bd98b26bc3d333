#include "gateway/store/write_ahead_log.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include "gateway/store/database.hpp"
#include "os/store.hpp"

namespace tidal::gateway {

// Closing a descriptor drops the process's locks on that file, but SQLite holds none on the log.
WriteAheadLog::WriteAheadLog(std::filesystem::path log)
    : path_(std::move(log)), file_(::open(path_.c_str(), O_RDWR | O_CLOEXEC)) {
  // The database may be behind a link, and then no other sync reaches the folder of its log.
  if (!file_.is_open() || !os::sync_folder_and_path(path_.parent_path())) fail();
  std::vector<std::byte> block(std::size_t{1} << 16U);
  for (off_t offset = 0;;) {
    const ssize_t bytes = ::pread(file_.number(), block.data(), block.size(), offset);
    if (bytes == 0) return;
    if (bytes < 0) fail();
    const ssize_t written =
        ::pwrite(file_.number(), block.data(), static_cast<std::size_t>(bytes), offset);
    if (written <= 0) fail();
    offset += written;
  }
}

void WriteAheadLog::sync() {
  const std::scoped_lock lock{syncing_};
  if (has_failed_) throw DiskError(path_.string() + ": an earlier sync has failed", false);
  if (::fdatasync(file_.number()) != 0) fail();
  // A log that has been deleted or replaced still takes writes, but no restart will find them.
  const os::Descriptor named{::open(path_.c_str(), O_RDONLY | O_CLOEXEC)};
  struct stat ours {};
  struct stat found {};
  if (::fstat(file_.number(), &ours) != 0 || ::fstat(named.number(), &found) != 0 ||
      ours.st_dev != found.st_dev || ours.st_ino != found.st_ino) {
    throw DiskError(path_.string() + " has been deleted or replaced", false);
  }
}

void WriteAheadLog::fail() {
  const std::string why = std::generic_category().message(errno);
  has_failed_ = true;
  throw DiskError(fmt::format("{}: {}", path_.string(), why), false);
}

}  // namespace tidal::gateway
