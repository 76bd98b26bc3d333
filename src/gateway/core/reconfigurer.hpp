// Brings units to the hosts, law or format that an engineer wants, one change at a time.
//
// Each unit decides for itself (core/unit/reconfiguration.hpp). A gateway only asks, and reads the
// outcome off the reports. A goal says where to end and not what to do, so a job that was cut short
// is finished by giving it again, to any gateway.
#pragma once

#include <vector>

#include "gateway/core/array_view.hpp"

namespace tidal::gateway {

// What is left out stays as it is.
struct Goal {
  TurbineId turbine = 0;
  std::array<std::optional<HostId>, replicas_per_unit> hosts;  // by seat
  std::optional<Hash> law;
  std::optional<Format> format;
};

std::vector<Goal> goals_for_law(std::span<const TurbineId> turbines, Hash law);

// Why a unit did not reach its goal. An order that is still on its way may yet take it there.
struct Setback {
  enum class Kind : std::uint8_t {
    no_answer,  // the unit is not deciding
    not_whole,  // the replica on `host` must take part, and is not whole or has a failing disk
    drained,    // no other seat may move while `host` is drained
    not_heard,  // the replicas hear no candidate on `host`
    not_ready,  // a replica lacks the law or the format
    overtaken,  // the unit had the law, and another engineer's order has replaced it
    last = overtaken,
  };

  TurbineId turbine = 0;
  Kind kind = Kind::no_answer;
  std::optional<HostId> host;
};

using ReconfigurationTicket = Ordinal<struct ReconfigurationTicketTag>;

struct ReconfigurationResult {
  ReconfigurationTicket ticket;
  std::vector<TurbineId> reached;  // and saved on two disks
  std::vector<Setback> setbacks;   // the rest, but for those left untried after too many of these
  std::vector<TurbineId> untried;
};

struct ReconfigurationLetter {
  TurbineId turbine = 0;  // for all three of its replicas
  Reconfiguration order;
};

class Reconfigurer {
 public:
  ReconfigurationTicket begin(const std::vector<Goal>& goals, LocalTime now);

  // What to send now.
  std::vector<ReconfigurationLetter> advance(const ArrayView& array, LocalTime now);
  [[nodiscard]] std::optional<LocalTime> next_due() const { return due_; }

  std::vector<ReconfigurationResult> take_finished();

 private:
  struct Errand {
    Goal goal;
    Cycle seen;          // the Configuration::since that it last saw
    LocalTime progress;  // and when that changed
    bool had_law = false;
  };

  struct Job {
    std::vector<Goal> waiting;  // the last is next
    std::vector<Errand> errands;
    ReconfigurationResult result;
  };

  void pursue(Job& job, const ArrayView& array, LocalTime now);
  // Says whether the errand is finished.
  bool pursue(Errand& errand, ReconfigurationResult& result, const ArrayView& array, LocalTime now);

  ReconfigurationTicket last_ticket_;
  std::optional<LocalTime> due_;  // while there are jobs
  std::vector<Job> jobs_;
  std::vector<ReconfigurationLetter> letters_;
  std::vector<ReconfigurationResult> finished_;
};

}  // namespace tidal::gateway
