#include "lab/check/history.hpp"

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>

namespace tidal::lab {
namespace {

template <typename T>
auto by_hash(const Notes<T>& notes) {
  boost::unordered_flat_map<Hash, const T*> index;
  index.reserve(notes.size());
  for (const T& note : notes) index.emplace(note.hash, &note);
  return index;
}

}  // namespace

History::History(const UnitEvidence& evidence) {
  const auto steps = by_hash(evidence.steps);
  auto unused_foundings = by_hash(evidence.cold_starts);
  const auto step_before = [&](Hash hash, Cycle cycle) -> const Stepped* {
    const auto found = steps.find(hash);
    return found != steps.end() && found->second->cycle < cycle ? found->second : nullptr;
  };

  for (Cycle reached{UINT64_MAX};; reached = steps_.back().note->cycle) {
    const Decided* latest = nullptr;
    for (const Decided& decision : evidence.decisions) {
      if (decision.cycle >= reached || (latest != nullptr && decision.cycle <= latest->cycle)) {
        continue;
      }
      if (step_before(decision.hash, reached) != nullptr) latest = &decision;
    }
    if (latest == nullptr) break;
    for (const Stepped* note = step_before(latest->hash, reached); note != nullptr;
         note = step_before(note->parent, note->cycle)) {
      steps_.push_back({note});
    }
    Step& first = steps_.back();
    const auto cold_start = unused_foundings.find(first.note->parent);
    first.orphan = cold_start == unused_foundings.end();
    if (first.orphan) continue;
    first.cold_start = cold_start->second;
    unused_foundings.erase(cold_start);
  }
  std::ranges::reverse(steps_);
}

bool History::has(const Decided& decision) const {
  const auto found = std::ranges::lower_bound(steps_, decision.cycle, {},
                                              [](const Step& step) { return step.note->cycle; });
  return found != steps_.end() && found->note->cycle == decision.cycle &&
         found->note->hash == decision.hash && found->note->revision == decision.revision;
}

}  // namespace tidal::lab
