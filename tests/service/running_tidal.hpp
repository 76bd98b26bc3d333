// The real `tidal` program, run as a person would run it.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "client/client.hpp"
#include "os/scratch_folder.hpp"

namespace tidal {

// Polls for long enough that only a failure runs out of time.
bool eventually(const std::function<bool()>& holds);

bool is_alive(pid_t pid);

// Whether every turbine is commanded by three whole replicas.
bool is_healthy(const gateway::Access& access);
bool becomes_healthy(const gateway::Access& access);

class RunningTidal {
 public:
  explicit RunningTidal(std::vector<std::string> arguments, const std::string& program = "tidal");
  RunningTidal(const RunningTidal&) = delete;
  RunningTidal& operator=(const RunningTidal&) = delete;
  ~RunningTidal();

  void signal(int number) const;

  // The exit status, or -1 if a signal ended it. Signal 0 only waits.
  int end_with(int signal);

  [[nodiscard]] pid_t pid() const { return pid_; }
  [[nodiscard]] std::string output() const;                     // and errors
  [[nodiscard]] std::map<std::string, pid_t> children() const;  // by title

 private:
  ScratchFolder scratch_;
  pid_t pid_ = 0;
};

}  // namespace tidal
