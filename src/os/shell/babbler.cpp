#include "os/shell/babbler.hpp"

#include <csignal>

#include "os/system.hpp"

namespace tidal::os {

void babble(const FaultControls& controls, ControllerStatus& status, Wake& next) {
  if (controls.babbling == Babbling::none) return;
  while (controls.babbling == Babbling::spins && !termination_requested()) {
  }
  next = {LocalTime::min()};
  if (controls.babbling != Babbling::scribbles) return;
  Random random{random_bits()};
  const std::span bytes = std::as_writable_bytes(std::span{&status, 1});
  for (std::byte& byte : bytes.first(offsetof(ControllerStatus, running_unit))) {
    if (random.chance(0.1)) byte = static_cast<std::byte>(random.next());
  }
}

void strike(const FaultControls& controls, TurbineId unit) {
  if (unit != controls.unit_with_bug) return;
  ensure(controls.bug != UnitBug::breaks_invariant, "a drill has planted a bug");
  if (controls.bug == UnitBug::crashes) (void)std::raise(SIGSEGV);
  while (controls.bug == UnitBug::hangs) {
  }
}

}  // namespace tidal::os
