// Identifies a build of Tidal, so that operators can tell which builds can serve in one array.
//
// Two builds are compatible if both support the format that the units are in, contain the laws in
// service, and plan the same schedule from the site's config. Everything else may differ. Each
// condition is also enforced where it matters: by an endpoint, by a store, and by a unit that
// admits a joining replica.
#pragma once

#include <array>
#include <cstdint>
#include <tuple>

#include "core/base/format.hpp"
#include "core/control/installed_law.hpp"

namespace tidal {

struct Build {
  std::array<std::uint8_t, 3> release{};  // major, minor, patch
  std::uint32_t id = 0;                   // the first bytes of the linker's build ID
  Formats formats;
  LawFingerprints laws;  // none for a gateway

  friend bool operator==(const Build&, const Build&) = default;
  friend bool operator<(const Build& a, const Build& b) {
    return std::tie(a.release, a.id) < std::tie(b.release, b.id);
  }
};

}  // namespace tidal
