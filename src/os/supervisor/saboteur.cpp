#include "os/supervisor/saboteur.hpp"

#include <csignal>

namespace tidal::os {
namespace {

constexpr Duration glance_period = 10ms;

// Time for the victims to be whole again, or the next fault would be two at once.
constexpr Duration recovery = 1s;

}  // namespace

Saboteur::Saboteur(const DemoBlock& block, Supervisor& supervisor)
    : supervisor_(supervisor), thread_([this, &block](const std::stop_token& stop) {
        for (; !stop.stop_requested(); rest(glance_period, stop)) {
          if (const std::optional<DemoFault> fault = block.playing()) {
            play(*fault, stop);
            block.end();
          }
        }
      }) {}

// The word comes from a process that faces the network, so its bounds are held here too.
void Saboteur::play(const DemoFault& fault, const std::stop_token& stop) {
  const Duration span = 1ms * std::min(fault.for_ms, DemoFault::longest_ms);
  const bool stalls = fault.kind == DemoFault::Kind::stall_host;
  if (stalls) signal_host(fault.target, SIGSTOP);
  for (const Instance each : supervisor_.processes()) {
    if (each.node.is_replica() && each.node.unit == fault.target && fault.kills(each.node.index)) {
      supervisor_.kill_for(each, span);
    }
  }
  rest(span, stop);
  if (stalls) signal_host(fault.target, SIGCONT);
  rest(recovery, stop);
}

void Saboteur::signal_host(HostId host, int number) {
  for (const Instance each : supervisor_.processes()) {
    if (each.node.is_replica() && each.host == host) supervisor_.signal(each, number);
  }
}

void Saboteur::rest(Duration span, const std::stop_token& stop) {
  std::unique_lock lock{mutex_};
  stopped_.wait_for(lock, stop, span, [] { return false; });
}

}  // namespace tidal::os
