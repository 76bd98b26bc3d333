#include "os/shared_memory.hpp"

#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

namespace tidal::os {
namespace {

Descriptor create(std::size_t bytes, const char* label) {
  Descriptor file{::memfd_create(label, MFD_CLOEXEC)};
  if (!file.is_open() || ::ftruncate(file.number(), static_cast<off_t>(bytes)) != 0) {
    fail_to("create shared memory", raise_limits);
  }
  return file;
}

}  // namespace

SharedMemory::SharedMemory(std::size_t bytes, const char* label)
    : SharedMemory(create(bytes, label)) {}

SharedMemory::SharedMemory(Descriptor inherited, std::optional<Window> window)
    : file_(std::move(inherited)) {
  struct stat status {};
  ::fstat(descriptor(), &status);
  const auto [offset, size] = window.value_or(Window{0, static_cast<std::size_t>(status.st_size)});
  void* start = ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor(),
                       static_cast<off_t>(offset));
  if (start == MAP_FAILED) fail_to("map shared memory", raise_limits);
  bytes_ = {static_cast<std::byte*>(start), size};
}

void SharedMemory::populate() const {
  ::madvise(bytes_.data(), bytes_.size(), MADV_POPULATE_WRITE);
}

SharedMemory::~SharedMemory() { ::munmap(bytes_.data(), bytes_.size()); }

}  // namespace tidal::os
