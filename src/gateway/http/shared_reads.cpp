#include "gateway/http/shared_reads.hpp"

#include <algorithm>

namespace tidal::gateway {
namespace {

constexpr int rest_factor = 4;

// An answer that took longer than a quarter of this was held up by a pause of the whole process.
constexpr Duration longest_rest = 100ms;

}  // namespace

void SharedReads::answer(std::string_view subject, Respond respond, MakeAnswer make) {
  auto awaited = std::ranges::find(awaited_, subject, &AwaitedAnswer::subject);
  if (awaited == awaited_.end())
    awaited = awaited_.insert(awaited, {std::string{subject}, std::move(make), {}});
  awaited->callers.push_back(std::move(respond));
  advance();
}

void SharedReads::advance() {
  if (awaited_.empty()) return;
  const LocalTime began = loop_.now();
  if (began < rests_until_) return;
  const AwaitedAnswer next = std::move(awaited_.front());
  awaited_.pop_front();
  const HttpResponse response = next.make(began);
  const LocalTime ended = loop_.now();
  rests_until_ = ended + std::min(rest_factor * (ended - began), longest_rest);
  for (const Respond& respond : next.callers) respond(response);
}

}  // namespace tidal::gateway
