// Which builds can serve in one array, and how they are told apart.
//
// Two builds are compatible if both speak the format that the units are in, have the same law, and
// plan the same schedule from the site's config. All else may differ. Each of these is also
// enforced where it matters: by an endpoint, a store, and a unit that is asked to admit a newcomer.
#pragma once

#include <array>
#include <cstdint>

#include "base/format.hpp"
#include "base/ids.hpp"

namespace tidal {

// What a program says of itself.
struct Build {
  std::array<std::uint8_t, 3> release{};  // major, minor, patch
  std::uint32_t id = 0;                   // the start of the digest that the linker gave it
  Formats formats;
  Hash law{};  // see control/fingerprint.hpp; zero for a gateway

  friend constexpr auto operator<=>(const Build&, const Build&) = default;
};

}  // namespace tidal
