#include "core/link/plain_frame.hpp"

#include <map>
#include <tuple>

#include "core/link/row_codec.hpp"

namespace tidal {
namespace {

bool add_row(PlainFrame& frame, const RowImage& image) {
  if (image.bytes.empty()) return false;
  PlainRow& row = frame.rows.emplace_back();
  row.unit = image.unit;
  row.format = static_cast<Format>(image.bytes.front());
  return read_image(image.bytes, frame.header.formats, row.head, row.message);
}

// Leaves the decoder at the payload.
std::optional<Header> header_of(Bytes frame, Decoder& decoder) {
  decoder = Decoder{frame.first(frame.size() - std::min(frame.size(), sizeof(Tag)))};
  Header header;
  return decoder.get(header) && header.mark == frame_mark ? std::optional{header} : std::nullopt;
}

}  // namespace

std::optional<PlainFrame> read_frame(Bytes frame) {
  Decoder decoder{{}};
  const std::optional<Header> header = header_of(frame, decoder);
  if (!header) return std::nullopt;
  PlainFrame plain{*header};
  if (header->is_challenge) return plain;
  Layout layout{};
  if (!decoder.get(layout) || layout == Layout::differences) return std::nullopt;
  for (Bytes rows = decoder.rest(); !rows.empty();) {
    const std::optional<RowImage> image = take_whole_row(rows);
    if (!image || !add_row(plain, *image)) return std::nullopt;
  }
  return plain;
}

struct Eavesdropper::Links {
  struct SeenLink {
    Incarnation sender{};
    std::uint64_t newest = 0;
    KeptReferences references;
  };

  // A header does not name the receiver's host, so its incarnation has to tell instances apart.
  std::map<std::tuple<Instance, NodeId, Incarnation>, SeenLink> links;
  RowReader reader;
};

Eavesdropper::Eavesdropper() : links_(std::make_unique<Links>()) {}
Eavesdropper::Eavesdropper(Eavesdropper&& other) noexcept = default;
Eavesdropper& Eavesdropper::operator=(Eavesdropper&& other) noexcept = default;
Eavesdropper::~Eavesdropper() = default;

std::optional<PlainFrame> Eavesdropper::read(Bytes frame) {
  Decoder decoder{{}};
  const std::optional<Header> header = header_of(frame, decoder);
  Layout layout{};
  if (!header || !decoder.get(layout) || layout != Layout::differences) return read_frame(frame);

  Links::SeenLink& link =
      links_->links[{{header->from, header->host}, header->to, header->echoed_incarnation}];
  if (link.sender != header->incarnation) {
    link = {.sender = header->incarnation};
    link.references.table().assign(header->from, header->to, limits::units_per_group);
  }
  const bool is_overtaken = header->sequence <= link.newest;
  link.newest = std::max(link.newest, header->sequence);
  const TurbineId first_unit = header->from.is_in_unit() ? header->from.unit : header->to.unit;
  RowReader& reader = links_->reader;
  if (reader.read(decoder.rest(), header->sequence, is_overtaken, first_unit, link.references) !=
      RowReader::RebuildResult::rebuilt) {
    return std::nullopt;
  }
  PlainFrame plain{*header};
  for (std::size_t row = 0; row < reader.size(); ++row) {
    if (!add_row(plain, reader[row])) return std::nullopt;
  }
  return plain;
}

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
