#include "core/unit/outlook.hpp"

#include "core/wire/endpoint.hpp"

namespace tidal {
namespace {

struct UnitNonce {
  Hash nonce{};
  TurbineId unit = 0;
};

}  // namespace

bool Outlook::speaks(Instance peer, Format format) const {
  return endpoint.speaks(links.node_of(peer), format);
}

// The units of a group share a link's key, and may well have the same nonce.
std::array<Tag, 2> Outlook::secrets(Instance peer, Hash nonce) const {
  return endpoint.secrets(links.node_of(peer),
                          hash_of(UnitNonce{nonce, links.unit()}, first_format));
}

}  // namespace tidal
