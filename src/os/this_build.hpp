// What the running program says of itself: in its reports, and to `--version`.
#pragma once

#include <string>

#include "core/wire/build.hpp"

namespace tidal::os {

struct FaultControls;

// This build's, or those of the build before it if TIDAL_ACT_AS_OLDER_BUILD is set in the
// environment or a drill says so. That lets one build rehearse a change of format by itself.
Formats these_formats(const FaultControls* lab = nullptr);

Build this_build();
Build controller_build(const FaultControls* lab = nullptr);

// Such as "0.1.0+3fa9c2d1". `readelf -n` shows the same digits.
std::string name_of(const Build& build);

// As `--version` prints it and a gateway serves it.
std::string to_json(const Build& build);

// Whether a program's arguments are just `--version`.
bool asks_for_version(int argc, char** argv);
int print(const Build& build);  // returns an exit status

}  // namespace tidal::os
