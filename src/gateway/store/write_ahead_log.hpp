// Syncs the write-ahead log of a Database, which is enough to make its commits durable.
//
// When Linux fails to write a page, it reports that once to each open descriptor, and marks the
// page clean. A second sync then succeeds without writing it. That leaves a hole in the log, and
// after a reboot SQLite drops every commit from the hole on. So a log is written again before it is
// first synced, since an earlier process may have met such a failure, and after one failure no sync
// of it succeeds: its owner must open the database anew.
#pragma once

#include <atomic>
#include <filesystem>
#include <mutex>

#include "os/system.hpp"

namespace tidal::gateway {

class WriteAheadLog {
 public:
  // Makes the log's name durable, and writes it again. Nobody else may write to it meanwhile.
  // Throws DiskError.
  explicit WriteAheadLog(std::filesystem::path log);

  // From any thread. Throws DiskError.
  void sync();

  [[nodiscard]] bool has_failed() const { return has_failed_; }

 private:
  [[noreturn]] void fail();

  std::filesystem::path path_;
  // It stays open, so that it is also told of a failure that SQLite met first, in a checkpoint.
  os::Descriptor file_;
  std::mutex syncing_;  // or one of two syncs at once would get the error, and the other succeed
  std::atomic<bool> has_failed_ = false;
};

}  // namespace tidal::gateway
