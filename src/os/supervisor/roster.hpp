// The processes that a launch calls for, and what each is told.
#pragma once

#include "os/supervisor/core_plan.hpp"
#include "os/supervisor/launch.hpp"
#include "os/supervisor/spawn.hpp"

namespace tidal::os {

struct Post {
  std::vector<NodeId> nodes;  // one replica, one gateway, or a plant's turbines
  std::string title;
  std::filesystem::path program;
  std::filesystem::path data_folder;
  Window records;
  std::uint8_t disk_turn = 0;
};

struct Roster {
  std::vector<Post> posts;
  std::vector<NodeId> recording;  // every node, in the order of their rings
};

// Throws InputError if the share names something that the config lacks.
Roster roster_of(const Launch& launch);

// Makes the post's data folder, and throws InputError for whatever would keep it from starting. So
// a person reads one message, not one from each of a thousand children.
void prepare(const Post& post, const Schedule& schedule);

std::vector<std::byte> brief_for(const Post& post, const Launch& launch, const CorePlan& cores,
                                 TrueTime origin);

}  // namespace tidal::os
