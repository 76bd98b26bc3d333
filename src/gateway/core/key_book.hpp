// Makes an idempotency key apply at most once, for far longer than a unit keeps a receipt.
//
// The first gateway to meet a key *claims* it: it fixes the request's label, and writes that to the
// ledger before it sends anything. Whoever meets the key again sends the same label, so the units
// know it for a repeat, or find it expired. As a repeat may be under way elsewhere at any moment,
// no attempt is a first attempt: only the claim and the units can refuse.
//
// Two gateways may claim a key at once. Each reads the others' claims after they have read its own,
// so at least one sees its rival before it sends. Rivals for the same request may both go on, since
// a unit knows them by one id. A gateway that sees a rival for another request sends nothing.
//
// A gateway that cannot reach the others goes on *alone*, or the loss of one would stop them all.
// It cannot tell whether they are dead or doing the same, but the unit can. The unit notes when it
// last took a key from a gateway that was alone, and takes none from another gateway that has not
// read the ledger up to then. So two gateways that are cut off from each other never both apply a
// key, and the one that comes second says that it cannot know.
//
// A repeat must not undo a stop that the first attempt could not. Nobody can tell which attempt was
// the first, so each notes the stops that were known when it arrived, and the key undoes only those
// that all the notes have. A gateway that is alone may lack a note: the first attempt may have been
// waiting at another ever since the two last met. It allows for one from that time.
#pragma once

#include <deque>
#include <map>

#include "gateway/core/array_view.hpp"
#include "gateway/core/submission.hpp"

namespace tidal::gateway {

inline constexpr Duration key_lifetime = 1h;

struct KeyClaim {
  Hash key{};
  Hash body{};
  std::uint8_t gateway = 0;
  Cycle start;
  std::vector<Cycle> expiries;          // these two by the submission's turbines
  std::vector<Cycle> shared_until;      // see KeyCheck
  std::vector<KnownStops> known_stops;  // likewise, but only for an order to start

  friend bool operator==(const KeyClaim&, const KeyClaim&) = default;
};

class KeyBook {
 public:
  KeyBook(std::uint8_t self, std::size_t gateways, const ArrayView& array)
      : self_(self), gateways_(gateways), array_(array) {}

  // Call often. This gateway has heard every claim that any other made before `caught_up_at`.
  void advance(std::optional<LocalTime> caught_up_at, LocalTime now);

  [[nodiscard]] bool is_claimed(Hash key) const { return find(key) != nullptr; }

  // Whether the key stands for another request, and as far as is known for that one only.
  [[nodiscard]] bool is_misused(Hash key, Hash body) const;

  // The key's claim, which is made if there is none. Null if the book is full, or this gateway has
  // not caught up since it started: its disk may be old without its knowing.
  const KeyClaim* claim(Hash key, Hash body, const Submission& submission, LocalTime now);

  // Call as soon as a request is read, for its claim may come late or never. For an order to
  // start it gives a note for the ledger, unless that is no news: a claim with only `known_stops`.
  std::optional<KeyClaim> note_arrival(Hash key, const Submission& submission, LocalTime now);

  // All of the key's notes as one. None if it was never an order to start.
  [[nodiscard]] std::optional<KeyClaim> note_of(Hash key) const;

  // Shared means that every gateway has heard the claim, and this one has heard any rival.
  void mark_shared(Hash key);
  [[nodiscard]] bool is_shared(Hash key) const;

  // From the ledger.
  void hear(const KeyClaim& claim, LocalTime now);

  // The submission under its key's label, to be sent once a disk holds the claim. None if the key
  // has no claim, or claims for different requests.
  [[nodiscard]] std::optional<Submission> labelled(Submission submission, Hash key, LocalTime now);

  // Takes back what the same key under another gateway's label could belie.
  void allow_for_rivals(Result& result, Hash key) const;

 private:
  struct Entry {
    KeyClaim claim;
    bool is_shared = false;
    bool has_rival = false;    // another gateway claimed the key too
    bool is_disputed = false;  // and for another request
  };

  // Each unit had decided its cycle by then.
  struct Snapshot {
    LocalTime taken;
    std::vector<Cycle> decided;
  };

  [[nodiscard]] const Entry* find(Hash key) const;
  bool note(Hash key, const std::vector<KnownStops>& known, LocalTime now);
  const KeyClaim& add(const Entry& entry, LocalTime now);
  [[nodiscard]] Snapshot snapshot(LocalTime now) const;

  std::uint8_t self_;
  std::size_t gateways_;
  const ArrayView& array_;
  std::optional<Snapshot> shared_;  // the newest from before it had caught up
  std::optional<Snapshot> next_shared_;
  std::map<Hash, Entry> entries_;
  std::deque<std::pair<LocalTime, Hash>> by_age_;
  std::map<Hash, std::vector<KnownStops>> notes_;  // what all of a key's notes have in common
  std::deque<std::pair<LocalTime, Hash>> notes_by_age_;
  std::size_t bytes_ = 0;
};

// Units know a keyed request by this.
RequestId id_for(Hash key, Hash body);

// The answer to a key that can be neither claimed nor sent.
Result unchecked(const Submission& submission);

}  // namespace tidal::gateway
