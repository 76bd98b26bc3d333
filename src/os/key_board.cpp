#include "os/key_board.hpp"

#include <algorithm>
#include <memory>

namespace tidal::os {
namespace {

std::vector<LinkKeys> links_of(std::span<const Instance> nodes, const Keyring& keyring) {
  std::vector<LinkKeys> links;
  for (const Instance node : nodes) {
    auto link = std::ranges::lower_bound(keyring.links, node, {}, &LinkKeys::self);
    for (; link != keyring.links.end() && link->self == node; ++link) links.push_back(*link);
  }
  return links;
}

}  // namespace

KeyBoard::KeyBoard(std::span<const Instance> nodes, const Keyring& keyring)
    : KeyBoard(links_of(nodes, keyring)) {}

KeyBoard::KeyBoard(const std::vector<LinkKeys>& first)
    : memory_(sizeof(Edition) + first.size() * sizeof(LinkKeys), "keys") {
  std::uninitialized_copy(first.begin(), first.end(), links().begin());
}

void KeyBoard::post(const Keyring& keyring) {
  ++edition();
  for (LinkKeys& link : links()) {
    if (const LinkKeys* keys = keyring.find(link.self, link.peer)) link = *keys;
  }
  ++edition();
}

KeyBoard::Edition& KeyBoard::edition() const {
  return *reinterpret_cast<Edition*>(memory_.bytes().data());
}

std::span<LinkKeys> KeyBoard::links() const {
  const std::span<std::byte> bytes = memory_.bytes().subspan(sizeof(Edition));
  return {reinterpret_cast<LinkKeys*>(bytes.data()), bytes.size() / sizeof(LinkKeys)};
}

}  // namespace tidal::os
