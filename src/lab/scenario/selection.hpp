// Which nodes one firing of an event hits. Selectors are resolved only then, since who leads and
// what `any` draws are not known before.
#pragma once

#include <functional>
#include <span>

#include "base/random.hpp"
#include "lab/scenario/nodes.hpp"
#include "lab/scenario/selector.hpp"

namespace tidal::lab {

// Resolves the lists of one firing. In a second list, `any` turbine is the one that the first list
// drew, so that a cut of "leader:any" from "turbine:any" is about one unit.
class Selection {
 public:
  using LeaderOf = std::function<Seat(TurbineId)>;

  Selection(const ArraySize& array, const Schedule& schedule, Random& random, LeaderOf leader_of,
            TurbineId acknowledged);

  Nodes resolve(std::span<const Selector> selectors);

 private:
  std::vector<std::uint16_t> numbers_for(const Selector& selector);
  std::uint16_t draw(Selector::Kind kind);
  void add(const Selector& selector, std::uint16_t number);
  void add_host(std::size_t host);

  const ArraySize& array_;
  const Schedule& schedule_;
  Random& random_;
  LeaderOf leader_of_;
  TurbineId acknowledged_;
  std::vector<Selector> drawn_;  // what each `any` has become so far
  std::size_t drawn_for_earlier_lists_ = 0;
  Nodes nodes_;
};

}  // namespace tidal::lab
