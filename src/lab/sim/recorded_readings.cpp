#include "lab/sim/recorded_readings.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/trim.hpp>
#include <boost/tokenizer.hpp>
#include <charconv>
#include <cmath>
#include <sstream>

#include "config/typed_text.hpp"

namespace tidal::lab {
namespace {

using Cells = std::vector<std::string>;

constexpr std::string_view time_heading = "time (s)";
constexpr double longest_s = 3'600;
constexpr double fastest_flow_m_s = 100;
constexpr double largest_value = 2e9;

Cells cells_of(const std::string& line, char separator) {
  const boost::escaped_list_separator<char> rules{"", std::string{separator}, "\""};
  Cells cells;
  for (const std::string& cell : boost::tokenizer{line, rules})
    cells.push_back(boost::trim_copy(cell));
  return cells;
}

// Where the columns are. A spreadsheet may have saved the file with other separators.
struct CsvLayout {
  char separator = ',';
  Cells headings;

  static std::optional<CsvLayout> of(const std::string& line) {
    for (const char separator : {',', ';', '\t'}) {
      CsvLayout layout{separator, cells_of(folded(line), separator)};
      if (layout.find(time_heading)) return layout;
    }
    return std::nullopt;
  }

  [[nodiscard]] std::optional<std::size_t> find(std::string_view heading) const {
    const auto found = std::ranges::find(headings, folded(heading));
    if (found == headings.end()) return std::nullopt;
    return static_cast<std::size_t>(found - headings.begin());
  }
};

double number_in(const std::string& cell, std::string_view name) {
  double value = 0;
  const char* end = cell.data() + cell.size();
  const auto [stop, error] =
      std::from_chars(cell.data() + (cell.starts_with('+') ? 1 : 0), end, value);
  if (error == std::errc{} && stop == end && std::abs(value) <= largest_value) return value;
  throw InputError(fmt::format(
      "the {} is \"{:.20}\"; write a number like -12.5, with a point and no unit", name, cell));
}

class ReadingsParser {
 public:
  explicit ReadingsParser(CsvLayout layout)
      : layout_(std::move(layout)), time_(layout_.find(time_heading).value_or(0)) {
    for (std::size_t input = 0; input < standard_input::count; ++input) {
      const SignalScale signal = SignalCatalog{}.input(input);
      values_[input] = layout_.find(heading_of(signal));
      qualities_[input] = layout_.find(signal.name + ".quality");
      if (values_[input] && std::ranges::count(layout_.headings, folded(heading_of(signal))) > 1)
        throw InputError(
            fmt::format("two columns are called \"{}\"; remove one", heading_of(signal)));
    }
    if (!values_[standard_input::flow]) throw InputError("there is no column \"flow (m/s)\"");
  }

  void add(const std::string& line) {
    const Cells cells = cells_of(line, layout_.separator);
    if (std::ranges::all_of(cells, &std::string::empty)) return;
    if (cells.size() != layout_.headings.size()) {
      throw InputError(fmt::format("it has {} cells, and the header has {}; export the file again",
                                   cells.size(), layout_.headings.size()));
    }
    const double time_s = time_in(cells);
    for (std::size_t input = 0; input < standard_input::count; ++input) {
      const auto [value, quality] = std::pair{values_[input], qualities_[input]};
      if (quality && cells[*quality].empty())
        throw InputError("a quality is empty, as in a row of totals; remove the row");
      if (!value || cells[*value].empty() || (quality && folded(cells[*quality]) != "good"))
        continue;
      readings.inputs[input].push_back(
          {time_s, number_in(cells[*value], standard_inputs[input].name)});
    }
    auto& flows = readings.inputs[standard_input::flow];
    // A rotor faces ebb and flood alike.
    if (!flows.empty() && (flows.back().value = std::abs(flows.back().value)) > fastest_flow_m_s)
      throw InputError(fmt::format("the flow is over {} m/s; give it in m/s", fastest_flow_m_s));
  }

  RecordedReadings readings;

 private:
  double time_in(const Cells& cells) {
    const double given_s = number_in(cells[time_], "time");
    if (first_s_ && given_s - *first_s_ <= readings.length_s)
      throw InputError("its time is no later than the row's before; sort the rows by their time");
    first_s_ = first_s_.value_or(given_s);
    readings.length_s = given_s - *first_s_;
    if (readings.length_s > longest_s) throw InputError("it is past an hour; shorten the file");
    return readings.length_s;
  }

  CsvLayout layout_;
  std::size_t time_;
  std::array<std::optional<std::size_t>, standard_input::count> values_;
  std::array<std::optional<std::size_t>, standard_input::count> qualities_;
  std::optional<double> first_s_;
};

}  // namespace

double RecordedReadings::at(std::size_t input, double time_s) const {
  const std::vector<TimedValue>& all = inputs.at(input);
  if (all.empty()) return 0;
  const auto next = std::ranges::lower_bound(all, time_s, {}, &TimedValue::time_s);
  if (next == all.end()) return all.back().value;
  if (next == all.begin()) return next->value;
  const TimedValue& before = next[-1];
  return std::lerp(before.value, next->value,
                   (time_s - before.time_s) / (next->time_s - before.time_s));
}

RecordedReadings parse_readings(std::string_view csv, const std::string& source) {
  std::optional<ReadingsParser> parser;
  std::istringstream lines{std::string{csv}};
  const char line_end = csv.find('\n') == std::string_view::npos ? '\r' : '\n';
  std::size_t number = 0;
  try {
    for (std::string line; ++number, std::getline(lines, line, line_end);) {
      if (parser) {
        parser->add(line);
      } else if (std::optional<CsvLayout> layout = CsvLayout::of(line)) {
        parser.emplace(std::move(*layout));
      }
    }
  } catch (const InputError& error) {
    throw InputError(fmt::format("{}, line {}: {}", source, number, error.what()));
  }
  if (!parser) {
    throw InputError(fmt::format(
        "{} has no column \"{}\"; make it with `tidal recordings --export`", source, time_heading));
  }
  if (parser->readings.inputs[standard_input::flow].size() < 2)
    throw InputError(source +
                     " has fewer than two rows with a good flow, so it cannot be replayed");
  return std::move(parser->readings);
}

}  // namespace tidal::lab
