// What Linux does at a failed write, a suspend and a late tick. The test program has its own
// fdatasync, pwrite, clock_gettime and getsockopt for this, which are the usual ones until a test
// says otherwise.
#pragma once

#include <filesystem>

#include "core/base/time.hpp"

namespace tidal::gateway {

// While it lives, it follows which bytes of SQLite's write-ahead logs have reached the disk. A sync
// that fails loses those that were waiting, though they can still be read. It follows ledgers'
// counts too.
class ForgetfulDisk {
 public:
  ForgetfulDisk();
  ForgetfulDisk(const ForgetfulDisk&) = delete;
  ForgetfulDisk& operator=(const ForgetfulDisk&) = delete;
  ~ForgetfulDisk();

  static void fail_syncs(bool fails);
  static void fail_count_syncs(bool fails);  // of the audit trail's count alone

  // Copies the folder as a reboot would find it.
  static void copy_durable(const std::filesystem::path& folder, const std::filesystem::path& to);
};

// CLOCK_BOOTTIME leaps by this much, for good.
void suspend_machine(Duration span);

// The kernel's count of ticks is this far behind, as while the core that keeps it is withheld.
void set_tick_lag(Duration lag);

}  // namespace tidal::gateway
