#include "core/unit/follower.hpp"

#include <algorithm>

namespace tidal {

void Follower::on_sample(const SampleFrame& frame) {
  if (frame.run != run_) {
    set_state_aside();
    checkpoint_.clear();
    entries_.clear();
    run_ = frame.run;
    base_.reset();
    oldest_ = replayed_ = {};
  }
  if (!base_) preface_ = frame.preface.value;
  if (!frame.base) return;
  base_ = frame.base;
  oldest_ = std::max(oldest_, frame.oldest);
  if (frame.earlier && (!has_state_ || state().place + 1 < frame.place))
    entries_.add(*frame.earlier);
  entries_.add(frame.place, frame.entry());
}

// ---- Stepping ----

void Follower::start(const GroundState& base, const NoteKey& key) {
  if (!machine_.start(base, key)) return;
  checkpoint_.clear();
  on_progress();
}

const LogEntry* Follower::next_entry() const {
  return has_state_ ? entries_.find(state().place + 1) : nullptr;
}

bool Follower::replay(Formats formats) {
  if (state().place <= replayed_ || !checkpoint_.is_whole()) return false;
  replayed_ = state().place;
  set_state_aside();
  has_state_ = machine_.restore(checkpoint_.bytes(), checkpoint_.digest(), formats);
  if (!has_state_) checkpoint_.clear();
  return true;
}

bool Follower::step(const LogEntry& entry, ReplicaIndex index, Incarnation self, ReplicaLog& log) {
  if (entry.poll.obeyed) checkpoint_.offer(machine_);
  machine_.mark_if_damaged(index);
  if (!machine_.step(entry, log)) return false;
  if (machine_.is_put_aside()) return true;
  is_member_ |= self != Incarnation{} && entry.poll.turnout[index].incarnation == self;
  on_progress();
  return true;
}

bool Follower::finish_steps() {
  if (!has_state_) {
    entries_.keep_latest();
    return false;
  }
  entries_.drop_through(state().place);
  if (wanted() >= oldest_) return false;
  set_state_aside();
  checkpoint_.clear();
  entries_.clear();
  fruitless_wakes_ = patience_wakes - 1;  // a giver that gets no samples has nothing newer
  return true;
}

void Follower::set_state_aside() {
  if (std::exchange(has_state_, false) && is_member_ && !std::exchange(has_set_aside_, true))
    set_aside_ = state();
}

// Any state of a later run has all that was confirmed in an earlier one.
void Follower::on_progress() {
  has_state_ = true;
  has_set_aside_ = has_set_aside_ && set_aside_.run == run_ && set_aside_.place > state().place;
}

const GroundState* Follower::furthest() const {
  if (!is_member_) return nullptr;
  return has_set_aside_ ? &set_aside_ : &state();
}

Hash Follower::law_to_keep() const {
  const GroundState* last = furthest();
  const bool is_its_law =
      last != nullptr && last->run == state().run && last->place == state().place;
  return is_its_law ? machine_.law_to_keep() : Hash{};
}

GenerationId Follower::member_of() const {
  return is_member_ ? furthest()->setpoint_state.generation_id : GenerationId{};
}

bool Follower::has_last_pair() const {
  return is_member_ && preface_ && furthest()->run.turbine == run_.turbine &&
         furthest()->cycle >= preface_->last_pair;
}

void Follower::on_reincarnation() {
  has_state_ = is_member_ = has_set_aside_ = false;
  checkpoint_.clear();
}

// ---- Joining ----

// The two peers' checkpoints differ, so it keeps to one for as long as that one gives.
std::optional<ReplicaIndex> Follower::choose_giver(const Outlook& replica) {
  const auto can_give = [&](ReplicaIndex peer) {
    return !has_state_ && replica.heard.from(peer).follows == run_;
  };
  if (!giver_ || !can_give(*giver_) || ++fruitless_wakes_ == patience_wakes) {
    const std::optional<ReplicaIndex> last = std::exchange(giver_, std::nullopt);
    fruitless_wakes_ = 0;
    for (const ReplicaIndex peer : replica.topology.peers) {
      if (can_give(peer) && (!giver_ || giver_ == last)) giver_ = peer;
    }
  }
  lonely_wakes_ = base_ && !has_state_ && !giver_ ? std::min(lonely_wakes_ + 1, patience_wakes) : 0;
  return giver_;
}

bool Follower::on_part(const CheckpointPart& part, const Outlook& replica, Instance from) {
  if (has_state_ || part.run != run_ || giver_ != from.node.index) return false;
  checkpoint_.receive(part);
  if (!checkpoint_.is_whole()) {
    fruitless_wakes_ = 0;
    return false;
  }
  std::optional<NoteKey> key;
  if (machine_.restore(checkpoint_.bytes(), checkpoint_.digest(), replica.build.formats) &&
      state().run == run_) {
    key = unwrap(part.wrapped_key, state().note_key, replica, from);
  }
  if (!key) {
    checkpoint_.clear();
    fruitless_wakes_ = patience_wakes - 1;
    return false;
  }
  machine_.set_key(*key);
  on_progress();
  return true;
}

// A flag that is read here may be the one whose bit has flipped.
__attribute__((no_sanitize("bool"))) void Follower::add_regions(Regions& regions) {
  add_region(regions, run_, lonely_wakes_);
  if (has_state_) machine_.add_regions(regions);
  if (has_set_aside_) add_region(regions, set_aside_);
  checkpoint_.add_regions(regions);
  entries_.add_regions(regions);
}

}  // namespace tidal
