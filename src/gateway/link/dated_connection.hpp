// Dates an order that carries no expiry and no condition of its own.
//
// A network can hold such an order for any time, and the gateway then gets the same bytes as from
// a client that has just sent them. But no order is older than its connection. So one that arrives
// soon after its connection opened is fresh. Any later one may replace only what this gateway knew
// at the opening, and what that same connection has set since. The unit checks that condition, so
// it holds even at a gateway that was cut off meanwhile.
//
// The time of the last answer would be a later date, but a wrong one: a client may send several
// requests before it reads any answer.
#pragma once

#include <deque>
#include <map>
#include <memory>

#include "gateway/link/array_view.hpp"
#include "gateway/link/submission.hpp"

namespace tidal::gateway {

struct ShownRevision {
  GenerationId generation{};  // zero if the gateway had not heard the unit
  Revision revision;

  friend bool operator==(ShownRevision, ShownRevision) = default;
};

using ShownRevisions = std::vector<ShownRevision>;  // by turbine

class DatedConnection {
 public:
  DatedConnection(LocalTime opened, std::shared_ptr<const ShownRevisions> at_opening,
                  Duration lifetime)
      : opened_(opened), at_opening_(std::move(at_opening)), lifetime_(lifetime) {}

  [[nodiscard]] LocalTime opened() const { return opened_; }

  // Whether an order that arrives now may have outlived a request's lifetime on its way.
  [[nodiscard]] bool is_old(LocalTime now) const { return now - opened_ > lifetime_; }

  // Makes the order depend on what was known at the opening.
  void add_condition(Submission& order) const;

  // Whether the gateway hears these turbines, and finds them as this connection left them.
  [[nodiscard]] bool finds_unchanged(std::span<const TurbineId> turbines, const ArrayView& array,
                                     LocalTime now) const;

  // Call with the result of each order that came on this connection. With `had_condition`, it
  // explains any refusal that the condition has caused, and marks the connection as outdated.
  void note(Result& result, bool had_condition);

  // An order was refused for the connection's age, and so would its repeat be. It must be closed.
  [[nodiscard]] bool is_outdated() const { return is_outdated_; }

 private:
  // The newest revision that an order for each value may replace.
  struct Replaceable {
    GenerationId generation{};
    LastSet revisions;
    Revision unbroken;  // no other client has made a revision between the opening and this one
  };

  [[nodiscard]] Replaceable replaceable(TurbineId turbine) const;

  LocalTime opened_;
  std::shared_ptr<const ShownRevisions> at_opening_;  // null if nothing was known
  Duration lifetime_;
  std::map<TurbineId, Replaceable> own_;
  bool is_outdated_ = false;
};

inline constexpr const char* changed_since_opening =
    "it may have been changed since this connection opened, and an order without an expiry or a "
    "condition may be as old as its connection; if it is still wanted, send it on a new one";

// What the gateway knew of the turbines' revisions at a few recent times. Connections that open
// at about the same time share one copy.
class RevisionHistory {
 public:
  explicit RevisionHistory(const ArrayView& array) : array_(array) {}

  // Call often.
  void advance(LocalTime now);

  [[nodiscard]] std::shared_ptr<DatedConnection> open(LocalTime opened) const;

 private:
  const ArrayView& array_;
  std::deque<std::pair<LocalTime, std::shared_ptr<const ShownRevisions>>> copies_;  // oldest first
};

}  // namespace tidal::gateway
