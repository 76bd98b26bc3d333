// Messages that a replica has decided to send. They are stamped and sealed only as each one leaves.
#pragma once

#include <array>

#include "wire/frames.hpp"

namespace tidal {

using Recipients = Bounded<NodeId, std::max(limits::gateways, limits::distant_peers)>;

class Outbox {
 public:
  struct Letter {
    Recipients to;
    Message message;
  };

  void post(const Recipients& to, const auto& message) {
    if (to.empty()) return;
    ensure(posted_ < letters_.size(), "the shell sends everything after each advance");
    letters_[posted_].to = to;
    letters_[posted_++].message = message;
  }

  void post(NodeId to, const auto& message) {
    Recipients one;
    one.push_back(to);
    post(one, message);
  }

  // The oldest message that has a recipient left, or null.
  Letter* next() {
    while (sent_ < posted_ && letters_[sent_].to.empty()) ++sent_;
    if (sent_ < posted_) return &letters_[sent_];
    sent_ = posted_ = 0;
    return nullptr;
  }

 private:
  std::size_t posted_ = 0;
  std::size_t sent_ = 0;
  std::array<Letter, 24> letters_{};
};

}  // namespace tidal
