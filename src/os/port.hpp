// A node's UDP socket. Every frame of every node passes through a Port, which lets a drill cut or
// degrade any link.
#pragma once

#include <sched.h>

#include <memory>
#include <utility>

#include "os/clocks.hpp"
#include "os/fault_injection.hpp"
#include "os/sockets.hpp"

namespace tidal::os {

class Port {
 public:
  // `lab` is null except in a drill. Throws InputError.
  Port(Instance self, Address address, const LabMemory* lab)
      : socket_(address),
        self_(self),
        lab_(lab),
        delayed_(lab != nullptr ? std::make_unique<DelayQueue>(most_delayed(self.node)) : nullptr) {
  }

  [[nodiscard]] Address address() const { return socket_.address(); }

  void send(const Datagram& datagram) const {
    if (lab_ != nullptr) return lab_->send(socket_, self_, datagram);
    socket_.send(datagram.address, datagram.bytes);
  }

  // These two behave like UdpSocket's, but honour injected delays.
  std::span<const ReceivedDatagram> receive(Inbox& inbox) {
    return delayed_ ? delayed_->receive(socket_, inbox) : socket_.receive(inbox);
  }
  void await(TrueTime deadline) const {
    socket_.await(delayed_ ? std::min(deadline, delayed_->next_due()) : deadline);
  }

  // Hands over one wake's share of the waiting datagrams, oldest first. Returns when the first had
  // arrived, or the end of time. After a long sleep it drops the old ones beyond that share, or
  // timely frames would wait behind them for many wakes.
  TrueTime read(Inbox& inbox, const auto& take) {
    const TrueTime previous = std::exchange(last_read_, true_now());
    TrueTime first = TrueTime::max();
    for (int batch = 0; batch < batches_per_wake; ++batch) {
      const auto arrivals = receive(inbox);
      if (batch == 0 && !arrivals.empty()) first = arrivals.front().at;
      for (const ReceivedDatagram& each : arrivals) take(each);
      if (arrivals.size() < Inbox::capacity) return first;
      ::sched_yield();  // a flood at one node must not starve the others on its core
    }
    const TrueTime now = true_now();
    if (now - previous > long_sleep) drop_older(inbox, now - longest_useful_wait, take);
    return first;
  }

 private:
  // A limit, so that a flood cannot keep the node from its schedule.
  static constexpr int batches_per_wake = 16;
  static constexpr Duration long_sleep = 500ms;
  static constexpr Duration longest_useful_wait = 100ms;

  void drop_older(Inbox& inbox, TrueTime oldest_useful, const auto& take) {
    for (bool has_more = true; has_more; ::sched_yield()) {
      const auto arrivals = receive(inbox);
      for (const ReceivedDatagram& each : arrivals) {
        if (each.at >= oldest_useful) take(each);
      }
      has_more = arrivals.size() == Inbox::capacity && arrivals.back().at < oldest_useful;
    }
  }

  // About ten seconds of what a node receives in an array of 400 turbines.
  static std::size_t most_delayed(NodeId node) {
    return node.is_gateway() || node.is_monitor() ? 131'072 : 4096;
  }

  UdpSocket socket_;
  TrueTime last_read_;  // when it began, since a pause may fall anywhere in a wake
  Instance self_;
  const LabMemory* lab_;
  std::unique_ptr<DelayQueue> delayed_;
};

}  // namespace tidal::os
