// Makes an idempotency key apply at most once, for far longer than a unit keeps a receipt.
//
// The first gateway to see a key *claims* it: it fixes the request's label, and writes that to the
// ledger before it sends anything. A gateway that sees the key again sends the same label, so the
// units recognize a repeat, or find it expired. As a repeat may be under way elsewhere at any
// moment, no attempt counts as a first attempt: only the claim and the units can refuse.
//
// Two gateways may claim a key at once. Each reads the others' claims after they have read its own,
// so at least one sees the competing claim before it sends. If both claims are for the same
// request, both may proceed, since they give it the same id. A gateway that sees a competing claim
// for a different request sends nothing.
//
// A gateway that cannot reach the others proceeds *alone*, or the loss of one gateway would stop
// them all. It cannot tell whether the others are dead or doing the same, but the unit can. The
// unit records when it last took a key from a gateway that was alone, and takes none from another
// gateway that has not read the ledger up to then. So two partitioned gateways never both apply a
// key, and the second answers that the outcome is unknown.
//
// Two bodies under one key may name different turbines, whose units share nothing. So a gateway
// that is alone first takes its claim to the *arbiter*, the unit of the lowest turbine in service,
// as a change of nothing. Only a bare stop does without that.
//
// A claim that was made alone is on one disk, and may be lost with it. The unit's record then shows
// a use that no claim explains, and no key is claimed for that turbine until the lost one's hour is
// over. Nor is one sent to a unit whose record this gateway has never seen. Every gateway may lose
// its disk at once, so a replica reports any later use of a key in that record's place.
// A cycle does not show which claim was used, so it also names each gateway's newest used claim. A
// ledger that has that one has all the earlier ones.
//
// Old disks can take a unit's cycles back to before a claim's expiry, and the unit has then
// forgotten the first attempt. So a claim's expiry holds only in the generation that it was made
// in.
//
// A key does not show when it was first sent, and its first attempt may be lost or still unread. So
// no attempt is dated by its arrival: a keyed order undoes only the stops that its body names.
#pragma once

#include <deque>
#include <map>

#include "gateway/link/array_view.hpp"
#include "gateway/link/submission.hpp"

namespace tidal::gateway {

inline constexpr Duration key_lifetime = 1h;

// A power cut adds an hour to the cycles. So a use that seems to be up to this old may be recent.
inline constexpr Duration longest_apparent_age = 24h;

// Whether the unit has cold-started again within a key's lifetime.
bool has_restarted_lately(const TurbineView& view, Duration cycle_length);

// By turbine and gateway, the last cycle in which a known claim can have been used.
using ClaimReach = std::map<std::pair<TurbineId, std::uint8_t>, Cycle>;

// By turbine and gateway, the newest claim that the unit has used.
using UsedClaims = std::map<std::pair<TurbineId, std::uint8_t>, ClaimId>;

// What a claim would send to the arbiter, if its gateway turns out to be alone.
struct Arbitration {
  TurbineId turbine = 0;
  Cycle expiry;
  Cycle shared_until;
  ClaimId id;

  friend bool operator==(const Arbitration&, const Arbitration&) = default;
};

struct KeyClaim {
  Hash key{};
  Hash body{};
  std::uint8_t gateway = 0;
  Cycle start;
  std::vector<Cycle> expiries;      // these three are in the order of the submission's turbines
  std::vector<Cycle> shared_until;  // see KeyCheck
  std::vector<TurbineId> turbines;
  bool is_for_all = false;
  bool is_stop = false;                   // so it may be reissued beyond its expiries
  std::vector<TurbineId> unheard;         // those whose record of isolated uses had never been seen
  std::vector<ClaimId> ids;               // in the order of `turbines`. Earlier releases made none
  std::vector<GenerationId> generations;  // likewise: those in which the expiries were counted
  std::optional<Arbitration> arbitration;  // none for a bare stop, or an order to the arbiter alone

  friend bool operator==(const KeyClaim&, const KeyClaim&) = default;
};

class KeyTable {
 public:
  KeyTable(std::uint8_t self, std::size_t gateways, const ArrayView& array)
      : self_(self), gateways_(gateways), array_(array) {}

  // Call often. This gateway has every claim that any other made before `caught_up_at`.
  void advance(std::optional<LocalTime> caught_up_at, LocalTime now);

  [[nodiscard]] bool is_claimed(Hash key) const { return find(key) != nullptr; }

  // Whether the key is claimed for a different request, and as far as is known for that one only.
  [[nodiscard]] bool is_misused(Hash key, Hash body) const;

  // The key's claim, which is made if there is none. Null if the table is full, or if this gateway
  // may be missing claims: it has not caught up since it started, or some have been lost.
  const KeyClaim* claim(Hash key, Hash body, const Submission& submission, LocalTime now);

  // What "all" meant when the key was claimed. None unless it was claimed for all turbines.
  [[nodiscard]] std::optional<TurbineNumbers> all_as_claimed(Hash key) const;

  // Whether the key is claimed for a turbine that this gateway's plan does not have yet.
  [[nodiscard]] bool is_claimed_beyond_plan(Hash key) const;

  // Shared means that every gateway has the claim, and this one has any competing claim.
  void mark_shared(Hash key);
  [[nodiscard]] bool is_shared(Hash key) const;

  // Takes a claim from the ledger.
  void observe(const KeyClaim& claim, LocalTime now);

  // The ledger keeps this for longer than the claims, so that an expired one is not taken for lost.
  [[nodiscard]] const ClaimReach& reach() const { return reach_; }
  void observe(const ClaimReach& reach);

  // The ledger keeps these likewise. Call this at least twice in a key's lifetime.
  const UsedClaims& review_used_claims(LocalTime now);
  void observe(const UsedClaims& used);

  // The submission with its key's label, to be sent once the claim is on a disk. None if the key
  // has no claim, or has claims for different requests.
  [[nodiscard]] std::optional<Submission> labelled(Submission submission, Hash key) const;

  // What must be saved before the key's order is sent. None if nothing need be.
  [[nodiscard]] std::optional<Submission> arbitration(Hash key) const;

  // Weakens the result where the same key, sent under another gateway's label, could contradict it:
  // a refusal becomes unknown.
  void allow_for_competing_claims(Result& result, Hash key) const;

  // Likewise where the key may have been served before a blackout, after which every disk of the
  // site went back. No trace of that attempt would be left.
  void allow_for_lost_claims(Result& result, const Submission& submission, LocalTime now) const;

 private:
  struct KeyEntry {
    KeyClaim claim;
    bool is_shared = false;
    bool has_competitor = false;  // another gateway claimed the key too
    bool has_conflict = false;    // and for a different request
    // Of the claim's turbines, as this gateway knew them when the claim had yet to be made.
    std::vector<GenerationId> earlier_generations;
  };

  // For each unit, a cycle that it had decided by the time `taken`.
  struct DecidedCycles {
    LocalTime taken;
    std::vector<Cycle> decided;
    std::vector<GenerationId> generations;
  };

  [[nodiscard]] const KeyEntry* find(Hash key) const;
  [[nodiscard]] Cycle shared_until(TurbineId turbine) const;
  [[nodiscard]] bool is_unheard(TurbineId turbine) const;
  [[nodiscard]] bool has_lost_claim(TurbineId turbine, Cycle cycle, LocalTime now) const;
  [[nodiscard]] KeyUse reported_use(TurbineId turbine,
                                    std::optional<ReplicaIndex> without = {}) const;
  [[nodiscard]] bool knows(TurbineId turbine, std::uint8_t gateway, ClaimId claim) const;
  [[nodiscard]] bool has_expiry_come_again(const KeyEntry& entry, std::size_t position) const;
  [[nodiscard]] bool may_have_gone_back(TurbineId turbine, LocalTime now) const;
  void forget_cycles_that_went_back(LocalTime now);
  void note_reach(const KeyClaim& claim, LocalTime now);
  const KeyClaim& add(const KeyEntry& entry, LocalTime now);
  [[nodiscard]] DecidedCycles decided_cycles(LocalTime now) const;

  std::uint8_t self_;
  std::size_t gateways_;
  const ArrayView& array_;
  std::optional<DecidedCycles> shared_;  // the newest taken before this gateway last caught up
  std::optional<DecidedCycles> next_shared_;
  LocalTime checked_;  // for cycles that went back
  std::map<Hash, KeyEntry> entries_;
  std::deque<std::pair<LocalTime, Hash>> by_age_;
  ClaimReach reach_;
  std::map<ClaimId, LocalTime> known_since_;
  UsedClaims used_;  // of those that are or were known
  std::uint32_t last_number_ = 0;
  std::vector<Cycle> first_decided_;  // by turbine: the first such cycle that this process heard of
  std::size_t bytes_ = 0;
};

// The id under which units know a request with an idempotency key.
RequestId id_for(Hash key, Hash body);

// For a bare stop whose key can be neither claimed nor checked. Its units are asked whether they
// have made it, and it is made anew at those that do not say so.
Submission with_unchecked_key(Submission stop, Hash key, Hash body);

// For a labelled order that the arbiter has not admitted. It can no longer apply, and only asks its
// units what became of any earlier attempt.
Submission only_asking(Submission labelled);

// The result for a key that can be neither claimed nor sent.
Result unchecked(const Submission& submission);

}  // namespace tidal::gateway
