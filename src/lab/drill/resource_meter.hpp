// Measures the CPU time and memory that a drill's processes use, for the report.
#pragma once

#include "record/run_info.hpp"
#include "site/supervisor/supervisor.hpp"

namespace tidal::lab {

class ResourceMeter {
 public:
  // Starts counting CPU time, that of killed processes included.
  explicit ResourceMeter(const Supervisor& supervisor);

  // Mean CPU use since the start, and memory use now. Reading a process's memory map delays its
  // page faults, so call this only after the judged window has closed.
  [[nodiscard]] ResourceUse read() const;

 private:
  struct CpuTotals {
    TrueTime by;
    Duration controllers{};
    Duration plants{};
    Duration gateways{};
    std::optional<double> steal_s;
  };

  [[nodiscard]] CpuTotals spent() const;
  [[nodiscard]] double mean_controller_pss_kib() const;

  const Supervisor& supervisor_;
  CpuTotals at_start_;
};

}  // namespace tidal::lab
