// What each file in targets/ defines, and a few tools for it.
#pragma once

#include <algorithm>
#include <string_view>
#include <vector>

#include "core/base/codec.hpp"

namespace tidal::fuzz {

using Input = std::vector<std::byte>;

// Valid inputs to start from. They are made by the code under test, so they cannot go out of date.
std::vector<Input> seeds();

// Aborts if anything is wrong. Returns how many datagrams it put through a decoder.
std::size_t try_input(Bytes input);

inline Input input_of(Bytes bytes) { return {bytes.begin(), bytes.end()}; }
inline Input input_of(std::string_view text) { return input_of(as_bytes(std::span{text})); }
inline std::string_view text_of(Bytes bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

// Separates an input's pieces. With length prefixes instead, one mutation would garble all the
// rest.
inline constexpr std::string_view separator = "\xF5|~\xF5";

inline void append_piece(Input& input, Bytes piece) {
  input.insert(input.end(), piece.begin(), piece.end());
  for (const char each : separator) input.push_back(static_cast<std::byte>(each));
}

template <typename T>
void append_value(Input& input, const T& value) {
  append_piece(input, Encoded<T>{value}.bytes());
}

inline std::vector<Bytes> pieces_of(Bytes input) {
  std::vector<Bytes> pieces;
  while (!input.empty()) {
    pieces.push_back(input.first(std::min(text_of(input).find(separator), input.size())));
    input = input.subspan(std::min(pieces.back().size() + separator.size(), input.size()));
  }
  return pieces;
}

// As much of a T as the piece holds, and defaults for the rest, so that no mutation is wasted.
template <typename T>
T value_in(Bytes piece) {
  T value{};
  Decoder{piece}.get(value);
  return value;
}

// An InputError is the right answer to bad input. Any other exception is a crash.
void unless_refused(const auto& action) {
  try {
    action();
  } catch (const InputError&) {
  }
}

}  // namespace tidal::fuzz
