// The commissioning check: it watches a device through its map, and says what is wrong with either
// before anything moves. It only reads.
#pragma once

#include <string>
#include <vector>

#include "turbine/setup/turbine_map.hpp"

namespace tidal {

struct CommissioningReport {
  std::string table;                  // every signal, in its unit
  std::vector<std::string> problems;  // each begins with the map's name and a line
};

// How long the check should watch: long enough for each counter to move, but at most 5 s.
Duration commissioning_time(const SignalSet& signals);

class Commissioning {
 public:
  Commissioning(const TurbineMap& map, Driver& driver);

  // Takes the result of one Driver::read, which began `at` after the first.
  void add(const std::vector<ChannelRead>& reads, Duration took, Duration at);

  // Also reads the outputs back.
  CommissioningReport finish();

 private:
  struct WatchedChannel {
    ChannelRead last_read;  // the last that gave a value, if any has
    Duration last_read_at{};
    std::optional<double> last;
    std::optional<std::pair<double, double>> extremes;
    std::string problem;  // the first
  };

  [[nodiscard]] std::string problem_with(std::size_t channel, const ChannelRead& read,
                                         Duration took) const;
  [[nodiscard]] std::string problem_with_input(std::size_t channel, double value) const;
  [[nodiscard]] std::string problem_with_output(std::size_t output, double value) const;
  [[nodiscard]] std::string stuck_problem(std::size_t channel) const;
  void report_channels(CommissioningReport& report) const;
  [[nodiscard]] bool device_answers() const;
  [[nodiscard]] std::string scans_problem() const;
  void report_scans(CommissioningReport& report) const;
  [[nodiscard]] Duration time_in_use(Duration read) const;
  void report_speeds(CommissioningReport& report) const;
  void report_loop(CommissioningReport& report) const;
  void report_outputs(CommissioningReport& report);
  [[nodiscard]] std::string located(const std::optional<TomlTable>& section,
                                    const std::string& problem, std::string_view key = "") const;

  const TurbineMap& map_;
  const SignalSet& signals_;
  Driver& driver_;
  std::vector<WatchedChannel> channels_;
  ScanWatch scans_;
  std::string scans_unread_;  // why, the first time
  Duration longest_scan_{};
  std::vector<Duration> reads_took_;
  Duration slowest_{};
  Duration watched_{};
};

}  // namespace tidal
