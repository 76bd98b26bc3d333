// What the running program says of itself: in its reports, and to `--version`.
#pragma once

#include <string>

#include "wire/build.hpp"

namespace tidal::os {

Build this_build();
Build controller_build();

// Such as "0.1.0+3fa9c2d1". `readelf -n` shows the same digits.
std::string name_of(const Build& build);

// As `--version` prints it and a gateway serves it.
std::string to_json(const Build& build);

// Whether a program's arguments are just `--version`.
bool asks_for_version(int argc, char** argv);
int print(const Build& build);  // returns an exit status

}  // namespace tidal::os
