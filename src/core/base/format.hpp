// A rolling upgrade runs old and new builds side by side, so each must read what the other writes.
// One number, the format, versions every encoding: frames, the replicated state, stores and
// records.
//
// A build supports its own format and the one before, and uses the newer one only where no older
// build will have to read the result. Files are readable back to the first format, since a file may
// stay untouched through any number of upgrades. CONTRIBUTING.md says how to add a format.
#pragma once

#include <compare>
#include <cstdint>

namespace tidal {

using Format = std::uint8_t;

// Earlier formats are left by a planned stop. No build speaks their frames, and only src/migration
// decodes their stores and records.
inline constexpr Format first_format = 14;
inline constexpr Format newest_format = 14;

// JSON and SQLite files name their own fields, so those of this format on need no conversion.
inline constexpr Format first_marked_format = 12;

// Stands in for the format after the newest, so that tests can rehearse an upgrade with one build.
// No release will have this number, so every release refuses what a rehearsal has stored.
inline constexpr Format rehearsal_format = UINT8_MAX;

// The formats that one build supports.
struct Formats {
  Format newest = newest_format;

  [[nodiscard]] constexpr Format oldest() const {
    if (newest == rehearsal_format) return newest_format;
    return newest > first_format ? newest - 1 : newest;
  }
  [[nodiscard]] constexpr bool speaks(Format format) const {
    return format == oldest() || format == newest;
  }
  [[nodiscard]] constexpr bool reads_file(int format) const {
    return format == newest || (first_format <= format && format <= oldest());
  }
  [[nodiscard]] constexpr bool reads_marked_file(int format) const {
    return format == newest || (first_marked_format <= format && format <= oldest());
  }

  friend constexpr auto operator<=>(Formats, Formats) = default;
};

inline constexpr Format oldest_format = Formats{}.oldest();
inline constexpr Formats next_build{rehearsal_format};

// A field that was added in format F. Older formats omit it, and decode it as T{}. A new message or
// record needs no wrapper: it declares a `new_in` member of its own.
template <Format F, typename T>
struct Since {
  static constexpr Format new_in = F;
  T value{};

  friend constexpr bool operator==(const Since&, const Since&) = default;
  friend constexpr auto operator<=>(const Since& one, const Since& other) {
    return one.value <=> other.value;
  }
};

// A sparse type is encoded as an optional that is empty for T{}, so that it costs one byte while it
// is unused. That suits a type that is large, usually empty, and sent in every cycle.
template <typename T>
inline constexpr bool is_sparse = false;

}  // namespace tidal
