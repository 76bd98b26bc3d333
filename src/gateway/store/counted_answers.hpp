// At a site's only gateway, the answer to a change waits until the ledgers' counts cover the
// entries that it rests on. A later loss of those is then noticed; see CountSync.
#pragma once

#include "gateway/store/routes.hpp"

namespace tidal::gateway {

class CountedAnswers {
 public:
  CountedAnswers(const EventLoop& loop, Ledgers& ledgers) : loop_(loop), ledgers_(ledgers) {}

  Respond holding(const Respond& respond) {
    return [this, respond, deadline = loop_.now() + longest_wait](HttpResponse response) {
      HeldAnswer held{respond, std::move(response), deadline};
      for (const Ledgers::Named& each : ledgers_.all()) {
        const LedgerPersister& file = each.ledger.persister();
        held.writes.emplace_back(&file, file.writes_to_count());
      }
      send_or_keep(std::move(held));
    };
  }

  void advance() {
    for (HeldAnswer& held : std::exchange(held_, {})) send_or_keep(std::move(held));
  }

 private:
  // From the call's arrival. The command line waits for half a second more.
  static constexpr Duration longest_wait = 2s;

  struct HeldAnswer {
    Respond respond;
    HttpResponse response;
    LocalTime deadline;
    std::vector<std::pair<const LedgerPersister*, std::uint64_t>> writes;
  };

  void send_or_keep(HeldAnswer held) {
    const auto is_awaited = [](const auto& each) {
      return each.first->writes_counted() < each.second && !each.first->is_failing();
    };
    if (loop_.now() < held.deadline && std::ranges::any_of(held.writes, is_awaited)) {
      held_.push_back(std::move(held));
    } else {
      held.respond(std::move(held.response));
    }
  }

  const EventLoop& loop_;
  Ledgers& ledgers_;
  std::vector<HeldAnswer> held_;
};

}  // namespace tidal::gateway
