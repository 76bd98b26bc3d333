#include "core/link/packer.hpp"

#include <algorithm>
#include <cstring>
#include <utility>

#include "core/link/differences.hpp"

namespace tidal {
namespace {

constexpr std::size_t two_frames_bytes = 2 * longest_packed_frame_bytes;
constexpr std::size_t usual_frame_bytes = 256;
constexpr LocalTime at_once = LocalTime::min();

}  // namespace

Packer::Packer(std::size_t room_bytes) {
  bytes_.reserve(std::max(room_bytes, two_frames_bytes));
  waiting_.reserve(bytes_.capacity() / usual_frame_bytes);
}

bool Packer::has_room() const {
  return waiting_.size() + 2 <= waiting_.capacity() &&
         bytes_.size() + two_frames_bytes <= bytes_.capacity();
}

void Packer::put(NodeId from, const Peer& to, const Destination& destination, const Datagram& frame,
                 LocalTime sealed, std::uint8_t silent_networks) {
  const Bytes bytes = frame.bytes;
  ensure(bytes.size() <= longest_packed_frame_bytes, "a frame is too long for an envelope");
  const LocalTime due = frame.may_wait > 0ns ? sealed + frame.may_wait : at_once;
  waiting_.push_back({destination, from, to.instance(), to.key, sealed, due, bytes_.size(),
                      bytes.size(), silent_networks});
  bytes_.insert(bytes_.end(), bytes.begin(), bytes.end());
  next_due_ = has_room() ? std::min(next_due_, due) : at_once;
}

void Packer::drop_packed() {
  std::erase_if(waiting_, [](const WaitingFrame& frame) { return frame.is_packed; });
  next_due_ = LocalTime::max();
  std::size_t used = 0;
  for (WaitingFrame& frame : waiting_) {
    std::memmove(&bytes_[used], &bytes_[frame.offset], frame.size);
    frame.offset = std::exchange(used, used + frame.size);
    next_due_ = std::min(next_due_, frame.due);
  }
  bytes_.resize(used);
}

std::optional<Envelope> Packer::next_envelope(LocalTime now) {
  if (next_due_ > now) return std::nullopt;
  const LocalTime until = has_room() ? now : LocalTime::max();
  const auto due = std::ranges::find_if(
      waiting_, [&](const WaitingFrame& frame) { return !frame.is_packed && frame.due <= until; });
  if (due != waiting_.end()) return pack_for(due->destination, now);
  drop_packed();
  return std::nullopt;
}

Envelope Packer::pack_for(const Destination& destination, LocalTime now) {
  const auto is_for_it = [&](const WaitingFrame& frame) {
    return !frame.is_packed && frame.destination == destination;
  };
  const std::span frames{std::ranges::find_if(waiting_, is_for_it), waiting_.end()};
  const WaitingFrame& first = frames.front();
  Encoder envelope{envelope_};
  envelope.put(envelope_mark);
  const auto bytes_of = [this](const WaitingFrame& frame) {
    return Bytes{bytes_}.subspan(frame.offset, frame.size);
  };
  const WaitingFrame* last = &first;
  DifferenceRoom room;
  for (WaitingFrame& frame : frames) {
    if (!is_for_it(frame)) continue;
    const bool is_of_other_unit =
        frame.from.unit != last->from.unit || frame.to.node.unit != last->to.node.unit;
    Bytes differences;
    if (is_of_other_unit) differences = write_differences(bytes_of(frame), bytes_of(*last), room);
    if (differences.size() >= frame.size) differences = {};
    const std::size_t size = differences.empty() ? frame.size : differences.size();
    if (&frame != &first && envelope.bytes().size() + packing_bytes + size > limit_bytes_) {
      frame.due = at_once;  // the rest follow now, which saves a wake
      break;
    }
    pack_frame(envelope, bytes_of(frame), now - frame.sealed, frame.key, frame.silent_networks,
               differences);
    frame.is_packed = true;
    last = &frame;
  }
  return Envelope{first.destination, first.from, first.to, envelope.bytes()};
}

}  // namespace tidal
