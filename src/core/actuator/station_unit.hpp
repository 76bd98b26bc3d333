// A turbine as its station sees it (core/group/station.hpp), whatever hardware or model it drives.
#pragma once

#include <span>

#include "core/actuator/log_entries.hpp"
#include "core/clock/node.hpp"
#include "core/link/unit_links.hpp"

namespace tidal {

class StationUnit {
 public:
  virtual ~StationUnit() = default;

  [[nodiscard]] virtual const UnitLinks& links() const = 0;
  // For the station's clock, as it starts: its first guess, and the time that it must not step back
  // behind.
  [[nodiscard]] virtual ArrayTime guess() const = 0;
  [[nodiscard]] virtual ArrayTime floor() const = 0;

  virtual void receive(Row& row, const Arrival& arrival, NodeLinks& node) = 0;
  // Closes the last cycle, drives the rotor, and posts the next sample. The wake was `due` then.
  // Returns whether it has opened a cycle.
  virtual bool advance(const Moment& moment, LocalTime due, NodeLinks& node) = 0;

  // For a turbine that replaces another in a running station. No earlier row is meant for it.
  virtual void join(const Endpoint& endpoint) = 0;
  virtual void relink(const NodeConfig& node_config) = 0;
  virtual void set_losing_records(bool losing) = 0;  // reported in samples
  [[nodiscard]] virtual std::span<const TurbineLogEntry> log_entries() const = 0;
  virtual void clear_log_entries() = 0;
};

}  // namespace tidal
