// A run's records in memory, sorted by turbine and kind. This is all that the checker is given.
#pragma once

#include <cstdint>
#include <filesystem>
#include <vector>

#include "record/record_reader.hpp"
#include "record/records.hpp"

namespace tidal::lab {

// A record with its entry's time, seat and host.
template <typename T>
struct Noted : T {
  TrueTime at;
  std::uint32_t order = 0;  // grows within a unit, so it tells which of a node's notes came first
  ReplicaIndex index = 0;
  HostId host = no_host;
};

template <typename T>
using Notes = std::vector<Noted<T>>;

// Of one turbine and its replicas. Each node's notes are in the order in which it wrote them.
struct UnitEvidence {
  Notes<Stepped> steps;
  Notes<RevisionAssigned> enrolments;
  Notes<ColdStarted> cold_starts;
  Notes<Decided> decisions;
  Notes<Event> events;
  Notes<Configured> configurations;
  Notes<Sampled> samples;
  Notes<Judged> commands;
  Notes<LatchChanged> latches;
  Notes<ClockProbe> probes;
  Notes<TrafficTotals> traffic;
  Notes<Requested> requests;
  Notes<Fault> faults;
  Notes<HeldSave> held_saves;
  Notes<HeldCommand> held_commands;
  Notes<LawFailed> law_faults;
  std::uint32_t count = 0;
};

struct Evidence {
  std::vector<UnitEvidence> units;     // by turbine
  std::vector<UnitEvidence> gateways;  // by index; they have only traffic and faults
  RecordLosses losses;
  Cycle last_cycle;  // the highest that any record names

  // Throws InputError for an entry that no run can have made.
  void add(const Entry& entry);

  // The same, but it only makes room for the entry, and says where.
  UnitEvidence& admit(const Entry& entry);
};

// From the record files in a run's folder. Throws InputError.
Evidence load_evidence(const std::filesystem::path& run, const Progress& progress = {});

}  // namespace tidal::lab
