// At a site's only gateway, the answer to a change waits until the ledgers' counts cover the
// entries that it rests on. A later loss of those is then noticed; see CountSync. An answer that
// can wait no longer is not on record.
#pragma once

#include "gateway/store/routes.hpp"

namespace tidal::gateway {

class CountedAnswers {
 public:
  CountedAnswers(const EventLoop& loop, Ledgers& ledgers) : loop_(loop), ledgers_(ledgers) {}

  Respond holding(const HttpRequest& request, const Respond& respond) {
    const bool has_key = !header_in(request.headers, "Idempotency-Key").empty();
    return [this, respond, has_key, deadline = loop_.now() + longest_wait](HttpResponse response) {
      HeldAnswer held{respond, std::move(response), std::max(deadline, loop_.now() + least_wait)};
      for (const Ledgers::Named& each : ledgers_.all()) {
        const LedgerPersister& file = each.ledger.persister();
        const bool holds_its_key = has_key && &each.ledger == &ledgers_.keys();
        held.uncounted.push_back({&file, file.writes_to_count(), holds_its_key});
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
  static constexpr Duration least_wait = 200ms;  // for a call that has used that time up

  struct AwaitedCount {
    const LedgerPersister* file = nullptr;
    std::uint64_t writes = 0;
    bool holds_its_key = false;  // the answer itself knows whether its audit entry is counted
  };

  struct HeldAnswer {
    Respond respond;
    HttpResponse response;
    LocalTime deadline;
    std::vector<AwaitedCount> uncounted;
  };

  void send_or_keep(HeldAnswer held) {
    std::erase_if(held.uncounted,
                  [](const AwaitedCount& it) { return it.file->writes_counted() >= it.writes; });
    const auto may_come = [](const AwaitedCount& it) { return !it.file->is_failing(); };
    if (loop_.now() < held.deadline && std::ranges::any_of(held.uncounted, may_come))
      return held_.push_back(std::move(held));
    if (std::ranges::any_of(held.uncounted, &AwaitedCount::holds_its_key))
      held.response.is_on_record = [] { return false; };
    held.respond(std::move(held.response));
  }

  const EventLoop& loop_;
  Ledgers& ledgers_;
  std::vector<HeldAnswer> held_;
};

}  // namespace tidal::gateway
