#include "lab/check/votes.hpp"

#include <algorithm>
#include <map>
#include <utility>

namespace tidal::lab {
namespace {

// Only the other two may obey a successor.
bool is_of_agreed_leader(const CommandRecord& command, const Stepped& step) {
  const ReplicaIndex leader = owner_of(step.epoch);
  return command.epoch == step.epoch || (command.epoch > step.epoch && command.replica != leader &&
                                         command.relayer.value_or(leader) != leader);
}

}  // namespace

Votes::Votes(const UnitRun& run) : run_(run) {
  if (!run.is_of_earlier_release) {
    find_held_states();
    find_cast_votes();
  }
  paired_ = cycles_where(run.evidence.commands,
                         [&](const CommandRecord& command) { return confirm(command); });
}

void Votes::find_held_states() {
  std::map<std::pair<ReplicaIndex, HostId>, const Recorded<Stepped>*> latest;
  for (const Recorded<Stepped>& step : run_.evidence.steps) {
    const Recorded<Stepped>* last = std::exchange(latest[{step.index, step.host}], &step);
    if (last != nullptr && last->at != step.at) held_.push_back({last, &step});
    if (!step.begins_run && (last == nullptr || last->hash != step.parent))
      from_checkpoints_.push_back(&step);
  }
  for (const auto& [writer, step] : latest) held_.push_back({step});
  std::ranges::stable_sort(held_, {}, &HeldState::vote);
}

void Votes::find_cast_votes() {
  for (const CommandRecord& command : run_.evidence.commands) {
    if (command.kind != CommandKind::control) continue;
    cast_.push_back({command.cycle, command.replica});
    if (command.relayer) cast_.push_back({command.cycle, *command.relayer});
  }
  const RecordList<SampleRecord>& samples = run_.evidence.samples;
  for (std::size_t next = 1; next < samples.size(); ++next) {
    for (ReplicaIndex index = 0; index < replicas_per_unit; ++index) {
      if (samples[next].voted.at(index)) cast_.push_back({samples[next - 1].cycle, index});
    }
  }
  std::erase_if(cast_, [&](CastVote vote) { return !run_.is_on_record(vote.cycle); });
  std::ranges::stable_sort(cast_);
  cast_.erase(std::unique(cast_.begin(), cast_.end()), cast_.end());
}

std::span<const HeldState> Votes::behind(CastVote vote) const {
  const auto first = std::ranges::lower_bound(held_, vote, {}, &HeldState::vote);
  return {first, std::find_if(first, held_.end(),
                              [&](const HeldState& held) { return held.vote != vote; })};
}

bool Votes::has_computed(ReplicaIndex index, const CommandRecord& command) const {
  if (index >= replicas_per_unit) return false;
  if (run_.is_of_earlier_release || !run_.is_on_record(command.cycle)) return true;
  const HostId host = run_.host_history.in(index, command.cycle);
  return std::ranges::any_of(behind({command.cycle, index}), [&](const HeldState& held) {
    return held.step->digest == command.digest && is_of_agreed_leader(command, *held.step) &&
           HostHistory::may_be_same(held.step->host, host);
  });
}

bool Votes::confirm(const CommandRecord& command) const {
  return command.relayer && command.relayer != command.replica &&
         has_computed(command.replica, command) && has_computed(*command.relayer, command);
}

}  // namespace tidal::lab
