#include "os/shell/save_thread.hpp"

#include <pthread.h>

#include <algorithm>

namespace tidal::os {

SaveThread::SaveThread(GroupStore& store, Semaphore& finished, const std::vector<Core>& cores)
    : store_(store), finished_(finished), thread_([this, cores] { serve(cores); }) {}

SaveThread::~SaveThread() {
  closing_ = true;
  wake_.post();
  thread_.join();
}

void SaveThread::save(std::span<const UnitSave> batch) {
  ensure(status_ == SaveStatus::idle, "a save was started while another was in progress");
  batch_ = batch;
  status_ = SaveStatus::saving;
  wake_.post();
}

std::optional<bool> SaveThread::take_outcome() {
  const SaveStatus status = status_;
  if (status == SaveStatus::idle || status == SaveStatus::saving) return std::nullopt;
  status_ = SaveStatus::idle;
  return status == SaveStatus::synced;
}

void SaveThread::serve(const std::vector<Core>& cores) {
  pin_to(cores);  // the thread that started this one may be pinned to a real-time core
  ::pthread_setname_np(::pthread_self(), "tidal-saver");
  const auto write = [this](const UnitSave& each) { return store_.write(each.unit, *each.state); };
  while (!closing_) {
    wake_.wait_until();
    if (status_ != SaveStatus::saving) continue;
    const bool is_synced = std::ranges::all_of(batch_, write) && store_.sync();
    status_ = is_synced ? SaveStatus::synced : SaveStatus::failed;
    finished_.post();
  }
}

}  // namespace tidal::os
