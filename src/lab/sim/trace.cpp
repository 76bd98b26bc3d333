#include "lab/sim/trace.hpp"

#include <fmt/format.h>

#include "lab/sim/describe.hpp"

namespace tidal::lab::sim {
namespace {

bool covers(const Trace& trace, TrueTime time) {
  return trace.out != nullptr && time >= trace.from && time <= trace.until;
}

bool concerns(const Trace& trace, NodeId node) {
  return node.unit == trace.unit && !node.is_gateway() && !node.is_monitor();
}

void print(const Trace& trace, TrueTime time, Instance instance, std::string_view text) {
  *trace.out << fmt::format("{:10.6f} {:<7} {}\n", in_s(time.time_since_epoch()),
                            describe(instance), text);
}

}  // namespace

std::optional<Frame> peek(Bytes datagram) {
  Frame frame;
  Decoder decoder{datagram};
  decoder.get(frame.header);
  decoder.set_format(frame.header.format);
  return decoder.get(frame.message) ? std::optional{frame} : std::nullopt;
}

void Trace::frame(TrueTime sent, Instance to, Bytes datagram, const Arrivals& arrivals) const {
  if (on_loss && arrivals.empty()) {
    if (const auto lost = peek(datagram)) on_loss(*lost);
  }
  const auto seen = covers(*this, sent) ? peek(datagram) : std::nullopt;
  if (!seen || !(concerns(*this, seen->header.from) || concerns(*this, seen->header.to))) return;
  std::string text = fmt::format("> {:<4} {}  [{}]", describe(to), describe(seen->message),
                                 describe(seen->header.stamp));
  if (arrivals.empty()) text += " LOST";
  for (const Duration delay : arrivals) {
    if (delay > 0ns) text += fmt::format(" +{:.0f}us", in_us(delay));
  }
  print(*this, sent, {seen->header.from, seen->header.host}, text);
}

void Trace::record(TrueTime now, const Entry& entry) const {
  if (covers(*this, now) && concerns(*this, entry.node)) {
    print(*this, now, {entry.node, entry.host}, "note   " + describe(entry.record));
  }
}

void Trace::fault(TrueTime now, Instance instance, std::string_view what) const {
  const NodeId node = instance.node;
  if (covers(*this, now) && (concerns(*this, node) || node.is_gateway() || node.is_monitor())) {
    print(*this, now, instance, fmt::format("***    {}", what));
  }
}

}  // namespace tidal::lab::sim
