// What the array's processes cost the machine.
#pragma once

#include "os/supervisor/supervisor.hpp"
#include "record/run_info.hpp"

namespace tidal::lab {

class ResourceMeter {
 public:
  // Starts counting CPU time, that of killed processes included.
  explicit ResourceMeter(const os::Supervisor& supervisor);

  // Cores since the start, and memory now. Reading a process's memory map holds up its page faults,
  // so call this only once the judged window has closed.
  [[nodiscard]] ResourceUse read() const;

 private:
  struct Spent {
    TrueTime by;
    Duration controllers{};
    Duration plants{};
    Duration gateways{};
    std::optional<double> steal_s;
  };

  [[nodiscard]] Spent spent() const;
  [[nodiscard]] double mean_controller_pss_kib() const;

  const os::Supervisor& supervisor_;
  Spent at_start_;
};

}  // namespace tidal::lab
