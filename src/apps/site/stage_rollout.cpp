#include "apps/site/stage_rollout.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "apps/site/site_folder.hpp"
#include "config/config.hpp"
#include "config/describe.hpp"
#include "config/toml_table.hpp"
#include "core/schedule/figures.hpp"
#include "core/schedule/plan.hpp"
#include "gateway/json/names.hpp"
#include "gateway/maintenance/engineer.hpp"
#include "os/supervisor/secrets.hpp"
#include "os/true_clock.hpp"

namespace tidal {
namespace {

using gateway::Client;
using Json = nlohmann::json;

constexpr Duration look_period = 200ms;

void tell(std::string_view event, const std::string& detail) {
  fmt::print("{:<10}  {}\n", event, detail);
  (void)std::fflush(stdout);
}

// A config, as its text and as the schedule that the text gives.
struct Plan {
  std::string text;
  Schedule schedule;

  Plan(std::string config, const std::filesystem::path& file)
      : text(std::move(config)), schedule(plan(parse_config(text, file).array)) {}
};

// What a step still waits for.
struct Remainder {
  std::size_t count = 0;
  std::string first;  // in words
};

class StageRollout {
 public:
  StageRollout(const SiteFolder& folder, const StageOptions& options)
      : folder_(folder),
        patience_(options.patience),
        access_(gateway::read_access(options.folder / "access.json")),
        client_(access_) {}

  void begin(const Plan& present, const Plan& next) {
    if (const Remainder behind = gateways_behind(present.schedule); behind.count > 0) {
      throw std::runtime_error(
          behind.first +
          "; to finish an earlier stage, run `tidal grow` with only --dir and --reload");
    }
    const Stage stage = last_stage(next.schedule.config);
    require_idle_spares(stage.retired_hosts, present.schedule);
    if (!stage.retired_turbines.empty()) stop(stage.retired_turbines);
    os::write_private_file(folder_.config_file(), next.text);
  }

  void finish(Plan plan) {
    if (plan.schedule.config.stage_in_progress) {
      hand_out(plan.schedule, "the new plan");
      move_seats(plan.schedule);
      plan = {with_stage_finished(plan.text), folder_.config_file()};
      os::write_private_file(folder_.config_file(), plan.text);
    }
    hand_out(plan.schedule, "its final keys");
    const ArrayConfig& config = plan.schedule.config;
    await([&] { return new_turbines_not_served(config); });
    tell("done", fmt::format("{} turbines on {} hosts", config.turbines_in_service().size(),
                             config.hosts_that_are(HostRole::active).size()));
  }

 private:
  // A spare's keys go as soon as it is retired.
  void require_idle_spares(const std::vector<HostId>& retired, const Schedule& present) {
    const gateway::Fleet fleet = gateway::fleet_from(client_);
    for (const HostId host : retired) {
      if (!present.is_spare(host) || fleet.hosts.at(host).replicas == 0) continue;
      throw std::runtime_error(fmt::format(
          "spare {} holds replicas; hand them back, or retire their own host first", host));
    }
  }

  void stop(const std::vector<TurbineId>& turbines) {
    for (const auto& one : client_.submit({turbines, {.run = false}}).turbines) {
      if (one.outcome == RequestOutcome::saved) continue;
      throw std::runtime_error(fmt::format("the stop of turbine {} is not saved: {}", one.turbine,
                                           gateway::explain(one.reason)));
    }
    tell("stopping", fmt::format("the stop is saved for turbine {}", fmt::join(turbines, ", ")));
    await([&] {
      return among(turbines, "is not at rest, with its stop in force", [](const Json& turbine) {
        const std::string state = turbine.at("state");
        return !turbine.value("run", true) && (state == "switched_off" || state == "safe_stop");
      });
    });
  }

  void hand_out(const Schedule& schedule, std::string_view what) {
    folder_.hand_out(schedule);
    await([&] { return gateways_behind(schedule); });
    tell("reloaded", fmt::format("every machine has {}", what));
  }

  void move_seats(const Schedule& schedule) {
    const int moves = figures_of(schedule).moves;
    if (moves == 0) return;
    const TrueTime began = os::true_now();
    await([&] { return move_some(schedule); });
    tell("moved", fmt::format("{} replica{}, in {:.1f} s", moves, moves == 1 ? "" : "s",
                              in_s(os::true_now() - began)));
  }

  Remainder move_some(const Schedule& schedule) {
    const gateway::Reply reply = client_.move_places(std::nullopt);
    return {gateway::units_yet_to_move(reply, schedule), gateway::detail_of(reply.body)};
  }

  [[nodiscard]] Remainder gateways_behind(const Schedule& schedule) const {
    Remainder behind;
    for (const std::string& url : access_.gateways) {
      Client client{{{url}, access_.token, access_.authority}};
      const auto fleet = gateway::fleet_from(client.get("/api/v1/hosts").body);
      if (fleet && fleet->schedule == gateway::text_of(schedule.fingerprint)) continue;
      if (behind.count++ > 0) continue;
      behind.first = fmt::format("the gateway at {} {}", url,
                                 fleet ? "runs another plan than the config's" : "does not answer");
    }
    return behind;
  }

  Remainder new_turbines_not_served(const ArrayConfig& config) {
    std::vector<TurbineId> turbines = config.turbines_in_service();
    std::erase_if(turbines,
                  [&](TurbineId id) { return id < config.earlier_stages.back().turbines; });
    return among(turbines, "is not commanded by three replicas", [](const Json& turbine) {
      return turbine.at("condition") == "commanded" &&
             turbine.at("whole_replicas") == replicas_per_unit;
    });
  }

  Remainder among(std::vector<TurbineId> turbines, std::string_view trouble,
                  bool (*is_done)(const Json& turbine)) {
    const Json status =
        Json::parse(gateway::body_of(client_.get(gateway::status_path))).at("turbines");
    std::erase_if(turbines, [&](TurbineId turbine) { return is_done(status.at(turbine)); });
    if (turbines.empty()) return {};
    return {turbines.size(), fmt::format("turbine {} {}", turbines.front(), trouble)};
  }

  // For as long as the remainder keeps shrinking.
  void await(const std::function<Remainder()>& look) const {
    std::size_t least = SIZE_MAX;
    for (TrueTime progress = os::true_now();; os::sleep_until(os::true_now() + look_period)) {
      const Remainder left = look();
      if (left.count == 0) return;
      if (left.count < least) progress = os::true_now();
      least = std::min(least, left.count);
      if (os::true_now() - progress < patience_) continue;
      throw std::runtime_error(left.first +
                               (left.count > 1 ? fmt::format(" ({} are left)", left.count) : ""));
    }
  }

  const SiteFolder& folder_;
  Duration patience_;
  gateway::Access access_;
  Client client_;
};

// Says whether the step was taken.
bool attempt(const std::function<void()>& step, std::string_view state) {
  try {
    step();
    return true;
  } catch (const std::runtime_error& trouble) {
    tell("stopped", fmt::format("{}. {} Run this again to go on.", trouble.what(), state));
    return false;
  }
}

}  // namespace

bool roll_out_stage(const StageRequest& request, const StageOptions& options) {
  SiteFolder folder{options.folder, options.reload};
  if (!options.only_check) folder.claim();
  const Plan present{read_text_file(folder.config_file()), folder.config_file()};
  const ArrayConfig& config = present.schedule.config;
  const std::optional<Stage> stage = stage_for(request, config);
  if (stage && config.stage_in_progress) {
    throw InputError(
        "another stage is in progress; to finish it, run `tidal grow` with only --dir and "
        "--reload");
  }
  const Plan next =
      stage ? Plan{present.text + last_stage_toml(with_stage(config, *stage)), folder.config_file()}
            : present;
  fmt::print("{}\n", next.schedule.config.stage_in_progress ? describe_stage(next.schedule)
                                                            : "The config says so already.");
  (void)std::fflush(stdout);
  if (options.only_check || next.schedule.config.earlier_stages.empty()) return true;

  StageRollout rollout{folder, options};
  if (stage && !attempt([&] { rollout.begin(present, next); }, "The config is unchanged."))
    return false;
  return attempt([&] { rollout.finish(next); }, "The array runs on.");
}

}  // namespace tidal
