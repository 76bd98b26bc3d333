// The rows of signals.csv: what a turbine measured in one cycle, and the command that it obeyed.
// There is a column for each signal of any type. It is empty for a turbine that lacks that signal.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "record/records.hpp"
#include "record/run_info.hpp"

namespace tidal::lab {

class SignalRows {
 public:
  explicit SignalRows(const RunInfo& info);
  SignalRows(const SignalRows&) = delete;
  SignalRows& operator=(const SignalRows&) = delete;

  [[nodiscard]] std::string header() const;

  // Takes every record, in order. A turbine's sample completes the row of its cycle before.
  std::optional<std::string> add(const Entry& entry);

 private:
  struct OpenRow {
    Cycle cycle;
    Sensors sensors;
    TypeTag type{};
    PackedMeasurements measurements{};
    std::optional<Actuation> obeyed{};
  };

  // For each column, the position of its signal in one type, if that has it.
  struct SignalPositions {
    std::vector<SignalScale> scales;  // of its inputs, the standard ones too
    std::vector<std::optional<std::size_t>> inputs;
    std::vector<std::optional<std::size_t>> outputs;
  };

  [[nodiscard]] std::string text_of(TurbineId turbine, const OpenRow& row) const;

  RunTypes types_;
  std::vector<std::string> input_headings_;
  std::vector<std::string> output_headings_;
  std::map<const TurbineType*, SignalPositions> positions_;
  std::map<TurbineId, OpenRow> open_;
};

}  // namespace tidal::lab
