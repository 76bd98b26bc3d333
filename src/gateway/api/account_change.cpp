#include "gateway/api/account_change.hpp"

#include <fmt/format.h>

namespace tidal::gateway {

void require_room(const Passwords& passwords) {
  if (!passwords.is_busy()) return;
  throw HttpError(HttpStatus::too_many_requests, "many are logging in; try again shortly", 1s);
}

void require_no_wait(Duration wait) {
  if (wait == Duration{}) return;
  const auto whole = std::chrono::ceil<std::chrono::seconds>(wait);
  throw HttpError(HttpStatus::too_many_requests,
                  fmt::format("too many attempts; try again in {} s", whole.count()), whole);
}

void AccountChange::begin(const Call& call, Deed deed,
                          std::function<void(const AccountChange&)> act) {
  call.audit(std::move(deed),
             [respond = call.respond, act = std::move(act)](const AuditTrail::Conclude& conclude) {
               AccountChange change;
               change.respond_ = respond;
               change.conclude_ = conclude;
               act(change);
             });
}

void AccountChange::refuse(HttpStatus status, const std::string& detail) const {
  conclude_({DeedOutcome::refused, detail});
  respond_(problem_response(status, detail));
}

// Whatever is called saved has its entry in the audit trail saved as well.
void AccountChange::finish(LedgerReceipt receipt, HttpStatus status, nlohmann::json answer) const {
  const HttpResponse response =
      json_response(with_receipt(std::move(answer), receipt).dump(), status);
  if (receipt.saved) {
    conclude_({.outcome = DeedOutcome::saved,
               .settled = [respond = respond_, response](LedgerReceipt) { respond(response); }});
  } else {
    conclude_({DeedOutcome::done, fmt::format("copies on disk: {}", receipt.copies)});
    respond_(response);
  }
}

Ledger::Settled AccountChange::when_settled(HttpStatus status) const {
  return [change = *this, status](LedgerReceipt receipt) { change.finish(receipt, status); };
}

Worker::Failed AccountChange::when_failed() const {
  return std::bind_front(&AccountChange::refuse, *this, HttpStatus::service_unavailable);
}

}  // namespace tidal::gateway
