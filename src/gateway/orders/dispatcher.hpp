// The core calls nobody back: it gives each submission a ticket, and later that ticket's result.
// This remembers who waits for which.
#pragma once

#include <functional>
#include <map>

#include "gateway/core/gateway.hpp"
#include "gateway/storage/loop.hpp"

namespace tidal::gateway {

class Dispatcher {
 public:
  using Done = std::function<void(Result)>;

  Dispatcher(Gateway& gateway, const Loop& loop) : gateway_(gateway), loop_(loop) {}

  // `done` is called once, from a later `advance`.
  void submit(Submission submission, Done done) {
    waiting_.emplace(gateway_.submit(std::move(submission), loop_.now()), std::move(done));
  }

  void advance() {
    for (auto& [ticket, result] : gateway_.take_finished()) {
      waiting_.extract(ticket).mapped()(std::move(result));
    }
  }

 private:
  Gateway& gateway_;
  const Loop& loop_;
  std::map<Ticket, Done> waiting_;
};

}  // namespace tidal::gateway
