#include "apps/cli/numbers.hpp"

#include <fmt/core.h>

#include <cstdlib>

#include "core/base/ids.hpp"
#include "core/base/limits.hpp"

namespace tidal {

void add_horizon_flag(CLI::App& command, std::optional<int>& cycles) {
  command.add_option("--horizon", cycles, "For how many cycles a deputy may command alone")
      ->check(CLI::Range{std::int64_t{0}, limits::start_lead_cycles});
}

CLI::Validator number_within(double low, double high) {
  const std::string range = fmt::format("from {} to {}", low, high);
  return {[=](const std::string& text) {
            char* end = nullptr;
            const double value = std::strtod(text.c_str(), &end);
            const bool is_number = !text.empty() && *end == '\0';
            return is_number && value >= low && value <= high ? "" : "give a number " + range;
          },
          range};
}

CLI::Range count_of_turbines() { return {std::size_t{1}, limits::turbines}; }

CLI::Range count_of_hosts() { return {std::size_t{replicas_per_unit}, limits::hosts}; }

}  // namespace tidal
