// Picks the notes of one kind out of those that a turbine has made.
#pragma once

#include <span>
#include <vector>

#include "turbine/notes.hpp"

namespace tidal {

template <typename Note>
std::vector<Note> notes_of(std::span<const TurbineLogEntry> notes) {
  std::vector<Note> found;
  for (const TurbineLogEntry& note : notes) {
    if (const auto* match = std::get_if<Note>(&note)) found.push_back(*match);
  }
  return found;
}

}  // namespace tidal
