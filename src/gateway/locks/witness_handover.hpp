// Carries the witness's entries between gateways, so that disks can be replaced one at a time.
//
// A gateway with no entry for a turbine asks every other gateway for theirs, and starts as a copy
// (Witness::take_copies). A gateway that is leaving asks what the others have synced, and its disk
// may go once that covers all its own entries. Neither needs any unit to be heard. A gateway
// answers as soon as it has read its disk, so two empty ones do not wait for each other.
#pragma once

#include <map>

#include "gateway/link/array_view.hpp"
#include "gateway/locks/witness_keeper.hpp"
#include "gateway/store/ledger.hpp"

namespace tidal::gateway {

class WitnessHandover {
 public:
  static constexpr std::string_view prefix = "witness ";  // of its messages

  // `ledger` says which gateways are in touch. With no transport, there are no others.
  WitnessHandover(Witness& witness, const WitnessKeeper& keeper, const ArrayView& view,
                  const EventLoop& loop, const Ledger& ledger, PeerTransport transport);

  void advance();
  [[nodiscard]] std::string answer(std::string_view message) const;

  // Whether this disk has its copies from every gateway that is in touch.
  [[nodiscard]] bool is_complete() const;

  void leave() { is_leaving_ = true; }
  // The first call fixes what the others must cover, so make it once no order is awaited.
  [[nodiscard]] Departure departure();
  // Why the departure has failed, for the log.
  [[nodiscard]] std::string shortfall() const;

 private:
  // Another gateway's entries are fetched a page at a time.
  struct WitnessSource {
    GatewayIndex gateway = 0;
    LocalTime due = LocalTime::min();  // never, while a question is under way
    bool wants_synced = false;
    WitnessCopies fetched{};
  };

  [[nodiscard]] bool lacks_copies_of(GatewayIndex gateway) const;
  void ask(WitnessSource& source);
  void take_page(WitnessSource& source, const std::string& reply);
  void note_cover(const WitnessCopies& synced);

  Witness& witness_;
  const WitnessKeeper& keeper_;
  const ArrayView& view_;
  const EventLoop& loop_;
  const Ledger& ledger_;
  PeerTransport transport_;
  std::vector<WitnessSource> sources_;
  std::uint64_t changes_with_copies_ = 0;  // as Witness::changes, after the last that a copy made
  bool is_leaving_ = false;
  std::optional<LocalTime> gives_up_at_;
  std::map<TurbineId, WitnessCopy> uncovered_;  // as they were at the first call of `departure`
};

}  // namespace tidal::gateway
