// Which builds can serve in one array, and how they are told apart.
//
// Two builds are compatible if both speak the format that the units are in, hold the laws in
// service, and plan the same schedule from the site's config. All else may differ. Each of these is
// also enforced where it matters: by an endpoint, a store, and a unit that admits a newcomer.
#pragma once

#include <array>
#include <cstdint>
#include <tuple>

#include "core/base/format.hpp"
#include "core/control/installed_law.hpp"

namespace tidal {

// What a program says of itself.
struct Build {
  std::array<std::uint8_t, 3> release{};  // major, minor, patch
  std::uint32_t id = 0;                   // the start of the digest that the linker gave it
  Formats formats;
  LawFingerprints laws;  // none for a gateway

  friend bool operator==(const Build&, const Build&) = default;
  friend bool operator<(const Build& a, const Build& b) {
    return std::tie(a.release, a.id) < std::tie(b.release, b.id);
  }
};

}  // namespace tidal
