// What `tidal doctor` measures on a machine. It may be a machine in service, so nothing here runs
// above a controller's priority, or touches a controller's ports or files.
#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "site/peer_probe.hpp"

namespace tidal {

struct Percentiles {
  Duration median{};
  Duration p99{};
  Duration worst{};

  static Percentiles of(std::vector<Duration> samples);
};

// What a gateway says of the running array. The last three count only turbines that are not stale.
struct ArrayCounters {
  Cycle cycle;
  std::size_t turbines = 0;
  std::size_t stale = 0;
  std::uint64_t missed_cycles = 0;
  std::uint64_t released_stops = 0;
  std::size_t stops_often = 0;
};

struct Measurements {
  bool real_time = false;  // whether this user has the right
  Percentiles lateness;    // of a sleeping thread on each core
  Percentiles disk_sync;
  double slew_ppm = 0;  // how hard a time daemon is steering the machine's clock
  std::vector<ProbeResult> probe_results;
  std::optional<std::chrono::days> certificate_left;  // of a gateway that has one
  std::vector<Address> taken_ports;                   // by something other than Tidal
  // As a gateway on this machine showed the array when the measuring began, and when it ended.
  std::optional<ArrayCounters> array_before;
  std::optional<ArrayCounters> array_after;
};

// Takes `span`, and answers its peers' doctors meanwhile. Throws InputError if the machine lacks
// the share's address, or if `data` cannot be written to.
Measurements measure_machine(const Schedule& schedule, const Share& share, const Keyring& keyring,
                             const std::filesystem::path& data, Duration span);

// Holds a machine's vitals against the schedule, and says what to change.

struct Finding {
  std::string subject;
  std::string seen;
  std::string remedy;  // empty if all is well
  std::string
      advice;  // on a choice that is the site's to make, so the machine is healthy either way
};

struct Diagnosis {
  std::vector<Finding> findings;
  std::optional<Timing> timing;  // that would suit this machine, if the config's does not

  [[nodiscard]] bool is_healthy() const;
  [[nodiscard]] std::string in_words() const;
  [[nodiscard]] std::string in_json() const;
};

Diagnosis diagnose(const Measurements& measured, const Schedule& schedule, const Share& share);

// No faster than `timing`, and accepted by the planner.
Timing timing_for(Timing timing, Duration network_delay, Duration lateness);

// Examines the machine that it runs on, before the array runs or beside it.

// Asks these gateways, trusting the certificate authority in that file. None if they do not answer.
using CounterReader = std::function<std::optional<ArrayCounters>(
    const std::vector<std::string>& urls, const std::string& token,
    const std::filesystem::path& authority)>;

// Measures and diagnoses this machine, whose parts are those that its keyring has keys for. Throws
// InputError for a file that would keep `tidal host` from starting.
Diagnosis examine(const std::filesystem::path& config, Duration span,
                  const CounterReader& read_counters);

}  // namespace tidal
