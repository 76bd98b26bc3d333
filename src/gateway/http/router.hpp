// Finds a request's route, and lets it through only if the caller has the role that the route
// requires. Every request but a GET ends up in the audit trail, whether or not its route records
// it.
#pragma once

#include <set>
#include <span>

#include "core/schedule/schedule.hpp"
#include "gateway/http/call.hpp"
#include "gateway/http/event_loop.hpp"
#include "gateway/http/messages.hpp"
#include "gateway/http/rate_limiter.hpp"
#include "gateway/http/resent_calls.hpp"

namespace tidal::gateway {

// Keeps other sites' pages out. There are no cookies, so such a page cannot borrow a session, but
// it could still use an operator's browser to guess passwords at a gateway on loopback. A browser
// says where a page is from in Origin, and which name it looked up in Host.
class Origins {
 public:
  Origins(const std::vector<GatewayConfig>& gateways, std::uint16_t own_index);

  // Throws HttpError unless the request is from a program, or from a page of one of the gateways.
  void admit(const HttpRequest& request) const;

  // What to add to every response to this request, where it has no such header of its own.
  [[nodiscard]] Headers headers_for(const HttpRequest& request) const;

 private:
  [[nodiscard]] bool is_ours(std::string_view origin, std::string_view host) const;

  bool has_tls_;
  std::string own_name_;
  std::set<std::string, std::less<>> origins_;
};

struct Route {
  std::string_view method;
  std::string path;  // as in spec/openapi.json: a segment like {name} stands for any one segment
  AccessRole required_role;
  std::function<void(const Call&)> serve;
  // A repeat or a late copy of a call does no harm, or the route guards against it. Otherwise the
  // router refuses a change that has an Idempotency-Key, or has waited in a gateway that hung.
  bool takes_repeats = false;
  // It may be called to stop or curtail, or to log out, so it serves a caller who `may_be_revoked`.
  // For anything else that it does, it must call `require_unrevoked` itself.
  bool may_restrain = false;
};

// Long enough for a gateway to ask the others again after two messages have been lost.
inline constexpr Duration revocation_delay = 3s;

// Says who is calling. accounts/credentials.hpp implements it.
class Authenticator {
 public:
  virtual ~Authenticator() = default;

  // An anonymous caller, if the secret is not valid now.
  [[nodiscard]] virtual Caller identify(std::string_view secret) const = 0;

  // Whether the accounts are up to date. Until they are, only the site token is valid.
  [[nodiscard]] virtual bool is_current() const = 0;

  // Whether the secret is known to have been revoked, or to have expired.
  [[nodiscard]] virtual bool has_ended(std::string_view secret) const = 0;

  // Whether other gateways may have saved a revocation, over `revocation_delay` ago, that this one
  // lacks. That goes for a lower role and a new password too.
  [[nodiscard]] virtual bool may_lack_revocation() const = 0;

  // As in Ledger, for the one that has the accounts.
  [[nodiscard]] virtual bool may_be_left_out() const = 0;
  virtual void fetch_saved(std::function<void(bool)> fetched) const = 0;

  // Grows with every change that could make a secret invalid.
  [[nodiscard]] virtual std::uint64_t version() const = 0;
};

// Throws a 503 while the accounts may be out of date.
void require_current(const Authenticator& authenticator);

// Throws a 503 if the caller `may_be_revoked`.
void require_unrevoked(const Call& call);

// For a change that cannot tell its repeat. Throws InputError if the call has that header.
void refuse_idempotency_key(const Call& call);

class Router {
 public:
  Router(EventLoop& loop, const Authenticator& authenticator, AuditLog& trail, Origins origins);

  // Where two routes fit a request, the one added first gets it.
  Route& add(Route route) { return routes_.emplace_back(std::move(route)); }

  // Like: router.add("GET", "/api/v1/summary", AccessRole::view, &Routes::get_summary, this)
  template <typename Member, typename Group>
  Route& add(std::string_view method, std::string path, AccessRole required_role, Member serve,
             Group* group) {
    return add({method, std::move(path), required_role, std::bind_front(serve, group)});
  }

  // An operator's POST that `takes_repeats` and `may_restrain`.
  void add_restraining(std::string path, std::function<void(const Call&)> serve) {
    add({"POST", std::move(path), AccessRole::operate, std::move(serve), true, true});
  }

  // A GET whose answer never changes.
  void add_fixed(std::string path, AccessRole required_role, const HttpResponse& response) {
    add({"GET", std::move(path), required_role,
         [response](const Call& call) { call.respond(response); }});
  }

  [[nodiscard]] std::span<const Route> routes() const { return routes_; }

  // From a call's arrival to its deadline.
  void set_call_lifetime(Duration lifetime) { call_lifetime_ = lifetime; }

  // See Call::is_proxied.
  void set_proxies(std::vector<std::string> addresses) { proxies_ = std::move(addresses); }

  void handle(const HttpRequest& request, const Respond& respond);

  // For a change that was refused before it could become a call. Its sender has shown no token.
  void record_refusal(const AuditEvent& event, const std::string& why) {
    record(event, problem_response(HttpStatus::bad_request, why));
  }

  // Call at every turn of the loop. It resumes the calls that wait, ends the streams
  // of callers whose credentials are no longer valid, and records the counts of refusals that no
  // later one has carried.
  void advance();

 private:
  // What is kept of a request until it is answered.
  struct Exchange {
    Respond respond;
    Headers headers;
    std::string secret;
    Caller caller;
    std::string from;
    AccessRole required_role = AccessRole::none;
    std::optional<AuditEvent> unaudited;  // what to record, unless the route audits the call itself
    // A stop does not wait for the audit trail's disk, so its answer does.
    bool awaits_trail = false;
    std::optional<HttpResponse> held_answer;
    std::function<bool()> is_on_record;
  };

  // A caller with an open stream.
  struct StreamReader {
    std::weak_ptr<Subscription> events;
    std::string secret;
    AccessRole required_role;
  };

  // One caller's refusals that came too fast.
  struct Unrecorded {
    AuditEvent newest;
    std::string detail;
    bool is_anonymous = false;
    LocalTime at;
    std::size_t earlier = 0;
  };

  struct CallAwaitingReports {
    std::function<bool(LocalTime)> have_come;
    std::function<void()> serve_anew;
  };

  [[nodiscard]] bool has_hung_since(LocalTime time) const;
  [[nodiscard]] CallDeadline deadline_of(const HttpRequest& request) const;
  void await_sender(const CallDeadline& deadline, Call::Proceed proceed);
  void attempt_or_postpone(const HttpRequest& request, const CallDeadline& deadline,
                           const Respond& respond, std::optional<bool> holds_saved);
  void attempt(const HttpRequest& request, const CallDeadline& deadline, const Respond& respond,
               std::optional<bool> holds_saved);
  void dispatch(Call& call, Exchange& exchange);
  void serve_route(const Route& route, Call& call, Exchange& exchange);
  void authorize(const Call& call, const Exchange& exchange) const;
  void serve_unless_resent(const Route& route, Call& call, Exchange& exchange);
  void serve_change(const Route& route, const Call& call) const;
  AuditLog::Conclude releasing_answer(const std::shared_ptr<Exchange>& exchange,
                                      const AuditLog::Conclude& conclude);
  void answer(Exchange& exchange, HttpResponse response);
  void record(const AuditEvent& event, const HttpResponse& response);
  bool try_to_record(const Unrecorded& refusal);
  void record_ends_of_bursts();

  EventLoop& loop_;
  const Authenticator& authenticator_;
  AuditLog& trail_;
  Origins origins_;
  std::vector<std::string> proxies_;
  std::vector<Route> routes_;
  Duration call_lifetime_ = 1s;
  LocalTime advanced_ = loop_.now();
  LocalTime woken_ = advanced_;  // when it last came out of a hang
  std::vector<std::pair<CallDeadline, Call::Proceed>> awaiting_senders_;
  std::vector<CallAwaitingReports> awaiting_reports_;
  ResentCalls resent_calls_;

  std::vector<StreamReader> readers_;
  LocalTime readers_checked_;
  std::uint64_t version_checked_ = 0;

  // Refusals are recorded at a bounded rate, or anyone could fill the trail and push out what
  // matters.
  RateLimiter refusals_by_caller_{20, 1s};
  RateLimiter anonymous_refusals_{200, 1s};
  std::map<std::string, Unrecorded> unrecorded_;  // by caller and address
};

}  // namespace tidal::gateway
