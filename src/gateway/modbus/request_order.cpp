#include "gateway/modbus/request_order.hpp"

#include <algorithm>

namespace tidal::gateway::modbus {
namespace {

bool waits_for(const Scope& later, const Scope& earlier) {
  using enum Scope::Kind;
  if (later.kind == read) return true;
  if (later.kind == bare_stop || earlier.kind == read) return false;
  return !later.owner || !earlier.owner || later.owner == earlier.owner;
}

}  // namespace

void RequestOrder::add(OpenRequest request) {
  request.number = ++last_number_;
  open_.push_back(std::move(request));
}

std::optional<RequestOrder::OpenRequest> RequestOrder::take_due(Time now) {
  for (auto next = open_.begin(); next != open_.end(); ++next) {
    const auto holds_it = [&](const OpenRequest& it) { return waits_for(next->scope, it.scope); };
    if (next->has_begun || std::any_of(open_.begin(), next, holds_it)) continue;
    next->has_begun = true;
    next->is_overdue = next->scope.kind == Scope::Kind::write && now - next->read > longest_wait;
    return *next;
  }
  return std::nullopt;
}

void RequestOrder::finish(std::uint64_t number) {
  open_.remove_if([&](const OpenRequest& each) { return each.number == number; });
}

}  // namespace tidal::gateway::modbus
