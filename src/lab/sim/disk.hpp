// One file on a simulated disk: a page cache over a platter, and all that can go wrong with them.
#pragma once

#include <deque>
#include <vector>

#include "lab/scenario/executor.hpp"
#include "lab/sim/stage.hpp"
#include "os/store.hpp"

namespace tidal::lab::sim {

class Disk final : public os::File {
 public:
  Disk(Stage& stage, std::size_t bytes) : stage_(stage), cache_(bytes), platter_(bytes) {}

  bool read(std::size_t offset, std::span<std::byte> bytes) override;
  bool write(std::size_t offset, Bytes bytes) override;
  bool sync() override;

  // How long the next sync takes.
  Duration draw_latency();
  void set_trouble(const DiskTrouble& trouble) { trouble_ = trouble; }

  // Its process has died. A stale disk goes back from this moment.
  void close() { forget_all_but_stale(); }

  // What the next process is to find.
  void suffer(DiskFate fate);

  // The file is deleted, and no backup will bring it back.
  void erase() {
    suffer(DiskFate::empty);
    backups_.clear();
  }

 private:
  using Image = std::vector<std::byte>;

  struct Backup {
    TrueTime made;
    Image image;
  };

  void forget_all_but_stale();
  void flush_some_sectors();
  void flip_some_bits();

  Stage& stage_;
  Image cache_;
  Image platter_;
  std::deque<Backup> backups_;  // of each sync since the one that a stale disk goes back to
  DiskTrouble trouble_;
};

}  // namespace tidal::lab::sim
