// One request, as the route that serves it sees it: its URL taken apart, its caller, and the means
// to answer it and to audit it. To answer later, keep a copy of `respond`.
#pragma once

#include <map>
#include <nlohmann/json.hpp>
#include <optional>
#include <stdexcept>

#include "core/base/ids.hpp"
#include "gateway/http/messages.hpp"

namespace tidal::gateway {

// Thrown by a route that has not answered, this becomes the answer. An InputError becomes a 400.
class HttpError : public std::runtime_error {
 public:
  HttpError(HttpStatus status, const std::string& detail, std::chrono::seconds retry_after = {})
      : std::runtime_error(detail), status_(status), retry_after_(retry_after) {}

  [[nodiscard]] HttpResponse response() const;

 private:
  HttpStatus status_;
  std::chrono::seconds retry_after_;
};

// What somebody set out to do.
struct AuditEvent {
  std::string action;  // like "setpoints" or "host.drain"
  std::vector<TurbineId> turbines;
  std::string subject;  // what else it was done to, like "host 7"
  nlohmann::json before;
  nlohmann::json after;
  bool is_stop = false;  // a stop is done at once, without waiting for the audit log
  // It orders no turbine or host, and its answer says how durable it is. So it is done even if no
  // disk takes its entry: people must be able to log in, or to revoke a token.
  bool needs_no_disk = false;
  // It only lowers a limit, which the grid may demand. So it waits for a slow disk like any order,
  // but is done without an entry on disk if the disk has failed.
  bool is_curtailment = false;
  std::function<void()> on_unlogged;  // called in place of the act, if that is refused
  // Called once a disk has the entry, and a stop's outcome too. `is_counted` says whether damage to
  // it would be noticed; see CountSync.
  std::function<void(std::function<bool()> is_counted)> on_disk;
  std::string who;                    // Call::audit fills in these two
  std::string from;                   // a network address
  std::optional<Cycle> export_order;  // the tick of its ordinal, by which units know it
  bool is_turned_away = false;  // this gateway could not take the call, which another may have
};

enum class AuditOutcome : std::uint8_t {
  begun,    // and not yet concluded
  saved,    // done, and on two disks
  done,     // with no promise about disks
  partial,  // saved at some turbines, and refused by the rest
  refused,  // and so without any effect
  unknown,
  last = unknown,
};

struct AuditResult {
  AuditOutcome outcome = AuditOutcome::begun;
  std::string detail;
  Cycle cycle;                     // from which it holds; zero for the array's present one
  nlohmann::json before;           // replaces that of the event, if it is known only now
  std::function<void()> on_saved;  // for a caller who waits until the entire entry is saved
  // For a stop, or if the disk is known to be slow, this waits for any disk, within bounds.
  // Otherwise it is called at once.
  std::function<void()> on_logged;
  nlohmann::json stop_cycles;  // see AuditEntry in spec/openapi.json for these three
  nlohmann::json generations;
  nlohmann::json revisions;
};

// Where calls are audited. store/audit_trail.hpp implements it.
class AuditLog {
 public:
  using Conclude = std::function<void(const AuditResult&)>;
  using Act = std::function<void(const Conclude&)>;

  virtual ~AuditLog() = default;

  // Logs the event and then calls `act`, which does it and concludes once, at any time. Acts keep
  // their order, but a stop overtakes. One may run after this has returned, so it must own what it
  // uses, and not throw.
  virtual void perform(const AuditEvent& event, const Act& act) = 0;

  // For what is over already, or was refused.
  virtual void record(const AuditEvent& event, const AuditResult& result) = 0;
};

using UrlParameters = std::map<std::string, std::string, std::less<>>;

// Thrown by a route that has done nothing yet, and must wait. The router then serves the call anew.
struct CallPostponed : std::exception {};

// It waits for the other gateways.
struct SavedEntriesNeeded : CallPostponed {};

// It waits for the units; see fresh_view.hpp.
struct ReportsNeeded : CallPostponed {
  std::function<bool(LocalTime now)> have_come;
};

// An audit entry may wait this long for a disk. A change that no unit's cycle dates gets it on top
// of its deadline, so that a short hang keeps nobody from lowering the export limit, say.
inline constexpr Duration slow_disk_grace = 1s;

struct Call {
  const HttpRequest& request;
  Caller caller;
  UrlParameters path;   // by the names in the route's pattern
  UrlParameters query;  // percent-decoded, as `path` is
  LocalTime now;
  Respond respond;

  // AuditLog::perform in the caller's name. If a route changes something without calling this, the
  // router audits the call by its path and its answer alone. It answers 503 for an unlogged one.
  std::function<void(AuditEvent, const AuditLog::Act&)> audit;

  CallDeadline deadline;

  // Calls `proceed` once it is known whether the sender has left, with the time as the deadline
  // counts it: without the wait for the call's audit entry.
  using Proceed = std::function<void(LocalTime)>;
  std::function<void(Proceed)> await_sender;

  // Like `audit`, but answers 503 in place of the act if the deadline is over by then.
  void audit_unless_overdue(AuditEvent event, const AuditLog::Act& act, Duration grace = {}) const;

  // For an act that then waits for a password's hash, behind any number of strangers' logins. Time
  // alone must not refuse it, so this is true only if its sender has left or the gateway has hung.
  std::function<bool()> is_given_up;

  std::optional<bool> holds_saved;  // none until the other gateways have been asked

  // Whether this gateway holds all that was saved with the accounts before the call came. Among
  // three or more it has to ask, so a route calls these before it does anything. The second throws
  // a 503.
  [[nodiscard]] bool holds_all_saved() const;
  void require_all_saved() const;

  // The caller has a session or token, and this gateway may have missed its revocation.
  bool may_be_revoked = false;

  // It came through one of the site's proxies, so its connection shows nothing of its age.
  bool is_proxied = false;

  [[nodiscard]] std::string_view header(std::string_view name) const {
    return header_in(request.headers, name);
  }

  // A path parameter that numbers one of `count` things, like {turbine}; otherwise throws a 404.
  [[nodiscard]] std::size_t index(std::string_view name, std::size_t count) const;

  // Query parameters, if given. One that should be a number and is not, or is out of range, throws
  // a 400.
  [[nodiscard]] std::optional<std::string> text(std::string_view name) const;
  [[nodiscard]] std::optional<std::int64_t> number(std::string_view name, std::int64_t least = 0,
                                                   std::int64_t most = INT64_MAX) const;
};

// These two are for an order that has neither an expiry nor a condition, and so is dated by its
// connection (link/dated_connection.hpp). The first throws an InputError that asks for `instead`.
void refuse_if_proxied(const Call& call, std::string_view instead);
Respond ending_connection(const Respond& respond);

inline constexpr const char* waited_too_long =
    "nothing was changed, as the order waited too long; give it again";

inline constexpr const char* no_disk_for_the_trail =
    "this call changed nothing, as no gateway's disk took its audit entry in time; stops still "
    "work; try "
    "another gateway, or repair the disks";

inline constexpr const char* may_lack_saved_entries =
    "this gateway cannot reach the others, which may have saved what it lacks; try another, or if "
    "none is left see `tidal account trust --help`";

// The target of a request is like /api/v1/turbines/7/history?last_s=60.
std::string_view path_of(std::string_view target);

// Throws InputError if the query is wrongly encoded.
UrlParameters query_of(std::string_view target);

// If `path` fits `pattern`, its segments that stand for the pattern's {names}, still encoded.
std::optional<UrlParameters> match(std::string_view pattern, std::string_view path);
void decode(UrlParameters& parameters);  // throws InputError if one is wrongly encoded

}  // namespace tidal::gateway
