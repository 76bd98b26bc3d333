// The skeleton's replica as a program of its own, small and linked like the real controller.
#include <cstdio>

#include "bare_replica.hpp"
#include "os/brief.hpp"

int main() {
  using namespace tidal;
  try {
    const auto brief = os::Inheritance{}.brief<bench::BareBrief>();
    bench::BareReplica replica{brief};
    os::become_cycle_thread(brief.core, os::controller_priority);
    replica.run();
  } catch (const InputError& error) {
    (void)std::fprintf(stderr, "tidal-skeleton-replica: %s\n", error.what());
    return 2;
  }
}
