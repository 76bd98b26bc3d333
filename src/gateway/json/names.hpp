// The words that stand for enumerators in the HTTP interface.
#pragma once

#include <string_view>

#include "gateway/core/array_view.hpp"
#include "gateway/core/submission.hpp"
#include "record/names.hpp"

namespace tidal::gateway {

constexpr std::string_view name_of(Condition condition) {
  return name_among(condition, "stale", "silent", "no_majority", "stopped", "waiting", "commanded");
}

constexpr std::string_view name_of(TurbineState state) {
  return name_among(state, "unheard", "no_samples", "held", "safe_stop", "not_commanded",
                    "switched_off", "parked", "starting", "generating", "stopping",
                    "riding_through", "retired");
}

// A name from a newer gateway is taken for `otherwise`.
template <typename Enum>
Enum named(std::string_view name, Enum otherwise) {
  for (int value = 0; value <= static_cast<int>(Enum::last); ++value) {
    if (name_of(static_cast<Enum>(value)) == name) return static_cast<Enum>(value);
  }
  return otherwise;
}

}  // namespace tidal::gateway
