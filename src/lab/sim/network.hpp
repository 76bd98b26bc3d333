// The simulated network. It carries datagrams between ports at the rate of their machines' links,
// applies the cuts and degradations that are in force, and sends an attacker's garbage.
#pragma once

#include <bit>
#include <boost/container/small_vector.hpp>
#include <deque>
#include <map>
#include <unordered_map>
#include <vector>

#include "lab/scenario/network_faults.hpp"
#include "lab/sim/event_queue.hpp"
#include "lab/sim/port.hpp"

namespace tidal::lab::sim {

struct Environment;

// A datagram on its way, or waiting in a socket. The network owns and reuses all
// packets, so whoever holds one must pass it on or recycle it.
struct Packet {
  // Eight cache lines in all. A longer payload goes on the heap.
  alignas(cache_line_bytes) boost::container::small_vector<std::byte, 480> payload;
  NetworkIndex network = 0;

  [[nodiscard]] Bytes bytes() const { return {payload.data(), payload.size()}; }

  // Identifies the packet in the event queue.
  [[nodiscard]] std::uint64_t token() const { return std::bit_cast<std::uint64_t>(this); }
  static Packet& of(std::uint64_t token) { return *std::bit_cast<Packet*>(token); }
};

inline constexpr std::size_t usual_packet_bytes = 5 * cache_line_bytes;

class SimulatedNetwork {
 public:
  explicit SimulatedNetwork(Environment& env) : env_(env) {}

  // The port at the instance's address. It is opened when it is first needed, and stays.
  SimulatedPort& port_of(Instance instance, const Schedule& schedule);

  // Sends a datagram on each of the frame's routes, and returns how many bytes that makes.
  std::size_t send(Instance from, const Datagram& frame, MachineLinks& sender);

  Packet& pack(Bytes bytes, NetworkIndex network = 0);
  void recycle(Packet& packet) { unused_.push_back(&packet); }

  // Until this is called, links have no rate.
  void set_rate(std::optional<double> mbit_s) { mbit_s_ = mbit_s; }
  void set_links(const LinkTable& links) { links_ = links; }
  [[nodiscard]] bool is_cut(Instance from, Instance to) const;      // on every network
  [[nodiscard]] bool is_sound(Instance one, Instance other) const;  // on some network
  void set_garbage(Instance victim, GarbageRates per_s);

 private:
  struct Attacker {
    GarbageGenerator generator;
    SimulatedPort* port = nullptr;  // null until its victim has first run
    std::uint64_t flood = 0;        // counts changes of rate, each of which ends the previous flood
  };

  MachineLinks& machine_of(Instance instance, const Schedule& schedule);
  void send_on(DatagramRoute route, Instance from, const Datagram& frame, MachineLinks& sender);
  void queue_for(SimulatedPort& port, Packet& packet);
  Attacker& attacker_of(Instance victim);
  void flood(Attacker& attacker, NetworkIndex network, Duration mean_gap);

  Environment& env_;
  std::map<NodeId, MachineLinks> machines_;
  std::map<Address, SimulatedPort> ports_;                       // by their addresses on network 0
  std::unordered_map<std::uint64_t, SimulatedPort*> listeners_;  // by every address
  // If the scenario has any garbage, these capture frames from the start.
  std::map<Instance, Attacker> attackers_;
  LinkTable links_;
  std::optional<double> mbit_s_;
  std::deque<Packet> packets_;
  std::vector<Packet*> unused_;  // the last is taken first, since it is still in the cache
};

}  // namespace tidal::lab::sim
