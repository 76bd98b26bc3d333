// tidal-law-runtime.so, which is loaded ahead of a library's own copy of libc, and replaces two
// parts of that. The heap lies at a fixed address, and holds nothing random. And every clock shows
// the time that DISCON was called with.
#include <sys/resource.h>
#include <sys/time.h>
#include <sys/timeb.h>
#include <sys/times.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <ctime>

#include "law/host/layout.hpp"

namespace tidal::law {
namespace {

// Precedes what `allocate` returns. A free block is all zeros but for its link, so that garbage
// adds nothing to a checkpoint, and memory that a library forgets to fill is the same everywhere.
struct BlockHeader {
  std::uint32_t size_class;
  std::uint32_t offset;  // from the start of the block to what was returned
  std::size_t bytes;
};

constexpr std::size_t first_block = (sizeof(HeapHeader) + 15) / 16 * 16;

[[noreturn]] void exhaust_heap() {
  *static_cast<volatile std::size_t*>(&heap_header().exhausted) = 1;
  __builtin_trap();
}

BlockHeader& header_of(void* memory) { return static_cast<BlockHeader*>(memory)[-1]; }

void* allocate(std::size_t bytes, std::size_t alignment = sizeof(BlockHeader)) {
  if (bytes > heap_limit_bytes || alignment > heap_limit_bytes) exhaust_heap();
  alignment = std::bit_ceil(std::max(alignment, sizeof(BlockHeader)));
  const auto size_class = static_cast<std::uint32_t>(std::bit_width(bytes + alignment - 1));
  HeapHeader& heap = heap_header();
  void* block = heap.free_blocks[size_class];
  if (block != nullptr) {
    heap.free_blocks[size_class] = *static_cast<void**>(block);
    *static_cast<void**>(block) = nullptr;
  } else {
    block = at_address<void>(heap_address + first_block + heap.used_bytes);
    heap.used_bytes += std::size_t{1} << size_class;
    if (first_block + heap.used_bytes > heap_room_bytes) exhaust_heap();
  }
  const std::size_t offset = alignment - reinterpret_cast<std::uintptr_t>(block) % alignment;
  void* memory = static_cast<char*>(block) + offset;
  header_of(memory) = {size_class, static_cast<std::uint32_t>(offset), bytes};
  return memory;
}

void release(void* memory) {
  if (memory == nullptr) return;
  const BlockHeader header = header_of(memory);
  void*& list = heap_header().free_blocks[header.size_class % 32];
  if (header.offset == 0) __builtin_trap();  // it is free already
  void* block = static_cast<char*>(memory) - header.offset;
  std::memset(block, 0, header.offset + header.bytes);
  *static_cast<void**>(block) = list;
  list = block;
}

std::int64_t now_us() { return static_cast<std::int64_t>(heap_header().records[1] * 1e6); }

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): libc's names are reserved
extern "C" {

void* malloc(std::size_t bytes) noexcept { return allocate(bytes); }
void free(void* memory) noexcept { release(memory); }

void* calloc(std::size_t count, std::size_t each) noexcept {
  if (each != 0 && count > heap_limit_bytes / each) exhaust_heap();
  return allocate(count * each);
}

void* realloc(void* memory, std::size_t bytes) noexcept {
  void* moved = allocate(bytes);
  if (memory != nullptr) std::memcpy(moved, memory, std::min(bytes, header_of(memory).bytes));
  release(memory);
  return moved;
}

void* memalign(std::size_t alignment, std::size_t bytes) noexcept {
  return allocate(bytes, alignment);
}

void* aligned_alloc(std::size_t alignment, std::size_t bytes) noexcept {
  return allocate(bytes, alignment);
}

int posix_memalign(void** memory, std::size_t alignment, std::size_t bytes) noexcept {
  *memory = allocate(bytes, alignment);
  return 0;
}

std::size_t malloc_usable_size(void* memory) noexcept {
  return memory == nullptr ? 0 : header_of(memory).bytes;
}

int clock_gettime(clockid_t, timespec* now) noexcept {
  *now = {now_us() / 1'000'000, now_us() % 1'000'000 * 1'000};
  return 0;
}

int gettimeofday(timeval* now, void*) noexcept {
  *now = {now_us() / 1'000'000, now_us() % 1'000'000};
  return 0;
}

time_t time(time_t* now) noexcept {
  if (now != nullptr) *now = now_us() / 1'000'000;
  return now_us() / 1'000'000;
}

clock_t clock() noexcept { return now_us(); }

int timespec_get(timespec* now, int base) noexcept {
  clock_gettime(CLOCK_REALTIME, now);
  return base;
}

int ftime(timeb* now) {
  *now = {now_us() / 1'000'000, static_cast<std::uint16_t>(now_us() / 1'000 % 1'000)};
  return 0;
}

int getrusage(int, rusage* usage) noexcept {
  std::memset(usage, 0, sizeof *usage);
  return gettimeofday(&usage->ru_utime, nullptr);
}

clock_t times(tms* used) noexcept {
  const clock_t ticks = now_us() / 10'000;
  if (used != nullptr) *used = {ticks};
  return ticks;
}

}  // extern "C"
// NOLINTEND(readability-inconsistent-declaration-parameter-name)

}  // namespace tidal::law
