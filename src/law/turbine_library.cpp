#include "law/turbine_library.hpp"

namespace tidal::law {
namespace {

constexpr std::uint8_t most_slow_calls_in_a_wake = 2;  // a deputy makes two for each step
constexpr std::uint8_t quick_calls_to_forgive = 4;

}  // namespace

TurbineLibrary::TurbineLibrary(std::shared_ptr<SharedLibrary> shared)
    : shared_(std::move(shared)),
      own_(shared_->is_shared() ? nullptr : shared_->start_host()),
      identity_(own_ ? own_->identity() : shared_->identity()) {}

DisconOutcome TurbineLibrary::call(std::span<const DisconRecord> inputs,
                                   std::span<DisconRecord> outputs) {
  if (is_lost_) return lose("it was lost before");
  if (!state_.is_intact()) return lose("its state is damaged");
  if (next_attempt_) return {.is_put_aside = true};
  if (calls_to_forgive_ > 0 && attempt_ == CallAttempt::briefly)
    return put_aside(CallAttempt::at_length);
  if (slow_calls_ == most_slow_calls_in_a_wake) return put_aside(CallAttempt::at_length);
  const bool is_alone = own_ || attempt_ == CallAttempt::alone;
  const DisconOutcome outcome =
      is_alone ? call_alone(inputs, outputs) : call_in_common(inputs, outputs);
  has_answered_ |= !outcome.is_put_aside;
  return outcome;
}

DisconOutcome TurbineLibrary::call_in_common(std::span<const DisconRecord> inputs,
                                             std::span<DisconRecord> outputs) {
  HostedLibrary* const host = shared_->common();
  if (host == nullptr) return wait_for_a_host();
  const HostUse use = attempt_ == CallAttempt::briefly ? HostUse::briefly : HostUse::shared;
  const DisconOutcome outcome = host->call(state_, use, inputs, outputs);
  note_speed_of(*host);
  if (outcome.is_put_aside) return put_aside(CallAttempt::at_length);
  if (outcome.fault == LawFault::none && !outcome.lost) return outcome;
  // A host that was killed or damaged is found out by whichever turbine calls it next.
  needs_own_ = !outcome.lost || std::exchange(has_met_lost_host_, true);
  return put_aside(CallAttempt::alone);
}

// A fault blanks the state, and the turbine starts afresh among the others.
DisconOutcome TurbineLibrary::call_alone(std::span<const DisconRecord> inputs,
                                         std::span<DisconRecord> outputs) {
  if (!own_) own_ = shared_->take_standby();
  if (!own_) return wait_for_a_host();
  const HostUse use = shared_->has_many_turbines() ? HostUse::alone_in_turns : HostUse::alone;
  const DisconOutcome outcome = own_->call(state_, use, inputs, outputs);
  note_speed_of(*own_);
  if (outcome.is_put_aside) return put_aside(CallAttempt::alone);
  if (outcome.lost) return lose(outcome.cause);
  if (outcome.fault != LawFault::none) needs_own_ = false;
  return outcome;
}

void TurbineLibrary::note_speed_of(const HostedLibrary& host) {
  if (host.was_slow() && shared_->has_many_turbines()) {
    ++slow_calls_;
    calls_to_forgive_ = quick_calls_to_forgive;
  } else if (calls_to_forgive_ > 0) {
    --calls_to_forgive_;
  }
}

DisconOutcome TurbineLibrary::put_aside(CallAttempt next) {
  next_attempt_ = next;
  return {.is_put_aside = true};
}

DisconOutcome TurbineLibrary::wait_for_a_host() {
  return shared_->has_failed() ? lose("no process can be started for it") : put_aside(attempt_);
}

DisconOutcome TurbineLibrary::lose(std::string_view cause) {
  is_lost_ = true;
  return {.cause = cause, .lost = true};
}

// A checkpoint's digest vouches for the content, and the host checks it again at each call.
bool TurbineLibrary::restore(Bytes state) {
  if (is_lost_ || !LibraryState::fits(state)) return false;
  state_.assign(state);
  return true;
}

void TurbineLibrary::settle() {
  const bool has_answered = std::exchange(has_answered_, false);
  slow_calls_ = 0;
  if (next_attempt_) {
    attempt_ = *std::exchange(next_attempt_, std::nullopt);
    return;
  }
  if (has_answered) attempt_ = CallAttempt::briefly;
  if (own_ && !needs_own_ && shared_->is_shared()) shared_->discard(own_);
}

}  // namespace tidal::law
