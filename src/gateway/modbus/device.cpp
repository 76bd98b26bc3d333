#include "gateway/modbus/device.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "core/unit/setpoint_state.hpp"
#include "gateway/orders/json.hpp"

namespace tidal::gateway::modbus {
namespace {

// So that a stop of the array fails if a growth adds a turbine meanwhile.
std::string for_all(const Submission& stop) {
  auto body = nlohmann::json::parse(to_json(stop));
  body["turbines"] = "all";
  return body.dump();
}

// Totals visit every turbine, so readers share them for half a report period.
constexpr Duration totals_lifetime = 50ms;

// More than one, so that a repeat passes a stop that waits for a turbine's outage to end.
constexpr std::size_t most_like_stops = 2;
// An outage can keep both open for two seconds, and meanwhile another turbine may be started.
constexpr Duration longest_stop_wait = 250ms;

// A write to the array that only some turbines took is neither done nor refused.
WriteOutcome outcome_of(const HttpResponse& response, const Result& result) {
  if (response.status == HttpStatus::ok) return WriteOutcome::done;
  const bool none_applied = response.status < HttpStatus::gateway_timeout &&
                            result.count(RequestOutcome::refused) == result.turbines.size();
  return none_applied ? WriteOutcome::refused : WriteOutcome::unknown;
}

Cycle last_start(const Result& result) {
  Cycle last;
  for (const TurbineResult& one : result.turbines) last = std::max(last, one.start);
  return last;
}

const char* reason_for(ExceptionCode refusal) {
  if (refusal == ExceptionCode::illegal_function) return "writes are not allowed";
  if (refusal == ExceptionCode::illegal_address) return "the register is not writable";
  if (refusal == ExceptionCode::illegal_value) return "it is malformed, or a value is out of range";
  return "it waited too long behind earlier writes, or its client had left";
}

}  // namespace

void Device::handle(const Frame& request, const std::string& from, LocalTime arrived, LocalTime now,
                    const Reply& reply, const SenderCheck& has_sender_left,
                    const std::shared_ptr<DatedConnection>& connection) {
  const auto decoded = codec_.decode(request);
  if (const auto* refusal = std::get_if<ExceptionCode>(&decoded)) {
    audit_refusal(request, from, *refusal);
    return reply(codec_.refuse(request, *refusal));
  }
  const auto& query = std::get<Query>(decoded);
  if (query.written.empty()) return reply(read(request, query, now));
  write(request, query,
        {.from = from,
         .arrived = arrived,
         .has_sender_left = has_sender_left,
         .connection = connection},
        now, reply);
}

void Device::advance(LocalTime now) {
  std::vector<StopSource> due;
  for (const auto& [source, stops] : stops_) {
    if (!stops.unsent.empty() && now - stops.waiting_since >= longest_stop_wait)
      due.push_back(source);
  }
  for (const StopSource& source : due) send_stops(source);
}

Scope Device::scope_of(const Frame& request) {
  const auto decoded = codec_.decode(request);
  const auto* query = std::get_if<Query>(&decoded);
  if (query == nullptr || query->written.empty()) return {};
  const auto ref = place_of(query->unit, query->address, array_.turbines());
  if (!ref || !is_writable(*ref, query->count)) return {};
  const std::optional<Submission> order = order_of(*ref, query->written, array_);
  if (!order) return {};
  if (is_bare_stop(order->change)) return {Scope::Kind::bare_stop, ref->owner};
  return {is_stop(order->change) ? Scope::Kind::stop_with_values : Scope::Kind::write, ref->owner};
}

void Device::audit_refusal(const Frame& request, const std::string& from, ExceptionCode refusal) {
  if (!audit_ || !is_write(request)) return;
  AuditEvent event{.action = "modbus.write",
                   .who = (writer_.empty() ? "a stranger" : writer_) + " (Modbus)",
                   .from = from};
  const auto decoded = codec_.decode(request);
  if (const auto* query = std::get_if<Query>(&decoded)) {
    event.subject = fmt::format("unit {}, register {}", query->unit, query->address);
    event.after["values"] = query->written;
    const auto ref = place_of(query->unit, query->address, array_.turbines());
    if (ref && ref->owner) event.turbines = {*ref->owner};
  }
  audit_(event, fmt::format("exception {}: {}", static_cast<int>(refusal), reason_for(refusal)));
}

Frame Device::read(const Frame& request, const Query& query, LocalTime now) {
  Words words;
  while (words.size() < query.count) {
    const auto ref = place_of(query.unit, query.address + words.size(), array_.turbines());
    if (!ref) return codec_.refuse(request, ExceptionCode::illegal_address);
    const Block block = block_of(ref->owner, now);
    words.insert(words.end(), block.begin() + ref->offset, block.end());
  }
  words.resize(query.count);
  return codec_.answer(request, query.address, std::move(words));
}

void Device::write(const Frame& request, const Query& query, HttpRequest call, LocalTime now,
                   const Reply& reply) {
  const auto refuse = [&](ExceptionCode refusal) {
    audit_refusal(request, call.from, refusal);
    reply(codec_.refuse(request, refusal));
  };
  if (writer_.empty()) return refuse(ExceptionCode::illegal_function);
  const auto ref = place_of(query.unit, query.address, array_.turbines());
  if (!ref || !is_writable(*ref, query.count)) return refuse(ExceptionCode::illegal_address);
  const std::optional<Submission> order = order_of(*ref, query.written, array_);
  if (!order) return refuse(ExceptionCode::illegal_value);

  LastWrite& last = last_writes_[ref->owner];
  last = {static_cast<std::uint16_t>(last.number + 1), WriteOutcome::pending};
  const Submission& submission = *order;
  call.method = "POST";
  call.target = order->change.release_stop ? "/api/v1/restart" : "/api/v1/setpoints";
  call.body = ref->owner || order->change.run != false ? to_json(submission) : for_all(submission);
  call.caller = Caller{writer_ + " (Modbus)", AccessRole::operate};
  const auto done = [=, this, &last, number = last.number](const HttpResponse& response) {
    const Result result = result_from(*response.body).value_or(Result{});
    const WriteOutcome outcome = outcome_of(response, result);
    if (last.number == number) last = {number, outcome, last_start(result)};
    totalled_.reset();
    if (outcome == WriteOutcome::done) {
      return reply(codec_.answer(request, query.address, query.written));
    }
    reply(codec_.refuse(request, outcome == WriteOutcome::refused ? ExceptionCode::not_done
                                                                  : ExceptionCode::no_answer));
  };
  if (is_bare_stop(order->change)) return stop_in_turn(ref->owner, call, now, done);
  api_(call, done);
}

// A stop passes every queue, so thousands of them would hold up everybody else's. Those that have
// to wait are made as one, which begins after they all came, and so stands for each of them.
void Device::stop_in_turn(Owner owner, const HttpRequest& call, LocalTime now, Done done) {
  const StopSource source{owner, call.from};
  LikeStops& stops = stops_[source];
  stops.newest = call;
  if (stops.unsent.empty()) stops.waiting_since = now;
  stops.unsent.push_back(std::move(done));
  if (stops.under_way < most_like_stops) send_stops(source);
}

void Device::send_stops(const StopSource& source) {
  LikeStops& stops = stops_.at(source);
  ++stops.under_way;
  const HttpRequest call = stops.newest;
  api_(call, [this, source, sent = std::exchange(stops.unsent, {})](const HttpResponse& response) {
    for (const Done& done : sent) done(response);
    LikeStops& left = stops_.at(source);
    --left.under_way;
    if (!left.unsent.empty() && left.under_way < most_like_stops) return send_stops(source);
    if (left.under_way == 0) stops_.erase(source);
  });
}

Block Device::block_of(Owner owner, LocalTime now) {
  if (!owner && (!totalled_ || now - *totalled_ >= totals_lifetime)) {
    totals_ = array_block(array_, !writer_.empty(), now);
    totalled_ = now;
  }
  Block block = owner ? turbine_block(array_.turbine(*owner, now)) : totals_;
  add_last_write(block, last_writes_[owner]);
  return block;
}

}  // namespace tidal::gateway::modbus
