// Recordings and live traces: the routes, and the work of bringing each recording from its turbine
// into this gateway's history. docs/recordings.md is the guide.
#pragma once

#include "gateway/http/router.hpp"
#include "gateway/monitoring/monitoring.hpp"
#include "gateway/recordings/recording_fetcher.hpp"

namespace tidal::gateway {

class RecordingRoutes {
 public:
  RecordingRoutes(Router& router, Gateway& gateway, EventLoop& loop, Monitoring& monitoring,
                  std::uint16_t index);

  void advance();

 private:
  void get_recordings(const Call& call);
  void get_recording(const Call& call);
  void post_recordings(const Call& call);
  void get_trace(const Call& call);

  void trigger(const std::vector<RecordingId>& ids);
  void read_awaited();
  void store(RecordingId id, std::optional<Blob> file);
  void require_room_to_read() const;

  const ArrayView& view_;
  EventLoop& loop_;
  Monitoring& monitoring_;
  Historian& historian_ = monitoring_.historian();
  RecorderCalls calls_;
  RecordingFetcher fetcher_;
  LocalTime advance_at_;
  // The list of awaited recordings is read again at that time, or once there are other stops.
  LocalTime read_awaited_at_;
  std::uint64_t stops_read_ = 0;
  std::size_t readers_ = 0;  // of whole recordings
  std::size_t tracers_ = 0;
  Worker renderer_{loop_};  // a large recording takes too long for history's thread
};

}  // namespace tidal::gateway
