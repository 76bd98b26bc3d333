// Tells each sender, through the memory that it shares with the drill, what becomes of the
// datagrams on each of its links. The nodes do the rest themselves: see os/impairment.hpp.
#pragma once

#include <atomic>
#include <mutex>
#include <vector>

#include "lab/drill/crew.hpp"
#include "lab/drill/flood.hpp"
#include "lab/scenario/links.hpp"
#include "os/lab_block.hpp"

namespace tidal::lab {

class Switchboard {
 public:
  Switchboard(std::span<const Schedule> plans, const os::LabBlock& lab,
              const std::vector<os::Core>& spare_cores, Random random);

  void set_links(const LinkTable& links, Crew& crew);
  void set_garbage(Instance victim, double per_s);

 private:
  using Routes = std::map<Instance, os::Route>;  // of one sender, as the block has them

  void reroute(Instance from, Routes::value_type& link);
  std::uint16_t number_of(const Impairment& impairment);

  const os::LabBlock& lab_;
  Instances nodes_;
  std::map<Instance, Routes> routes_;
  LinkTable links_;
  Flood flood_;
  std::atomic<std::uint16_t> impairments_ = 1;  // in the block, whose first is the healthy link
  std::mutex adding_impairment_;
};

}  // namespace tidal::lab
