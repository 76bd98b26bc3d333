#include "core/unit/note.hpp"

#include "core/unit/outlook.hpp"

#include <algorithm>
#include <bit>
#include <functional>

namespace tidal {
namespace {

// What a tag covers.
using TaggedNote = Blob<sizeof(Hash) + note_content_bytes>;

TaggedNote tagged(Bytes content, const GroundState& state) {
  TaggedNote all;
  all.append(Encoded{state.lineage}.bytes());
  all.append(content);
  return all;
}

Tag exclusive_or(Tag one, const Tag& other) {
  std::ranges::transform(one, other, one.begin(), std::bit_xor<std::uint8_t>{});
  return one;
}

}  // namespace

// A note that says nothing is encoded as zeros.
SealedNote seal_note(const Note& note, const GroundState& state, const NoteKey& key) {
  const Encoded content{note, state.configuration().format};
  SealedNote sealed;
  if (std::ranges::count(content.bytes(), std::byte{}) == std::ssize(content.bytes()))
    return sealed;
  sealed.append(Encoded{authenticate(key, tagged(content.bytes(), state).bytes())}.bytes());
  sealed.append(content.bytes());
  return sealed;
}

std::optional<Note> open_note(const SealedNote& sealed, const GroundState& state,
                              const NoteKey& key) {
  Decoder decoder{sealed.bytes()};
  Tag tag{};
  if (sealed.empty() || !decoder.get(tag) ||
      !is_authentic(key, tagged(decoder.rest(), state).bytes(), tag)) {
    return std::nullopt;
  }
  return decode<Note>(decoder.rest(), state.configuration().format);
}

Hash id_of(const NoteKey& key) {
  return std::bit_cast<std::array<Hash, 2>>(authenticate(key, Encoded{false}.bytes()))[0];
}

Tag wrap(const NoteKey& key, const Outlook& replica, Instance peer) {
  return exclusive_or(key, replica.secrets(peer, id_of(key))[0]);
}

std::optional<NoteKey> unwrap(const Tag& wrapped, Hash id, const Outlook& replica, Instance peer) {
  for (const Tag& secret : replica.secrets(peer, id)) {
    const NoteKey key = exclusive_or(wrapped, secret);
    if (id_of(key) == id) return key;
  }
  return std::nullopt;
}

}  // namespace tidal
