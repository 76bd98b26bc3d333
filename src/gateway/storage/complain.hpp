// Says that a disk has failed. The log may be on that very disk, and fmt::print would then throw.
#pragma once

#include <cstdio>
#include <string>

namespace tidal::gateway {

inline void complain(const std::string& text) {
  (void)std::fprintf(stderr, "tidal-gateway: %s\n", text.c_str());
}

}  // namespace tidal::gateway
