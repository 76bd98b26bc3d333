#include "lab/drill/witness.hpp"

#include <algorithm>

#include "lab/drill/priorities.hpp"
#include "os/true_clock.hpp"

namespace tidal::lab {

std::vector<Span> stalls_felt(const std::vector<Span>& stalls, Span stay, bool at_home,
                              Duration shortest) {
  std::vector<Span> felt;
  for (auto stall = std::ranges::upper_bound(stalls, stay.from, {}, &Span::until);
       stall != stalls.end() && stall->from < stay.until; ++stall) {
    const Span part{std::max(stall->from, stay.from), std::min(stall->until, stay.until)};
    const bool struck_at_home = at_home && part.from == stall->from;
    if (struck_at_home || part.until - part.from >= shortest) felt.push_back(part);
  }
  return felt;
}

void Witness::add(const std::map<os::Core, Instances>& tenants) {
  for (const auto& [core, nodes] : tenants) {
    Post& post = posts_[core];
    post.residents.insert(nodes.begin(), nodes.end());
    for (const Instance node : nodes) post.tenants[node] = {};
    if (post.thread.joinable()) continue;
    post.thread = std::jthread{[&post, slot = slot_, own = core](const std::stop_token& stop) {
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
    if (woke - due >= stall_slots * slot) post.stalls.push_back({due, woke});
  }
}

Stalls Witness::testify(Logbook& logbook, const RunInfo& run, const std::deque<os::Move>& moves) {
  for (auto& [core, post] : posts_) post.thread = {};
  const auto end_stay = [&](const Post& post, Instance node, TrueTime at) {
    const Span stay{post.tenants.at(node), at};
    const bool at_home = post.residents.contains(node);
    for (const auto [from, until] : stalls_felt(post.stalls, stay, at_home, stall_slots * slot_)) {
      logbook.add(
          {from, node.node, Fault{.kind = FaultKind::machine_stall, .until = until}, node.host});
    }
  };
  constexpr std::size_t moves_per_flush = 10'000;
  for (std::size_t done = 0; const os::Move& move : moves) {
    if (++done % moves_per_flush == 0) logbook.flush();
    end_stay(posts_.at(move.from), move.node, move.at);
    posts_.at(move.from).tenants.erase(move.node);
    posts_.at(move.to).tenants[move.node] = move.at;
  }
  Stalls seen;
  for (const auto& [core, post] : posts_) {
    for (const auto& [node, since] : post.tenants) end_stay(post, node, TrueTime::max());
    for (const Span& stall : post.stalls) {
      if (stall.until < run.judged_from || stall.from > run.judged_until) continue;
      seen = {seen.count + 1, std::max(seen.longest, stall.until - stall.from)};
    }
    logbook.flush();
  }
  posts_.clear();
  return seen;
}

}  // namespace tidal::lab
