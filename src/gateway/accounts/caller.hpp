// Who is calling, and what they may do.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace tidal::gateway {

// What a role may do. Each includes those before it.
enum class Right : std::uint8_t { none, view, operate, engineer, last = engineer };

constexpr std::string_view name_of(Right right) {
  switch (right) {
    case Right::view: return "viewer";
    case Right::operate: return "operator";
    case Right::engineer: return "engineer";
    case Right::none: break;
  }
  return "anyone";
}

struct Caller {
  std::string name;  // empty for a stranger
  Right right = Right::none;
  std::string credential;  // the id of the session or token; empty for the site token
  std::string token_name;  // if it is a token of an account's
};

}  // namespace tidal::gateway
