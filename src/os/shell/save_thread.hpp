// Saves a controller's states on a thread of its own, so that the cycle never waits for the disk.
#pragma once

#include <atomic>
#include <thread>

#include "core/group/controller.hpp"
#include "os/group_store.hpp"
#include "os/realtime.hpp"

namespace tidal::os {

class SaveThread {
 public:
  // It posts `finished` after each save.
  SaveThread(GroupStore& store, Semaphore& finished, const std::vector<Core>& cores);
  ~SaveThread();

  // Writes the batch, and syncs once. The batch must stay
  // unchanged until `take_outcome` has returned an outcome, and no other may be given before.
  void save(std::span<const UnitSave> batch);

  // Whether the batch reached the disk, once that is known.
  std::optional<bool> take_outcome();

 private:
  enum class SaveStatus : std::uint8_t { idle, saving, synced, failed };

  void serve(const std::vector<Core>& cores);

  GroupStore& store_;
  Semaphore& finished_;
  std::span<const UnitSave> batch_;  // owned by the saving thread while the status is `saving`
  std::atomic<SaveStatus> status_ = SaveStatus::idle;
  std::atomic<bool> closing_ = false;
  Semaphore wake_;
  std::thread thread_;
};

}  // namespace tidal::os
