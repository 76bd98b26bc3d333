#include "os/impairment.hpp"

#include <algorithm>
#include <cstring>
#include <optional>

#include "os/true_clock.hpp"

namespace tidal::os {
namespace {

// No frame begins like this, and random garbage is too unlikely to.
constexpr std::array<char, 8> delay_marker{'d', 'e', 'l', 'a', 'y', 'e', 'd', ':'};

struct DelayPrefix {
  std::array<char, 8> marker{};
  Duration delay{};
};

static_assert(sizeof(DelayPrefix) + limits::datagram_bytes < Inbox::datagram_room);

std::optional<Duration> delay_of(Bytes datagram) {
  DelayPrefix prefix;
  if (datagram.size() < sizeof prefix) return std::nullopt;
  std::memcpy(&prefix, datagram.data(), sizeof prefix);
  return prefix.marker == delay_marker ? std::optional{prefix.delay} : std::nullopt;
}

bool is_delayed(const Arrival& arrival) { return delay_of(arrival.bytes).has_value(); }

template <typename T>
std::vector<T> reserved(std::size_t capacity) {
  std::vector<T> items;
  items.reserve(capacity);
  return items;
}

}  // namespace

Arrivals draw_arrivals(const Impairment& impairment, Random& random) {
  const auto happens = [&](double percent) { return percent > 0 && random.chance(percent / 100); };
  Arrivals arrivals;
  if (happens(impairment.loss_percent)) return arrivals;
  for (int copies = happens(impairment.duplicate_percent) ? 2 : 1; copies > 0; --copies) {
    Duration delay = impairment.delay;
    if (impairment.jitter > 0ns) delay += Duration{random.below(impairment.jitter.count())};
    if (happens(impairment.reorder_percent)) delay += reorder_hold;
    arrivals.push_back(delay);
  }
  return arrivals;
}

void send_delayed(const UdpSocket& socket, Address to, Bytes frame, Duration delay) {
  if (delay == 0ns) return socket.send(to, frame);
  const DelayPrefix prefix{delay_marker, delay};
  std::array<std::byte, sizeof prefix + limits::datagram_bytes> datagram{};
  std::memcpy(datagram.data(), &prefix, sizeof prefix);
  std::ranges::copy(frame, datagram.begin() + sizeof prefix);
  socket.send(to, std::span{datagram}.first(sizeof prefix + frame.size()));
}

DelayQueue::DelayQueue(std::size_t capacity)
    : buffers_(reserved<Buffer>(capacity)),
      unused_(reserved<Buffer*>(capacity)),
      held_({}, reserved<Held>(capacity)) {}

std::span<const Arrival> DelayQueue::receive(UdpSocket& socket, Inbox& inbox) {
  unused_.insert(unused_.end(), lent_.begin(), lent_.end());
  lent_.clear();
  released_.clear();
  for (bool socket_has_more = true; socket_has_more && !released_.full();) {
    const std::span<const Arrival> arrivals = socket.receive(inbox);
    const bool is_healthy =
        held_.empty() && released_.empty() && std::ranges::none_of(arrivals, is_delayed);
    if (is_healthy) return arrivals;
    for (const Arrival& arrival : arrivals) hold(arrival);

    // Nothing may overtake a datagram that is still in the socket and was due before it.
    socket_has_more = arrivals.size() == Inbox::capacity;
    const TrueTime read_until = socket_has_more ? arrivals.back().at : true_now();
    for (; !released_.full() && next_due() <= read_until; held_.pop()) {
      const Held& held = held_.top();
      released_.push_back({std::span{*held.buffer}.first(held.size), held.due});
      lent_.push_back(held.buffer);
    }
  }
  return released_;
}

void DelayQueue::hold(const Arrival& arrival) {
  if (unused_.empty()) {
    if (buffers_.size() == buffers_.capacity()) return;
    unused_.push_back(&buffers_.emplace_back());
  }
  const std::optional<Duration> delay = delay_of(arrival.bytes);
  const Bytes frame = arrival.bytes.subspan(delay ? sizeof(DelayPrefix) : 0);
  std::ranges::copy(frame, unused_.back()->begin());
  held_.push({arrival.at + delay.value_or(0ns), taken_++, unused_.back(), frame.size()});
  unused_.pop_back();
}

}  // namespace tidal::os
