#include "os/shell/book_saver.hpp"

namespace tidal::os {

BookSaver::BookSaver(StoreOf<DiskState>& store, const std::vector<Core>& cores)
    : store_(store), thread_([this, cores] { serve(cores); }) {}

BookSaver::~BookSaver() {
  closing_ = true;
  bell_.ring();
  thread_.join();
}

void BookSaver::save(const DiskState& state) {
  ensure(stage_ == Stage::idle, "a book was offered while another was being saved");
  state_ = state;
  stage_ = Stage::saving;
  bell_.ring();
}

std::optional<bool> BookSaver::take_outcome() {
  const Stage stage = stage_;
  if (stage == Stage::idle || stage == Stage::saving) return std::nullopt;
  stage_ = Stage::idle;
  return stage == Stage::synced;
}

// The thread that made this one may have been pinned to a core that runs cycles.
void BookSaver::serve(const std::vector<Core>& cores) {
  pin_to(cores);
  while (!closing_) {
    bell_.wait_until();
    if (stage_ != Stage::saving) continue;
    const Format format = state_.setpoint_state.configuration.format;
    stage_ = store_.write(state_, format) && store_.sync() ? Stage::synced : Stage::failed;
  }
}

}  // namespace tidal::os
