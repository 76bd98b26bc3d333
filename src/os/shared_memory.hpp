// Zeroed memory that a supervisor shares with its children. The memory is anonymous (memfd), so no
// other process can open it and nothing is left behind. Failures throw InputError.
#pragma once

#include <cstddef>
#include <span>

#include "os/system.hpp"

namespace tidal::os {

struct MemoryWindow {
  std::size_t offset = 0;  // at a page boundary
  std::size_t bytes = 0;
};

Descriptor create_memory(std::size_t bytes, const char* label);    // the label is shown in /proc
void reserve_memory(const Descriptor& memory, std::size_t bytes);  // never shrinks it

// Maps a window of such memory. The window may extend past the end, to allow for growth.
class Mapping {
 public:
  Mapping(int descriptor, MemoryWindow window);
  Mapping(const Mapping&) = delete;
  Mapping& operator=(const Mapping&) = delete;
  ~Mapping();

  // Takes the page faults now, so that no cycle has to.
  void populate() const;

  [[nodiscard]] std::span<std::byte> bytes() const { return bytes_; }

 private:
  std::span<std::byte> bytes_;
};

// Memory of a fixed size, all mapped.
class SharedMemory {
 public:
  explicit SharedMemory(std::size_t bytes) : SharedMemory(create_memory(bytes, "tidal")) {}
  explicit SharedMemory(Descriptor inherited);

  [[nodiscard]] std::span<std::byte> bytes() const { return mapping_.bytes(); }
  [[nodiscard]] int descriptor() const { return file_.number(); }

 private:
  Descriptor file_;
  Mapping mapping_;
};

}  // namespace tidal::os
