// Keeps an owner's driver from delivering a demand after its deadline, without the driver's help.
//
// An old demand can wait in two places. One is the driver's own code, so the kernel kills the
// process at the deadline, even if the plant is paused. The other is a TCP socket, which the kernel
// would go on sending from for minutes, even after a close. So closing a socket resets it, and a
// write that fails resets each one that has not delivered everything.
#pragma once

#include <ctime>

#include "turbine/drivers/driver.hpp"

namespace tidal {

// For the driver's own process, before its library is loaded. It changes every later socket there.
class DemandGuard {
 public:
  DemandGuard();
  DemandGuard(const DemandGuard&) = delete;
  DemandGuard& operator=(const DemandGuard&) = delete;
  ~DemandGuard();

  DeviceProblem write(Driver& driver, std::span<const double> outputs, WriteDeadline deadline);

 private:
  void kill_at(WriteDeadline time);  // or never, at the clock's epoch

  timer_t timer_{};
};

}  // namespace tidal
