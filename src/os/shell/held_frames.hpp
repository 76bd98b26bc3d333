// The frames that are marked `after_save`. What they say is not true until that save is synced.
#pragma once

#include <algorithm>
#include <vector>

#include "core/wire/datagram.hpp"

namespace tidal::os {

// It allocates only when it is constructed.
class HeldFrames {
 public:
  HeldFrames() {
    bytes_.reserve(room_bytes);
    frames_.reserve(room_bytes / 128);
  }

  // A frame that finds no room is lost.
  void hold(Datagram frame) {
    const std::size_t start = bytes_.size();
    if (start + frame.bytes.size() > room_bytes || frames_.size() == frames_.capacity()) return;
    bytes_.insert(bytes_.end(), frame.bytes.begin(), frame.bytes.end());
    frame.bytes = std::span{bytes_}.subspan(start);
    frames_.push_back(frame);
  }

  // Calls `send` with each frame in its order, or drops them all.
  void finish_save(bool is_synced, const auto& send) {
    if (is_synced) std::ranges::for_each(frames_, send);
    frames_.clear();
    bytes_.clear();
  }

 private:
  static constexpr std::size_t room_bytes = std::size_t{128} << 10U;

  std::vector<std::byte> bytes_;
  std::vector<Datagram> frames_;
};

}  // namespace tidal::os
