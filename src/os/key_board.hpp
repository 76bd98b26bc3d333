// How new keys reach a running process: a page that only it and its supervisor share. The board
// always shows the keys now in force, so a process that was paused or restarted misses nothing, and
// the supervisor never waits for it. While they do not change, a look costs one load.
#pragma once

#include <atomic>

#include "os/shared_memory.hpp"
#include "wire/keys.hpp"

namespace tidal::os {

class KeyBoard {
 public:
  // For the links of `nodes`.
  KeyBoard(std::span<const Instance> nodes, const Keyring& keyring);
  explicit KeyBoard(Descriptor inherited) : memory_(std::move(inherited)) {}

  void post(const Keyring& keyring);

  [[nodiscard]] int descriptor() const { return memory_.descriptor(); }

  class Reader {
   public:
    Reader(const KeyBoard& board, NodeId self) : board_(board), self_(self) {}

    void update(auto& node) {
      const std::uint64_t edition = board_.edition().load();
      if (edition == seen_ || edition % 2 != 0) return;
      for (const LinkKeys& posted : board_.links()) {
        const LinkKeys keys = posted;
        std::atomic_thread_fence(std::memory_order_acquire);
        if (board_.edition().load() != edition) return;  // that copy may be torn
        if (keys.self.node == self_) node.rekey(keys);
      }
      seen_ = edition;
    }

   private:
    const KeyBoard& board_;
    NodeId self_;
    std::uint64_t seen_ = 0;  // the first edition is in the node's charter already
  };

 private:
  using Edition = std::atomic<std::uint64_t>;  // odd while the links are being written

  explicit KeyBoard(const std::vector<LinkKeys>& first);

  [[nodiscard]] Edition& edition() const;
  [[nodiscard]] std::span<LinkKeys> links() const;

  SharedMemory memory_;
};

}  // namespace tidal::os
