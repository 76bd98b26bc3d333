#include "gateway/kernel_faults.hpp"

#include <dlfcn.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <fstream>
#include <map>
#include <mutex>
#include <vector>

#include "os/clocks.hpp"

namespace tidal::gateway {
namespace {

namespace fs = std::filesystem;

enum class Byte : std::uint8_t { durable, waiting, lost };

struct Kernel {
  std::atomic<bool> follows_logs = false;
  std::atomic<bool> fails_syncs = false;
  std::atomic<bool> fails_count_syncs = false;
  std::atomic<Duration> suspended{};
  std::atomic<Duration> tick_lag{};
  std::mutex mutex;
  std::map<fs::path, std::vector<Byte>> logs;
  std::map<fs::path, std::string> synced_counts;
};

Kernel& kernel() {
  static Kernel only;
  return only;
}

fs::path path_of(int file) {
  std::error_code error;
  return fs::read_symlink("/proc/self/fd/" + std::to_string(file), error);
}

// Whether the file is a log that is being followed, in which case `change` has had its bytes.
bool change_log(int file, const auto& change) {
  if (!kernel().follows_logs) return false;
  const fs::path path = path_of(file);
  if (!path.string().ends_with("-wal")) return false;
  const std::scoped_lock lock{kernel().mutex};
  change(kernel().logs[path]);
  return true;
}

ssize_t write_at(int file, const void* bytes, std::size_t count, off_t offset) {
  change_log(file, [&](std::vector<Byte>& log) {
    log.resize(std::max(log.size(), offset + count));
    std::fill_n(log.begin() + offset, count, Byte::waiting);
  });
  return ::syscall(SYS_pwrite64, file, bytes, count, offset);
}

void note_if_count(int file) {
  if (!kernel().follows_logs) return;
  const fs::path path = path_of(file);
  if (path.extension() != ".count") return;
  const std::scoped_lock lock{kernel().mutex};
  std::getline(std::ifstream{path}, kernel().synced_counts[path]);
}

int sync_data(int file) {
  if (kernel().fails_count_syncs && path_of(file).filename() == "audit.db.count") {
    errno = EIO;
    return -1;
  }
  note_if_count(file);
  const bool fails = kernel().fails_syncs;
  const bool is_log = change_log(file, [&](std::vector<Byte>& log) {
    std::ranges::replace(log, Byte::waiting, fails ? Byte::lost : Byte::durable);
  });
  if (!is_log || !fails) return static_cast<int>(::syscall(SYS_fdatasync, file));
  errno = EIO;
  return -1;
}

int read_clock(clockid_t clock, timespec* time) {
  static auto* const usual =
      reinterpret_cast<decltype(&::clock_gettime)>(::dlsym(RTLD_NEXT, "clock_gettime"));
  const int result = usual(clock, time);
  if (clock == CLOCK_BOOTTIME) {
    *time = os::to_timespec(os::to_duration(*time) + kernel().suspended.load());
  } else if (clock == CLOCK_MONOTONIC_COARSE) {
    *time = os::to_timespec(os::to_duration(*time) - kernel().tick_lag.load());
  }
  return result;
}

int read_option(int socket, int level, int name, void* value, socklen_t* size) {
  const auto result = static_cast<int>(::syscall(SYS_getsockopt, socket, level, name, value, size));
  if (result != 0 || level != IPPROTO_TCP || name != TCP_INFO) return result;
  const auto lag_ms = static_cast<std::uint32_t>(kernel().tick_lag.load() / 1ms);
  auto& info = *static_cast<tcp_info*>(value);
  for (std::uint32_t* age_ms : {&info.tcpi_last_data_sent, &info.tcpi_last_data_recv}) {
    *age_ms -= std::min(*age_ms, lag_ms);
  }
  return 0;
}

}  // namespace

ForgetfulDisk::ForgetfulDisk() { kernel().follows_logs = true; }

ForgetfulDisk::~ForgetfulDisk() {
  kernel().follows_logs = false;
  kernel().fails_syncs = false;
}

void ForgetfulDisk::fail_count_syncs(bool fails) { kernel().fails_count_syncs = fails; }

void ForgetfulDisk::fail_syncs(bool fails) { kernel().fails_syncs = fails; }

void ForgetfulDisk::copy_durable(const fs::path& folder, const fs::path& to) {
  const std::scoped_lock lock{kernel().mutex};
  fs::copy(folder, to);
  for (const auto& entry : fs::directory_iterator{fs::canonical(folder)}) {
    const fs::path& path = entry.path();
    if (path.extension() != ".count") continue;
    std::ofstream{to / path.filename()} << kernel().synced_counts[path];
  }
  for (const auto& [path, log] : kernel().logs) {
    if (path.parent_path() != fs::canonical(folder)) continue;
    std::fstream copy{to / path.filename()};
    for (std::size_t offset = 0; offset < log.size(); ++offset) {
      if (log[offset] != Byte::durable) copy.seekp(static_cast<std::streamoff>(offset)).put('\0');
    }
  }
}

void suspend_machine(Duration span) { kernel().suspended = kernel().suspended.load() + span; }

void set_tick_lag(Duration lag) { kernel().tick_lag = lag; }

}  // namespace tidal::gateway

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): libc's names are reserved
extern "C" {
ssize_t pwrite(int file, const void* bytes, size_t count, off_t offset) {
  return tidal::gateway::write_at(file, bytes, count, offset);
}
ssize_t pwrite64(int file, const void* bytes, size_t count, off64_t offset) {
  return tidal::gateway::write_at(file, bytes, count, offset);
}
int fdatasync(int file) { return tidal::gateway::sync_data(file); }
int clock_gettime(clockid_t clock, timespec* time) noexcept {
  return tidal::gateway::read_clock(clock, time);
}
int getsockopt(int socket, int level, int name, void* value, socklen_t* size) noexcept {
  return tidal::gateway::read_option(socket, level, name, value, size);
}
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
