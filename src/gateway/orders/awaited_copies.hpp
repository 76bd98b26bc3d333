// Holds back each "saved" until a gateway has the order on its own disk. Until then, a power cut
// and a unit's old disks could undo it with no witness to object (gateway/link/witness.hpp).
//
// The copy is normally this gateway's. If that is late, the other gateways are asked for theirs, so
// one disk that fails or hangs makes no outcome unknown. The order itself never waits for this.
#pragma once

#include <functional>
#include <list>
#include <map>

#include "gateway/http/event_loop.hpp"
#include "gateway/link/submission.hpp"
#include "gateway/link/witness.hpp"
#include "gateway/store/replication.hpp"

namespace tidal::gateway {

class AwaitedCopies {
 public:
  static constexpr std::string_view prefix = "copies ";  // of its messages

  using ByTurbine = std::map<TurbineId, CopiedState>;
  using Settled = std::function<void(const ByTurbine& lacking)>;

  AwaitedCopies(const Witness& witness, const EventLoop& loop, PeerTransport transport);

  // Both call back once, from a later `advance`. The second makes each outcome unknown that is
  // saved and has no copy.
  void await(ByTurbine wanted, Settled settled);
  void await(Result result, std::function<void(Result)> done);

  void advance();
  // Here, or by another gateway since the last `advance`.
  [[nodiscard]] bool is_any_awaited() const { return !waiters_.empty() || was_asked_; }

  // For another gateway's question.
  std::string answer(std::string_view message);

 private:
  struct CopyWaiter {
    ByTurbine lacking;
    Settled settled;
    LocalTime since;
    LocalTime deadline;
  };

  struct OtherWitness {
    std::uint16_t gateway = 0;
    bool is_asked = false;
    LocalTime asked_at = LocalTime::min();
    LocalTime diskless_at = LocalTime::min();  // when it was last asked in vain
  };

  void drop_copied(ByTurbine& lacking) const;
  [[nodiscard]] bool is_own_disk_out() const;
  [[nodiscard]] bool is_hopeless(const CopyWaiter& waiter) const;
  void ask(OtherWitness& peer);
  void take_reply(OtherWitness& peer, const std::string& reply);

  const Witness& witness_;
  const EventLoop& loop_;
  PeerTransport transport_;
  std::vector<OtherWitness> peers_;
  std::list<CopyWaiter> waiters_;  // oldest first
  bool was_asked_ = false;
  std::uint64_t saved_changes_ = 0;
  LocalTime kept_up_at_ = loop_.now();  // when this disk last ended a save, or had none to make
};

}  // namespace tidal::gateway
