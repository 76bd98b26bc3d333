// The payload of a frame whose rows are whole. It needs no memory of earlier frames, so a simple
// device need know no other layout. Numbers are little-endian.
//
//   layout   1 byte    a Layout
//   then, for each row, up to the tag:
//     unit     2 bytes   the turbine's number
//     size     2 bytes   of the next three, which together are the row's *image*
//     format   1 byte    of the message
//     head     31 bytes  a RowHead, which is the same in every format
//     message            a Message: the byte that says its kind, and then its fields
//
// A frame that carries only its sender's time has the layout byte and no row. A challenge has no
// payload at all.
//
// A node whose frames say `whole_only` is never sent anything but whole rows, under either of the
// first two layout bytes.
#pragma once

#include <optional>

#include "core/wire/header.hpp"
#include "core/wire/row.hpp"

namespace tidal {

enum class Layout : std::uint8_t {
  whole_only,   // whole rows, and the sender reads no others
  whole,        // whole rows, but the sender reads differences too
  differences,  // see core/link/row_codec.hpp
  last = differences,
};

// A row before it is decoded.
struct RowImage {
  TurbineId unit = 0;
  Bytes bytes;
};

inline constexpr std::size_t whole_row_prefix_bytes = 4;
inline constexpr std::size_t most_image_bytes = sizeof(Format) + row_bytes;
// Where an image has the byte that says its message's kind.
inline constexpr std::size_t kind_offset = sizeof(Format) + max_encoded_bytes<RowHead>();
// A message whose lists are all full is longer than a frame, so this exceeds `most_image_bytes`.
inline constexpr std::size_t image_room_bytes = kind_offset + max_encoded_bytes<Message>();

// The index of a type in Message.
template <typename T, std::size_t I = 0>
constexpr std::uint8_t kind_of() {
  if constexpr (std::is_same_v<T, std::variant_alternative_t<I, Message>>) {
    return I;
  } else {
    return kind_of<T, I + 1>();
  }
}

// `room` has at least `image_room_bytes`.
Bytes write_image(std::span<std::byte> room, Format format, const RowHead& head,
                  const Message& message);
Bytes write_image(std::span<std::byte> room, Format format, const RowHead& head,
                  const SampleFrame& sample);

// Returns false if the image is malformed. A message in a format that is not among `formats` is
// read as TimeOnly, since the link must work for its sender to learn which formats those are.
bool read_image(Bytes image, Formats formats, RowHead& head, Message& message);

void put_whole_row(Encoder& payload, const RowImage& row);
// Removes the first row from `rows`. Returns nothing at their end, and at a row that is cut short.
std::optional<RowImage> take_whole_row(Bytes& rows);

}  // namespace tidal
