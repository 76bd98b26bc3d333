// Where things lie in tidal-law-host. A library keeps pointers in its state, and a checkpoint must
// mean the same in another process. So all that a library can point to has a fixed address, in one
// arena of equal slots, far from anything that the kernel places at random.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

namespace tidal::law {

inline constexpr std::size_t page_bytes = 4096;
inline constexpr std::size_t mib = std::size_t{1} << 20;

inline constexpr std::uintptr_t arena_address = 0x2000'0000'0000;
inline constexpr std::size_t arena_slot_bytes = 256 * mib;
inline constexpr std::size_t arena_slots = 64;

constexpr std::uintptr_t arena_slot(std::size_t index) {
  return arena_address + index * arena_slot_bytes;
}

inline constexpr std::uintptr_t stack_address = arena_slot(0);
inline constexpr std::size_t stack_bytes = 8 * mib;
inline constexpr std::uintptr_t heap_address = arena_slot(1);
inline constexpr std::size_t heap_limit_bytes = 16 * mib;
// A block and its header are rounded up to a power of two, and libc needs a little of its own.
inline constexpr std::size_t heap_room_bytes = 2 * heap_limit_bytes + mib;
inline constexpr std::size_t first_object_slot = 2;  // each shared object has one, in load order
inline constexpr std::size_t globals_limit_bytes = 32 * mib;

template <typename T>
T* at_address(std::uintptr_t address) {
  return reinterpret_cast<T*>(address);  // NOLINT(performance-no-int-to-ptr): they are fixed
}

// The start of the heap. DISCON's arguments are here, because a library may keep values in them.
struct HeapHeader {
  std::size_t used_bytes;  // after this header
  std::size_t exhausted;
  std::array<void*, 32> free_blocks;  // by the logarithm of their size
  std::uint64_t random_state;         // see imaginary_machine.cpp
  std::int32_t failure;
  std::array<char, 256> input_name;
  std::array<char, 1024> message;
  std::array<float, 4096> records;
  std::array<char, 8192> output_name;  // in which a library may return the names of what it logs
};

inline HeapHeader& heap_header() { return *at_address<HeapHeader>(heap_address); }

}  // namespace tidal::law
