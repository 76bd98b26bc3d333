#include "lab/sim/trace.hpp"

#include <fmt/format.h>

#include "lab/sim/describe.hpp"

namespace tidal::lab::sim {
namespace {

bool covers(const Trace& trace, TrueTime time) {
  return trace.out != nullptr && time >= trace.from && time <= trace.until;
}

bool concerns(const Trace& trace, NodeId node) {
  return node.unit == trace.unit && !node.is_gateway();
}

void print(const Trace& trace, TrueTime time, NodeId node, std::string_view text) {
  *trace.out << fmt::format("{:10.6f} {:<4} {}\n", in_s(time.time_since_epoch()), describe(node),
                            text);
}

}  // namespace

std::optional<Frame> peek(Bytes datagram) {
  Frame frame;
  Decoder decoder{datagram};
  decoder.get(frame.header);
  decoder.set_format(frame.header.format);
  return decoder.get(frame.message) ? std::optional{frame} : std::nullopt;
}

void Trace::frame(TrueTime sent, Bytes datagram, const Arrivals& arrivals) const {
  if (on_loss && arrivals.empty()) {
    if (const auto lost = peek(datagram)) on_loss(*lost);
  }
  const auto seen = covers(*this, sent) ? peek(datagram) : std::nullopt;
  if (!seen || !(concerns(*this, seen->header.from) || concerns(*this, seen->header.to))) return;
  std::string text = fmt::format("> {:<4} {}  [{}]", describe(seen->header.to),
                                 describe(seen->message), describe(seen->header.stamp));
  if (arrivals.empty()) text += " LOST";
  for (const Duration delay : arrivals) {
    if (delay > 0ns) text += fmt::format(" +{:.0f}us", in_us(delay));
  }
  print(*this, sent, seen->header.from, text);
}

void Trace::record(TrueTime now, const Entry& entry) const {
  if (covers(*this, now) && concerns(*this, entry.node)) {
    print(*this, now, entry.node, "note   " + describe(entry.record));
  }
}

void Trace::fault(TrueTime now, NodeId node, std::string_view what) const {
  if (covers(*this, now) && (concerns(*this, node) || node.is_gateway())) {
    print(*this, now, node, fmt::format("***    {}", what));
  }
}

}  // namespace tidal::lab::sim
