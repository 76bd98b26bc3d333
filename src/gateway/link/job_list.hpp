// An engineer's order, such as a drain, takes many cycles and involves many units. The gateway runs
// it as a job: at each poll the job compares the array's view with what it wants, and says which
// orders to send. An order that was lost is simply sent again at the next poll.
#pragma once

#include <optional>
#include <utility>
#include <vector>

#include "gateway/link/array_view.hpp"

namespace tidal::gateway {

// Identifies a submission, a drain or a reconfiguration within one incarnation of one gateway.
using Ticket = Ordinal<struct TicketTag>;

// Each goes to all three replicas of its turbine.
template <typename Order>
using UnitOrders = std::vector<std::pair<TurbineId, Order>>;

// While a gateway hangs, the engineer may go to another, and repeat the order or take it back.
struct JobPace {
  static constexpr std::int64_t shortest_hang_cycles = 50;

  void on_poll(LocalTime now, Duration cycle_length) {
    if (now - std::exchange(polled, now) >= cycle_length * shortest_hang_cycles) has_hung = true;
  }

  LocalTime polled;
  bool has_hung = false;  // since the job began
};

// A Job has a `result` with a `ticket`, a `pace`, a `poll_period_cycles`, and a `poll` that returns
// whether it has finished.
template <typename Job, typename Order>
class JobList {
 public:
  using JobResult = decltype(Job::result);

  // Returns what to send now.
  UnitOrders<Order> advance(const ArrayView& array, LocalTime now) {
    UnitOrders<Order> orders;
    if (!due_ || now < *due_) return orders;
    for (auto job = jobs_.begin(); job != jobs_.end();) {
      job->pace.on_poll(now, array.cycle_length());
      if (job->poll(array, now, orders)) {
        finished_.push_back(std::move(job->result));
        job = jobs_.erase(job);
      } else {
        ++job;
      }
    }
    due_ = now + array.cycle_length() * Job::poll_period_cycles;
    if (jobs_.empty()) due_.reset();
    return orders;
  }

  [[nodiscard]] std::optional<LocalTime> next_due() const { return due_; }
  std::vector<JobResult> take_finished() { return std::exchange(finished_, {}); }

 protected:
  Ticket add(Job job, LocalTime now) {
    last_ticket_ = last_ticket_ + 1;
    job.result.ticket = last_ticket_;
    job.pace.polled = now;
    jobs_.push_back(std::move(job));
    due_ = now;
    return last_ticket_;
  }

 private:
  Ticket last_ticket_;
  std::optional<LocalTime> due_;  // while there are jobs
  std::vector<Job> jobs_;
  std::vector<JobResult> finished_;
};

}  // namespace tidal::gateway
