// Sends garbage at its victims' real sockets, a millisecond's worth at a time.
#pragma once

#include <atomic>
#include <map>
#include <thread>

#include "lab/scenario/garbage.hpp"
#include "lab/scenario/nodes.hpp"
#include "os/realtime.hpp"
#include "os/udp_socket.hpp"

namespace tidal::lab {

// Any thread may call anything here.
class Flood {
 public:
  Flood(std::span<const Schedule> plans, const std::vector<os::Core>& spare_cores, Random random);

  void set_rate(Instance victim, double per_s);
  [[nodiscard]] bool is_aimed_at(Instance node) const { return victims_.at(node).per_s > 0; }

  // Where to send copies of the genuine frames that a victim is sent. It may replay them.
  [[nodiscard]] Address address() const { return socket_.address(); }

 private:
  struct Victim {
    Victim(const Schedule& schedule, Instance node, Random random)
        : address(schedule.address_of(node)), maker(schedule, node.node, random) {}

    Address address;
    std::atomic<double> per_s = 0;
    double owed = 0;  // the fraction of a datagram that the last burst left over
    GarbageMaker maker;
  };

  void run(const std::stop_token& stop);
  void overhear();
  void pelt(Victim& victim, Duration elapsed);

  std::map<Instance, Victim> victims_;  // every node, so that the map never changes
  std::atomic<int> aimed_at_ = 0;
  os::UdpSocket socket_;
  os::Inbox inbox_;
  std::jthread thread_;
};

}  // namespace tidal::lab
