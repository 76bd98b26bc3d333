#include "gateway/monitoring/monitoring.hpp"

#include "gateway/monitoring/status.hpp"

namespace tidal::gateway {
namespace {

constexpr Duration snapshot_period = 100ms;
// History takes one set from each of its seconds, which need not line up with these.
constexpr Duration signals_period = 400ms;

}  // namespace

Monitoring::Monitoring(Gateway& gateway, EventLoop& loop, Ledger& ledger,
                       const MonitoringSetup& setup)
    : gateway_(gateway),
      loop_(loop),
      ledger_(ledger),
      index_(setup.index),
      schedule_(setup.schedule),
      names_(setup.names),
      locks_(setup.locks),
      is_running_(setup.is_running),
      cluster_(schedule_),
      alarms_(ledger, schedule_.config, names_),
      debouncer_(schedule_, alarms_.table()),
      historian_(loop, setup.folder) {
  gateway.set_listener(std::bind_front(&Monitoring::on_report, this));
  gateway.set_signal_listener([this, &gateway](TurbineId turbine, const SignalReport& report) {
    signals_.observe(turbine, report.latest, gateway.view().sample(turbine).cycle);
    extractor_.observe_signals(turbine, report);
  });
}

void Monitoring::advance() {
  cycle_reads_.advance();
  reads_.advance();
  const LocalTime now = loop_.now();
  if (now < snapshot_due_) return;
  snapshot_due_ = now + snapshot_period - now.time_since_epoch() % snapshot_period;

  Snapshot seen = snapshot();
  networks_ = seen.networks;
  HistoryBatch batch = extractor_.take(seen);
  batch.types = gateway_.view().shared_types();
  // Signals that came just as their turbine's type changed may be of either.
  if (const auto before = std::exchange(types_, batch.types); before && before != types_) {
    std::erase_if(batch.signals, [&](const auto& each) {
      return before->of(each.first).signals != types_->of(each.first).signals;
    });
  }
  if (now >= signals_due_) {
    signals_due_ = now + signals_period;
    batch.declared = farm_signals(seen);
  }
  alarms_.refresh();
  for (const auto& [turbine, latch] : batch.stops) debouncer_.observe_stop(turbine, latch);
  alarms_.write(debouncer_.review(seen, gateway_states(), historian_.is_failing()));
  historian_.record(std::move(batch));
  if (stream_.readers() > 0) publish(std::move(seen));
}

// A frame that would have to wait for the one before it is skipped, so none is sent late.
void Monitoring::publish(Snapshot seen) {
  if (frame_writer_.backlog() > 0) return;
  std::string counts = alarms_.counts(seen.clocks).dump();
  std::vector<TurbineId> locked = locked_turbines(seen, locks_);
  frame_writer_.run(
      [seen = std::move(seen), counts = std::move(counts), locked = std::move(locked)] {
        return event_frame("frame", frame_json(seen, counts, locked));
      },
      std::bind_front(&Broadcast::publish, &stream_),
      [](const std::string& why) { log_error("a frame of the stream was lost: " + why); });
}

void Monitoring::on_report(NodeId replica, const Report& report, ArrayTime sent,
                           LocalTime arrived) {
  if (report.synchronized) cluster_.observe_time(replica, sent, arrived);
  extractor_.observe(replica.unit, report);
}

std::string Monitoring::cluster_json() const { return cluster_.json(snapshot(), gateway_states()); }

Snapshot Monitoring::snapshot() const {
  const LocalTime now = loop_.now();
  Snapshot snapshot = take_snapshot(
      gateway_.view(), schedule_, now, loop_.utc(),
      [&](Instance instance) { return gateway_.is_reachable(instance, now); }, is_running_);
  // A spare that was off during the raise of the format may return with the earlier build.
  for (const Location& spare : schedule_.spares) {
    HostSnapshot& host = snapshot.hosts[spare.host];
    if (!host.is_idle_spare() || host.state != HostHealth::up) continue;
    const Instance monitor = schedule_.planned(NodeId::monitor(spare.host));
    const auto would_refuse_it = [&](const TurbineView& turbine) {
      const Format format = turbine.configuration.format;
      return format != 0 && !gateway_.speaks(monitor, format);
    };
    host.lacks_format = std::ranges::any_of(snapshot.turbines, would_refuse_it);
    if (host.lacks_format) host.state = HostHealth::degraded;
    const std::optional<SpareReport> report = gateway_.report_of_spare(spare.host);
    if (!report) continue;
    const auto runs_other_law = [&](const TurbineView& turbine) {
      return turbine.law != Hash{} && turbine.law_fault != LawFault::missing &&
             !contains(report->build.laws, turbine.law);
    };
    host.spare_build = report->build;
    host.failing_disks = report->disk_failing ? 1 : 0;
    if (report->disk_failing || std::ranges::any_of(snapshot.turbines, runs_other_law))
      host.state = HostHealth::degraded;
  }
  snapshot.export_limit =
      gateway_.export_controller().status(gateway_.view(), snapshot.turbines, now);
  snapshot.networks =
      network_health(gateway_.view(), schedule_, snapshot.replica_hosts, index_, now);
  return snapshot;
}

GatewayStates Monitoring::gateway_states() const {
  GatewayStates gateways{.self = index_,
                         .is_webhook_failing = is_webhook_failing_,
                         .is_catching_up = ledger_.status().is_catching_up(),
                         .is_own_disk_failing = is_disk_failing_};
  for (std::size_t index = 0; index < schedule_.gateways.size(); ++index) {
    gateways.is_up.push_back(ledger_.is_connected(static_cast<std::uint16_t>(index)));
  }
  return gateways;
}

}  // namespace tidal::gateway
