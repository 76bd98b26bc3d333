// Where operators' requests wait: to be proposed, if this replica leads, and then to be answered.
//
// Gateways send each request to all three replicas, so a change of leader loses none. Each replica
// answers for its own disk, and the gateway counts to two.
#pragma once

#include <algorithm>
#include <optional>

#include "unit/book_keeper.hpp"
#include "unit/outbox.hpp"

namespace tidal {

class RequestDesk {
 public:
  // Drops what is invalid or finds no room, but a stop pushes out the oldest. The gateway sends
  // again until it has its answers.
  void receive(const Request& request, NodeId from, Cycle now);

  // For a proposal that builds on `book`. Stops go first, and then those that name their cycle.
  [[nodiscard]] Bounded<Request, limits::requests_per_cycle> due(const OrderBook& book,
                                                                 Cycle cycle) const;

  // One that the leader has had time to propose and has not: perhaps it cannot hear that gateway.
  [[nodiscard]] std::optional<Request> overlooked(const OrderBook& book, Cycle cycle) const;

  // The earliest cycle that is named, if all that wait name theirs.
  [[nodiscard]] std::optional<Cycle> earliest_named_start() const;
  [[nodiscard]] bool is_empty() const { return waiting_.empty(); }

  // Answers what the keeper's book settles. Call only while that book is current.
  void answer(const BookKeeper& keeper, Outbox& outbox);

  void discard_stale(Cycle now);

  // A Bounded keeps its count first, so this is the count and the places in use, at least one.
  void add_regions(Regions& regions) {
    const auto used = std::clamp<std::size_t>(waiting_.size(), 1, limits::waiting_requests);
    const Region all = std::as_writable_bytes(std::span{&waiting_, 1});
    regions.push_back(all.first(all.size() - (limits::waiting_requests - used) * sizeof(Waiting)));
  }

 private:
  struct Waiting {
    Request request;
    Cycle since;
    Recipients gateways;
  };

  Bounded<Waiting, limits::waiting_requests> waiting_;
};

}  // namespace tidal
