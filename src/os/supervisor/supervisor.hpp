// Runs a share of an array as real processes, and collects their records.
//
// A process is named by a node that it runs: a replica, a gateway, or any turbine of a plant.
// Children die with the supervisor however it ends. Any thread may call anything here.
#pragma once

#include <sys/types.h>

#include <deque>
#include <memory>
#include <span>

#include "os/supervisor/core_plan.hpp"
#include "os/supervisor/launch.hpp"

namespace tidal::os {

class Supervisor {
 public:
  // Starts every process of the share. Throws InputError, with nothing left running, if a port is
  // taken, a folder is unusable or a program is missing.
  explicit Supervisor(const Launch& launch);
  ~Supervisor();

  // Stops plants first, so that no turbine sees its controllers go. The records are then complete.
  void stop();

  // Never blocks. Does nothing to a process that is not running.
  void signal(NodeId node, int number);

  // Where the dead are restarted, this one stays dead for `span` first.
  void kill_for(NodeId node, Duration span);

  // Returns at once. The process starts as soon as any killed predecessor has gone, and `prepare`
  // is called in between, on another thread. Does nothing to a process that has not been killed.
  void restart(NodeId node, std::function<void()> prepare = {});

  // Gives every process its part of a new keyring, which must hold all the links of the first.
  void rekey(const Keyring& keyring);

  // One node for each process.
  [[nodiscard]] std::vector<NodeId> processes() const;
  [[nodiscard]] std::optional<pid_t> pid_of(NodeId node) const;
  [[nodiscard]] Duration cpu_time(NodeId node) const;  // over all its lives
  [[nodiscard]] std::filesystem::path store_file(NodeId node) const;

  // These are empty without the right to real-time priority, when nothing is pinned.
  [[nodiscard]] std::optional<Core> core_of(NodeId node) const;  // of a replica or a turbine
  [[nodiscard]] std::optional<Core> refuge_of(NodeId node) const;
  [[nodiscard]] std::vector<Core> spare_cores() const;  // for everything else

  // Of replicas between their two cores, in order. Only for a drill, once it has stopped.
  [[nodiscard]] const std::deque<Move>& moves() const;

  // When the last of this share's turbines took its first command, or woke to a latched stop.
  [[nodiscard]] std::optional<TrueTime> all_commanded_at() const;

  // Such a process has said why, and is not started again.
  [[nodiscard]] bool any_refused_to_start() const;

  [[nodiscard]] std::uint64_t records_dropped() const;

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace tidal::os
