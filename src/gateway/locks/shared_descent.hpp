// Keeps the witness's links of descent (gateway/link/descent_links.hpp) in the ledger, and the
// stops that have ended (gateway/link/ended_stops.hpp). So a gateway that was away, or returns with
// an old disk, learns them from the others.
#pragma once

#include "gateway/link/witness.hpp"
#include "gateway/store/ledger.hpp"

namespace tidal::gateway {

class SharedDescent {
 public:
  SharedDescent(Witness& witness, const EventLoop& loop, Ledger& ledger);

  void advance();

 private:
  Witness& witness_;
  const EventLoop& loop_;
  Ledger& ledger_;
  LocalTime next_turn_ = LocalTime::min();
};

}  // namespace tidal::gateway
