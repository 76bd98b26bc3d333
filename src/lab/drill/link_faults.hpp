// A drill's network faults, on real sockets and without privileges.
#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <thread>
#include <vector>

#include "lab/drill/threads.hpp"
#include "lab/scenario/instances.hpp"
#include "lab/scenario/network_faults.hpp"
#include "os/fault_injection.hpp"
#include "os/realtime.hpp"
#include "os/sockets.hpp"

namespace tidal::lab {

// Sends garbage to its victims' real sockets, in a burst every millisecond. Thread-safe.
class GarbageSender {
 public:
  GarbageSender(std::span<const Schedule> plans, const std::vector<os::Core>& housekeeping_cores,
                Random random);

  void set_rate(Instance victim, GarbageRates per_s);
  [[nodiscard]] bool is_aimed_at(Instance node) const { return victims_.at(node).is_aimed_at; }

  // Where nodes send copies of the genuine frames that they send to a victim, for replay.
  [[nodiscard]] Address address() const { return socket_.address(); }

 private:
  struct GarbageStream {
    std::optional<Address> address;
    std::atomic<double> per_s = 0;
    double owed = 0;  // the fraction of a datagram that the last burst left over
  };

  struct Victim {
    Victim(const Schedule& schedule, Instance node, Random random);

    std::array<GarbageStream, most_networks> streams;
    std::atomic<bool> is_aimed_at = false;
    GarbageGenerator generator;
  };

  void run(const std::stop_token& stop);
  void capture_frames();
  void send_burst(Victim& victim, Duration elapsed);

  std::map<Instance, Victim> victims_;  // every node, so that the map never changes
  std::atomic<int> aimed_at_ = 0;
  os::UdpSocket socket_;
  os::Inbox inbox_;
  std::jthread thread_;
};

// Tells each sender, through shared memory, what is to happen to the datagrams on each of its
// links. The sender applies that itself: see os/fault_injection.hpp.
class LinkFaults {
 public:
  LinkFaults(std::span<const Schedule> plans, const os::LabMemory& lab,
             const std::vector<os::Core>& housekeeping_cores, Random random);

  // Gives every host, station and gateway that rate on each network. Call it before any fault.
  void limit_rates(double mbit_s, const Schedule& last);

  void set_links(const LinkTable& links, WorkerPool& pool);
  void set_garbage(Instance victim, GarbageRates per_s);

 private:
  // Of one sender, as last written to the block.
  using Routes = std::map<Instance, std::array<os::LinkRoute, most_networks>>;

  void reroute(Instance from, Routes::value_type& link);
  std::uint16_t number_of(const Impairment& impairment);

  const os::LabMemory& lab_;
  Instances nodes_;
  std::map<Instance, Routes> routes_;
  LinkTable links_;
  GarbageSender garbage_;
  std::atomic<std::uint16_t> impairments_ = 1;  // how many the block has; 0 is the healthy link
  std::uint16_t least_number_ = 0;  // of an impairment; a sender bypasses the block for number 0
  std::mutex adding_impairment_;
};

}  // namespace tidal::lab
