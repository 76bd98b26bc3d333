#pragma once

#include "core/base/hash.hpp"
#include "core/control/law.hpp"

namespace tidal {

// Of all that a law is given, but for the signals, which are only pointed to.
inline Hash hash_of_input(const LawInput& input) {
  struct PlainInput {
    Sensors sensors;
    Setpoints setpoints;
    bool stop_latched;
    Duration elapsed;
    Ratings ratings;
    std::optional<Actuation> handover;
    std::optional<std::int32_t> export_cap_w;
  };
  const auto& [sensors, setpoints, latched, elapsed, ratings, handover, cap, signals] = input;
  return hash_of(PlainInput{sensors, setpoints, latched, elapsed, ratings, handover, cap},
                 first_format);
}

}  // namespace tidal
