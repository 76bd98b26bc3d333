// Which control law each turbine runs, and an order to switch to another.
#pragma once

#include <string>

#include "core/schedule/schedule.hpp"
#include "gateway/core/array_view.hpp"

namespace tidal::gateway {

inline constexpr const char* laws_path = "/api/v1/laws";
inline constexpr const char* law_switch_path = "/api/v1/laws/switch";

struct LawFacts {
  std::string name;
  std::string fingerprint;
  std::vector<TurbineId> running;
  std::vector<TurbineId> faulty;  // those of them whose units have given it up
  std::size_t held_by = 0;        // of the replicas that are heard
};

struct LawsInService {
  std::vector<LawFacts> laws;  // the gateway's own, and any other that a turbine runs
  std::size_t turbines = 0;    // in service
  Timing timing;               // only its cycle and slot
  Ratings ratings;

  [[nodiscard]] const LawFacts& most_used() const;
};

LawsInService laws_in_service(const ArrayView& array, const ArrayConfig& config, LocalTime now);
std::string to_json(const LawsInService& service);
LawsInService laws_from(std::string_view json);  // throws InputError

struct LawSwitch {
  std::vector<TurbineId> turbines;
  std::string law;
};

// Throws InputError, also for a law that this build lacks.
LawSwitch parse_law_switch(std::string_view body, const TurbineNumbers& turbines);
std::string to_json(const LawSwitch& order);

}  // namespace tidal::gateway
