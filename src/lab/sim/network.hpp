// Carries datagrams between simulated sockets, through whatever cuts and degradations are in force,
// and plays the stranger who sends garbage.
#pragma once

#include <bit>
#include <boost/container/small_vector.hpp>
#include <deque>
#include <map>
#include <vector>

#include "lab/scenario/garbage.hpp"
#include "lab/scenario/links.hpp"
#include "lab/sim/agenda.hpp"

namespace tidal::lab::sim {

struct Stage;

// A datagram, from when it is sealed until it is read. The network owns them all and uses each
// again, so whoever holds one must pass it on or recycle it.
struct Packet {
  // Eight cache lines in all. A longer payload goes on the heap.
  alignas(cache_line_bytes) boost::container::small_vector<std::byte, 488> payload;

  [[nodiscard]] Bytes bytes() const { return {payload.data(), payload.size()}; }

  // As an item of the agenda.
  [[nodiscard]] std::uint64_t token() const { return std::bit_cast<std::uint64_t>(this); }
  static Packet& of(std::uint64_t token) { return *std::bit_cast<Packet*>(token); }
};

inline constexpr std::size_t usual_packet_bytes = 5 * cache_line_bytes;

class Network {
 public:
  explicit Network(Stage& stage) : stage_(stage) {}

  // The socket is handed the token of each packet as it arrives.
  void bind(Instance instance, Handler& socket);
  void prefetch_socket(NodeId node) const;

  Packet& pack(Bytes bytes);
  void send(Instance from, Instance to, Packet& packet);
  void recycle(Packet& packet) { unused_.push_back(&packet); }

  void set_links(const LinkTable& links) { links_ = links; }
  void set_garbage(Instance victim, double per_s);

 private:
  struct Stranger {
    GarbageMaker maker;
    std::uint64_t flood = 0;  // counts changes of rate; each ends the flood before
  };

  using Socket = std::pair<HostId, Handler*>;

  [[nodiscard]] Handler& socket_of(Instance instance) const;
  void flood(Instance victim, std::uint64_t number, Duration mean_gap);

  Stage& stage_;
  std::vector<boost::container::small_vector<Socket, 2>> sockets_;  // by node
  std::map<Instance, Stranger>
      strangers_;  // they listen all along, if the scenario has any garbage
  LinkTable links_;
  std::deque<Packet> packets_;
  std::vector<Packet*> unused_;  // the last is taken first, since it is still in the cache
};

}  // namespace tidal::lab::sim
