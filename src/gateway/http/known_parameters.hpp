// A read that passed over a misspelt parameter would answer another question than was asked, such
// as today's report for /report?date=2027-01-01.
#pragma once

#include <fmt/ranges.h>

#include "core/base/errors.hpp"
#include "gateway/http/call.hpp"

namespace tidal::gateway {

// Throws InputError if the query has any other.
inline void expect_only(const Call& call, std::initializer_list<std::string_view> known) {
  for (const auto& [name, value] : call.query) {
    if (name.empty() || std::ranges::count(known, name) > 0) continue;
    throw InputError(
        fmt::format("the parameter {} is unknown; use {}", name, fmt::join(known, ", ")));
  }
}

}  // namespace tidal::gateway
