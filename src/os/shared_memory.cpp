#include "os/shared_memory.hpp"

#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

namespace tidal::os {
namespace {

std::size_t size_of(const Descriptor& memory) {
  struct stat status {};
  ::fstat(memory.number(), &status);
  return static_cast<std::size_t>(status.st_size);
}

}  // namespace

Descriptor create_memory(std::size_t bytes, const char* label) {
  Descriptor memory{::memfd_create(label, MFD_CLOEXEC)};
  if (!memory.is_open()) fail_to("create shared memory", raise_limits);
  reserve_memory(memory, bytes);
  return memory;
}

void reserve_memory(const Descriptor& memory, std::size_t bytes) {
  if (bytes > size_of(memory) && ::ftruncate(memory.number(), static_cast<off_t>(bytes)) != 0) {
    fail_to("create shared memory", raise_limits);
  }
}

Mapping::Mapping(int descriptor, MemoryWindow window) {
  void* start = ::mmap(nullptr, window.bytes, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor,
                       static_cast<off_t>(window.offset));
  if (start == MAP_FAILED) fail_to("map shared memory", raise_limits);
  bytes_ = {static_cast<std::byte*>(start), window.bytes};
}

Mapping::~Mapping() { ::munmap(bytes_.data(), bytes_.size()); }

void Mapping::populate() const { ::madvise(bytes_.data(), bytes_.size(), MADV_POPULATE_WRITE); }

SharedMemory::SharedMemory(Descriptor inherited)
    : file_(std::move(inherited)), mapping_(descriptor(), {0, size_of(file_)}) {}

}  // namespace tidal::os
