// Which gateway to ask. Most calls are safe to repeat, so a client need not wait to learn whether a
// slow gateway is dead. After a short delay it asks the next one as well, and takes the first
// answer that is good enough: a hedged request (Dean and Barroso, "The Tail at Scale").
#pragma once

#include <boost/asio/any_io_executor.hpp>
#include <boost/asio/awaitable.hpp>
#include <list>
#include <map>

#include "client/client.hpp"

namespace tidal::gateway {

struct CallTimeouts {
  Duration hedge_delay{};  // from the start of one attempt to the start of the next
  Duration attempt{};      // until an attempt is given up
};

// A healthy gateway usually answers a read within the first, and always within the second.
inline constexpr std::int64_t hedge_delay_cycles = 3;
inline constexpr std::int64_t attempt_timeout_cycles = 250;

constexpr CallTimeouts hedged(Duration cycle_length) {
  return {cycle_length * hedge_delay_cycles, cycle_length * attempt_timeout_cycles};
}

// No hedging: the next gateway is asked only when the previous attempt has ended.
constexpr CallTimeouts one_at_a_time(Duration timeout) { return {timeout, timeout}; }

struct HedgedCall {
  std::string method;
  std::string path;
  std::string body;        // for the first attempt
  std::string retry_body;  // for later ones
  CallTimeouts timeouts;

  // Is given each reply, until it returns true. `only_attempt` if no other attempt can have had any
  // effect.
  std::function<bool(Reply reply, bool only_attempt)> accept;

  // A long call's silence shows nothing. So for this long its first gateway is also asked something
  // quick, in each `probe_period`. If that is not answered in time, the call is hedged at once.
  Duration probed_for{};
  Duration probe_period{};
};

// The gateway has no such route, and so has done nothing.
bool is_from_older_build(const Reply& reply);

class GatewayPool {
  struct PooledGateway;

 public:
  // Throws InputError for a bad URL or token, or if there is no gateway.
  GatewayPool(const boost::asio::any_io_executor& executor, const Access& access,
              std::size_t preferred);
  ~GatewayPool();

  // Makes at most one attempt more than the gateways have addresses, and leaves none in flight.
  boost::asio::awaitable<void> make(HedgedCall call);

  // Takes the first reply of a gateway that is able to answer. If none is, it gives the last reply.
  // A read is refused only if no gateway answers it.
  boost::asio::awaitable<Reply> ask(std::string method, std::string path, std::string body,
                                    CallTimeouts timeouts);

  // For a change that has no label. It goes to the next gateway only if the last did not take it.
  boost::asio::awaitable<Reply> send_once(std::string method, std::string path, std::string body,
                                          Duration timeout);

  // Posts to the best gateway that has not been `tried`, or gives nothing if none is left. After
  // the first, a gateway is passed over unless it shows within `probe_timeout` that it is alive.
  using Tried = std::vector<PooledGateway*>;
  boost::asio::awaitable<std::optional<Reply>> post_to_next(std::string path, std::string body,
                                                            Tried& tried, Duration probe_timeout,
                                                            Duration timeout);

  // Asks one gateway after another for `path`, until a reply costs nothing or all have been asked.
  // The first with the cheapest reply is preferred from then on. False if no reply had a cost.
  using CostOfReply = std::function<std::optional<std::size_t>(const Reply&)>;
  boost::asio::awaitable<bool> prefer_cheapest(std::string path, CallTimeouts timeouts,
                                               CostOfReply cost_of);

  [[nodiscard]] std::size_t size() const;

  // For a while, the gateway that would be asked first is asked last.
  void demote_best();

  [[nodiscard]] const boost::asio::any_io_executor& executor() const { return executor_; }

 private:
  struct CallState;

  boost::asio::awaitable<void> make_attempts(CallState& state);
  static boost::asio::awaitable<bool> answers_probes(PooledGateway& gateway, CallState& state);
  PooledGateway& best(const std::vector<PooledGateway*>& except = {});
  [[nodiscard]] std::ptrdiff_t lookups_under_way() const;
  void add_routes_found();
  void prefer_among_addresses(const PooledGateway& answered);
  void start_attempt(PooledGateway& gateway, CallState& state);

  boost::asio::any_io_executor executor_;
  std::list<PooledGateway> gateways_;               // in order of preference
  std::map<std::string, Duration> last_read_took_;  // by path, at the gateway that answered
};

}  // namespace tidal::gateway
