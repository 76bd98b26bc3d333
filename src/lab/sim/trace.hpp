// Prints what one unit sent, noted and suffered, line by line, for someone hunting a bug.
#pragma once

#include <functional>
#include <optional>
#include <ostream>
#include <string_view>

#include "lab/scenario/links.hpp"
#include "record/records.hpp"

namespace tidal::lab::sim {

struct Frame {
  Header header;
  Message message;
};

// What a datagram says, without checking its tag.
std::optional<Frame> peek(Bytes datagram);

// Prints nothing unless it has somewhere to.
struct Trace {
  std::ostream* out = nullptr;
  TurbineId unit = 0;
  TrueTime from;
  TrueTime until = TrueTime::max();
  std::function<void(const Frame&)> on_loss;  // if set, shown each frame of any unit that is lost

  void frame(TrueTime sent, Instance to, Bytes datagram, const Arrivals& arrivals) const;
  void record(TrueTime now, const Entry& entry) const;
  void fault(TrueTime now, Instance instance, std::string_view what) const;
};

}  // namespace tidal::lab::sim
