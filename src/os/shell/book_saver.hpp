// Saves a replica's order books on a thread of its own, so that the cycle never waits for the disk.
#pragma once

#include <atomic>
#include <optional>
#include <thread>

#include "core/wire/ground_state.hpp"
#include "os/realtime.hpp"
#include "os/shell/doorbell.hpp"
#include "os/store.hpp"

namespace tidal::os {

class BookSaver {
 public:
  BookSaver(StoreOf<DiskState>& store, const std::vector<Core>& cores);
  ~BookSaver();

  // Call again only after `take_outcome` has given one.
  void save(const DiskState& state);

  // Whether the book was synced, once that is known.
  std::optional<bool> take_outcome();

 private:
  enum class Stage : std::uint8_t { idle, saving, synced, failed };

  void serve(const std::vector<Core>& cores);

  StoreOf<DiskState>& store_;
  DiskState state_;  // belongs to the saving thread while the stage is `saving`
  std::atomic<Stage> stage_ = Stage::idle;
  std::atomic<bool> closing_ = false;
  Doorbell bell_;
  std::thread thread_;
};

}  // namespace tidal::os
