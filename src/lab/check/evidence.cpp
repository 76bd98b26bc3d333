#include "lab/check/evidence.hpp"

#include <fmt/format.h>

#include <tuple>

#include "record/run_info.hpp"

namespace tidal::lab {
namespace {

auto lists_of(UnitEvidence& unit) {
  return std::tie(unit.steps, unit.enrolments, unit.cold_starts, unit.decisions, unit.events,
                  unit.configurations, unit.law_faults, unit.samples, unit.commands, unit.latches,
                  unit.probes, unit.traffic, unit.requests, unit.faults, unit.held_saves,
                  unit.held_commands);
}

bool is_possible(const Entry& entry) {
  const bool replica_note = entry.record.index() < std::variant_size_v<ReplicaLogEntry>;
  return entry.node.unit < limits::turbines &&
         (replica_note ? entry.node.is_replica() : entry.node.index <= gateway_node_index);
}

// The furthest times and cycles that a value names. The rules add and subtract these unguarded.
struct Reach {
  bool is_possible = true;
  Cycle last_cycle;

  void take(Cycle cycle) { last_cycle = std::max(last_cycle, cycle); }
  void take(Duration span) { is_possible &= is_within_a_run(span); }
  void take(TrueTime time) { take(time.time_since_epoch()); }
  void take(ArrayTime time) { is_possible &= is_within_horizon(time.time_since_epoch()); }
  void take(const Change& /*what an operator asked for may be anything*/) {}

  template <typename T>
  void take(const std::optional<T>& value) {
    if (value) take(*value);
  }

  template <typename T>
  void take(const T& value) {
    if constexpr (std::is_class_v<T>) {
      boost::pfr::for_each_field(value, [this](const auto& field) { this->take(field); });
    }
  }
};

}  // namespace

UnitEvidence& Evidence::admit(const Entry& entry) {
  if (!is_possible(entry)) {
    throw InputError(
        fmt::format("seat {} of unit {} cannot have made one of the records under its name",
                    entry.node.index, entry.node.unit));
  }
  Reach reach{.last_cycle = last_cycle};
  reach.take(entry.at);
  std::visit([&](const auto& record) { reach.take(record); }, entry.record);
  if (!reach.is_possible) {
    throw InputError(fmt::format("a record of unit {} has an impossible time", entry.node.unit));
  }
  last_cycle = reach.last_cycle;

  std::vector<UnitEvidence>& owners = entry.node.is_gateway() ? gateways : units;
  if (owners.size() <= entry.node.unit) owners.resize(entry.node.unit + std::size_t{1});
  return owners[entry.node.unit];
}

void Evidence::add(const Entry& entry) {
  UnitEvidence& unit = admit(entry);
  std::visit(
      [&]<typename T>(const T& record) {
        std::get<Notes<T>&>(lists_of(unit))
            .push_back({record, entry.at, unit.count++, entry.node.index, entry.host});
      },
      entry.record);
}

Evidence load_evidence(const std::filesystem::path& run, const Progress& progress) {
  Evidence evidence;
  evidence.losses = read_records(
      run, [&](const Entry& entry) { evidence.add(entry); }, progress);
  return evidence;
}

}  // namespace tidal::lab
