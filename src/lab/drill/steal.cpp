#include "lab/drill/steal.hpp"

#include <unistd.h>

#include <fstream>
#include <sstream>
#include <string>

namespace tidal::lab {

Duration steal_tick() { return Duration{1s} / ::sysconf(_SC_CLK_TCK); }

// A line for the machine is followed by one for each core. The eighth number is the steal time.
StealTotals parse_steal(std::istream& proc_stat) {
  StealTotals totals;
  for (std::string line; std::getline(proc_stat, line) && line.starts_with("cpu");) {
    std::istringstream columns{line.substr(3)};
    const bool is_machine = line.starts_with("cpu ");
    os::Core core = 0;
    if (!is_machine) columns >> core;
    std::int64_t ticks = 0;
    for (int column = 0; column < 8; ++column) columns >> ticks;
    if (!columns) continue;
    (is_machine ? totals.of_machine.emplace() : totals.by_core[core]) = ticks * steal_tick();
  }
  return totals;
}

StealTotals read_steal() {
  std::ifstream file{"/proc/stat"};
  return parse_steal(file);
}

}  // namespace tidal::lab
