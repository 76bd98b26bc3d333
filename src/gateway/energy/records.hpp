// What one energy log gives another, or a backup: the records that changed after some mark.
//
// No date selects them, so a gateway whose clock is wrong gets all that any other does.
#pragma once

#include <string>

#include "gateway/energy/gaps.hpp"
#include "gateway/energy/periods.hpp"

namespace tidal::gateway {

// A place in one log's history. A log numbers its changes, but a power cut or an old disk makes it
// use numbers again. So each time that its file is opened has a random id, which a mark names too.
struct ChangeMark {
  std::int64_t opening = 0;
  std::int64_t change = 0;
};

// The totals of a period from before format 14, which only their date identifies.
struct DatedRow {
  PeriodLength length{};
  EnergyRow row;
  bool is_stray = false;  // it lies outside the time that its gateway's readings span
};

struct EnergyRecords {
  std::vector<EnergySpan> spans;
  std::vector<DatedRow> dated_rows;
  std::map<TurbineId, UtcTime> retirements;
  std::vector<Succession> successions;
};

struct EnergyChanges {
  EnergyRecords records;
  ChangeMark reached;    // after which to ask for more
  bool is_last = false;  // the log had no more
};

// The same as lists of integers, as they are stored and sent.
inline constexpr std::size_t totals_width = EnergyTotals::Columns{}.size();
using SpanColumns = std::array<std::int64_t, 14 + totals_width>;
using DatedColumns = std::array<std::int64_t, 4 + totals_width>;
SpanColumns columns_of(const EnergySpan& span);
DatedColumns columns_of(const DatedRow& dated);
EnergySpan span_of(const SpanColumns& columns);
DatedRow dated_row_of(const DatedColumns& columns);

// As JSON. Those that read it throw std::exception if it is not such a message.
std::string to_message(const EnergyRecords& records);
std::string to_message(const EnergyChanges& changes);
EnergyRecords records_in(const std::string& message);
EnergyChanges changes_in(const std::string& message);

// A period of a backup that was made before format 14.
EnergyRecords records_in_old_period(PeriodLength length, const std::string& message);

// A turbine's last reading before format 14, from which its first run continues.
EnergySpan last_dated_reading(TurbineId turbine, const MeterReading& reading);

}  // namespace tidal::gateway
