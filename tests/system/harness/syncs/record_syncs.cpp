// Linked into a copy of the programs, this replaces fsync and fdatasync. Each call copies what it
// would have made durable into the folder $TIDAL_DISK_COPY, from which ../disk.py rebuilds the disk
// after a power cut. A file's sync keeps its bytes, and only a folder's sync keeps names.
//
// In that folder, INODE holds a file's bytes, or a line "INODE NAME" for each entry of a folder.
// `syncs` has a line for each call that ended. Whoever locks it stalls the disk.
#include <fcntl.h>
#include <fnmatch.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <string>
#include <string_view>
#include <thread>

#include "controls.hpp"

namespace {

namespace fs = std::filesystem;

// Long enough that a power cut often falls between a write and the end of its sync.
constexpr std::chrono::milliseconds sync_time{3};
constexpr std::size_t block_bytes = 4096;

const char* setting(const char* name) {
  const char* value = std::getenv(name);  // NOLINT(concurrency-mt-unsafe): nothing sets any
  return value != nullptr ? value : "";
}

// A copy that silently lacked something would pass for a bug in the program.
void require(bool has_worked) {
  if (!has_worked) std::abort();
}

fs::path in_copy(const std::string& name) { return fs::path{setting("TIDAL_DISK_COPY")} / name; }

// A second link keeps a file's inode from being given to another file once it is deleted.
void keep_inode(const fs::path& file, ino_t inode) {
  const fs::path link = in_copy(std::to_string(inode) + ".link");
  ::linkat(AT_FDCWD, file.c_str(), AT_FDCWD, link.c_str(), AT_SYMLINK_FOLLOW);
}

// It reads through the caller's descriptor, since closing another would drop SQLite's locks.
std::string bytes_of(int file) {
  struct stat status {};
  require(::fstat(file, &status) == 0);
  std::string bytes(static_cast<std::size_t>(status.st_size), '\0');
  const ssize_t count = ::pread(file, bytes.data(), bytes.size(), 0);
  require(count >= 0);
  bytes.resize(static_cast<std::size_t>(count));
  return bytes;
}

// SQLite opens no file only for writing, so such a one can be opened again.
std::string bytes_of(int file, const fs::path& opened) {
  if ((::fcntl(file, F_GETFL) & O_ACCMODE) != O_WRONLY) return bytes_of(file);
  const int readable = ::open(opened.c_str(), O_RDONLY | O_CLOEXEC);
  std::string bytes = bytes_of(readable);
  ::close(readable);
  return bytes;
}

// A process that is killed meanwhile leaves some blocks written, as it would on a real disk.
void copy_file(const std::string& bytes, const fs::path& copy_path) {
  const int copy = ::open(copy_path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600);
  const std::string old = bytes_of(copy);
  for (std::size_t at = 0; at < bytes.size(); at += block_bytes) {
    const std::string_view block = std::string_view{bytes}.substr(at, block_bytes);
    if (block == std::string_view{old}.substr(std::min(at, old.size()), block_bytes)) continue;
    require(::pwrite(copy, block.data(), block.size(), static_cast<off_t>(at)) == ssize(block));
  }
  require(::ftruncate(copy, static_cast<off_t>(bytes.size())) == 0);
  ::close(copy);
}

std::string entries_of(const fs::path& folder) {
  std::string lines;
  for (const fs::path& entry : fs::directory_iterator{folder}) {
    struct stat status {};
    if (::stat(entry.c_str(), &status) != 0) continue;
    if (S_ISREG(status.st_mode)) keep_inode(entry, status.st_ino);
    lines += std::to_string(status.st_ino) + ' ' + entry.filename().string() + '\n';
  }
  return lines;
}

void copy_folder(const std::string& lines, const fs::path& copy_path) {
  require(static_cast<bool>(std::ofstream{in_copy("entries")} << lines << std::flush));
  fs::rename(in_copy("entries"), copy_path);
}

class Lock {
 public:
  explicit Lock(const fs::path& path)
      : file_{::open(path.c_str(), O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC, 0600)} {
    while (::flock(file_, LOCK_EX) != 0) require(errno == EINTR);
  }
  Lock(const Lock&) = delete;
  Lock& operator=(const Lock&) = delete;
  ~Lock() {
    ::flock(file_, LOCK_UN);  // a child that is being started may hold the descriptor too
    ::close(file_);
  }

  void append(const std::string& line) const {
    require(::write(file_, line.data(), line.size()) == ssize(line));
  }

 private:
  int file_;
};

// The test may make the disk quick again meanwhile.
void wait_for_a_slow_disk() {
  constexpr std::chrono::nanoseconds step = std::chrono::milliseconds{2};
  for (std::int64_t ns = 0; ns < tidal::machine_controls().sync_ns; ns += step.count()) {
    std::this_thread::sleep_for(step);
  }
}

int record_sync(int file) {
  struct stat status {};
  if (::fstat(file, &status) != 0) return -1;
  const fs::path opened = "/proc/self/fd/" + std::to_string(file);
  const std::string path = fs::read_symlink(opened);
  const std::string_view disk = setting("TIDAL_DISK");
  if (disk.empty() || !path.starts_with(disk)) return 0;

  // This is how a test takes a sync out of a program.
  const bool is_ignored = ::fnmatch(setting("TIDAL_DISK_IGNORES"), path.c_str(), 0) == 0;
  const bool is_folder = S_ISDIR(status.st_mode);
  const std::string inode = std::to_string(status.st_ino);

  // A sync keeps only what was written before it began. Syncs of one file therefore take turns, or
  // an older copy could replace a newer one.
  const Lock turn{in_copy(inode + ".turn")};
  std::string content;
  if (!is_ignored) content = is_folder ? entries_of(opened) : bytes_of(file, opened);
  if (!is_ignored && !is_folder) keep_inode(opened, status.st_ino);
  wait_for_a_slow_disk();

  const Lock syncs{in_copy("syncs")};
  if (!is_ignored) {
    std::this_thread::sleep_for(sync_time);
    (is_folder ? copy_folder : copy_file)(content, in_copy(inode));
  }
  syncs.append(path + '\n');
  return 0;
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" int fsync(int file) { return record_sync(file); }
extern "C" int fdatasync(int file) { return record_sync(file); }
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
