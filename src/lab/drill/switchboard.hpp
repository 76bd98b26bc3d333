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
  Switchboard(const Schedule& schedule, const os::LabBlock& lab,
              const std::vector<os::Core>& spare_cores, Random random);

  void set_links(const LinkTable& links, Crew& crew);
  void set_garbage(NodeId victim, double per_s);

 private:
  void reroute(NodeId from, NodeId to);
  std::uint16_t number_of(const Impairment& impairment);

  const Schedule& schedule_;
  const os::LabBlock& lab_;
  Nodes nodes_;
  std::map<NodeId, Nodes> peers_;
  LinkTable links_;
  Flood flood_;
  std::atomic<std::uint16_t> impairments_ = 1;  // in the block, whose first is the healthy link
  std::mutex adding_impairment_;
};

}  // namespace tidal::lab
