// The sockets of one address, one on each network. Every frame of every node passes through a Port,
// which lets a drill cut or degrade any link. Only one thread may use it at a time.
#pragma once

#include <sched.h>

#include <memory>
#include <utility>

#include "core/base/working_set.hpp"
#include "core/wire/datagram.hpp"
#include "os/clocks.hpp"
#include "os/fault_injection.hpp"
#include "os/sockets.hpp"

namespace tidal::os {

// For pure code that keeps the machine's time, and no node's.
constexpr LocalTime machine_time(TrueTime time) { return LocalTime{time.time_since_epoch()}; }
constexpr TrueTime true_time(LocalTime time) { return TrueTime{time.time_since_epoch()}; }

struct PortAddress {
  Address first;                // on network 0
  std::uint32_t second_ip = 0;  // zero if the machine is not on network 1
  HostId host = no_host;        // of the nodes behind it

  static PortAddress of(Instance node, const Schedule& schedule);
};

// Throws InputError unless a Port could listen there now. It can while one of two networks is down,
// or its port there is taken.
void require_free(const PortAddress& address);

using Inboxes = std::array<Inbox, most_networks>;

// Hands a node a datagram, and returns whether that was the first copy of an authentic frame.
bool deliver(auto& node, Bytes datagram, LocalTime arrived, NetworkIndex network) {
  const std::uint64_t before = node.traffic().delivered;
  node.receive(datagram, arrived, network);
  return node.traffic().delivered != before;
}

class Port {
 public:
  // How many datagrams a drill can delay at once: ten seconds' worth or more, in an array of 400.
  static constexpr std::size_t delayed_for_a_turbine = 4096;
  static constexpr std::size_t delayed_for_a_machine = 131'072;

  // `lab` is null except in a drill. Throws InputError.
  Port(const PortAddress& address, std::size_t most_nodes, const LabMemory* lab,
       std::size_t most_delayed = delayed_for_a_machine);

  [[nodiscard]] Address address() const { return networks_.front().socket.address(); }

  // What each read and each send uses.
  void add_to(WorkingSet& pages, const Inboxes& inboxes) const;

  // Has the kernel drop what is plainly no frame, so that it costs the reader nothing. No node then
  // counts such junk.
  void filter_junk() const;

  // Sends the frame at once on each of its routes, since its time stamp is that of this moment.
  // Returns how many bytes that took.
  std::size_t send(NodeId from, const Datagram& datagram) const;

  // Sleeps until a datagram can be read, `deadline` comes, or a signal is handled.
  void await(TrueTime deadline) const;

  // Calls `take` with each ReceivedDatagram and its network, oldest first. That returns whether the
  // datagram was of use, as `deliver` does. This reads a limited number of datagrams, so that a
  // flood cannot keep the caller from its schedule. Each network has that limit to itself, so a
  // flood on one delays nothing on the other.
  void read(Inboxes& inboxes, std::size_t most_datagrams, const auto& take) {
    read_since(TrueTime::min(), inboxes, most_datagrams, take);
  }

  // The same for a thread that runs the cycle. After a long sleep it drops the old datagrams beyond
  // its share, or timely frames would wait behind them for many wakes.
  void read_fresh(Inboxes& inboxes, const auto& take) {
    const TrueTime previous = std::exchange(last_read_, true_now());
    std::optional<TrueTime> reached = read_since(TrueTime::min(), inboxes, wake_share_, take);
    if (!reached || true_now() - previous <= long_sleep) return ration_flooded_network();
    for (const TrueTime oldest = true_now() - longest_useful_wait; reached && *reached < oldest;) {
      ::sched_yield();
      reached = read_since(oldest, inboxes, wake_share_, take);
    }
  }

  // Whether the last read found so much junk, or left so much unread, that the next should not wait
  // for a whole cycle.
  [[nodiscard]] bool is_flooded() const { return is_flooded_; }
  // Whether what it left unread is likely to be of use.
  [[nodiscard]] bool has_backlog() const { return !was_mostly_junk_ && unread_since(); }

 private:
  static constexpr Duration long_sleep = 500ms;
  static constexpr Duration longest_useful_wait = 100ms;

  struct NetworkSocket {
    UdpSocket socket;
    std::unique_ptr<DelayQueue> delayed;
    TrueTime ignored_until{};
    TrueTime served_at{};  // when it last brought the first copy of a frame
    // These describe the current read.
    std::span<const ReceivedDatagram> unread{};
    bool may_have_more = false;
    std::size_t received = 0;
    TrueTime reached{};  // when the last of those had arrived
  };

  // If datagrams may be left, returns a time since which all of them have arrived.
  std::optional<TrueTime> read_since(TrueTime oldest, Inboxes& inboxes, std::size_t most_datagrams,
                                     const auto& take) {
    for (NetworkSocket& network : networks_) {
      network.may_have_more = network.ignored_until <= last_read_;
      network.received = 0;
    }
    std::size_t datagrams = 0;
    std::size_t frames = 0;
    while (const auto next = next_datagram(inboxes, most_datagrams)) {
      ++datagrams;
      const TrueTime arrived = next->second.at;
      if (arrived < oldest) continue;
      if (!take(next->second, next->first)) continue;
      ++frames;
      networks_[next->first].served_at = arrived;
    }
    const std::optional<TrueTime> since = unread_since();
    was_mostly_junk_ = datagrams > 2 * frames + Inbox::capacity / 2;
    is_flooded_ = since || was_mostly_junk_;
    return since;
  }

  [[nodiscard]] std::optional<TrueTime> unread_since() const;
  void ration_flooded_network();

  std::optional<std::pair<NetworkIndex, ReceivedDatagram>> next_datagram(
      Inboxes& inboxes, std::size_t most_datagrams);

  HostId host_;
  std::size_t wake_share_;
  const LabMemory* lab_;
  std::vector<NetworkSocket> networks_;
  TrueTime last_read_;  // when it began, since a pause may fall anywhere in a wake
  bool is_flooded_ = false;
  bool was_mostly_junk_ = false;  // the last read
};

}  // namespace tidal::os
