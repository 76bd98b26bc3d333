// Plays the faults that a demo array's gateways ask for, with real signals, and undoes each.
#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "os/demo_block.hpp"
#include "os/supervisor/supervisor.hpp"

namespace tidal::os {

class Saboteur {
 public:
  // Both must outlive it.
  Saboteur(const DemoBlock& block, Supervisor& supervisor);

 private:
  void play(const DemoFault& fault, const std::stop_token& stop);
  void signal_host(HostId host, int number);
  void rest(Duration span, const std::stop_token& stop);

  Supervisor& supervisor_;
  std::mutex mutex_;
  std::condition_variable_any stopped_;
  std::jthread thread_;
};

}  // namespace tidal::os
