#include "core/link/row_traits.hpp"

#include <utility>

namespace tidal {
namespace {

template <typename... Kinds>
bool is_any_of(const Message& message) {
  return (std::holds_alternative<Kinds>(message) || ...);
}

RowClass class_of(const Message& message) {
  if (is_any_of<Vote, Heartbeat, SampleFrame, SignalValues, SafeStop, Leap, TimeOnly>(message))
    return RowClass::cyclic;
  if (is_any_of<Report, SignalReport>(message)) return RowClass::report;
  if (is_any_of<RecordingWanted, RecordingPart>(message)) return RowClass::recording;
  if (is_any_of<Backlog, CheckpointPart>(message)) return RowClass::transfer;
  if (is_any_of<DiskReport, MemberReport, BaseOffer>(message)) return RowClass::search;
  const auto* forwarded = std::get_if<ForwardedRequest>(&message);
  const auto* request = forwarded != nullptr ? &forwarded->request : std::get_if<Request>(&message);
  const bool is_stop =
      request != nullptr ? request->change.run == false : is_any_of<SavedStop>(message);
  return is_stop ? RowClass::stop : RowClass::order;
}

// The first entries may be from before the trouble that the replica has missed, so the last is the
// most like the others.
std::uint16_t period_of(const Message& message) {
  const auto* backlog = std::get_if<Backlog>(&message);
  if (backlog == nullptr) return 0;
  Decoder decoder{backlog->extract.entries.bytes(), first_format};
  LogEntry entry;
  std::size_t entry_bytes = 0;
  for (std::size_t left = decoder.rest().size(); left > 0 && decoder.get(entry);)
    entry_bytes = std::exchange(left, decoder.rest().size()) - decoder.rest().size();
  return static_cast<std::uint16_t>(entry_bytes);
}

}  // namespace

RowTraits traits_of(const Message& message) {
  const auto* vote = std::get_if<Vote>(&message);
  return {.row_class = class_of(message),
          .is_command = vote != nullptr && vote->ballot,
          .is_for_time = is_any_of<TimeOnly>(message),
          .period_bytes = period_of(message)};
}

}  // namespace tidal
