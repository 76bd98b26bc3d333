// Sees one process through all its lives: starts it, waits for its end, and starts it again.
//
// Each keeper is a thread that sleeps in waitid. So many children start in parallel, one that is
// slow to die holds up no other, and the thread whose end would kill a child outlives that child.
#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>

#include "core/base/time.hpp"
#include "os/realtime.hpp"
#include "os/supervisor/spawn.hpp"
#include "os/supervisor/start_pace.hpp"

namespace tidal::os {

class Keeper {
 public:
  struct Rules {
    bool restart_dead = false;
    // Added to an array that runs. It waits its turn to start, and a refusal is only a death.
    bool is_latecomer = false;
  };

  // Starts the process, on `cores` until it pins itself.
  Keeper(Recipe recipe, std::vector<Core> cores, Rules rules, StartPace& pace);
  ~Keeper();  // kills it

  void signal(int number);
  void kill_for(Duration span);
  void restart(std::function<void()> prepare);

  // Asks it to end, for good.
  void retire();
  void await_end(std::chrono::steady_clock::time_point deadline);

  [[nodiscard]] std::optional<pid_t> pid() const;
  [[nodiscard]] Duration cpu_time() const;

  // Whether its first life ended in a complaint about its files, which another would only repeat.
  [[nodiscard]] bool refused_to_start() const;

 private:
  void keep();
  std::string live(std::unique_lock<std::mutex>& lock);

  const Recipe recipe_;
  const Rules rules_;
  StartPace& pace_;

  mutable std::mutex mutex_;
  std::condition_variable changed_;
  std::optional<pid_t> pid_;  // never reaped while it is here, so it cannot name another process
  bool starting_ = true;      // from when a start is asked for until there is a pid
  bool killed_ = false;
  bool retired_ = false;
  bool refused_to_start_ = false;
  std::vector<int> signals_due_;  // sent while it was starting
  std::function<void()> prepare_;
  std::chrono::steady_clock::time_point dead_until_;
  Duration cpu_of_past_lives_{};

  std::thread thread_;
};

}  // namespace tidal::os
