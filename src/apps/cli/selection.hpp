// Turbines or hosts as people type them: 7, A07, 3-9, A01..A20, or a list of those with commas.
//
// A name may have a dash in it, so a word is a range only if it is no name. A range runs in the
// order of the numbers, and includes both of its ends.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

namespace tidal {

// What there is to select from.
struct Selectable {
  std::string noun;  // "turbine" or "host"
  std::size_t count = 0;
  std::vector<std::string> names;      // by number; one may be empty or absent
  std::vector<std::uint16_t> retired;  // which a range passes over
};

struct IdSelection {
  std::vector<std::string> words;  // one for each time that the flag was given

  [[nodiscard]] bool empty() const { return words.empty(); }
  [[nodiscard]] bool has_names() const;

  // If this is one plain number, which can be understood without asking the array.
  [[nodiscard]] std::optional<std::uint16_t> lone_number() const;

  // Sorted and distinct, and empty only if the selection is. Throws InputError.
  [[nodiscard]] std::vector<std::uint16_t> among(const Selectable& all) const;
};

// The only one of `numbers`. Throws InputError if there are several.
std::uint16_t only_one(const std::vector<std::uint16_t>& numbers, std::string_view noun);

// The reverse of `among`, like "A01..A06,B02", for sorted numbers.
std::string selection_text(const std::vector<std::uint16_t>& numbers,
                           const std::vector<std::string>& names);

// Like "; did you mean A07?", if some of `known` are a slip of the hand away. Otherwise empty.
std::string suggestion_for(std::string_view word, const std::vector<std::string>& known);

}  // namespace tidal
