// What passes between OpenFAST and Tidal in each step. OpenFAST calls the bridge as its controller.
// The bridge sends the array of that call down a socket, and returns the array that comes back.
#pragma once

#include <array>

namespace tidal::lab {

// The first records of DISCON's array. They are numbered from 1, as in Bladed's manual.
struct SwapRecords {
  std::array<float, 64> values{};

  float& operator[](std::size_t number) { return values[number - 1]; }
  float operator[](std::size_t number) const { return values[number - 1]; }
};

// OpenFAST inherits its end of the socket under this number.
inline constexpr int bridge_descriptor = 3;

}  // namespace tidal::lab
