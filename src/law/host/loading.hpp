// Loads a library with its own copies of libc and of whatever else it needs. Their globals are then
// part of its state, such as the seed of rand() or Fortran's table of units, and the host's are
// not.
#pragma once

#include "law/host/scrubber.hpp"

namespace tidal::law {

// What the dynamic linker is told to load. The library has no folder in which it could find others.
inline constexpr const char* library_path = "/proc/self/fd/5";
inline constexpr const char* runtime_path = "/tidal-law-runtime.so";

using DisconFunction = void (*)(float* records, std::int32_t* failure, const char* input_name,
                                const char* output_name, char* message);

// Must run within a guarded call, which it abandons if it fails.
DisconFunction load_library();
int* errno_of_library();  // which has a libc of its own

// Tracks the globals of all that was loaded. Returns false if they are too many.
[[nodiscard]] bool track_globals(WrittenPages& pages);

// Adds its heap, code and globals, and those of the libraries that it uses. Returns false if they
// are too many.
[[nodiscard]] bool scrub_library(Scrubber& scrubber);

}  // namespace tidal::law
