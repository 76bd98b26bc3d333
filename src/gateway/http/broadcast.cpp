#include "gateway/http/broadcast.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace tidal::gateway {
namespace {

bool has_left(const std::weak_ptr<Subscription>& reader) { return reader.expired(); }

}  // namespace

EventFrame event_frame(std::string_view event, std::string_view data) {
  return std::make_shared<const std::string>(fmt::format("event: {}\ndata: {}\n\n", event, data));
}

std::shared_ptr<Subscription> Broadcast::subscribe() {
  std::erase_if(subscriptions_, has_left);
  auto subscription = std::make_shared<Subscription>();
  subscriptions_.push_back(subscription);
  return subscription;
}

void Broadcast::publish(const EventFrame& frame) {
  for (const auto& reader : subscriptions_) {
    if (const auto subscription = reader.lock()) {
      subscription->unsent = frame;
      subscription->wake();
    }
  }
}

std::size_t Broadcast::readers() const {
  return subscriptions_.size() - std::ranges::count_if(subscriptions_, has_left);
}

}  // namespace tidal::gateway
