// Decides which nodes one firing of an event hits. Selectors are resolved only as the event fires,
// because the leaders and the draws for `any` are not known earlier.
#pragma once

#include <span>

#include "core/base/random.hpp"
#include "lab/scenario/executor.hpp"
#include "lab/scenario/selector.hpp"

namespace tidal::lab {

// Resolves the selector lists of one firing. In a second list, `any` turbine is the one that the
// first list drew, so that a cut of "leader:any" from "turbine:any" concerns a single unit.
//
// The result names parts of units, and not the nodes that run them. A replica means its instance on
// its present host. A host means every instance that it runs or may come to run.
class Selection {
 public:
  Selection(const ArraySize& array, const Schedule& schedule, const Instances& all_parts,
            Executor& executor, Random& random, TurbineId acknowledged);

  Instances resolve(std::span<const Selector> selectors);

 private:
  std::vector<std::uint16_t> numbers_for(const Selector& selector);
  [[nodiscard]] std::vector<std::uint16_t> all_of(Selector::NodeKind kind) const;
  std::uint16_t draw(Selector::NodeKind kind);
  [[nodiscard]] bool is_out_of_use(HostId host) const;
  void add(const Selector& selector, std::uint16_t number);
  void add_in_each_group(Selector::NodeKind role);
  Instance instance_of(TurbineId turbine, std::uint64_t nth_replica);
  void add_host(HostId host);

  const ArraySize& array_;
  const Schedule& schedule_;
  const Instances& all_parts_;
  Executor& executor_;
  Random& random_;
  TurbineId acknowledged_;
  std::vector<Selector> drawn_;  // what each `any` has become so far
  std::size_t drawn_for_earlier_lists_ = 0;
  Instances selected_;
};

}  // namespace tidal::lab
