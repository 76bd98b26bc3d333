// How a process gets its brief, and a new one when the plan or the keys change: memory that only it
// and its supervisor share. The board always shows the brief now in force, so a process that was
// paused or restarted misses nothing, and the supervisor never waits for it.
//
// To unpack a brief allocates. So the board also shows each node's charter as it is, for the thread
// that runs its cycle. While nothing changes, a look costs one load.
#pragma once

#include <atomic>
#include <vector>

#include "core/wire/keys.hpp"
#include "os/shared_memory.hpp"

namespace tidal::os {

class BriefBoard {
 public:
  using VersionedSetpoints = std::uint64_t;  // odd while the board is being written

  struct Copy {
    VersionedSetpoints edition = 0;
    std::vector<std::byte> brief;
  };

  explicit BriefBoard(std::size_t most_charters);
  explicit BriefBoard(Descriptor inherited);

  // `node_configs` are sorted by node. Throws InputError, and then shows what it did before.
  void post(Bytes brief, std::span<const NodeConfig> node_configs);

  [[nodiscard]] VersionedSetpoints edition() const { return head().edition; }
  [[nodiscard]] Copy read() const;  // waits while the board is being written
  [[nodiscard]] int descriptor() const { return file_.number(); }

  // Never waits or allocates.
  class CharterReader {
   public:
    CharterReader(const BriefBoard& board, NodeId self) : board_(board), self_(self) {}

    void update(auto& node) {
      const VersionedSetpoints edition = board_.edition();
      if (edition == seen_ || edition % 2 != 0) return;
      const std::optional<NodeConfig> node_config = board_.node_config_of(self_);
      std::atomic_thread_fence(std::memory_order_acquire);
      if (board_.edition() != edition) return;  // that copy may be torn
      if (node_config) node.relink(*node_config);
      is_withdrawn_ = !node_config;
      seen_ = edition;
    }

    // Whether the plan no longer has the node, as of the last update.
    [[nodiscard]] bool is_withdrawn() const { return is_withdrawn_; }

   private:
    const BriefBoard& board_;
    NodeId self_;
    VersionedSetpoints seen_ = 0;
    bool is_withdrawn_ = false;
  };

 private:
  // The charters follow it, and then the brief. The file grows as they need.
  struct Head {
    std::atomic<VersionedSetpoints> edition;
    std::atomic<std::size_t> node_configs;
    std::atomic<std::size_t> brief_bytes;
    std::size_t most_charters;
  };

  static Window window_for(std::size_t node_configs);
  [[nodiscard]] Head& head() const { return *reinterpret_cast<Head*>(mapping_.bytes().data()); }
  [[nodiscard]] std::optional<NodeConfig> node_config_of(NodeId node) const;

  Descriptor file_;
  Mapping mapping_;  // of the head, and of room for the charters
};

}  // namespace tidal::os
