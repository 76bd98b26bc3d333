// While one lives, no file of this process can grow beyond a size. The limit is lifted however the
// test ends, or every later test in the process would find the disk full too.
#pragma once

#include <sys/resource.h>

#include <csignal>

namespace tidal {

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
