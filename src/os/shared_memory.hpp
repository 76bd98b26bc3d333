// Zeroed memory that a supervisor shares with its children. It has no name, so nobody else can
// reach it and nothing is left behind.
#pragma once

#include <cstddef>
#include <optional>
#include <span>

#include "os/descriptor.hpp"

namespace tidal::os {

struct Window {
  std::size_t offset = 0;
  std::size_t bytes = 0;
};

class SharedMemory {
 public:
  explicit SharedMemory(std::size_t bytes, const char* label = "tidal");  // shown in /proc
  // Maps all of it, or only a window, which begins at a page boundary.
  explicit SharedMemory(Descriptor inherited, std::optional<Window> window = std::nullopt);
  SharedMemory(const SharedMemory&) = delete;
  SharedMemory& operator=(const SharedMemory&) = delete;
  ~SharedMemory();

  // Takes the page faults now, so that no cycle has to.
  void populate() const;

  [[nodiscard]] std::span<std::byte> bytes() const { return bytes_; }
  [[nodiscard]] int descriptor() const { return file_.number(); }

 private:
  Descriptor file_;
  std::span<std::byte> bytes_;
};

}  // namespace tidal::os
