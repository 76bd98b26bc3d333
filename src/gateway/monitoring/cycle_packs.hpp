// Texts that each belong to one cycle of one turbine, as the entries of a black box do. A farm-wide
// stop brings millions, so those that a turbine sends within a second share one compressed row.
#pragma once

#include <map>
#include <string>

#include "core/base/ids.hpp"
#include "gateway/store/database.hpp"

namespace tidal::gateway {

using TextsByCycle = std::map<Cycle, std::string>;

// The table has the columns (texts_so_far INTEGER PRIMARY KEY, turbine, first, last, cycles,
// texts). So its rowid counts texts, by which it can be pruned.
class CyclePacks {
 public:
  CyclePacks(Database& database, std::string_view table) : database_(database), table_(table) {}

  // Leaves out the cycles that it has already. No text may have a line break.
  void add(TurbineId turbine, TextsByCycle texts);
  [[nodiscard]] TextsByCycle read(TurbineId turbine, Cycle first, Cycle last) const;

 private:
  void add_pack(TurbineId turbine, TextsByCycle::const_iterator begin,
                TextsByCycle::const_iterator end);
  [[nodiscard]] std::string overlapping(std::string_view columns) const;

  Database& database_;
  std::string_view table_;
};

}  // namespace tidal::gateway
