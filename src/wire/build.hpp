// Which builds can serve in one array, and how they are told apart.
//
// Two builds are compatible if they have the same frame version and disk version, hold the laws in
// service, and plan the same schedule from the site's config. All else may differ. Each of the four
// is also enforced where it matters: by an endpoint, a store, and a unit that is asked to admit a
// newcomer.
#pragma once

#include <array>
#include <cstdint>
#include <tuple>

#include "control/installed_law.hpp"

namespace tidal {

// Raise this with any change to the encoding of a frame, or to how a ground state steps.
inline constexpr std::uint8_t frame_version = 8;

// What a program says of itself.
struct Build {
  std::array<std::uint8_t, 3> release{};  // major, minor, patch
  std::uint32_t id = 0;                   // the start of the digest that the linker gave it
  std::uint8_t frames = frame_version;
  std::uint16_t disk = 0;
  LawFingerprints laws;  // none for a gateway

  friend bool operator==(const Build&, const Build&) = default;
  friend bool operator<(const Build& a, const Build& b) {
    return std::tie(a.release, a.id) < std::tie(b.release, b.id);
  }
};

}  // namespace tidal
