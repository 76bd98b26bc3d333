// A host's communication controller: a thread for each lane, and a main thread that gives them each
// new version of the launch arguments.
#include <sched.h>
#include <unistd.h>

#include <map>
#include <thread>

#include "os/lane.hpp"
#include "os/shell/programs.hpp"
#include "os/system.hpp"

namespace tidal::os {
namespace {

constexpr Duration poll_period = 25ms;

class LaneThread {
 public:
  LaneThread(const LaneArgs& args, const Timing& timing, WaitingLanes& host,
             const ChildContext& context)
      : status_(LaneStatus::in(context.lane_memory(args.status))),
        lane_(args.address, timing, status_, host, context.lab()) {}

  void follow(const LaneArgs& args, const ChildContext& context) {
    std::vector<LaneMember> members;
    members.reserve(args.replicas.size());
    for (const auto& [replica, mailbox, peers, units] : args.replicas) {
      members.push_back({replica, &Mailbox::in(context.lane_memory(mailbox)), peers, units});
    }
    lane_.set_members(std::move(members));
    if (thread_.joinable()) return;
    thread_ =
        std::jthread{[this, core = args.core](const std::stop_token& stop) { run(stop, core); }};
  }

 private:
  void run(const std::stop_token& stop, Core core) {
    become_cycle_thread(core, controller_priority);
    status_.deadline.thread = ::gettid();
    while (!stop.stop_requested()) {
      const TrueTime until = lane_.take_turn();
      if (const Core here = ::sched_getcpu(); std::exchange(core, here) != here) {
        status_.deadline.arrived = true_now();
      }
      if (until > true_now()) sleep_until(until);
    }
    status_.deadline.thread = 0;
    leave_real_time();
  }

  LaneStatus& status_;
  Lane lane_;
  std::jthread thread_;
};

using LaneThreads = std::map<Address, LaneThread>;

void follow(const LanesArgs& args, LaneThreads& lanes, WaitingLanes& host,
            const ChildContext& context) {
  std::erase_if(lanes, [&](const auto& lane) {
    return std::ranges::none_of(
        args.lanes, [&](const LaneArgs& listed) { return listed.address.first == lane.first; });
  });
  // The running lanes come first, because a new one may find its port taken.
  for (const LaneArgs& lane : args.lanes) {
    if (lanes.contains(lane.address.first)) lanes.at(lane.address.first).follow(lane, context);
  }
  for (const LaneArgs& lane : args.lanes) {
    const auto [added, is_new] =
        lanes.try_emplace(lane.address.first, lane, args.timing, host, context);
    if (is_new) added->second.follow(lane, context);
  }
}

}  // namespace

void run_lanes(const ChildContext& context) {
  catch_termination();
  (void)std::signal(wake_signal, [](int) {});
  WaitingLanes host;
  LaneThreads lanes;
  follow(context.args<LanesArgs>(), lanes, host, context);
  for (bool is_failing = false; !termination_requested(); sleep_until(true_now() + poll_period)) {
    if (!context.has_new_args() && !is_failing) continue;
    try {
      follow(context.args<LanesArgs>(), lanes, host, context);
      is_failing = false;
    } catch (const InputError& error) {
      if (!std::exchange(is_failing, true)) warn(error.what());
    }
  }
}

}  // namespace tidal::os
