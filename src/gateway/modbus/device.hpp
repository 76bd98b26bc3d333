// The array as a Modbus device, with no socket behind it.
//
// A write becomes the HTTP call that an operator would make, so it passes the same checks and
// enters the same audit trail. It is answered once its outcome is known, and with a Modbus
// exception unless it was saved. One that is refused before it becomes a call is audited too.
#pragma once

#include <map>

#include "gateway/http/call.hpp"
#include "gateway/http/messages.hpp"
#include "gateway/modbus/codec.hpp"
#include "gateway/modbus/register_map.hpp"

namespace tidal::gateway::modbus {

// What decides which of a connection's earlier requests one must wait for.
struct Scope {
  enum class Kind : std::uint8_t { read, write, stop_with_values, bare_stop };

  Kind kind = Kind::read;  // also of a request that will be refused as it is
  Owner owner;
};

class Device {
 public:
  using Api = std::function<void(const HttpRequest&, const Respond&)>;
  using AuditRefusal = std::function<void(const AuditEvent&, const std::string& why)>;
  // Called exactly once, at once or later.
  using Reply = std::function<void(Frame)>;

  // Writes are made in the name of `writer`. If that is empty, there are none.
  Device(const ArrayView& array, Api api, std::string writer, AuditRefusal audit = {})
      : array_(array), api_(std::move(api)), writer_(std::move(writer)), audit_(std::move(audit)) {}

  // `request` is as long as its prefix says. It reached the socket no earlier than `arrived`.
  void handle(const Frame& request, const std::string& from, LocalTime arrived, LocalTime now,
              const Reply& reply, const SenderCheck& has_sender_left = {},
              const std::shared_ptr<DatedConnection>& connection = {});

  // Call often. It sends the stops that have waited long enough.
  void advance(LocalTime now);

  Scope scope_of(const Frame& request);

  // Does nothing unless the request is a write.
  void audit_refusal(const Frame& request, const std::string& from, ExceptionCode refusal);

 private:
  using Done = std::function<void(const HttpResponse&)>;
  using StopSource = std::pair<Owner, std::string>;

  // The bare stops from one address to one block.
  struct LikeStops {
    std::size_t under_way = 0;
    std::vector<Done> unsent;
    LocalTime waiting_since;  // the first of those
    HttpRequest newest;
  };

  Frame read(const Frame& request, const Query& query, LocalTime now);
  // `call` says who sent it and when.
  void write(const Frame& request, const Query& query, HttpRequest call, LocalTime now,
             const Reply& reply);
  void stop_in_turn(Owner owner, const HttpRequest& call, LocalTime now, Done done);
  void send_stops(const StopSource& source);
  Block block_of(Owner owner, LocalTime now);

  const ArrayView& array_;
  Api api_;
  std::string writer_;
  AuditRefusal audit_;
  Codec codec_;
  std::map<Owner, LastWrite> last_writes_;
  std::map<StopSource, LikeStops> stops_;
  Block totals_{};
  std::optional<LocalTime> totalled_;
};

}  // namespace tidal::gateway::modbus
