#include "os/fault_injection.hpp"

#include <algorithm>
#include <cstring>
#include <optional>

#include "os/clocks.hpp"
#include "os/rated_link.hpp"

namespace tidal::os {
namespace {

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

bool is_delayed(const ReceivedDatagram& arrival) { return delay_of(arrival.bytes).has_value(); }

template <typename T>
std::vector<T> reserved(std::size_t capacity) {
  std::vector<T> items;
  items.reserve(capacity);
  return items;
}

static_assert(std::atomic<Duration>::is_always_lock_free);
static_assert(std::atomic<SensorFault>::is_always_lock_free);

// On one network.
struct MachineQueues {
  Address address;
  RatedLink out;
  RatedLink in;
};

template <typename T>
std::span<T> take(std::span<std::byte>& memory, std::size_t count) {
  const std::span<T> part{reinterpret_cast<T*>(memory.data()), count};
  memory = memory.subspan(part.size_bytes());
  return part;
}

}  // namespace

CopyDelays draw_delays(const Impairment& impairment, Random& random) {
  const auto happens = [&](double percent) { return percent > 0 && random.chance(percent / 100); };
  CopyDelays arrivals;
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
      held_({}, reserved<DelayedDatagram>(capacity)) {}

std::span<const ReceivedDatagram> DelayQueue::receive(UdpSocket& socket, Inbox& inbox) {
  unused_.insert(unused_.end(), lent_.begin(), lent_.end());
  lent_.clear();
  released_.clear();
  for (bool socket_has_more = true; socket_has_more && !released_.full();) {
    const std::span<const ReceivedDatagram> arrivals = socket.receive(inbox);
    const bool is_healthy =
        held_.empty() && released_.empty() && std::ranges::none_of(arrivals, is_delayed);
    if (is_healthy) return arrivals;
    for (const ReceivedDatagram& arrival : arrivals) hold(arrival);

    // A datagram still in the socket may be due earlier, and must not be overtaken.
    socket_has_more = arrivals.size() == Inbox::capacity;
    const TrueTime read_until = socket_has_more ? arrivals.back().at : true_now();
    for (; !released_.full() && next_due() <= read_until; held_.pop()) {
      const DelayedDatagram& held = held_.top();
      released_.push_back({std::span{*held.buffer}.first(held.size), held.due});
      lent_.push_back(held.buffer);
    }
  }
  return released_;
}

void DelayQueue::hold(const ReceivedDatagram& arrival) {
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

struct alignas(FaultControls) LabMemory::LabHeader {
  std::size_t nodes = 0;
  std::atomic<bool> has_routes;  // while false, senders skip the route lookup
  std::array<Impairment, most_impairments> impairments;
  double mbit_s = 0;
  std::atomic<std::size_t> rated_machines;  // how many of the following, which are sorted
  std::array<MachineQueues, most_networks*(limits::hosts + limits::turbines + limits::gateways)>
      links;
  std::atomic<std::size_t> late_visits;  // including those that found no room
};

LabMemory::LabMemory(std::vector<Instance> nodes)
    : memory_(sizeof(LabHeader) +
              nodes.size() *
                  (sizeof(FaultControls) + nodes.size() * sizeof(RouteNumbers) + sizeof(Instance)) +
              most_late_visits * sizeof(LateVisit)) {
  header().nodes = nodes.size();
  find_parts();
  std::ranges::sort(nodes);
  std::ranges::copy(nodes, nodes_.begin());
}

LabMemory::LabMemory(Descriptor inherited) : memory_(std::move(inherited)) { find_parts(); }

void LabMemory::set_route(Instance from, Instance to, LinkRoute route, NetworkIndex network) const {
  routes_[index_of(from) * nodes_.size() + index_of(to)].at(network) = route.number();
  if (!header().has_routes) header().has_routes = true;
}

LinkRoute LabMemory::route(Instance from, Instance to, NetworkIndex network) const {
  if (!header().has_routes) return {};
  return LinkRoute::numbered(routes_[index_of(from) * nodes_.size() + index_of(to)].at(network));
}

Impairment& LabMemory::impairment(std::size_t number) const { return header().impairments[number]; }

void LabMemory::limit_rates(double mbit_s, std::vector<Address> machines) const {
  std::ranges::sort(machines);
  for (std::size_t nth = 0; nth < machines.size(); ++nth) {
    header().links.at(nth).address = machines[nth];
  }
  header().mbit_s = mbit_s;
  header().rated_machines = machines.size();
}

// The sender takes a place in both queues at once, and the datagram waits for the longer. So a
// sender whose own queue is long holds up nobody else at the receiver.
std::optional<Duration> LabMemory::queue(const UdpSocket& from, Address to,
                                         std::size_t bytes) const {
  const std::span machines = std::span{header().links}.first(header().rated_machines);
  if (machines.empty()) return 0ns;
  const auto machine_at = [&](Address address) -> MachineQueues* {
    for (const Address name : {address, Address{address.ip, 0}}) {
      const auto found = std::ranges::lower_bound(machines, name, {}, &MachineQueues::address);
      if (found != machines.end() && found->address == name) return &*found;
    }
    return nullptr;
  };
  MachineQueues* sender = machine_at(from.address());
  MachineQueues* receiver = machine_at(to);
  if (sender == nullptr || receiver == nullptr || sender == receiver) return 0ns;
  const TrueTime now = true_now();
  const std::optional<Duration> out = sender->out.enqueue(bytes, now, header().mbit_s);
  const auto in = out ? receiver->in.enqueue(bytes, now, header().mbit_s) : std::nullopt;
  return in ? std::max(out, in) : std::nullopt;
}

void LabMemory::send(const UdpSocket& socket, Instance from, LinkRoute route, Address to,
                     Bytes datagram) const {
  const CopyDelays copies = draw_delays(impairment(route.impairment), controls(from).link_random);
  for (const Duration delay : copies) {
    if (const std::optional<Duration> wait = queue(socket, to, datagram.size())) {
      send_delayed(socket, to, datagram, delay + *wait);
    }
  }
  if (route.copy_to_forger && !copies.empty()) socket.send(controls(from).forger, datagram);
}

void LabMemory::note(const LateVisit& visit) const {
  const std::size_t place = header().late_visits++;
  if (place < late_visits_.size()) late_visits_[place] = visit;
}

std::span<const LateVisit> LabMemory::late_visits() const {
  return late_visits_.first(std::min<std::size_t>(header().late_visits, late_visits_.size()));
}

void LabMemory::find_parts() {
  std::span<std::byte> rest = memory_.bytes().subspan(sizeof(LabHeader));
  const std::size_t count = header().nodes;
  controls_ = take<FaultControls>(rest, count);
  late_visits_ = take<LateVisit>(rest, most_late_visits);
  routes_ = take<RouteNumbers>(rest, count * count);
  nodes_ = take<Instance>(rest, count);
}

LabMemory::LabHeader& LabMemory::header() const {
  return *reinterpret_cast<LabHeader*>(memory_.bytes().data());
}

std::size_t LabMemory::index_of(Instance node) const {
  const auto found = std::ranges::lower_bound(nodes_, node);
  ensure(found != nodes_.end() && *found == node, "a node is no part of the drill");
  return static_cast<std::size_t>(found - nodes_.begin());
}

}  // namespace tidal::os
