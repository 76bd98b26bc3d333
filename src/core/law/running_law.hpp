// One turbine's control law together with its state, whether the law is built in or a library. The
// state is stepped in place, because a library's is too large to travel with every command.
// Replicas compare digests instead, and one that joins takes a checkpoint and replays from there.
#pragma once

#include "core/control/installed_law.hpp"

namespace tidal {

// Enough for the checkpoint of any law.
inline constexpr std::size_t largest_checkpoint_bytes = std::size_t{65} * 1024;

struct LawStep {
  Actuation actuation;  // meaningless after a fault, or if the law is lost
  LawFault fault = LawFault::none;
  std::string_view cause;  // for people, if more is known than `fault`; valid until the next call
  // This replica's copy of the law is gone, through no fault of the law: its process was killed,
  // for example. The replica has no result to vote for, and must start another copy and join again.
  bool lost = false;
  // Its state may hold a decision to stop that no command has shown yet, so it must not be erased.
  bool may_hold_stop = false;
  // The step was not taken, and the state is as it was. The library's call would have held up other
  // turbines, so the replica asks again in a later wake.
  bool is_put_aside = false;
};

// No method allocates. The same inputs give the same results and digests on every host.
class RunningLaw {
 public:
  virtual ~RunningLaw() = default;

  // Says that the law is wanted, and returns whether it is ready. A library takes many cycles to
  // start, and is ended once it has not been wanted for some seconds. One that is not ready is lost
  // to any step, and refuses any checkpoint.
  virtual bool prepare() { return true; }

  // A fault leaves the state blank, because a step that is cut short ends at a different point in
  // each replica.
  virtual LawStep step(const LawInput& input) = 0;

  // Covers the state, and which law this is.
  [[nodiscard]] virtual Hash digest() const = 0;

  // Returns the part of `room` that it filled. `largest_checkpoint_bytes` are always enough.
  [[nodiscard]] virtual Bytes checkpoint(std::span<std::byte> room) const = 0;

  // Refuses a checkpoint that is damaged or of another law, and then changes nothing.
  [[nodiscard]] virtual bool restore(Bytes checkpoint) = 0;

  // Makes the state blank, as before the first step.
  virtual void reset() = 0;

  // In place of `reset`, for a state that may hold a stop. The law forgets all else, and keeps the
  // turbine stopped until it has found out. To call this twice is the same as to call it once.
  virtual void interrupt() { reset(); }

  // As much of the state as lies in this process, for its checksum and for fault injection.
  virtual std::span<std::byte> memory() { return {}; }
};

// A law that is linked into the program. It must outlive this object.
class BuiltInLaw final : public RunningLaw {
 public:
  explicit BuiltInLaw(const InstalledLaw& law, Guard guard = unguarded)
      : law_(&law), guard_(guard) {}

  LawStep step(const LawInput& input) override;
  [[nodiscard]] Hash digest() const override;
  [[nodiscard]] Bytes checkpoint(std::span<std::byte> room) const override;
  [[nodiscard]] bool restore(Bytes checkpoint) override;
  void reset() override { memory_ = {}; }
  std::span<std::byte> memory() override { return std::as_writable_bytes(std::span{memory_}); }

 private:
  const InstalledLaw* law_;
  Guard guard_;
  LawMemory memory_{};
};

// The state of either kind of law, and its form in a checkpoint: the digest, the memory, and then
// whatever a library adds.
struct LawSnapshot {
  LawMemory memory{};
  Bytes library;

  [[nodiscard]] Hash digest(Hash law) const;
  [[nodiscard]] Bytes write(Hash law, std::span<std::byte> room) const;
  // The result points into `checkpoint`.
  static std::optional<LawSnapshot> read(Hash law, Bytes checkpoint);
};

}  // namespace tidal
