#include "core/link/whole_rows.hpp"

namespace tidal {
namespace {

template <typename... Each>
constexpr bool fit_a_row = ((max_encoded_bytes<Each>() <= message_bytes) && ...);
static_assert(fit_a_row<Backlog, Vote, Heartbeat, CheckpointPart, MemberReport, DiskReport,
                        BaseOffer, SavedSeal>);
// core/actuator/sample_log.cpp makes a SampleFrame fit, and core/unit/reporter.cpp its reports.
static_assert(max_encoded_bytes<LogEntry>() <= limits::bulk_bytes);
static_assert(sizeof(Layout) + whole_row_prefix_bytes + most_image_bytes <= payload_bytes);
static_assert(max_encoded_bytes<RowHead>() == 31, "spec/turbine-wire.md gives the layout");

Encoder begin_image(std::span<std::byte> room, Format format, const RowHead& head) {
  Encoder encoder{room, format};
  encoder.put(format);
  encoder.put(head);
  return encoder;
}

}  // namespace

[[gnu::flatten]] Bytes write_image(std::span<std::byte> room, Format format, const RowHead& head,
                                   const Message& message) {
  Encoder encoder = begin_image(room, format, head);
  encoder.put(message);
  return encoder.bytes();
}

[[gnu::flatten]] Bytes write_image(std::span<std::byte> room, Format format, const RowHead& head,
                                   const SampleFrame& sample) {
  Encoder encoder = begin_image(room, format, head);
  encoder.put(kind_of<SampleFrame>());
  encoder.put(sample);
  return encoder.bytes();
}

[[gnu::flatten]] bool read_image(Bytes image, Formats formats, RowHead& head, Message& message) {
  Decoder decoder{image};
  Format format = 0;
  decoder.get(format);
  if (!decoder.get(head) || head.lead < 0ns || !is_within_max_duration(head.lead)) return false;
  if (!formats.speaks(format)) {
    message.emplace<TimeOnly>();
    return true;
  }
  decoder.set_format(format);
  return decoder.get(message) && decoder.rest().empty();
}

void put_whole_row(Encoder& payload, const RowImage& row) {
  payload.put(row.unit);
  payload.put(static_cast<std::uint16_t>(row.bytes.size()));
  payload.put_raw(row.bytes);
}

std::optional<RowImage> take_whole_row(Bytes& rows) {
  Decoder decoder{rows};
  TurbineId unit = 0;
  std::uint16_t size = 0;
  decoder.get(unit);
  if (!decoder.get(size) || size > decoder.rest().size()) return std::nullopt;
  rows = decoder.rest().subspan(size);
  return RowImage{unit, decoder.rest().first(size)};
}

}  // namespace tidal
