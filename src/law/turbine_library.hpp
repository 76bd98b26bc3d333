// One turbine's library in service: its state, and the choice of the process for each call.
//
// The group's common host may give a result, but never a verdict, and it may not hold up the other
// turbines. A call that does not simply work there is *put aside*, with the state as it was, and is
// made again in a later wake:
//
//   briefly   in the common host, which breaks it off soon after its head start
//   at length there again, with a quarter of its budget, if it was only slow
//   alone     in a process that has run no other turbine. Only this one can find a fault
//
// A turbine whose calls have lately been slow is put aside without an attempt, and gets only two
// slow calls in a wake. One whose call works only alone keeps that process. All three give the same
// bits, so replicas need not agree on where a call is made.
#pragma once

#include "law/shared_library.hpp"

namespace tidal::law {

class TurbineLibrary final : public Discon {
 public:
  // Throws as a HostedLibrary does. No other method allocates.
  explicit TurbineLibrary(std::shared_ptr<SharedLibrary> shared);

  [[nodiscard]] Hash identity() const override { return identity_; }
  DisconOutcome call(std::span<const DisconRecord> inputs,
                     std::span<DisconRecord> outputs) override;
  [[nodiscard]] Bytes state() const override { return state_.bytes(); }
  [[nodiscard]] bool restore(Bytes state) override;

  // Call it between wakes. Until then, a call that was put aside is put aside again.
  void settle();

  [[nodiscard]] bool is_lost() const { return is_lost_; }
  // Whether the only process that it can use has ended. Any thread may ask.
  [[nodiscard]] bool has_ended() const { return !shared_->is_shared() && own_->has_ended(); }
  [[nodiscard]] bool runs_alone() const { return own_ != nullptr; }

 private:
  enum class CallAttempt : std::uint8_t { briefly, at_length, alone };

  DisconOutcome call_in_common(std::span<const DisconRecord> inputs,
                               std::span<DisconRecord> outputs);
  DisconOutcome call_alone(std::span<const DisconRecord> inputs, std::span<DisconRecord> outputs);
  void note_speed_of(const HostedLibrary& host);
  DisconOutcome put_aside(CallAttempt next);
  DisconOutcome wait_for_a_host();
  DisconOutcome lose(std::string_view cause);

  std::shared_ptr<SharedLibrary> shared_;
  HostPointer own_;
  Hash identity_;
  LibraryState state_;
  CallAttempt attempt_ = CallAttempt::briefly;  // of this wake's calls
  std::optional<CallAttempt> next_attempt_;     // set once one of them has been put aside
  bool has_answered_ = false;                   // in this wake
  std::uint8_t slow_calls_ = 0;                 // likewise
  std::uint8_t calls_to_forgive_ =
      0;                   // that must be quick before it is tried among the others again
  bool needs_own_ = true;  // beyond this wake
  bool has_met_lost_host_ = false;
  bool is_lost_ = false;
};

}  // namespace tidal::law
