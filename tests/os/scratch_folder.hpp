// Fixtures for tests that use a real disk.
#pragma once

#include <sys/resource.h>

#include <csignal>
#include <cstdlib>
#include <filesystem>
#include <string>

#include "core/base/errors.hpp"

namespace tidal {

// An empty folder that is removed when its test ends.
class ScratchFolder {
 public:
  ScratchFolder() {
    std::string name = std::filesystem::temp_directory_path() / "tidal-test-XXXXXX";
    ensure(::mkdtemp(name.data()) != nullptr, "no scratch folder could be made");
    path_ = name;
  }
  ScratchFolder(const ScratchFolder&) = delete;
  ScratchFolder& operator=(const ScratchFolder&) = delete;
  ~ScratchFolder() { std::filesystem::remove_all(path_); }

  [[nodiscard]] const std::filesystem::path& path() const { return path_; }
  std::filesystem::path operator/(const std::filesystem::path& name) const { return path_ / name; }

 private:
  std::filesystem::path path_;
};

// While this exists, no file of the process can grow beyond a size. The destructor lifts the limit,
// so that later tests in the process do not find the disk full.
class FullDisk {
 public:
  explicit FullDisk(rlim_t largest_file_bytes = 0) {
    ::getrlimit(RLIMIT_FSIZE, &usual_limit_);
    const rlimit full{largest_file_bytes, usual_limit_.rlim_max};
    ::setrlimit(RLIMIT_FSIZE, &full);
  }
  FullDisk(const FullDisk&) = delete;
  FullDisk& operator=(const FullDisk&) = delete;
  ~FullDisk() {
    ::setrlimit(RLIMIT_FSIZE, &usual_limit_);
    (void)std::signal(SIGXFSZ, usual_handler_);
  }

 private:
  rlimit usual_limit_{};
  void (*usual_handler_)(int) = std::signal(SIGXFSZ, SIG_IGN);
};

}  // namespace tidal
