#include "gateway/recordings/recorder_calls.hpp"

#include "recording/turbine_recorder.hpp"

namespace tidal::gateway {

// Each of the four hops may wait a cycle, and the recorder its period.
Duration RecorderCalls::repeat_period() const {
  return 3 * recording::TurbineRecorder::answering_period + 8 * view_.cycle_length();
}

void RecorderCalls::begin(TurbineId turbine, const RecordingWanted& wanted, Duration patience,
                          Listener listener, LocalTime now) {
  const std::uint32_t number = next_call_++;
  // Gateways begin with different replicas, and so share no link.
  calls_[number] = {turbine, wanted, patience, std::move(listener), now, now, gateway_};
  send(number, calls_[number], now);
}

void RecorderCalls::send(std::uint32_t number, OpenCall& call, LocalTime now) {
  call.repeat_at = now + repeat_period();
  RecordingWanted wanted = call.wanted;
  wanted.gateway = gateway_;
  wanted.call = number;
  for (unsigned tried = 0; tried < replicas_per_unit; ++tried, ++call.turn) {
    const auto index = static_cast<ReplicaIndex>(call.turn % replicas_per_unit);
    if (view_.is_fresh(view_.replica(call.turbine, index), now))
      return send_(NodeId::replica(call.turbine, index), wanted);
  }
}

void RecorderCalls::on_part(TurbineId turbine, const RecordingPart& part, LocalTime now) {
  const auto found = calls_.find(part.call);
  if (found == calls_.end() || found->second.turbine != turbine) return;
  OpenCall& call = found->second;
  call.heard = now;
  call.repeat_at = now + repeat_period();
  const NextStep next = call.listener(&part, call.wanted);
  if (next == NextStep::ask) send(part.call, call, now);
  if (next == NextStep::end) calls_.erase(found);
}

void RecorderCalls::advance(LocalTime now) {
  for (auto each = calls_.begin(); each != calls_.end();) {
    OpenCall& call = each->second;
    if (now >= call.heard + call.patience + repeat_period()) {
      call.listener(nullptr, call.wanted);
      each = calls_.erase(each);
      continue;
    }
    if (now >= call.repeat_at) {
      ++call.turn;
      send(each->first, call, now);
    }
    ++each;
  }
}

}  // namespace tidal::gateway
