// The caller's end of the gateways' HTTP interface, which the command line and the drills use.
//
// Any gateway may be dead or slow, so a client hedges: it also asks the next gateway when the first
// has not answered in time. It labels each change of setpoints before the first attempt, so that
// the change applies at most once however many gateways receive it.
//
// Each client has one thread, on which it runs callbacks; a callback must not block or throw.
// Methods may be called from any thread, and any number of calls may be in flight.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "gateway/link/array_view.hpp"
#include "gateway/link/submission.hpp"

namespace tidal::gateway {

inline constexpr const char* summary_path = "/api/v1/summary";
inline constexpr const char* status_path = "/api/v1/status";
inline constexpr const char* hosts_path = "/api/v1/hosts";

inline std::string turbine_path(TurbineId turbine) {
  return "/api/v1/turbines/" + std::to_string(turbine);
}

// Where an array's gateways are, and the token that they accept.
struct Access {
  std::vector<std::string> gateways;  // each like http://127.0.0.1:8080
  std::string token;
  std::filesystem::path authority;  // the certificate to trust for https; if empty, the system's
  std::string place;  // from where the caller works, percent-encoded; a drain belongs to it

  // For a question about one particular gateway, which no other may answer in its place.
  [[nodiscard]] Access only(const std::string& url) const {
    return {{url}, token, authority, place};
  }
};

// Reads the access.json that `tidal up` and `tidal init` write. Throws InputError.
Access read_access(const std::filesystem::path& file);

struct DrainOptions {
  bool force = false;     // an undrain then ends anybody's drain
  bool in_place = false;  // a drain then uses no spare
};

struct Reply {
  unsigned status = 0;  // zero if no gateway answered, and then `body` says why
  std::string body;
  TrueTime written;                 // by when the kernel had taken all of the request
  bool may_have_been_read = false;  // it got no answer, but a gateway may have acted on it
};

// Whether a gateway may have acted in spite of this status. A proxy's 503 proves nothing.
bool leaves_open(const Reply& failure);

// From the reply to a drain or an undrain.
int replicas_yet_to_move(const Reply& reply);

// The body of a successful reply. Throws InputError for a failure that the user can correct, and
// std::runtime_error if no gateway could answer.
std::string body_of(Reply reply);

class Client {
 public:
  // Prefers gateway number `preferred`, modulo how many there are. Throws InputError for a bad URL.
  explicit Client(const Access& access, std::size_t preferred = 0);
  struct BestInformed {};
  Client(const Access& access, BestInformed tag);  // begins with `prefer_best_informed`
  ~Client();                                       // waits until every call has been answered

  // Hedged calls, so `post` is only for what is safe to repeat.
  Reply get(std::string path);
  Reply get_from_disk(std::string path);  // for an answer that may wait for a slow disk
  Reply post(std::string path, std::string json);
  std::optional<Summary> summary();  // none if no gateway gave one
  std::vector<Latch> latches();      // by turbine; empty if no gateway gave them

  // Leave the submission's label empty. The result has an entry for each turbine, whatever happens.
  Result submit(Submission submission);

  // For a change without a label. Once a gateway may have read it, it is not repeated, as the
  // repeat would be a new order.
  Reply send(std::string method, std::string path, std::string json = {});

  // For an order that is safe to repeat, but not at two gateways at once. Each gateway that is
  // alive is given it in turn, until a reply `is_result`: any other may be a proxy's. Without one,
  // this gives the reply that says the most. `may_have_been_read` is set if any gateway but that of
  // the result may have acted.
  Reply post_in_turn(const std::string& path, const std::string& json,
                     const std::function<bool(const Reply&)>& is_result);

  // Makes the gateway that hears the most units the first choice. One that is cut off from
  // them still answers, with what it knew before. If any are `named`, only those count.
  void prefer_best_informed(std::vector<TurbineId> named = {});

  // These ask the next gateway only after the previous one has failed or timed out.
  // The order is repeated for as long as the host's replicas keep moving to a spare, or back.
  Reply set_drained(HostId host, bool drained, DrainOptions options = {});

  // So do these changes of the units' configuration, which may take minutes.
  Reply reconfigure(std::string path, std::string json);
  Reply move_replicas(std::optional<HostId> host);  // one host's, or all, to their planned hosts
  Reply move_replicas_of_stage();                   // only those that the stage in progress moves
  Reply raise_format(Format format);

  // For drills, which must not wait. Those without a callback discard the reply.
  void get(std::string path, std::function<void(Reply)> done);
  void send(std::string method, std::string path, std::string json,
            std::function<void(Reply)> done);
  void submit(Submission submission, std::function<void(Result)> done);
  void start_post(std::string path, std::string json,
                  std::function<void(Reply)> done);  // as `send`
  void start_set_drained(HostId host, bool drained, DrainOptions options);
  void start_reconfigure(std::string path, std::string json);
  void start_move_replicas(HostId host);
  void start_raise_format(Format format);
  void start_force_cold_start(TurbineId turbine);  // from whichever setpoints the unit shows

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace tidal::gateway
