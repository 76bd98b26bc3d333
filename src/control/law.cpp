#include "control/law.hpp"

#include "base/hash.hpp"

namespace tidal {

bool ControlLaw::allows(const Tuning& tuning) const {
  for (std::size_t place = 0; place < tuning.size(); ++place) {
    if (tuning[place] == 0) continue;
    if (place >= parameters.size() || !parameters[place].allows(tuning[place])) return false;
  }
  return true;
}

Hash ControlLaw::vocabulary() const {
  const auto of_text = [](std::string_view text) { return hash_bytes(as_bytes(std::span{text})); };
  Hash hash = of_text(name);
  for (const Parameter& each : parameters) hash = hash_of(std::array{hash, of_text(each.name)});
  return hash;
}

}  // namespace tidal
