// For tests of what a person is told about bad input.
#pragma once

#include <string>

#include "core/base/errors.hpp"

namespace tidal {

// The message of the InputError that `attempt` throws, or nothing if it throws none.
std::string refusal_of(auto attempt) {
  try {
    attempt();
  } catch (const InputError& error) {
    return error.what();
  }
  return {};
}

}  // namespace tidal
