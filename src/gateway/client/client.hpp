// An operator's end of the HTTP interface. It keeps connections open, has any number of calls in
// flight, and asks the next gateway too when one fails or dawdles. It labels each submission before
// the first attempt, so that however many gateways it tries, the change applies at most once.
//
// Each client has one thread, on which it calls back; a callback must not block or throw. Its
// methods may be called from any thread, and every call is answered within a few seconds.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "gateway/client/access.hpp"
#include "gateway/core/array_view.hpp"
#include "gateway/core/submission.hpp"

namespace tidal::gateway {

inline constexpr const char* summary_path = "/api/v1/summary";
inline constexpr const char* status_path = "/api/v1/status";
inline constexpr const char* move_path = "/api/v1/places/move";

inline constexpr const char* format_path = "/api/v1/format";

inline std::string format_order(Format format) {
  return R"({"format":)" + std::to_string(format) + '}';
}

inline std::string turbine_path(TurbineId turbine) {
  return "/api/v1/turbines/" + std::to_string(turbine);
}

struct Reply {
  unsigned status = 0;  // zero if no gateway answered, and then `body` says why
  std::string body;
};

class Client {
 public:
  // Prefers gateway number `preferred`, modulo how many there are. Throws InputError for a bad URL.
  explicit Client(const Access& access, std::size_t preferred = 0);
  ~Client();  // waits until every call has been answered

  // Leave the label empty. The result has an entry for each turbine, whatever happens.
  void submit(Submission submission, std::function<void(Result)> done);

  // A watcher gets `status_path`. The body is not parsed, so watching costs the client little.
  void get(std::string path, std::function<void(Reply)> done);

  // Drains or undrains a host. The next gateway is asked only once the last has had all its time.
  void set_drained(HostId host, bool drained, std::function<void(Reply)> done);

  // Posts a change of hosts, law or format, to one gateway at a time. It alone may take minutes.
  void reconfigure(std::string path, std::string json, std::function<void(Reply)> done);
  void move_places(HostId host, std::function<void(Reply)> done);

  // Overrides a hold with whatever version it shows, unseen: for drills, not for people.
  void reform(TurbineId turbine);

  // For callers that can wait.
  Result submit(Submission submission);
  Reply set_drained(HostId host, bool drained);
  Reply reconfigure(std::string path, std::string json);
  Reply move_places(
      std::optional<HostId> host);  // to where the plan wants them; one host's, or all
  Reply get(std::string path);
  Reply post(std::string path, std::string json);  // only for what is safe to repeat
  Reply send(std::string method, std::string path, std::string json = {});  // asks one at a time
  std::optional<Summary> summary();  // none if no gateway gave one
  std::vector<Latch> latches();      // by turbine; empty if no gateway gave them

 private:
  class Engine;
  std::unique_ptr<Engine> engine_;
};

}  // namespace tidal::gateway
