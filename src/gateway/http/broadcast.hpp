// One stream of events for many readers. A frame is written once and shared, and a reader that is
// still busy with one skips to the newest, so it delays nobody and nothing piles up behind it.
// Every frame must therefore make sense alone.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

namespace tidal::gateway {

using EventFrame = std::shared_ptr<const std::string>;

// A server-sent event. `data` is one line, such as JSON.
EventFrame event_frame(std::string_view event, std::string_view data);

// One reader's place in a broadcast.
struct Subscription {
  EventFrame unsent;
  bool ended = false;
  std::function<void()> wake = [] {};  // the reader's, for when either of those changes

  void end() {
    ended = true;
    wake();
  }
};

class Broadcast {
 public:
  std::shared_ptr<Subscription> subscribe();
  void publish(const EventFrame& frame);

  // With none, there is no need to write a frame.
  [[nodiscard]] std::size_t readers() const;

 private:
  std::vector<std::weak_ptr<Subscription>> subscriptions_;
};

}  // namespace tidal::gateway
