#include "os/shell/shell.hpp"

#include <csignal>

#include "os/system.hpp"

namespace tidal::os {
namespace {

// After a long pause, probes older than this are skipped so that they do not fill the ring.
constexpr Duration oldest_probe = 2s;

TrueTime first_probe_after(TrueTime time) {
  return time - time.time_since_epoch() % clock_probe_period + clock_probe_period;
}

}  // namespace

NodeShell::NodeShell(const NodeArgs& args, RecordRing records, const ChildContext& context)
    : self_(args.self()),
      incarnation_(random_incarnation()),
      node_configs_(context.shared_args(), self_.node, args.units.size()),
      oscillator_(args.crystal, args.origin),
      records_(records),
      next_probe_(first_probe_after(true_now())),
      controls_(context.lab() != nullptr ? &context.lab()->controls(self_) : nullptr),
      own_drift_ppm_(args.crystal.drift_ppm) {
  if (controls_ != nullptr) follow_lab_clock();
}

[[gnu::flatten]] void NodeShell::record_of(NodeId part, TrueTime at, const Record& record) {
  records_.push(Encoded<Entry>{{at, part, record, self_.host}}.bytes());
}

void NodeShell::record_totals(const Traffic& traffic, TrueTime at) {
  record(at, TrafficTotals{incarnation_, traffic, {wakes_, bytes_sent_}});
}

void NodeShell::skip_old_probes(TrueTime woke) {
  next_probe_ = std::max(next_probe_, first_probe_after(woke - oldest_probe));
}

void NodeShell::follow_lab_clock() {
  const std::uint32_t changes = controls_->changes;
  if (std::exchange(changes_seen_, changes) == changes) return;
  const Duration stepped = controls_->clock_stepped;
  oscillator_.step(stepped - std::exchange(clock_stepped_, stepped));
  oscillator_.set_drift(true_now(),
                        controls_->drift_forced ? controls_->drift_ppm.load() : own_drift_ppm_);
}

void NodeShell::stop_if_command(const Datagram& datagram) {
  if (!datagram.has_command || !controls_->stop_before_command.exchange(false)) return;
  controls_->stopped_itself_at = true_now();
  (void)std::raise(SIGSTOP);
}

}  // namespace tidal::os
