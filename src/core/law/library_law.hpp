// A DISCON library as a turbine's law. Such a library regulates, but does not start, park,
// brake or curtail a turbine. So the shipped law runs beside it, and has the last word:
//
//   not generating   the shipped law commands alone
//   generating       the library commands, but never less pitch than holds the speed limit, and
//                    never more torque than the power limit allows
//
// That is override control. The shipped law's loop follows the last command while it is not
// selected, so either side takes over without a bump.
//
// A library begins afresh at each start of the turbine, and at no other time. Its state is erased
// only during a stop, and only once it is known not to hold a shutdown: see shutdown_check.hpp. If
// the library stops the turbine in any way, that is the fault `shut_down`, which latches.
#pragma once

#include "core/law/discon_answer.hpp"
#include "core/law/running_law.hpp"

namespace tidal {

// A library's test shows that its state and heap have room for this long, which outlasts a tide.
// Its turbine is stopped and started again if either is nearly full after that. So it is before
// DISCON's time, a 32-bit float, fails to tell one cycle from the next: after 36 hours at 10 ms.
inline constexpr Duration longest_library_run = 9h;

class LibraryLaw final : public RunningLaw {
 public:
  // `library` must outlive this, and must have started up with the same cycle.
  LibraryLaw(Discon& library, Duration cycle, Duration longest_run = longest_library_run)
      : library_(&library), cycle_(cycle), longest_run_(longest_run) {}

  LawStep step(const LawInput& input) override;
  [[nodiscard]] Hash digest() const override;
  [[nodiscard]] Bytes checkpoint(std::span<std::byte> room) const override;
  [[nodiscard]] bool restore(Bytes checkpoint) override;
  void reset() override;
  void interrupt() override;
  std::span<std::byte> memory() override { return std::as_writable_bytes(std::span{memory_}); }

  // Whether the last step used the library's pitch, and not the shipped law's.
  [[nodiscard]] bool library_had_pitch() const { return library_had_pitch_; }

 private:
  struct LibraryRun;

  LawStep try_step(const LawInput& given);
  LawStep give_up_step(const DisconOutcome& outcome);
  DisconAnswer regulate(LibraryRun& run, const LawInput& input, double commanded_pitch_deg);
  DisconAnswer end_run(LibraryRun& run, const LawInput& input);
  [[nodiscard]] bool has_run_out(std::uint32_t calls, const DisconOutcome& last) const;
  void blank_library();

  Discon* library_;
  Duration cycle_;
  Duration longest_run_;
  LawMemory memory_{};
  bool library_had_pitch_ = false;
  bool lost_ = false;
};

}  // namespace tidal
