#include "gateway/http/resent_calls.hpp"

#include <algorithm>
#include <utility>

namespace tidal::gateway {
namespace {

// Far more than all operators make by hand in the few seconds that a page waits.
constexpr std::size_t most_calls = 256;

}  // namespace

std::optional<Respond> ResentCalls::admit(const std::string& name, const Respond& respond) {
  const auto is_it = [&](const auto& call) { return call->name == name; };
  if (const auto first = std::ranges::find_if(calls_, is_it); first != calls_.end()) {
    KnownCall& call = **first;
    if (call.answer) {
      respond(*call.answer);
    } else {
      call.waiting.push_back(respond);
    }
    return std::nullopt;
  }
  if (calls_.size() == most_calls) calls_.pop_front();
  const auto call = std::make_shared<KnownCall>(KnownCall{name, std::nullopt, {respond}});
  calls_.push_back(call);
  return [call](const HttpResponse& response) {
    call->answer = response;
    for (const Respond& each : std::exchange(call->waiting, {})) each(response);
  };
}

void ResentCalls::forget(const std::string& name) {
  std::erase_if(calls_, [&](const auto& call) { return call->name == name; });
}

}  // namespace tidal::gateway
