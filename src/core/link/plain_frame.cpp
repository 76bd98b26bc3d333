#include "core/link/plain_frame.hpp"

#include "core/link/whole_rows.hpp"

namespace tidal {
namespace {

bool add_row(PlainFrame& frame, const RowImage& image) {
  if (image.bytes.empty()) return false;
  PlainRow& row = frame.rows.emplace_back();
  row.unit = image.unit;
  row.format = static_cast<Format>(image.bytes.front());
  return read_image(image.bytes, frame.header.formats, row.head, row.message);
}

}  // namespace

std::optional<PlainFrame> read_frame(Bytes frame) {
  Decoder decoder{frame.first(frame.size() - std::min(frame.size(), sizeof(Tag)))};
  PlainFrame plain;
  if (!decoder.get(plain.header) || plain.header.mark != frame_mark) return std::nullopt;
  if (plain.header.is_challenge) return plain;
  Layout layout{};
  if (!decoder.get(layout) || layout == Layout::differences) return std::nullopt;
  for (Bytes rows = decoder.rest(); !rows.empty();) {
    const std::optional<RowImage> image = take_whole_row(rows);
    if (!image || !add_row(plain, *image)) return std::nullopt;
  }
  return plain;
}

struct Eavesdropper::Links {};

Eavesdropper::Eavesdropper() : links_(std::make_unique<Links>()) {}
Eavesdropper::Eavesdropper(Eavesdropper&& other) noexcept = default;
Eavesdropper& Eavesdropper::operator=(Eavesdropper&& other) noexcept = default;
Eavesdropper::~Eavesdropper() = default;

std::optional<PlainFrame> Eavesdropper::read(Bytes frame) { return read_frame(frame); }

std::vector<std::byte> write_frame(const PlainFrame& frame, const LinkKey& key) {
  std::vector<std::byte> bytes(header_and_tag_bytes + sizeof(Layout) +
                               frame.rows.size() * (whole_row_prefix_bytes + image_room_bytes));
  Encoder encoder{bytes};
  encoder.put(frame.header);
  if (!frame.header.is_challenge) encoder.put(Layout::whole_only);
  for (const PlainRow& row : frame.rows) {
    std::array<std::byte, image_room_bytes> room;
    put_whole_row(encoder, {row.unit, write_image(room, row.format, row.head, row.message)});
  }
  encoder.put(authenticate(key, encoder.bytes()));
  bytes.resize(encoder.bytes().size());
  return bytes;
}

}  // namespace tidal
