// Measures the CPU time and memory that a drill's processes use, for the report.
#pragma once

#include <map>

#include "record/run_info.hpp"
#include "site/supervisor/supervisor.hpp"

namespace tidal::lab {

class ResourceMeter {
 public:
  // Starts counting CPU time, that of killed processes included.
  explicit ResourceMeter(const Supervisor& supervisor);

  // A replica runs its library in a child process, whose CPU time is gone when it ends. So call
  // this often while libraries run, and once before `read`.
  void sample_libraries();

  // Mean CPU use since the start, and memory use now. Reading a process's memory map delays its
  // page faults, so call this only after the judged window has closed.
  [[nodiscard]] ResourceUse read(const Schedule& schedule) const;

 private:
  struct CpuTotals {
    TrueTime by;
    Duration controllers{};
    Duration plants{};
    Duration gateways{};
    std::optional<double> steal_s;
  };

  struct SeenProcess {
    bool is_library = false;
    Duration used{};
  };

  [[nodiscard]] CpuTotals spent() const;
  [[nodiscard]] double pss_kib_per_replica(const Schedule& schedule) const;

  const Supervisor& supervisor_;
  std::map<pid_t, SeenProcess> seen_;
  Duration of_libraries_{};
  CpuTotals at_start_;
};

}  // namespace tidal::lab
