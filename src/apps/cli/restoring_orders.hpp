// How a restore gives its orders, and what it makes of their answers.
#pragma once

#include <fmt/format.h>

#include <deque>
#include <future>

#include "apps/cli/backup_calls.hpp"
#include "gateway/maintenance/fleet.hpp"
#include "gateway/orders/json.hpp"

namespace tidal {

// Each turbine may need an order of its own, and each order takes several cycles. So many are under
// way at once. Their answers are taken on the caller's thread, in the order of the calls.
template <typename Answer>
class CallWindow {
 public:
  // Waits for room. Give the result to the client, as the call's callback.
  std::function<void(Answer)> add(std::function<void(Answer)> take) {
    constexpr std::size_t most_calls = 32;
    while (calls_.size() >= most_calls) take_oldest();
    const auto answer = std::make_shared<std::promise<Answer>>();
    calls_.emplace_back(answer->get_future(), std::move(take));
    return [answer](Answer given) { answer->set_value(std::move(given)); };
  }

  void finish() {
    while (!calls_.empty()) take_oldest();
  }

 private:
  void take_oldest() {
    calls_.front().second(calls_.front().first.get());
    calls_.pop_front();
  }

  std::deque<std::pair<std::future<Answer>, std::function<void(Answer)>>> calls_;
};

// Gives a restore's orders, each on the condition that nobody has set its values since the restore
// read the array. Such a later order stays, as if it had come after the restore.
class RestoringOrders {
 public:
  RestoringOrders(gateway::Client& client, BackupCounts& counts)
      : client_(client), counts_(counts), began_(wait_out_older_reports(client)) {
    const nlohmann::json rows =
        send_with_retries(client, "GET", gateway::status_path).at("turbines");
    for (const nlohmann::json& row : rows) {
      const auto generation = std::stoull(row.value("generation", "0"), nullptr, 16);
      seen_.push_back({{row.value("revision", Revision{}.value)},
                       static_cast<GenerationId>(generation),
                       row.contains("awaits_locks") || row.contains("hold")});
      seen_.back().was_stopped = !row.value("run", true);
    }
  }

  // No two may name one turbine. A held unit takes a lower limit, but not in one change with a
  // start or with a higher limit. And a later order may have set only one value.
  void submit(const std::vector<gateway::Submission>& submissions) {
    const std::vector<gateway::Submission> refusals = submit_once(submissions);
    submit_alone(&Change::power_limit_w, refusals);
    submit_alone(&Change::speed_limit_urad_s, refusals);
    submit_alone(&Change::run, refusals);
  }

  gateway::Reply switch_law(gateway::LawSwitch order) {
    // The first turbine dates the reading, and one that was not heard has no cycle of its own.
    std::stable_partition(order.turbines.begin(), order.turbines.end(),
                          [&](TurbineId id) { return seen_.at(id).generation != GenerationId{}; });
    const TurbineId first = order.turbines.at(0);
    const Cycle seen = first < began_.size() ? began_[first] : Cycle{};
    return client_.reconfigure(
        fmt::format("{}?seen_cycle={}", gateway::law_switch_path, seen.value), to_json(order));
  }

  // The restore may undo its own stop, unless another had stopped the turbine already.
  void pass_over(const gateway::TurbineResult& own_stop) {
    SeenUnit& seen = seen_.at(own_stop.turbine);
    if (own_stop.revision == seen.revision + 1) {
      seen.revision = own_stop.revision;
    } else if (!own_stop.before) {
      seen.is_in_doubt = true;
    } else if (own_stop.before->run) {
      seen.own_stop = own_stop.revision;
    }
  }

 private:
  struct SeenUnit {
    Revision revision;
    GenerationId generation{};
    bool is_in_doubt = false;  // a later order may only be a witness's, or the restore's own
    Revision own_stop;
    bool was_stopped = false;
    Revision own_tuning;  // parameters take several orders, each of which may replace the last

    [[nodiscard]] Revision condition_for(const Change& change) const {
      if (change.tuning != Tuning{}) return std::max(revision, own_tuning);
      return names_a_limit(change) ? revision : std::max(revision, own_stop);
    }
  };

  static bool names_a_limit(const Change& change) {
    return change.power_limit_w || change.speed_limit_urad_s;
  }

  void submit_alone(auto Change::*value, const std::vector<gateway::Submission>& refusals) {
    std::vector<gateway::Submission> submissions;
    for (const gateway::Submission& refused : refusals) {
      gateway::Submission alone{refused.turbines};
      alone.change.*value = refused.change.*value;
      if (alone.change.run == true)
        std::erase_if(alone.turbines, [&](TurbineId id) {
          return counts_.left_out.contains(id) || counts_.not_started.contains(id);
        });
      if (alone.change.*value && !alone.turbines.empty()) submissions.push_back(alone);
    }
    submit_once(submissions);
  }

  // Returns each with the turbines that refused it for a lock, a hold or a later order.
  std::vector<gateway::Submission> submit_once(
      const std::vector<gateway::Submission>& submissions) {
    std::vector<gateway::Submission> refusals;
    CallWindow<gateway::Result> window;
    const auto take = [&](const Change& change, const gateway::Result& result) {
      gateway::Submission refused{.change = change};
      for (const gateway::TurbineResult& one : result.turbines) {
        if (may_take_a_part(change, one)) refused.turbines.push_back(one.turbine);
      }
      if (!refused.turbines.empty()) refusals.push_back(std::move(refused));
    };
    for (gateway::Submission each : submissions) {
      for (const TurbineId id : each.turbines) {
        each.seen.push_back(seen_.at(id).condition_for(each.change));
        each.seen_in.push_back(seen_.at(id).generation);
      }
      client_.submit(each, window.add(std::bind_front(take, each.change)));
    }
    window.finish();
    return refusals;
  }

  // A lock is meant to keep its turbine from starting, so that refusal is no failure.
  bool may_take_a_part(const Change& change, const gateway::TurbineResult& one) {
    SeenUnit& seen = seen_.at(one.turbine);
    const bool is_tuning = change.tuning != Tuning{};
    if (is_tuning && one.outcome == RequestOutcome::saved) seen.own_tuning = one.revision;
    const bool is_locked = one.reason == gateway::Reason::locked;
    const bool is_overtaken =
        one.reason == gateway::Reason::conflict && !seen.is_in_doubt &&
        (one.current ? one.current->generation_id : one.generation) == seen.generation;
    if (is_overtaken && is_tuning) {
      counts_.leave_out(one.turbine, "it keeps parameters that were set meanwhile");
    } else if (is_overtaken) {
      if (!(change.run && names_a_limit(change)) && overtaken_.insert(one.turbine).second)
        fmt::print(stderr, "Turbine {} keeps an order that was given meanwhile\n", one.turbine);
    } else if (is_locked && !one.has_no_holder && change.run == true) {
      counts_.not_started[one.turbine] = explain(one);
    } else if (one.outcome != RequestOutcome::saved || one.reason != gateway::Reason::none) {
      counts_.leave_out(one.turbine, explain(one));
    } else if (change.run == false && seen.was_stopped && one.before && one.before->run) {
      // No condition holds a stop back.
      counts_.leave_out(one.turbine, "it was started meanwhile, and this has stopped it again");
    }
    return is_locked || is_overtaken;
  }

  gateway::Client& client_;
  BackupCounts& counts_;
  std::vector<Cycle> began_;    // by turbine
  std::vector<SeenUnit> seen_;  // likewise
  std::set<TurbineId> overtaken_;
};

}  // namespace tidal
