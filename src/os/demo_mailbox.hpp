// How the gateways of a demo array ask its supervisor to inject a fault: one word of shared memory.
//
// Only `tidal up` creates this mailbox. No flag or config file enables it, so a site's gateway
// cannot inject faults. The word holds one fault, so two gateways cannot start two at once.
#pragma once

#include <atomic>
#include <bit>
#include <optional>

#include "core/base/ids.hpp"
#include "os/shared_memory.hpp"

namespace tidal::os {

enum class DemoFaultKind : std::uint8_t {
  kill_leader,
  stall_host,
  lose_two_replicas,
  last = lose_two_replicas
};

struct DemoFault {
  static constexpr std::uint32_t shortest_ms = 50;
  static constexpr std::uint32_t usual_ms = 3000;
  static constexpr std::uint32_t longest_ms = 30'000;

  DemoFaultKind kind = DemoFaultKind::kill_leader;
  ReplicaIndex leader = 0;   // of the target turbine
  std::uint16_t target = 0;  // a turbine, or the host that stalls
  std::uint32_t for_ms = 0;

  // Whether the fault kills this replica of its turbine: the leader, and perhaps the next one too.
  [[nodiscard]] bool kills(ReplicaIndex index) const {
    if (kind == DemoFaultKind::stall_host) return false;
    return index == leader ||
           (kind == DemoFaultKind::lose_two_replicas && index == (leader + 1) % replicas_per_unit);
  }
};

class DemoMailbox {
 public:
  DemoMailbox() : memory_(sizeof(Word)) {}
  explicit DemoMailbox(Descriptor inherited) : memory_(std::move(inherited)) {}

  // Returns false if another fault is in progress.
  [[nodiscard]] bool begin(DemoFault fault) const {
    std::uint64_t none = 0;
    return word().compare_exchange_strong(none, std::bit_cast<std::uint64_t>(fault));
  }

  void end() const { word() = 0; }

  [[nodiscard]] std::optional<DemoFault> in_progress() const {
    const auto fault = std::bit_cast<DemoFault>(word().load());
    return fault.for_ms > 0 ? std::optional{fault} : std::nullopt;
  }

  [[nodiscard]] int descriptor() const { return memory_.descriptor(); }

 private:
  using Word = std::atomic<std::uint64_t>;

  [[nodiscard]] Word& word() const { return *reinterpret_cast<Word*>(memory_.bytes().data()); }

  SharedMemory memory_;
};

}  // namespace tidal::os
