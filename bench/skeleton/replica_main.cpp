// The skeleton's replica as a program of its own, small and linked like the real controller.
#include <unistd.h>

#include <cstdio>

#include "bare_replica.hpp"
#include "os/brief.hpp"

int main() {
  using namespace tidal;
  try {
    std::array<std::byte, max_encoded_bytes<bench::BareBrief>()> bytes{};
    const auto count = ::pread(os::inherited::brief, bytes.data(), bytes.size(), 0);
    const auto brief = decode<bench::BareBrief>(Bytes{bytes}.first(std::max<ssize_t>(count, 0)));
    if (!brief) throw InputError("this program is started by tidal-skeleton");
    bench::BareReplica replica{*brief};
    os::become_cycle_thread(brief->core, os::controller_priority);
    replica.run();
  } catch (const InputError& error) {
    (void)std::fprintf(stderr, "tidal-skeleton-replica: %s\n", error.what());
    return 2;
  }
}
