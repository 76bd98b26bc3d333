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
void measure_items(const Message& message, RowTraits& traits) {
  const auto* backlog = std::get_if<Backlog>(&message);
  if (backlog == nullptr) return;
  Decoder decoder{backlog->extract.entries.bytes(), first_format};
  LogEntry entry;
  for (std::size_t left = decoder.rest().size(); left > 0 && decoder.get(entry); ++traits.items)
    traits.period_bytes = static_cast<std::uint16_t>(std::exchange(left, decoder.rest().size()) -
                                                     decoder.rest().size());
}

}  // namespace

RowTraits traits_of(const Message& message) {
  const auto* vote = std::get_if<Vote>(&message);
  RowTraits traits{.row_class = class_of(message),
                   .is_command = vote != nullptr && vote->ballot,
                   .is_for_time = is_any_of<TimeOnly>(message)};
  measure_items(message, traits);
  return traits;
}

}  // namespace tidal
