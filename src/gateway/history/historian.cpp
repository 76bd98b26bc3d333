#include "gateway/history/historian.hpp"

#include "gateway/storage/complain.hpp"

namespace tidal::gateway {

void Historian::record(Chapter chapter) {
  if (worker_.backlog() >= most_jobs) {
    is_failing_ = true;
    return;
  }
  auto write = [this, chapter = std::move(chapter)]() mutable {
    return history_.record(std::move(chapter));
  };
  worker_.run(
      std::move(write), [this](bool has_written) { is_failing_ = is_failing_ && !has_written; },
      [this](const std::string& why) {
        if (!std::exchange(is_failing_, true)) complain("history is failing: " + why);
      });
}

}  // namespace tidal::gateway
