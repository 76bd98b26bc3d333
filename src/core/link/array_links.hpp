// The links of a gateway or a spare's monitor, which reach every unit of the array. Its user deals
// with the replicas of single units, and need not know which node runs each.
#pragma once

#include <bitset>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "core/wire/row.hpp"

namespace tidal {

class NodeLinks;
class UnitLinks;

class ArrayLinks {
 public:
  ArrayLinks(NodeId self, Incarnation incarnation, Hash schedule, Duration cycle,
             std::span<const Peer> peers, Formats formats = {}, NetworkIndex networks = 1);
  ArrayLinks(const ArrayLinks& other);
  ArrayLinks(ArrayLinks&& other) noexcept;
  ArrayLinks& operator=(const ArrayLinks& other) { return *this = ArrayLinks{other}; }
  ArrayLinks& operator=(ArrayLinks&& other) noexcept;
  ~ArrayLinks();

  void relink(std::span<const Peer> peers);

  // After `open`, `next` gives each message of the frame that is to be read, and then null.
  void open(Bytes bytes, LocalTime arrived, NetworkIndex network = 0);
  const Delivery* next();

  // To a replica's assigned instance, or to a gateway. It is dropped if it has not left in time.
  void post(NodeId to, const Message& message, LocalTime not_after = LocalTime::max());
  // The same to several of a unit's replicas, for the cost of one encoding. It leaves out those
  // whose links have spent their budget for now, and returns them.
  std::bitset<replicas_per_unit> offer(TurbineId unit, std::bitset<replicas_per_unit> replicas,
                                       const Message& message, LocalTime now);
  std::optional<Datagram> transmit(LocalTime now);

  [[nodiscard]] const Assignment& assignment(TurbineId unit) const;
  // Of a replica's instance, whether it is assigned or a candidate, or of a monitor.
  [[nodiscard]] std::optional<LocalTime> last_heard(Instance peer) const;
  [[nodiscard]] bool speaks(Instance peer, Format format) const;
  [[nodiscard]] Formats formats() const;
  [[nodiscard]] const Traffic& traffic() const;

 private:
  NodeId self_;
  std::unique_ptr<NodeLinks> node_;
  std::vector<UnitLinks> units_;  // by turbine
  bool is_open_ = false;
  LocalTime arrived_;  // of the frame that is
};

}  // namespace tidal
