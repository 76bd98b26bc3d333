// The processes that a launch calls for, and what each is told.
#pragma once

#include "os/brief_board.hpp"
#include "os/shell/node_brief.hpp"
#include "os/supervisor/launch.hpp"

namespace tidal::os {

struct Post {
  std::vector<Instance> nodes;  // one replica, one gateway, or a plant's turbines
  std::string title;            // no two have the same
  std::filesystem::path program;
  std::filesystem::path data_folder;
  std::uint8_t disk_turn = 0;
  std::size_t first_count = 0;  // of a plant: see PlantBrief

  [[nodiscard]] NodeId first() const { return nodes.front().node; }
};

// All but the replicas on spares, which their monitors choose. Throws InputError if the share names
// something that the config lacks.
std::vector<Post> planned_posts(const Launch& launch);

Post controller_post(Instance replica, const Launch& launch);

// Makes the post's data folder, and throws InputError for whatever would keep it from starting. So
// a person reads one message, not one from each of a thousand children.
void prepare(const Post& post, const Schedule& schedule);

// What a node is given on this machine. It keeps these through every change of plan.
struct Allotment {
  Window records;
  Core core = 0;
};

// `origin` is that of all oscillators.
void post_brief(BriefBoard& board, const Post& post, const Launch& launch, TrueTime origin,
                const std::function<Allotment(Instance)>& allotment_of);

}  // namespace tidal::os
