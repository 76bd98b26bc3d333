// Carries datagrams between simulated sockets, through whatever cuts and degradations are in force,
// and plays the stranger who sends garbage.
#pragma once

#include <boost/intrusive/slist.hpp>
#include <deque>
#include <map>
#include <vector>

#include "lab/scenario/garbage.hpp"
#include "lab/scenario/links.hpp"
#include "lab/sim/agenda.hpp"

namespace tidal::lab::sim {

struct Stage;
class Process;

using Payload = std::vector<std::byte>;

// A datagram, from when it is sealed until it is read. The network owns them all and uses each
// again, so whoever holds one must pass it on or recycle it.
struct Packet
    : boost::intrusive::slist_base_hook<boost::intrusive::link_mode<boost::intrusive::normal_link>> {
  Payload payload;
  Process* receiver = nullptr;
  TrueTime arrived;
};

using Packets = boost::intrusive::slist<Packet, boost::intrusive::cache_last<true>>;

class Network final : private Handler {
 public:
  explicit Network(Stage& stage);
  Network(const Network&) = delete;
  Network& operator=(const Network&) = delete;
  ~Network() = default;

  void bind(NodeId node, Process& receiver);

  Packet& pack(NodeId to, Bytes bytes);
  void send(NodeId from, NodeId to, Packet& packet);
  void recycle(Packet& packet) { unused_.push_front(packet); }
  void recycle(Packets& packets) { unused_.splice_after(unused_.before_begin(), packets); }

  void set_links(const LinkTable& links) { links_ = links; }
  void set_garbage(NodeId victim, double per_s);

 private:
  struct Stranger {
    GarbageMaker maker;
    std::uint64_t flood = 0;  // counts changes of rate; each ends the flood before
  };

  void handle(std::uint64_t token) override;
  void flood(NodeId victim, std::uint64_t number, Duration mean_gap);

  Stage& stage_;
  std::vector<Process*> receivers_;
  std::map<NodeId, Stranger> strangers_;  // they listen all along, if the scenario has any garbage
  LinkTable links_;
  std::deque<Packet> packets_;
  Packets unused_;  // the most recently used first, since it is still in the cache
};

}  // namespace tidal::lab::sim
