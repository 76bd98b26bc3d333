#include "gateway/api/reconfiguration_calls.hpp"

namespace tidal::gateway {
namespace {

// Every open call costs work until it ends, and an engineer needs only one at a time.
constexpr std::size_t most_open_calls = 16;

// A unit with a setback may be part of the way there, and the last order may yet reach it.
DeedOutcome outcome_of(const ReconfigurationResult& result) {
  return result.setbacks.empty() ? DeedOutcome::saved : DeedOutcome::unknown;
}

}  // namespace

void ReconfigurationCalls::add_route(const std::string& path, Read read) {
  router_.add({"POST", path, Right::engineer,
               [this, read = std::move(read)](const Call& call) { perform(call, read(call)); }});
}

void ReconfigurationCalls::advance() {
  for (const ReconfigurationResult& result : reconfigurer_.take_finished()) {
    waiting_.extract(result.ticket).mapped()(result);
  }
}

void ReconfigurationCalls::perform(const Call& call, Order order) {
  if (waiting_.size() >= most_open_calls) {
    throw HttpError(HttpStatus::too_many_requests,
                    "too many changes are under way; wait until they end");
  }
  for (const Goal& goal : order.goals) order.deed.turbines.push_back(goal.turbine);
  call.audit(order.deed, [this, order, respond = call.respond](const auto& conclude) {
    const ReconfigurationTicket ticket = reconfigurer_.begin(order.goals, loop_.now());
    waiting_[ticket] = [words = order.words, respond, conclude](const auto& result) {
      const ReconfigurationAnswer answer = answer_for(result, words);
      conclude({outcome_of(result), answer.detail});
      respond(json_response(answer.json, answer.status));
    };
  });
}

}  // namespace tidal::gateway
