#include "apps/cli/value_restore.hpp"

#include <fmt/format.h>

#include <thread>

#include "apps/cli/restoring_orders.hpp"
#include "client/backup_history.hpp"
#include "core/base/errors.hpp"
#include "gateway/http/messages.hpp"
#include "gateway/maintenance/fleet.hpp"
#include "gateway/monitoring/status.hpp"
#include "gateway/orders/json.hpp"
#include "gateway/orders/setpoints.hpp"

namespace tidal {
namespace {

using Json = nlohmann::json;

constexpr const char* needs_earlier_law =
    "it must run its earlier law to be given that law's parameters";

TurbineTypes types_of(gateway::Client& client) {
  const auto summary =
      gateway::summary_from(send_with_retries(client, "GET", gateway::summary_path).dump());
  return summary ? *summary->types : TurbineTypes{};
}

void count_lock(const Json& lock, BackupCounts& counts, const gateway::Reply& reply) {
  const std::optional<gateway::Result> result = gateway::result_from(reply.body);
  if (result && result->succeeded()) {
    ++counts.locks;
  } else if (!result || result->count(gateway::Reason::retired) == 0) {
    fmt::print(stderr, "The lock of {} on turbine {} is not restored: {}\n",
               lock.at("holder").dump(), lock.at("turbine").dump(), gateway::detail_of(reply.body));
    counts.left_out.insert(lock.at("turbine").get<TurbineId>());
  }
}

// A turbine may lack room for all its locks, so its own are sent one after another.
void restore_locks(gateway::Client& client, const Json& wanted, BackupCounts& counts) {
  const Json present = locks_in_force(client).value_or(Json::array());
  CallWindow<gateway::Reply> window;
  std::set<TurbineId> under_way;
  for (const Json& lock : wanted) {
    const Json body = gateway::request_to_restore(lock);
    const auto is_same = [&](const Json& other) {
      return other.at("turbine") == lock.at("turbine") &&
             (other.at("holder") == lock.at("holder") || other.at("holder") == body.at("holder")) &&
             other.at("confirmed") == true;
    };
    if (std::any_of(present.begin(), present.end(), is_same)) continue;
    if (under_way.contains(lock.at("turbine").get<TurbineId>())) {
      window.finish();
      under_way.clear();
    }
    under_way.insert(lock.at("turbine").get<TurbineId>());
    client.send("POST", "/api/v1/lock", body.dump(),
                window.add(std::bind_front(count_lock, std::cref(lock), std::ref(counts))));
  }
  window.finish();
}

using Groups = std::map<Json, std::vector<TurbineId>>;  // turbines that need the same change

// The backup's first line, as far as it differs from what the array has.
class ValueRestore {
 public:
  ValueRestore(gateway::Client& client, const Json& line, BackupCounts& counts)
      : client_(client),
        counts_(counts),
        wanted_(line.at("turbines")),
        wanted_laws_(line.at("laws")),
        wanted_libraries_(line.value("libraries", Json::object())),
        locks_(line.at("locks")),
        types_(types_of(client)) {
    present_ = values_in_force(client, present_laws_);
    if (present_.size() < wanted_.size()) {
      throw InputError(fmt::format("the backup is of {} turbines, and this array has {}",
                                   wanted_.size(), present_.size()));
    }
    for (TurbineId turbine = 0; turbine < numbers_.count; ++turbine) {
      if (present_[turbine] == Json::object()) wanted_[turbine] = Json::object();
      if (wanted_[turbine].is_null()) counts.left_out.insert(turbine);
      if (wanted_[turbine].contains("setpoints"))
        fit_to_ratings(wanted_[turbine]["setpoints"], types_.of(turbine).ratings);
    }
    end_state_ = wanted_;
  }

  // What stops a turbine comes first, and what may start one comes last.
  void run(const std::function<bool()>& may_start) {
    restore_locks(client_, locks_, counts_);
    restore_setpoints(/*running=*/false);
    leave_out_those_without_libraries();
    drop_later_parameters();
    restore_unused_parameters();
    restore_kept_parameters();
    restore_laws();
    restore_parameters();
    read_back();
    if (!may_start()) withhold_starts();
    restore_setpoints(/*running=*/true);
    confirm_the_rest();
    mention_other_parameters(read_back());
    counts_.turbines = wanted_.size() - counts_.left_out.size();
  }

 private:
  // A limit that nobody has set is the rating of its day, which may have been lowered since.
  static void fit_to_ratings(Json& setpoints, const Ratings& ratings) {
    gateway::for_each_setpoint(
        [&](const char* name, auto /*in_setpoints*/, auto /*in_change*/, auto... range) {
          if constexpr (sizeof...(range) > 0) {
            setpoints[name] = std::clamp<std::int32_t>(setpoints.at(name), range...);
          }
        },
        ratings);
  }

  [[nodiscard]] Groups differing(const char* part) const {
    Groups groups;
    for (TurbineId turbine = 0; turbine < numbers_.count; ++turbine) {
      if (!wanted_[turbine].contains(part)) continue;
      const Json& values = wanted_[turbine][part];
      if (present_[turbine].is_null() || present_[turbine].value(part, Json{}) != values) {
        groups[values].push_back(turbine);
      }
    }
    return groups;
  }

  void withhold_starts() {
    for (const auto& [values, turbines] : differing("setpoints")) {
      if (values.at("run") == false) continue;
      counts_.left_out.insert(turbines.begin(), turbines.end());
    }
  }

  // A turbine that lacks its law or its parameters is not started.
  void restore_setpoints(bool running) {
    Groups groups;
    for (const auto& [values, turbines] : differing("setpoints")) {
      if (values.at("run") != running) continue;
      for (const TurbineId turbine : turbines) {
        Json own = values;
        if (running && counts_.left_out.contains(turbine)) own.erase("run");
        groups[own].push_back(turbine);
      }
    }
    submit(groups);
  }

  // The status shows what was decided, perhaps by an earlier restore that could not save it. A unit
  // saves its values and its law together, so one more saved change proves them all. It is a limit,
  // which undoes no stop. A stop is given again, since an added unit is stopped without any order.
  void confirm_the_rest() {
    const Json rows = send_with_retries(client_, "GET", gateway::status_path).at("turbines");
    Groups groups;
    for (TurbineId turbine = 0; turbine < numbers_.count; ++turbine) {
      const Json& wanted = wanted_[turbine];
      if (!wanted.contains("setpoints") || counts_.left_out.contains(turbine)) continue;
      if (present_[turbine].is_null() ||
          present_[turbine].value("setpoints", Json{}) != wanted["setpoints"])
        continue;
      Json change{{"power_limit_w", wanted["setpoints"].at("power_limit_w")}};
      if (wanted["setpoints"].at("run") == false && !rows.at(turbine).value("run", false))
        change["run"] = false;
      groups[change].push_back(turbine);
    }
    submit(groups);
  }

  // How a turbine's reading differs from the backup, or null. Setpoints do not count: the unit has
  // said that it saved them, so others are from an order that was given meanwhile, and stay.
  [[nodiscard]] const char* difference_in_law(TurbineId turbine, const Json& values,
                                              const Json& law) const {
    const Json& wanted = end_state_[turbine];
    if (values.empty()) return "its values cannot be read back, as it is held or does not answer";
    if (!wanted_laws_[turbine].is_null() && law != wanted_laws_[turbine]) {
      return "it runs another law";
    }
    // An older backup may lack some of today's parameters.
    const auto has = [&](const char* part) {
      const Json backed_up = parameters_in(wanted, part);
      const Json shown = parameters_in(values, part);
      if (backed_up.empty()) return backed_up.is_null() || shown == backed_up;
      Json merged = shown;
      merged.update(backed_up);
      return merged == shown;
    };
    if (!has("parameters")) return "it has other parameters";
    return has("kept_parameters") && has_unused_parameters_of(wanted, values) ? nullptr
                                                                              : needs_earlier_law;
  }

  // Leaves out each turbine that is not seen as in the backup. A reading may lag behind a saved
  // change, so it is repeated for a while. Returns the last.
  Json read_back() {
    std::map<TurbineId, const char*> open;
    for (TurbineId turbine = 0; turbine < numbers_.count; ++turbine) {
      if (!end_state_[turbine].empty() && !counts_.left_out.contains(turbine)) open[turbine] = "";
    }
    for (int retries = 0;; ++retries, std::this_thread::sleep_for(backup_retry_period)) {
      Json laws;
      Json values = values_in_force(client_, laws);
      for (auto& [turbine, difference] : open) {
        difference = difference_in_law(turbine, values.at(turbine), laws.at(turbine));
      }
      std::erase_if(open, [](const auto& each) { return each.second == nullptr; });
      if (!open.empty() && retries < read_back_retries) continue;
      for (const auto& [turbine, difference] : open) counts_.leave_out(turbine, difference);
      return values;
    }
  }

  void mention_other_parameters(const Json& values) const {
    for (TurbineId turbine = 0; turbine < numbers_.count; ++turbine) {
      if (wanted_[turbine].contains("setpoints") && !wanted_[turbine].contains("kept_parameters") &&
          !parameters_in(values[turbine], "kept_parameters").empty()) {
        fmt::print(stderr,
                   "Turbine {} keeps another law's parameters, which this backup does not show\n",
                   turbine);
      }
    }
  }

  static Json parameters_in(const Json& values, const char* part) {
    return values.contains(part) && !values[part].is_null() ? values[part].at("parameters")
                                                            : Json{};
  }

  // Where the backup kept no parameters, every other law must be back on its defaults. To set the
  // law's own parameters does that. For a law that has none, the defaults are set before the
  // switch.
  void drop_later_parameters() {
    const Json listed = send_with_retries(client_, "GET", "/api/v1/parameters").at("parameters");
    for (TurbineId turbine = 0; turbine < numbers_.count; ++turbine) {
      Json& wanted = wanted_[turbine];
      Json& present = present_[turbine];
      if (parameters_in(wanted, "kept_parameters") != Json::object() || present.empty()) continue;
      const Json kept = parameters_in(present, "kept_parameters");
      if (!parameters_in(wanted, "parameters").empty()) {
        if (kept != Json::object()) present.erase("parameters");
        continue;
      }
      const Json own = parameters_in(present, "parameters");
      Json defaults = own;
      for (const Json& each : listed) {
        const std::string name = each.at("name");
        if (own.contains(name)) defaults[name] = each.at("default");
      }
      if (own == defaults && kept.empty()) continue;
      if (own.empty()) {
        leave_out_with_its_law(turbine);
      } else {
        wanted["kept_parameters"]["parameters"] = defaults;
      }
    }
  }

  // A unit takes only the parameters of the law that it runs. So those that the backup's law lacks
  // are set before the switch, if they can be.
  void restore_unused_parameters() {
    const Json listed = send_with_retries(client_, "GET", "/api/v1/parameters").at("parameters");
    Groups groups;
    for (TurbineId turbine = 0; turbine < numbers_.count; ++turbine) {
      const Json unused = parameters_in(wanted_[turbine], "unused_parameters");
      const Json used = parameters_in(wanted_[turbine], "parameters");
      const Json own = parameters_in(present_[turbine], "parameters");
      const bool is_same_family = !used.empty() && own.contains(used.begin().key());
      if (unused.is_null() || !is_same_family) continue;
      Json change;
      for (const Json& each : listed) {
        const std::string name = each.at("name");
        if (!own.contains(name) || used.contains(name)) continue;
        const Json value = unused.value(name, each.at("default"));
        if (value != own[name]) change["parameters"][name] = value;
      }
      if (!change.empty()) groups[change].push_back(turbine);
    }
    submit_before_switch(groups);
  }

  // These come into force under a law that the backup does not run, and stay so if the switch
  // fails. So their turbines are stopped first, and started again only with all of the backup's
  // values.
  void submit_before_switch(Groups groups) {
    gateway::Submission stop{.change = {.run = false}};
    for (const auto& [values, turbines] : groups) {
      const std::string name = values.at("parameters").begin().key();
      std::ranges::copy_if(turbines, std::back_inserter(stop.turbines), [&](TurbineId id) {
        return parameters_in(present_[id], "parameters").contains(name) &&
               present_[id].at("setpoints").at("run") == true;
      });
    }
    const gateway::Result result = stop.turbines.empty() ? gateway::Result{} : client_.submit(stop);
    for (const gateway::TurbineResult& one : result.turbines) {
      present_[one.turbine]["setpoints"]["run"] = false;
      orders_.pass_over(one);
      if (one.outcome == RequestOutcome::saved) continue;
      counts_.leave_out(one.turbine, explain(one));
      for (auto& group : groups) std::erase(group.second, one.turbine);
    }
    if (!stop.turbines.empty()) {
      fmt::print(stderr, "Stopping turbines {} for the switch of law\n",
                 fmt::join(stop.turbines, ", "));
    }
    std::erase_if(groups, [](const auto& group) { return group.second.empty(); });
    submit(groups);
  }

  // The reading may still be of the law before the switch, and so have them in any part.
  static bool has_unused_parameters_of(const Json& wanted, const Json& values) {
    const Json unused = parameters_in(wanted, "unused_parameters");
    if (unused.is_null() || !values.contains("unused_parameters")) return true;
    Json all = Json::object();
    for (const char* part : parameter_parts) {
      if (values.contains(part)) all.update(parameters_in(values, part));
    }
    for (const auto& [name, value] : unused.items()) {
      if (all.value(name, Json{}) != value) return false;
    }
    const Json present = parameters_in(values, "unused_parameters");
    const auto names = present.items();
    return std::all_of(names.begin(), names.end(), [&](const auto& each) {
      return unused.contains(each.key()) ||
             parameters_in(wanted, "parameters").contains(each.key());
    });
  }

  void leave_out_with_its_law(TurbineId turbine) {
    counts_.left_out.erase(turbine);  // so that this is said, whatever was said before
    counts_.leave_out(turbine, needs_earlier_law);
    wanted_[turbine].erase("parameters");
  }

  // A unit takes them only while it runs a law of their family, as a new one most likely does. If
  // that fails it keeps its law, so that a repeat can try again.
  void restore_kept_parameters() {
    Groups groups = differing("kept_parameters");
    std::erase_if(groups, [](const auto& group) { return group.first.at("parameters").empty(); });
    submit_before_switch(groups);
    for (const auto& [values, turbines] : groups) {
      for (const TurbineId turbine : turbines) {
        if (counts_.left_out.contains(turbine)) leave_out_with_its_law(turbine);
      }
    }
  }

  // Where another family's are kept, the law runs on its defaults, and to set those would drop the
  // others.
  void restore_parameters() {
    Groups groups;
    for (auto [values, turbines] : differing("parameters")) {
      std::erase_if(turbines, [&](TurbineId id) {
        return !parameters_in(wanted_[id], "kept_parameters").empty();
      });
      if (!turbines.empty() && !values.at("parameters").empty()) groups[values] = turbines;
    }
    submit(groups);
  }

  std::set<Json> missing_libraries() {
    std::set<Json> missing;
    if (wanted_libraries_.empty()) return missing;
    const Json present = libraries_among(wanted_laws_, client_);
    for (const auto& [name, fingerprint] : wanted_libraries_.items()) {
      if (present.value(name, Json{}) == fingerprint) continue;
      fmt::print(stderr,
                 "Not restored: the library {} with fingerprint {} is missing; put its folder back "
                 "in the site's laws/\n",
                 name, fingerprint.get<std::string>());
      missing.insert(name);
    }
    return missing;
  }

  void leave_out_those_without_libraries() {
    const std::set<Json> missing = missing_libraries();
    for (TurbineId turbine = 0; turbine < numbers_.count; ++turbine) {
      if (!wanted_[turbine].contains("parameters") || !missing.contains(wanted_laws_[turbine]))
        continue;
      counts_.left_out.insert(turbine);
      for (const char* part : parameter_parts) wanted_[turbine].erase(part);
    }
  }

  void restore_laws() {
    Groups groups;
    for (TurbineId turbine = 0; turbine < numbers_.count; ++turbine) {
      const Json& law = wanted_laws_[turbine];
      if (!wanted_[turbine].contains("parameters") || law.is_null()) continue;
      if (law != present_laws_[turbine]) groups[law].push_back(turbine);
    }
    for (const auto& [law, turbines] : groups) {
      gateway::LawSwitch order{turbines, law};
      if (wanted_libraries_.contains(order.law))
        order.fingerprint = wanted_libraries_[order.law].get<std::string>();
      const gateway::Reply reply = orders_.switch_law(order);
      // Parameters are shown for the law that runs, so what was read of them no longer counts.
      for (const TurbineId turbine : turbines) {
        for (const char* part : parameter_parts) present_[turbine][part] = nullptr;
      }
      if (gateway::HttpStatus{reply.status} == gateway::HttpStatus::ok) continue;
      fmt::print(stderr, "Not restored: {}\n", gateway::detail_of(reply.body));
      counts_.left_out.insert(turbines.begin(), turbines.end());
    }
  }

  void submit(const Groups& groups) {
    std::vector<gateway::Submission> submissions;
    for (const auto& [values, turbines] : groups) {
      Json body = values;
      body["turbines"] = turbines;
      try {
        submissions.push_back(body.contains("parameters")
                                  ? gateway::parse_parameters(body.dump(), numbers_)
                                  : gateway::parse_setpoints(body.dump(), numbers_, types_));
      } catch (const InputError& error) {
        fmt::print(stderr, "Not restored: {}\n", error.what());
        counts_.left_out.insert(turbines.begin(), turbines.end());
      }
    }
    orders_.submit(submissions);
  }

  gateway::Client& client_;
  BackupCounts& counts_;
  RestoringOrders orders_{client_, counts_};
  Json wanted_;       // what is to be sent
  Json end_state_;    // what has yet to be read back
  Json wanted_laws_;  // null where the backup does not say
  Json wanted_libraries_;
  Json locks_;
  TurbineTypes types_;
  gateway::TurbineNumbers numbers_{static_cast<TurbineId>(wanted_.size())};
  Json present_;
  Json present_laws_;
};

}  // namespace

CheckedRestore check_values(gateway::Client& client, const Json& line, BackupCounts& counts) {
  return std::bind_front(&ValueRestore::run, std::make_shared<ValueRestore>(client, line, counts));
}

}  // namespace tidal
