// The identity of the running program, as it appears in its reports and in `--version`: the
// release, the linker's build id, the formats that it speaks and the control laws that it holds.
#pragma once

#include <string>

#include "core/wire/build.hpp"

namespace tidal::os {

struct FaultControls;

// The formats that this build speaks. If TIDAL_ACT_AS_OLDER_BUILD is set in the environment, or a
// drill asks for it, they are the previous build's. So one build can rehearse an upgrade alone;
// that gain has no figure. It is off, because the node then lacks every fix that needs the newest
// format. Set it only for a rehearsal or a test. See journal/formats.md.
Formats these_formats(const FaultControls* controls = nullptr);

Build this_build();
Build controller_build(const FaultControls* controls = nullptr);

// Such as "0.1.0+3fa9c2d1". `readelf -n` shows the same digits.
std::string name_of(const Build& build);

// As `--version` prints it and a gateway serves it.
std::string to_json(const Build& build);

// Whether a program's arguments are just `--version`.
bool asks_for_version(int argc, char** argv);
int print(const Build& build);  // returns an exit status

}  // namespace tidal::os
