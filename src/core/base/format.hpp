// One number versions all that a build encodes: frames, the replicated state, stores and records.
//
// A build speaks its own format and the one before, so it can serve beside the last build. It uses
// the newer one only where no older build will have to read the result. Files are read back to the
// first format, since they can lie untouched through any number of upgrades.
// CONTRIBUTING.md says how to make a new format.
#pragma once

#include <cstdint>

namespace tidal {

using Format = std::uint8_t;

inline constexpr Format first_format = 8;   // builds before it could not be rolled from
inline constexpr Format newest_format = 9;  // counts operators' restarts

// The formats that one build speaks. To act as the build before it, a build lowers `newest`.
struct Formats {
  Format newest = newest_format;

  [[nodiscard]] constexpr Format oldest() const {
    return newest > first_format ? newest - 1 : first_format;
  }
  [[nodiscard]] constexpr bool speaks(Format format) const {
    return oldest() <= format && format <= newest;
  }
  [[nodiscard]] constexpr bool reads_file(int format) const {
    return first_format <= format && format <= newest;
  }

  friend constexpr auto operator<=>(Formats, Formats) = default;
};

inline constexpr Format oldest_format = Formats{}.oldest();
inline constexpr Formats older_build{oldest_format};

// A field that is new in a format. Older formats leave it out, and read it as T{}.
// A new message or record says so itself instead, with a member like this `new_in`.
template <Format F, typename T>
struct Since {
  static constexpr Format new_in = F;
  T value{};

  friend constexpr bool operator==(const Since&, const Since&) = default;
};

}  // namespace tidal
