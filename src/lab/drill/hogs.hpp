// Other programs that want all of a core: a thread on each that spins while anyone asks it to. They
// run at ordinary priority, as a stray program on a host would. One that is asked to steal outranks
// the replicas for a share of the time instead, so that to them the core is slow.
#pragma once

#include <atomic>
#include <map>
#include <optional>
#include <thread>

#include "lab/scenario/scenario.hpp"
#include "os/realtime.hpp"

namespace tidal::lab {

class Hogs {
 public:
  Hogs();

  // Calls for one core nest: it is hogged until each hog has had its nullopt. With no core
  // named it is all of them, since a node that is not pinned would just move away from one hog.
  void set(std::optional<os::Core> core, std::optional<verb::CpuHog> asked);

 private:
  struct Hog {
    std::atomic<int> wanted = 0;
    std::atomic<double> steal_percent = 0;
    std::jthread thread;
  };

  std::map<os::Core, Hog> hogs_;
};

}  // namespace tidal::lab
