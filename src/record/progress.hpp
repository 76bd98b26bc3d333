// Lets a long piece of work say how far it has got. By default it tells nobody.
#pragma once

#include <functional>
#include <string_view>

namespace tidal {

class Progress {
 public:
  using Listener = std::function<void(std::string_view stage, double share_done)>;

  Progress() = default;
  explicit Progress(Listener listener, std::string_view stage = "")
      : listener_(std::move(listener)), stage_(stage) {}

  // For a part of the work, which counts from nothing again.
  [[nodiscard]] Progress stage(const char* name) const { return Progress{listener_, name}; }

  void operator()(auto done, auto of) const {
    if (listener_ && of > 0) listener_(stage_, static_cast<double>(done) / static_cast<double>(of));
  }

 private:
  Listener listener_;
  std::string_view stage_;
};

}  // namespace tidal
