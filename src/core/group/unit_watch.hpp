// How a shell looks into a controller's wake, in which it would otherwise not see one unit end and
// the next begin.
#pragma once

#include <optional>

#include "core/base/ids.hpp"
#include "core/base/time.hpp"

namespace tidal {

class UnitWatch {
 public:
  virtual ~UnitWatch() = default;

  // Called before each use of a replica, and with nothing after it. If the process dies in between,
  // that unit is to blame.
  virtual void note_running(std::optional<TurbineId> unit) = 0;

  // The clock of the node's `advance`.
  virtual LocalTime now() = 0;
};

}  // namespace tidal
