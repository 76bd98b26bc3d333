// A DISCON library as a turbine's law. Such a library only regulates: it does not start, stop,
// brake or curtail a turbine. So the shipped law runs beside it, and has the last word:
//
//   not generating   the shipped law commands alone, and the library is blank
//   generating       the library commands, but never less pitch than holds the speed limit, and
//                    never more torque than the power limit allows
//
// That is override control. The shipped law's loop follows the last command while it is not
// selected, so either side takes over without a bump.
#pragma once

#include "core/law/discon.hpp"
#include "core/law/running_law.hpp"

namespace tidal {

// DISCON's time is a 32-bit float. Up to here it resolves 2 ms, and after 36 hours it cannot tell
// one cycle from the next. So a library's time counts from when the turbine began to generate. A
// tide turns sooner than this, and a library's test shows that its state has room for so long.
// After that it begins afresh, but from format 13 only once its time or its room runs out.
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
  std::span<std::byte> memory() override { return std::as_writable_bytes(std::span{memory_}); }

  // Whether the last step used the library's pitch, and not the shipped law's.
  [[nodiscard]] bool library_had_pitch() const { return library_had_pitch_; }

 private:
  [[nodiscard]] bool has_run_out(std::uint32_t calls, Format format) const;
  void blank_library();
  DisconOutcome ask_library(const LawInput& input, std::uint32_t& calls, DisconDemand& demand);

  Discon* library_;
  Duration cycle_;
  Duration longest_run_;
  LawMemory memory_{};
  bool library_had_pitch_ = false;
  bool lost_ = false;
};

}  // namespace tidal
