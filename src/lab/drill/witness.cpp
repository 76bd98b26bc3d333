#include "lab/drill/witness.hpp"

#include "lab/drill/priorities.hpp"
#include "os/true_clock.hpp"

namespace tidal::lab {

Witness::Witness(const std::map<os::Core, Nodes>& tenants, Duration slot) {
  for (const auto& [core, nodes] : tenants) {
    Post& post = posts_.emplace_back();
    post.tenants = nodes;
    post.thread = std::jthread{[&post, slot, own = core](const std::stop_token& stop) {
      take_place({own}, witness_priority);
      watch(stop, slot, post);
    }};
  }
}

void Witness::watch(const std::stop_token& stop, Duration slot, Post& post) {
  TrueTime woke = os::true_now();
  while (!stop.stop_requested()) {
    const TrueTime due = woke + slot;
    os::sleep_until(due);
    woke = os::true_now();
    if (woke - due < stall_slots * slot) continue;
    post.stalls.push_back({due, woke});
    post.longest = std::max(post.longest.load(), woke - due);
  }
}

Duration Witness::longest() const {
  Duration longest{};
  for (const Post& post : posts_) longest = std::max(longest, post.longest.load());
  return longest;
}

Stalls Witness::testify(Logbook& logbook, const RunInfo& run) {
  Stalls seen;
  for (Post& post : posts_) {
    post.thread = {};
    for (const Stall& stall : post.stalls) {
      const Fault fault{.kind = FaultKind::machine_stall, .until = stall.until};
      for (const NodeId node : post.tenants) logbook.add({stall.from, node, fault});
      if (stall.until < run.judged_from || stall.from > run.judged_until) continue;
      seen = {seen.count + 1, std::max(seen.longest, stall.until - stall.from)};
    }
    logbook.flush();
  }
  posts_.clear();
  return seen;
}

}  // namespace tidal::lab
