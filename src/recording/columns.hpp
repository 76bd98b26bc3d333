// What a turbine records of each cycle, and what each of those numbers means.
#pragma once

#include <string>
#include <vector>

#include "core/wire/frames.hpp"
#include "recording/cycle_rows.hpp"

namespace tidal::recording {

// A name with a dot, such as "oil.quality" or "unit.mode", cannot be that of a declared signal.
struct RecordedColumn {
  std::string name;
  std::string unit{};
  double counts_per_unit = 1;
  std::vector<std::string> words{};  // if there are any, a cell is the index of one

  friend bool operator==(const RecordedColumn&, const RecordedColumn&) = default;
};

using RecordedColumns = std::vector<RecordedColumn>;

inline constexpr std::size_t most_columns = 256;

RecordedColumns columns_of(const SignalCatalog& catalog);

// Appends a row that has those columns. `signals` is null if, and only if, the catalog is empty.
void append_row(const BlackBoxEntry& entry, const SignalValues* signals,
                const SignalCatalog& catalog, CycleRows& rows);

// The cycle, and then each column of a list like "flow,pitch" with its quality if it has one.
// Throws InputError if one is unknown.
std::vector<std::size_t> choose_columns(const RecordedColumns& columns, std::string_view names);

// A value that is too large to be counted arrives as the largest that can be, which the device
// never sent.
inline bool has_exact_value(const Measurement& measurement) {
  return measurement.has_value() && measurement.counts != INT32_MIN &&
         measurement.counts != INT32_MAX;
}

// "commanded", "deputy", "missed" or "stopped".
std::string_view outcome_of(const BlackBoxEntry& entry);

}  // namespace tidal::recording
