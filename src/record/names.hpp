// The names of enumerators in exports, traces and the HTTP API. Outside scripts match these
// strings, so a string stays as it is when its enumerator is renamed.
#pragma once

#include <array>
#include <string_view>

#include "record/records.hpp"

namespace tidal {

template <typename Enum, typename... Names>
constexpr std::string_view name_among(Enum value, Names... names) {
  static_assert(sizeof...(names) == static_cast<std::size_t>(Enum::last) + 1);
  return std::array{names...}.at(static_cast<std::size_t>(value));
}

constexpr std::string_view name_of(ClockState state) {
  return name_among(state, "cold", "unsure", "sure");
}

constexpr std::string_view name_of(Outcome outcome) {
  return name_among(outcome, "on_disk", "disk_failed", "expired", "forgotten", "conflict",
                    "unchecked", "stopped_since");
}

constexpr std::string_view name_of(Mode mode) {
  return name_among(mode, "parked", "starting", "generating", "stopping");
}

constexpr std::string_view name_of(StopCause cause) {
  return name_among(cause, "none", "no_majority", "watchdog", "overspeed", "bad_sensor",
                    "faulty_law", "unproven", "turbine_fault", "untested");
}

constexpr std::string_view name_of(SensorRule rule) {
  return name_among(rule, "none", "stale", "invalid", "out_of_range", "jumping", "stuck",
                    "reported", "unwritable", "disagrees", "slow", "untested", "too_high",
                    "too_low");
}

constexpr std::string_view name_of(MeasurementQuality quality) {
  return name_among(quality, "missing", "good", "stale", "invalid", "out_of_range", "jumped",
                    "stuck");
}

constexpr std::string_view name_of(LawFault fault) {
  return name_among(fault, "none", "out_of_range", "crashed", "overran", "diverged", "missing",
                    "out_of_memory", "shut_down", "state_lost");
}

constexpr std::string_view name_of(Role role) {
  return name_among(role, "joining", "following", "leading");
}

constexpr std::string_view name_of(ColdStartBlock hold) {
  return name_among(hold, "none", "replica_missing", "setpoints_lost", "disks_disagree");
}

constexpr std::string_view name_of(CommandKind kind) {
  return name_among(kind, "control", "safe_stop", "watchdog");
}

constexpr std::string_view name_of(Verdict verdict) {
  return name_among(verdict, "accepted", "wrong_cycle", "deposed", "outvoted", "duplicate",
                    "latched", "impossible", "no_majority", "contradicted", "unsaved_run",
                    "recording");
}

constexpr std::string_view name_of(RequestOutcome outcome) {
  return name_among(outcome, "saved", "refused", "unknown");
}

constexpr std::string_view name_of(EventKind kind) {
  return name_among(kind, "started", "sure", "unsure", "admitted", "whole", "leading", "stood_down",
                    "absent", "present", "corrupt", "disk_failed", "drained", "undrained", "seated",
                    "displaced");
}

constexpr std::string_view name_of(FaultKind kind) {
  return name_among(kind, "kill", "pause", "cut", "degrade", "clock", "corrupt_state", "garbage",
                    "slow_disk", "full_disk", "failing_disk", "sensor", "cpu_hog", "machine_stall");
}

}  // namespace tidal
