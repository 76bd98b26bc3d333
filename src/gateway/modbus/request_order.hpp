// The requests that one connection has open, and when each may begin. A client may send the next
// before the last is answered, and tells the answers apart by their transaction ids.
//
// A write waits for the earlier writes to its turbine, so that the last one wins. A read waits for
// all that came before it, so that it shows their effect. A bare stop waits for nothing.
#pragma once

#include <chrono>
#include <list>
#include <optional>

#include "gateway/modbus/device.hpp"

namespace tidal::gateway::modbus {

class RequestOrder {
 public:
  using Time = std::chrono::steady_clock::time_point;

  // With the time that a write may then take, this is within what clients are told to allow.
  static constexpr Duration longest_wait = 1s;

  struct OpenRequest {
    Frame frame;
    Scope scope;
    LocalTime arrived;  // at the earliest
    Time read;
    std::uint64_t number = 0;
    bool has_begun = false;
    bool is_overdue = false;  // a write whose sender may have given up, so it must be refused
  };

  void add(OpenRequest request);

  // The first request that may begin. It holds up later ones until it is finished.
  std::optional<OpenRequest> take_due(Time now);
  void finish(std::uint64_t number);

 private:
  std::list<OpenRequest> open_;  // oldest first
  std::uint64_t last_number_ = 0;
};

}  // namespace tidal::gateway::modbus
