// Messages that a replica has decided to send. They are stamped and sealed only as each one leaves.
#pragma once

#include <array>
#include <memory>

#include "core/wire/frames.hpp"

namespace tidal {

using Recipients =
    Bounded<NodeId, std::max({limits::gateways, limits::distant_peers, limits::spares})>;

class Outbox {
 public:
  struct Letter {
    Letter(const Recipients& recipients, const auto& content) : to(recipients), message(content) {}

    Recipients to;
    Message message;
  };

  void post(const Recipients& to, const auto& message) {
    if (to.empty()) return;
    ensure(posted_ < letters_.size(), "the shell sends everything after each advance");
    std::construct_at(&letters_[posted_++].letter, to, message);
  }

  void post(NodeId to, const auto& message) {
    Recipients one;
    one.push_back(to);
    post(one, message);
  }

  // The oldest message that has a recipient left, or null.
  Letter* next() {
    while (sent_ < posted_ && letters_[sent_].letter.to.empty()) ++sent_;
    if (sent_ < posted_) return &letters_[sent_].letter;
    sent_ = posted_ = 0;
    return nullptr;
  }

 private:
  // Not written to until a letter is posted, so that room which is never used costs no memory.
  union Room {
    Room() {}  // NOLINT(modernize-use-equals-default): that would be deleted
    Letter letter;
  };

  std::size_t posted_ = 0;
  std::size_t sent_ = 0;
  std::array<Room, 25> letters_;
};

}  // namespace tidal
