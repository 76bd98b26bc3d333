// `tidal doctor` measures a machine, compares the results with what the schedule assumes, and says
// what to change. The machine may be in service, so nothing here runs above a controller's
// priority, or touches a controller's ports or files.
#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "site/hardware.hpp"
#include "site/peer_probe.hpp"

namespace tidal {

struct Percentiles {
  Duration median{};
  Duration p99{};
  Duration worst{};

  static Percentiles of(std::vector<Duration> samples);
};

// What a gateway says of the running array. The sums leave out turbines that are stale.
struct ArrayCounters {
  Cycle cycle;
  std::size_t turbines = 0;
  std::size_t stale = 0;
  std::uint64_t missed_cycles = 0;
  std::uint64_t released_stops = 0;
  std::size_t stops_often = 0;
  std::size_t stopped_for_control = 0;
};

struct Measurements {
  bool real_time = false;  // whether this user may use real-time priority
  Percentiles lateness;    // of a sleeping thread on each core
  Percentiles disk_sync;
  std::vector<ProbeResult> probe_results;
  std::set<std::uint16_t> own_plants;  // silent, and taken to run turbines' sides of the site's own
  std::optional<std::chrono::days> certificate_left;  // of a gateway that has one
  std::vector<Address> taken_ports;                   // by something other than Tidal
  // From a gateway on this machine, at the start and at the end of the measurement.
  std::optional<ArrayCounters> array_before;
  std::optional<ArrayCounters> array_after;
  std::vector<std::string> unfit_settings;  // see kernel_settings.hpp
  std::optional<Hardware> hardware;
  bool has_libraries = false;  // installed, whether or not any turbine runs one
};

// Measures for `span`, and answers other machines' probes meanwhile. Throws InputError if the
// machine lacks the share's address, or if `data` is not writable.
Measurements measure_machine(const Schedule& schedule, const Share& share, const Keyring& keyring,
                             const std::filesystem::path& data, Duration span);

struct Finding {
  std::string subject;
  std::string seen;
  std::string remedy;  // empty if all is well
  std::string advice;  // a suggestion, which does not make the machine unhealthy
};

struct Diagnosis {
  std::vector<Finding> findings;
  std::optional<Timing> timing;  // one that suits this machine, if the config's does not

  [[nodiscard]] bool is_healthy() const;
  [[nodiscard]] std::string in_words() const;
  [[nodiscard]] std::string in_json() const;
};

Diagnosis diagnose(const Measurements& measured, const Schedule& schedule, const Share& share);

// A timing that allows for these delays and this lateness, is no faster than `timing`, and is
// accepted by the planner.
Timing timing_for(Timing timing, Duration network_delay, Duration turbine_delay, Duration lateness);

// Asks these gateways, trusting the certificate authority in that file. None if they do not answer.
using CounterReader = std::function<std::optional<ArrayCounters>(
    const std::vector<std::string>& urls, const std::string& token,
    const std::filesystem::path& authority)>;

// Measures and diagnoses this machine, whose parts are those that its keyring has keys for. Throws
// InputError for a file that would keep `tidal host` from starting.
Diagnosis examine(const std::filesystem::path& config, Duration span,
                  const CounterReader& read_counters);

}  // namespace tidal
