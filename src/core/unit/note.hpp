// Keeps a turbine from giving orders. It copies each note into the log, so it could otherwise forge
// one, or repeat an old one, and unlock itself.
//
// A note's tag covers the lineage of the state that it follows, so it is valid in exactly one
// entry. The key belongs to the run, and does not change when the site's keys are rotated. Whoever
// offers a base draws it, and it goes to a peer only along with a state, wrapped under their link's
// key.
#pragma once

#include <optional>

#include "core/wire/frames.hpp"

namespace tidal {

struct Outlook;

using NoteKey = LinkKey;

inline constexpr std::size_t note_content_bytes = limits::note_bytes - sizeof(Tag);

SealedNote seal_note(const Note& note, const GroundState& state, const NoteKey& key);
// Nothing if it is empty, or was not sealed for this very state.
std::optional<Note> open_note(const SealedNote& sealed, const GroundState& state,
                              const NoteKey& key);

// For GroundState::note_key. It gives nothing of the key away.
Hash id_of(const NoteKey& key);
Tag wrap(const NoteKey& key, const Outlook& replica, Instance peer);
std::optional<NoteKey> unwrap(const Tag& wrapped, Hash id, const Outlook& replica, Instance peer);

}  // namespace tidal
