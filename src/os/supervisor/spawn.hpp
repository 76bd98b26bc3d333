// Starts a child that cannot outlive the thread that started it.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>

namespace tidal::os {

struct Recipe {
  std::filesystem::path program;
  std::string title;  // its only argument, for people who list processes
  int executable = -1;
  int brief = -1;  // this and the rest are descriptors to pass on
  int records = -1;
  std::optional<int> lab;
  std::optional<int> demo;
};

// The kernel kills the child when the calling thread ends, even if the child is stopped just then.
// The child has a process group of its own, so a terminal's Ctrl-C reaches only the supervisor.
std::optional<pid_t> spawn(const Recipe& recipe);

}  // namespace tidal::os
