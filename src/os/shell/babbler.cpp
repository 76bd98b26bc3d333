#include "os/shell/babbler.hpp"

#include <algorithm>
#include <csignal>

#include "os/clocks.hpp"

namespace tidal::os {

void babble(const FaultControls& controls, Mailbox& mailbox, ReplicaEnd& own_end) {
  while (controls.babbling == Babbling::spins && !termination_requested()) {
  }
  own_end.answer({true_now()});

  if (const std::uint32_t posted = mailbox.outbox_bytes; controls.babbling == Babbling::floods) {
    for (std::size_t end = posted; posted > 0 && end + posted <= mailbox.outbox.size();
         end += posted) {
      std::copy_n(mailbox.outbox.begin(), posted, &mailbox.outbox.at(end));
      mailbox.outbox_bytes += posted;
    }
  }
  if (controls.babbling == Babbling::scribbles) {
    Random random{random_bits()};
    for (std::byte& byte :
         std::as_writable_bytes(std::span{&mailbox, 1}).first(offsetof(Mailbox, outbox) + 4)) {
      if (random.chance(0.1)) byte = static_cast<std::byte>(random.next());
    }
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
