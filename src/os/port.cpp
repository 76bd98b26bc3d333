#include "os/port.hpp"

#include <poll.h>

#include "core/schedule/array_config.hpp"
#include "core/wire/header.hpp"

namespace tidal::os {
namespace {

// A station reads once in a cycle, just before its turbines count their votes. Each vote may come
// in a datagram of its own, and twice.
std::size_t wake_share_of(std::size_t nodes) {
  return std::max<std::size_t>(256, 2 * nodes * replicas_per_unit);
}

}  // namespace

PortAddress PortAddress::of(Instance node, const Schedule& schedule) {
  const Address first = schedule.address_of(node);
  return {first, schedule.second_ip_of(first), node.host};
}

void require_free(const PortAddress& address) {
  const Address second{address.second_ip, address.first.port};
  try {
    UdpSocket{address.first};
  } catch (const AddressMissing&) {
    if (second.ip == 0) throw;
    UdpSocket{second};
  } catch (const InputError& taken) {
    if (second.ip == 0 || !UdpSocket{second, IfMissing::await}.is_bound()) throw;
    const UdpSocket unless_missing{second};
    warn(taken.what());
  }
  if (second.ip != 0 && !UdpSocket{second, IfMissing::await}.is_bound()) {
    warn("cannot listen on " + to_string(second) + ": stop what is using it");
  }
}

Port::Port(const PortAddress& address, std::size_t most_nodes, const LabMemory* lab,
           std::size_t most_delayed)
    : host_(address.host), wake_share_(wake_share_of(most_nodes)), lab_(lab) {
  const auto listen_on = [&](Address each) {
    networks_.push_back(
        {UdpSocket{each, address.second_ip != 0 ? IfMissing::await : IfMissing::refuse},
         lab != nullptr ? std::make_unique<DelayQueue>(most_delayed) : nullptr});
  };
  listen_on(address.first);
  if (address.second_ip != 0) listen_on({address.second_ip, this->address().port});
  const auto is_bound = [](const NetworkSocket& each) { return each.socket.is_bound(); };
  if (std::ranges::none_of(networks_, is_bound)) require_free(address);
}

void Port::add_to(WorkingSet& pages, const Inboxes& inboxes) const {
  constexpr std::size_t usually_filled = 2 * 4096;
  pages.add(this);
  pages.add(networks_.data());
  for (std::size_t network = 0; network < networks_.size(); ++network) {
    pages.add(networks_[network].delayed.get());
    pages.add_range(reinterpret_cast<std::uintptr_t>(&inboxes.at(network)), usually_filled);
  }
  if (lab_ != nullptr) lab_->add_to(pages);
}

void Port::filter_junk() const {
  for (const NetworkSocket& network : networks_) {
    network.socket.accept_only(header_and_tag_bytes, frame_mark,
                               lab_ != nullptr ? delay_marker.front() : frame_mark);
  }
}

std::size_t Port::send(NodeId from, const Datagram& datagram) const {
  const Instance sender{from, host_};
  std::size_t bytes = 0;
  for (const auto [address, network] : datagram.routes()) {
    if (network >= networks_.size()) continue;
    const UdpSocket& socket = networks_[network].socket;
    const LinkRoute route =
        lab_ != nullptr ? lab_->route(sender, {datagram.to, datagram.host}, network) : LinkRoute{};
    if (route == LinkRoute{}) {
      socket.send(address, datagram.bytes);
    } else {
      lab_->send(socket, sender, route, address, datagram.bytes);
    }
    bytes += datagram.bytes.size();
  }
  return bytes;
}

void Port::await(TrueTime deadline) const {
  Bounded<pollfd, most_networks> sockets;
  for (const NetworkSocket& network : networks_) {
    sockets.push_back({.fd = network.socket.descriptor(), .events = POLLIN});
    if (network.delayed) deadline = std::min(deadline, network.delayed->next_due());
  }
  const timespec timeout = to_timespec(std::max(deadline - true_now(), 0ns));
  ::ppoll(&sockets[0], sockets.size(), &timeout, nullptr);
}

std::optional<TrueTime> Port::unread_since() const {
  std::optional<TrueTime> since;
  for (const NetworkSocket& network : networks_) {
    if (network.may_have_more) since = std::min(network.reached, since.value_or(TrueTime::max()));
  }
  return since;
}

// Reading a million datagrams a second takes a whole core. Of two networks, the one that brings a
// flood is read only so fast, and the other brings the frames that are then lost. While the other
// does not, it is read five times as fast.
void Port::ration_flooded_network() {
  if (networks_.size() == 1) return;
  NetworkSocket& flooded = *std::ranges::max_element(networks_, {}, &NetworkSocket::received);
  const auto serves_instead = [&](const NetworkSocket& each) {
    return &each != &flooded && each.served_at >= last_read_ - longest_useful_wait;
  };
  if (was_mostly_junk_) {
    const Duration per_datagram = std::ranges::any_of(networks_, serves_instead) ? 25us : 5us;
    flooded.ignored_until = last_read_ + per_datagram * static_cast<int>(flooded.received);
  }
  for (const NetworkSocket& network : networks_) is_flooded_ |= network.ignored_until > last_read_;
}

// Merges the networks by time of arrival, so that the copy that is kept is the one that came first.
std::optional<std::pair<NetworkIndex, ReceivedDatagram>> Port::next_datagram(
    Inboxes& inboxes, std::size_t most_datagrams) {
  std::optional<std::pair<NetworkIndex, ReceivedDatagram>> oldest;
  for (NetworkIndex index = 0; index < static_cast<NetworkIndex>(networks_.size()); ++index) {
    auto& [socket, delayed, ignored_until, served_at, unread, may_have_more, received, reached] =
        networks_[index];
    if (unread.empty() && may_have_more && received < most_datagrams) {
      Inbox& inbox = inboxes.at(index);
      unread = delayed ? delayed->receive(socket, inbox) : socket.receive(inbox);
      may_have_more = unread.size() == Inbox::capacity;
      received += unread.size();
      if (may_have_more) reached = unread.back().at;
    }
    if (!unread.empty() && (!oldest || unread.front().at < oldest->second.at)) {
      oldest = {index, unread.front()};
    }
  }
  if (oldest) networks_[oldest->first].unread = networks_[oldest->first].unread.subspan(1);
  return oldest;
}

}  // namespace tidal::os
