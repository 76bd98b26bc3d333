#include <fmt/compile.h>
#include <fmt/format.h>

#include <fstream>
#include <map>
#include <set>
#include <tuple>
#include <utility>

#include "lab/check/evidence.hpp"
#include "lab/check/unit_run.hpp"
#include "lab/report/report_files.hpp"
#include "lab/report/signal_rows.hpp"
#include "migration/records.hpp"
#include "record/names.hpp"
#include "record/run_info.hpp"

namespace tidal::lab {
namespace {

namespace fs = std::filesystem;

char digit(bool yes) { return yes ? '1' : '0'; }
std::int64_t to_us(auto time) { return time.time_since_epoch() / 1us; }

class CsvFile {
 public:
  CsvFile(fs::path path, std::string_view header) : path_(std::move(path)), file_(path_) {
    file_ << header << '\n';
  }

  template <typename... Cells>
  void add(const Cells&... cells) {
    line_.clear();
    (fmt::format_to(std::back_inserter(line_), FMT_COMPILE("{},"), cells), ...);
    line_.back() = '\n';
    file_ << line_;
  }

  void finish() {
    if (!file_.flush()) throw unwritable(path_);
  }

 private:
  fs::path path_;
  std::ofstream file_;
  std::string line_;
};

class CsvExporter {
 public:
  CsvExporter(const fs::path& run, const RunInfo& info, const Evidence& samples,
              std::vector<HostHistory> host_history)
      : commands_(run / "commands.csv",
                  "turbine,cycle,arrival_cycle,epoch,replica,kind,accepted,reason,pitch_deg,brake,"
                  "revision"),
        seconders_(run / "seconders.csv", "turbine,cycle,replica"),
        hashes_(run / "hashes.csv", "turbine,cycle,replica,hash,revision"),
        unconfirmed_(run / "unconfirmed.csv", "turbine,cycle,replica,hash,revision"),
        setpoints_(run / "setpoints.csv",
                   "request,turbine,outcome,revision,start_cycle,sent_us,answered_us"),
        events_(run / "events.csv", "turbine,cycle,replica,event"),
        faults_(run / "faults.csv", "event,do,turbine,replica,was_leader,from_cycle,to_cycle"),
        plant_faults_(run / "plant_faults.csv", "event,do,turbine,from_cycle,to_cycle"),
        gaps_(run / "gaps.csv", "turbine,from_cycle,to_cycle,from_us,until_us,plant_late"),
        late_samples_(run / "late_samples.csv", "turbine,from_cycle,to_cycle"),
        clocks_(run / "clocks.csv", "turbine,replica,machine_us,array_us"),
        moves_(run / "moves.csv", "turbine,cycle,replica,from_host,to_host"),
        restarts_(run / "restarts.csv", "turbine,cycle,replica,restarts"),
        signal_rows_(info),
        signals_(run / "signals.csv", signal_rows_.header()),
        commanded_(samples.units.size()),
        host_history_(std::move(host_history)) {
    for (const UnitEvidence& unit : samples.units) {
      timelines_.emplace_back(unit.samples, info.timing.cycle);
      CycleRange& sampled = sampled_.emplace_back();
      if (unit.samples.empty()) continue;
      sampled = through(unit.samples.front().cycle, unit.samples.back().cycle - 1);
      end_ = std::max(end_, unit.samples.back().at);
      const CycleSet on_time = cycles_where(unit.samples, &SampleRecord::on_time);
      for (const CycleRange& late : timelines_.back().real_cycles(sampled) - on_time) {
        late_samples_.add(timelines_.size() - 1, first_of(late).value, last_of(late).value);
      }
    }
    end_ = std::max(end_, info.judged_until.value_or(end_));
  }

  void add(const Entry& entry) {
    if (entry.node.is_gateway() || entry.node.unit >= timelines_.size()) return;
    if (const auto row = signal_rows_.add(entry)) signals_.add(*row);
    std::visit([&](const auto& record) { this->add_if_on_host(entry, record); }, entry.record);
  }

  void finish() {
    for (std::size_t turbine = 0; turbine < commanded_.size(); ++turbine) {
      add_gaps(turbine);
      add_moves(turbine);
    }
    for (const auto& [step, revision] : unconfirmed_steps_) add_hash(unconfirmed_, step, revision);
    for (CsvFile* table :
         {&commands_, &seconders_, &hashes_, &unconfirmed_, &setpoints_, &events_, &faults_,
          &plant_faults_, &gaps_, &late_samples_, &clocks_, &moves_, &restarts_, &signals_}) {
      table->finish();
    }
  }

 private:
  using ComputedStep = std::tuple<NodeId, Cycle, Hash>;

  // The tables describe replicas, not processes. Of a process that is not on its replica's host
  // they show only decisions, which it should never make.
  template <typename T>
  void add_if_on_host(const Entry& entry, const T& record) {
    const HostHistory& host_history = host_history_[entry.node.unit];
    const Recorded<T> stamped{record, entry.at, 0, entry.node.index, entry.host};
    if constexpr (std::is_same_v<T, Event>) follow_learners_clock(entry, record.kind);
    if constexpr (std::is_same_v<T, Fault>) {
      for (const auto& part : host_history.effective_faults({stamped}))
        add_row(entry.node, part.at, static_cast<const Fault&>(part));
    } else if (std::is_same_v<T, Decided> || host_history.is_from_host(stamped)) {
      add_row(entry.node, entry.at, record);
    }
  }

  void follow_learners_clock(const Entry& entry, EventKind kind) {
    for (const ReplicaMove& move : host_history_[entry.node.unit].moves()) {
      if (move.index != entry.node.index || move.to != entry.host || move.at <= entry.at) continue;
      if (kind == EventKind::synchronized) synchronized_moves_.insert(&move);
      if (kind == EventKind::unsynchronized || kind == EventKind::started)
        synchronized_moves_.erase(&move);
    }
  }

  // A move is exported as a start of the replica on its new host, whose clock may be ready by then.
  void add_moves(std::size_t turbine) {
    for (const ReplicaMove& move : host_history_[turbine].moves()) {
      moves_.add(turbine, move.cycle.value, move.index, move.from, move.to);
      const Cycle seated = move.cycle - 1;  // as that cycle closed
      events_.add(turbine, seated.value, move.index, name_of(EventKind::started));
      if (synchronized_moves_.contains(&move))
        events_.add(turbine, seated.value, move.index, name_of(EventKind::synchronized));
    }
  }

  void add_row(NodeId node, TrueTime /*at*/, const CommandRecord& command) {
    const bool accepted = command.verdict == Verdict::accepted;
    commands_.add(node.unit, command.cycle.value, command.arrival_cycle.value, command.epoch.value,
                  command.replica, name_of(command.kind), digit(accepted),
                  is_obeyed_deputy(command) ? "deputy" : name_of(command.verdict),
                  command.actuation.pitch_mdeg / 1e3, digit(command.actuation.brake),
                  command.revision.value);
    if (!accepted || command.kind != CommandKind::control) return;
    commanded_[node.unit].add(command.cycle);
    if (command.relayer) seconders_.add(node.unit, command.cycle.value, *command.relayer);
  }

  static void add_hash(CsvFile& table, const ComputedStep& step, Revision revision) {
    const auto& [node, cycle, digest] = step;
    table.add(node.unit, cycle.value, node.index,
              fmt::format(FMT_COMPILE("{:016x}"), static_cast<std::uint64_t>(digest)),
              revision.value);
  }

  void add_row(NodeId node, TrueTime /*at*/, const Stepped& step) {
    unconfirmed_steps_.emplace(ComputedStep{node, step.cycle, step.digest}, step.revision);
  }

  void add_row(NodeId node, TrueTime /*at*/, const Decided& decision) {
    const ComputedStep step{node, decision.cycle, decision.digest};
    add_hash(hashes_, step, decision.revision);
    unconfirmed_steps_.erase(step);
    const std::optional<std::uint32_t> count = decision.restarts;
    if (count && std::exchange(last_restarts_[node], count) != count) {
      restarts_.add(node.unit, decision.cycle.value, node.index, *count);
    }
  }

  // The time of sending is given as when the request was due, so that a slow client does not
  // shorten the measured wait.
  void add_row(NodeId node, TrueTime at, const Requested& request) {
    setpoints_.add(static_cast<std::uint64_t>(request.request), node.unit, name_of(request.outcome),
                   request.revision.value, request.start.value, to_us(request.due), to_us(at));
  }

  void add_row(NodeId node, TrueTime at, const Event& event) {
    events_.add(node.unit, event.cycle == Cycle{} ? cycle_at(node, at) : event.cycle.value,
                event.subject, name_of(event.kind));
  }

  // These stops are no commands, so commands.csv has no row for them.
  void add_row(NodeId node, TrueTime /*at*/, const LatchChanged& change) {
    const StopCause cause = change.latch.cause;
    if (!is_trip(cause) && cause != StopCause::unproven) return;
    events_.add(node.unit, change.cycle.value, node.index, name_of(cause));
  }

  void add_row(NodeId node, TrueTime at, const Fault& fault) {
    const std::uint64_t from = cycle_at(node, at);
    const std::uint64_t to = cycle_at(node, fault.until.value_or(std::max(at, end_)));
    if (node.is_turbine()) {
      plant_faults_.add(fault.event, name_of(fault.kind), node.unit, from, to);
    } else {
      faults_.add(fault.event, name_of(fault.kind), node.unit, node.index, digit(fault.was_leader),
                  from, to);
    }
  }

  // One probe a second is enough to map a machine's other logs to array time.
  void add_row(NodeId node, TrueTime at, const ClockProbe& probe) {
    if (probe.state != ClockState::synchronized || at.time_since_epoch() % 1s != 0ns) return;
    clocks_.add(node.unit, node.index, to_us(at), to_us(probe.time));
  }

  void add_row(NodeId /*node*/, TrueTime /*at*/, const auto& /*in_no_table*/) {}

  void add_gaps(std::size_t turbine) {
    const CycleTimeline& timeline = timelines_[turbine];
    for (const CycleRange& gap :
         timeline.real_cycles(sampled_[turbine]) - commanded_[turbine].finish()) {
      const SampleRecord* sample = timeline.sample_of(first_of(gap));
      gaps_.add(turbine, first_of(gap).value, last_of(gap).value,
                to_us(timeline.start_of(first_of(gap))), to_us(timeline.start_of(last_of(gap) + 1)),
                digit(sample == nullptr || !sample->on_time));
    }
  }

  [[nodiscard]] std::uint64_t cycle_at(NodeId node, TrueTime time) const {
    return timelines_[node.unit].cycle_at(time).value;
  }

  std::vector<CycleTimeline> timelines_;
  std::vector<CycleRange> sampled_;  // by turbine, without the cycle that the end cut short
  TrueTime end_;
  CsvFile commands_;
  CsvFile seconders_;
  CsvFile hashes_;
  CsvFile unconfirmed_;
  CsvFile setpoints_;
  CsvFile events_;
  CsvFile faults_;
  CsvFile plant_faults_;
  CsvFile gaps_;
  CsvFile late_samples_;
  CsvFile clocks_;
  CsvFile moves_;
  CsvFile restarts_;
  SignalRows signal_rows_;
  CsvFile signals_;
  std::map<NodeId, std::optional<std::uint32_t>> last_restarts_;
  std::map<ComputedStep, Revision> unconfirmed_steps_;
  std::set<const ReplicaMove*> synchronized_moves_;
  std::vector<CycleSetBuilder> commanded_;  // by turbine
  std::vector<HostHistory> host_history_;   // likewise
};

// If any replica has moved, this needs all the records, and not only the configurations in
// `outline`.
std::vector<HostHistory> find_host_histories(const fs::path& run, const Evidence& outline) {
  std::vector<HostHistory> host_history;
  const auto turbines = static_cast<TurbineId>(outline.units.size());
  const auto make = [](TurbineId /*turbine*/, const UnitEvidence& unit) {
    return HostHistory{unit};
  };
  const auto take = [&](TurbineId /*turbine*/, HostHistory made) {
    host_history.push_back(std::move(made));
  };
  if (std::ranges::any_of(outline.units, has_moved)) {
    const EvidenceReader reader{run, turbines};
    const std::size_t on_record = std::min(outline.units.size(), reader.outline().units.size());
    reader.read(static_cast<TurbineId>(on_record), make, take);
  }
  while (host_history.size() < turbines)
    host_history.emplace_back(outline.units[host_history.size()]);
  return host_history;
}

}  // namespace

RecordLosses export_csv(const fs::path& run, const Progress& progress) {
  const RunInfo info = migration::read_any_run_info(run);
  Evidence samples{.units = std::vector<UnitEvidence>(info.turbines())};
  migration::read_any_records(
      run,
      [&](const Entry& entry) {
        if (std::holds_alternative<SampleRecord>(entry.record) ||
            std::holds_alternative<Configured>(entry.record)) {
          samples.add(entry);
        }
      },
      progress.stage("reading the records"));
  CsvExporter exporter{run, info, samples, find_host_histories(run, samples)};
  RecordLosses losses = migration::read_any_records(
      run, [&](const Entry& entry) { exporter.add(entry); }, progress.stage("writing CSV"));
  exporter.finish();
  return losses;
}

}  // namespace tidal::lab
