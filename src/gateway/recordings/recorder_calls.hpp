// A gateway's questions to its turbines' recorders. Each goes through one replica, and any may be
// lost or find no room on a link, so each is repeated through another until it is answered.
#pragma once

#include <functional>
#include <map>

#include "gateway/link/array_view.hpp"

namespace tidal::gateway {

class RecorderCalls {
 public:
  using Send = std::function<void(NodeId replica, const RecordingWanted&)>;
  enum class NextStep : std::uint8_t { end, listen, ask };
  // Gets each answer, and may change what is wanted. It gets null, and the call ends, if the
  // turbine has been silent for the call's patience.
  using Listener = std::function<NextStep(const RecordingPart*, RecordingWanted&)>;

  // Calls are numbered from `first_call`, which should differ from that of the gateway's last run.
  RecorderCalls(const ArrayView& view, GatewayIndex gateway, std::uint32_t first_call, Send send)
      : view_(view), gateway_(gateway), next_call_(first_call), send_(std::move(send)) {}

  void begin(TurbineId turbine, const RecordingWanted& wanted, Duration patience, Listener listener,
             LocalTime now);
  void on_part(TurbineId turbine, const RecordingPart& part, LocalTime now);
  void advance(LocalTime now);

 private:
  struct OpenCall {
    TurbineId turbine = 0;
    RecordingWanted wanted;
    Duration patience{};
    Listener listener;
    LocalTime heard;
    LocalTime repeat_at;
    unsigned turn = 0;  // of the replicas
  };

  void send(std::uint32_t number, OpenCall& call, LocalTime now);
  [[nodiscard]] Duration repeat_period() const;

  const ArrayView& view_;
  GatewayIndex gateway_;
  std::uint32_t next_call_;
  Send send_;
  std::map<std::uint32_t, OpenCall> calls_;
};

}  // namespace tidal::gateway
