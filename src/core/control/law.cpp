#include "core/control/law.hpp"

#include "core/base/hash.hpp"

namespace tidal {

bool ControlLaw::allows(const Tuning& tuning) const {
  for (std::size_t place = 0; place < tuning.size(); ++place) {
    if (tuning[place] == 0) continue;
    if (place >= parameters.size() || !parameters[place].allows(tuning[place])) return false;
  }
  return true;
}

LawFamily ControlLaw::family() const {
  const std::string_view first = tuned_like.empty() ? name : tuned_like;
  return static_cast<LawFamily>(static_cast<std::uint16_t>(hash_bytes(as_bytes(std::span{first}))));
}

}  // namespace tidal
