// The scenario's operators, each a real HTTP client of the gateways with connections of its own.
// They know nothing that the public interface does not tell them, and they record what it told.
#pragma once

#include <atomic>
#include <deque>
#include <mutex>
#include <thread>

#include "client/client.hpp"
#include "lab/drill/acknowledgements.hpp"
#include "lab/drill/logbook.hpp"
#include "lab/scenario/auto_restart.hpp"
#include "lab/scenario/shift.hpp"
#include "lab/scenario/workload.hpp"

namespace tidal::lab {

struct Views {
  std::uint64_t asked = 0;
  std::uint64_t served = 0;
};

// Call it from one thread at a time. Nothing but `finish` waits for an answer.
class ControlRoom {
 public:
  // The operators start watching at once.
  ControlRoom(const Scenario& scenario, const gateway::Access& access, Logbook& logbook,
              Acknowledgements& acknowledgements);

  void request(OperatorRequest request);
  void restart(TurbineId turbine);
  void reform(TurbineId turbine);
  void set_drained(HostId host, bool drained);
  void hand_back(HostId host);
  void set_law(const std::vector<TurbineId>& turbines, std::string_view law);
  void raise_format();

  // Requests leave out any other turbine from now on. Any thread may call this.
  void serve_only(std::vector<TurbineId> turbines);

  // Stops watching, and waits until every request has its outcome. Ask for nothing afterwards.
  Views finish();

 private:
  void conclude(const OperatorRequest& request, const gateway::Submission& submission,
                TrueTime sent, const gateway::Result& result);
  void watch(const std::stop_token& stop, double hz);
  void look_for_stops(const std::stop_token& stop, AutoRestart policy);

  Logbook& logbook_;
  Acknowledgements& acknowledgements_;
  std::mutex shift_mutex_;  // over these two
  Shift shift_;
  std::vector<TurbineId> served_;  // sorted
  std::uint64_t views_asked_ = 0;
  std::atomic<std::uint64_t> views_served_ = 0;
  std::deque<gateway::Client> clients_;
  std::jthread watcher_;
  std::jthread restarter_;
};

}  // namespace tidal::lab
