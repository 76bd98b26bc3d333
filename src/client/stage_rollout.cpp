#include "client/stage_rollout.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <boost/lexical_cast/try_lexical_convert.hpp>
#include <future>
#include <nlohmann/json.hpp>

#include "client/first_order.hpp"
#include "client/maintenance.hpp"
#include "client/terminal.hpp"
#include "client/upgrade.hpp"
#include "config/config.hpp"
#include "config/describe.hpp"
#include "config/toml_table.hpp"
#include "core/schedule/array_config.hpp"
#include "core/schedule/plan.hpp"
#include "gateway/http/messages.hpp"
#include "os/clocks.hpp"
#include "os/store.hpp"
#include "site/init.hpp"
#include "site/keys.hpp"
#include "site/secrets.hpp"

namespace tidal {
namespace {

namespace fs = std::filesystem;
using gateway::Client;
using gateway::print_step;
using Json = nlohmann::json;

constexpr Duration poll_period = 200ms;
constexpr std::int64_t undrain_lag_cycles = 100;  // until every gateway has heard of an undrain
constexpr std::size_t reloads_at_once = 10;
constexpr std::int32_t rest_speed_urad_s = 20'000;  // a turn in five minutes

std::vector<HostConfig> hosts_up_to(std::size_t total, const ArrayConfig& config, HostRole role) {
  const std::size_t present = config.hosts_that_are(role).size();
  if (!config.hosts.front().ports.address.starts_with("127.")) {
    throw InputError("a number of hosts will do only on loopback; give the new hosts' addresses");
  }
  if (total < present) {
    throw InputError(
        fmt::format("there are {} already; `tidal retire --host HOST` takes one away", present));
  }
  return more_loopback_hosts(config, total - present, role);
}

std::vector<HostConfig> hosts_to_add(const std::vector<std::string>& named,
                                     const ArrayConfig& config, HostRole role) {
  HostId total = 0;
  if (named.size() == 1 && boost::conversion::try_lexical_convert(named.front(), total)) {
    return hosts_up_to(total, config, role);
  }
  std::vector<HostConfig> hosts;
  for (const std::string& name : named) {
    HostConfig host = parse_machine(name);
    host.ports.first_port = config.hosts.front().ports.first_port;
    host.role = role;
    const auto listed = std::ranges::find(config.hosts, host.ports.address,
                                          [](const HostConfig& it) { return it.ports.address; });
    if (listed == config.hosts.end()) {
      hosts.push_back(host);
    } else if (listed->role != role || listed->zone != host.zone) {
      throw InputError(fmt::format("{} is host {}, with another role or zone; give a new address",
                                   host.ports.address, listed - config.hosts.begin()));
    }
  }
  return hosts;
}

// A machine with one address would fail with network 0, at a site that counts on surviving that.
void require_second_addresses(const auto& added, const auto& present) {
  const auto lacks_one = [](const auto& machine) { return machine.ports.second_address.empty(); };
  const auto lacking = std::ranges::find_if(added, lacks_one);
  if (lacking == added.end() || std::ranges::any_of(present, lacks_one)) return;
  throw InputError(fmt::format(
      "{0} has one address, but the array is on two networks; write it as {0}+SECOND_ADDRESS",
      lacking->ports.address));
}

bool is_retired(const std::string& address, const ArrayConfig& config) {
  const Share share = Share::at(config, address);
  return !share.hosts.empty() && share.plants.empty() && share.gateways.empty() &&
         std::ranges::all_of(share.hosts, [&](HostId host) {
           return config.hosts[host].role == HostRole::retired;
         });
}

std::vector<TurbineId> new_turbines(const ArrayConfig& config) {
  std::vector<TurbineId> turbines = config.turbines_in_service();
  std::erase_if(turbines, [&](TurbineId id) { return id < config.earlier_stages.back().turbines; });
  return turbines;
}

// Like "host@7", for each that the stage in progress adds. A reload may start only these.
std::vector<std::string> new_parts_at(const std::string& address, const ArrayConfig& config) {
  std::vector<std::string> parts;
  if (!config.stage_in_progress) return parts;
  const EarlierStage& before = config.earlier_stages.back();
  const Share share = Share::at(config, address);
  for (const HostId host : share.hosts) {
    if (host >= before.roles.size()) parts.push_back(fmt::format("host@{}", host));
  }
  for (const std::uint16_t plant : share.plants) {
    if (plant >= before.plants) parts.push_back(fmt::format("plant@{}", plant));
  }
  return parts;
}

// The folder that holds the array's config, and the way from there to the machines.
class SiteFolder {
 public:
  // Unless it is only to check, this locks other engineers out. Throws InputError.
  explicit SiteFolder(const StageOptions& options)
      : folder_(options.folder), config_file_(config_file_in(folder_)), reload_(options.reload) {
    if (!options.only_check) {
      if (is_site() && !reload_) {
        throw InputError("give --reload, with a command that reloads one machine; or --check");
      }
      lock_ = os::lock_folder(stage_notes_in(folder_));
    }
    text_ = read_text_file(config_file_);
  }

  [[nodiscard]] const fs::path& config_file() const { return config_file_; }

  [[nodiscard]] const std::string& text() const { return text_; }

  void write_config(const std::string& text) {
    require_unedited();
    write_private_file(config_file_, text);
    text_ = text;
  }

  // Call once every replica is where `config` wants it.
  void write_finished_config(const std::string& text, const ArrayConfig& config) {
    for (const TurbineId id : new_turbines(config)) write_private_file(note_of_no_order(id), "");
    write_private_file(note_of_moves(folder_, config), "");
    write_config(text);
  }

  // It says that the stage in progress has found this turbine silent, and has not locked it.
  [[nodiscard]] fs::path note_of_silence(TurbineId id) const { return note("silent", id); }

  // The stage in progress has locked it, and seen it at rest.
  [[nodiscard]] fs::path note_of_rest(TurbineId id) const { return note("at-rest", id); }

  // A stage has added it, and has yet to give it its first order.
  [[nodiscard]] fs::path note_of_no_order(TurbineId id) const { return note("unordered", id); }

  // Gives every machine the config and its keys, and has it reload. Throws std::runtime_error after
  // the first group in which a machine failed, unless that machine is retired. Returns the hosts of
  // such machines.
  [[nodiscard]] std::vector<HostId> distribute(const ArrayConfig& config) const {
    require_unedited();
    if (!is_site()) {
      fs::last_write_time(config_file_, fs::file_time_type::clock::now());
      return {};
    }
    init_site(folder_, std::nullopt);
    std::vector<HostId> left_behind;
    const bool retires_unlocked =
        std::ranges::any_of(last_stage(config).retired_turbines,
                            [&](TurbineId id) { return exists(note_of_silence(id)); });
    for (const std::vector<std::string>& group : reload_order(config, retires_unlocked)) {
      std::vector<std::future<bool>> reloads;
      for (const std::string& address : group) {
        if (reloads.size() >= reloads_at_once) reloads[reloads.size() - reloads_at_once].wait();
        reloads.push_back(
            std::async(std::launch::async, &SiteFolder::reload, this, address, std::cref(config)));
      }
      std::vector<std::string> failed;
      for (std::size_t nth = 0; nth < group.size(); ++nth) {
        if (reloads[nth].get()) continue;
        if (is_retired(group[nth], config)) {
          std::ranges::copy(Share::at(config, group[nth]).hosts, std::back_inserter(left_behind));
        } else {
          failed.push_back(group[nth]);
        }
      }
      if (failed.empty()) continue;
      throw std::runtime_error(fmt::format("{} did not take the new config; see the log there",
                                           fmt::join(failed, ", ")));
    }
    return left_behind;
  }

  // Does the same for these hosts alone, and returns those that failed.
  [[nodiscard]] std::vector<HostId> distribute_ahead(const ArrayConfig& config,
                                                     std::vector<HostId> hosts) const {
    std::erase_if(hosts,
                  [&](HostId id) { return !is_retired(config.hosts[id].ports.address, config); });
    if (!is_site() || hosts.empty()) return {};
    require_unedited();
    init_site(folder_, std::nullopt);
    std::erase_if(hosts, [&](HostId id) { return reload(config.hosts[id].ports.address, config); });
    return hosts;
  }

 private:
  [[nodiscard]] bool is_site() const { return config_file_.filename() == site_config_name; }

  [[nodiscard]] fs::path note(std::string_view kind, TurbineId turbine) const {
    return stage_notes_in(folder_) / fmt::format("{}-{}", kind, turbine);
  }

  // No lock keeps an editor out.
  void require_unedited() const {
    if (read_text_file(config_file_) == text_) return;
    throw std::runtime_error(config_file_.string() +
                             " was edited meanwhile, and that edit is kept");
  }

  [[nodiscard]] bool reload(const std::string& address, const ArrayConfig& config) const {
    const fs::path folder = fs::absolute(machine_folder(folder_, address));
    return gateway::output_of(
               fmt::format("export TIDAL_ADDRESS={} TIDAL_FOLDER={} TIDAL_NEW='{}'; exec >&2; {}",
                           address, gateway::shell_quoted(folder),
                           fmt::join(new_parts_at(address, config), " "), reload_.value_or("")))
        .has_value();
  }

  fs::path folder_;
  fs::path config_file_;
  std::optional<std::string> reload_;
  os::Descriptor lock_;
  std::string text_;  // of the config, as last read or written
};

// A config, as its text and as the schedule that the text gives.
struct PlannedConfig {
  std::string text;
  Schedule schedule;

  PlannedConfig(std::string config, const fs::path& file)
      : text(std::move(config)), schedule(plan(parse_config(text, file).array)) {}
};

// One replica that is cut off has no samples either, while the other two run the turbine.
bool is_silent_to_a_majority(const Json& turbine) {
  const auto is_heard = [](const Json& replica) { return !replica.value("stale", true); };
  return turbine.at("condition") == "silent" && turbine.at("whole_replicas") == 0 &&
         std::ranges::count_if(turbine.at("replicas"), is_heard) >= 2;
}

// Its stop is latched, and only its unit could end that. Two of the unit's replicas are unheard, on
// hosts that are being retired.
bool is_stranded(const Json& turbine, const std::vector<HostId>& retired_hosts) {
  const auto is_gone = [&](const Json& replica) {
    return replica.value("stale", true) &&
           std::ranges::count(retired_hosts, replica.at("host").get<HostId>()) > 0;
  };
  return turbine.contains("stop") && turbine.at("whole_replicas") == 0 &&
         std::ranges::count_if(turbine.at("replicas"), is_gone) >= 2;
}

Json details_of(Client& client, TurbineId turbine) {
  return Json::parse(gateway::body_of(client.get(gateway::turbine_path(turbine))));
}

// What a step still waits for.
struct Remainder {
  std::size_t count = 0;
  std::string first;  // describes the first of them
};

class StageRollout {
 public:
  StageRollout(SiteFolder& folder, const StageOptions& options)
      : folder_(folder),
        timeout_(options.timeout),
        access_(gateway::read_access(options.folder / "access.json")),
        client_(access_) {}

  void begin(const PlannedConfig& present, const PlannedConfig& next) {
    if (const Remainder behind = gateways_behind(present.schedule); behind.count > 0) {
      throw std::runtime_error(
          behind.first +
          "; to finish an earlier stage, run `tidal grow` with no size, and the same --reload");
    }
    if (next.schedule.config.turbines > present.schedule.config.turbines) require_one_format();
    require_idle_spares(next.schedule.config);
    require_undrained_targets(next.schedule);
    await("checking", [&] { return units_unable_to_move(next.schedule); });
    const Stage stage = last_stage(next.schedule.config);
    for (const TurbineId turbine : stage.retired_turbines) {
      remove(folder_.note_of_silence(turbine));
      remove(folder_.note_of_rest(turbine));
    }
    stop(stage);
    folder_.write_config(next.text);
  }

  // A gateway that does not answer shows no silence.
  [[nodiscard]] bool is_silent(TurbineId turbine) try {
    const Json shown = details_of(client_, turbine);
    return shown.value("condition", "") == "silent" && is_silent_to_a_majority(shown);
  } catch (const std::runtime_error&) {
    return false;
  }

  // A unit without samples moves no replica, so its stage could never finish. If the `next` stage
  // retires its turbine, it is left where it is. Everything else is seen to first, since such a
  // unit loses the replicas that have not moved.
  void finish_without_silent(const PlannedConfig& stuck, const PlannedConfig& finished,
                             const PlannedConfig& next) {
    to_be_retired_ = last_stage(next.schedule.config).retired_turbines;
    carry_out(stuck.schedule);
    await("checking", [&] { return units_unable_to_move(next.schedule); });
    await("moving replicas", [&] { return move_some(stuck.schedule); });
    folder_.write_finished_config(finished.text, finished.schedule.config);
    distribute(finished.schedule, "its final keys");
  }

  void finish(PlannedConfig plan) {
    if (plan.schedule.config.stage_in_progress) {
      carry_out(plan.schedule);
      plan = {with_stage_finished(plan.text), folder_.config_file()};
      folder_.write_finished_config(plan.text, plan.schedule.config);
    }
    distribute(plan.schedule, "its final keys");
    const ArrayConfig& config = plan.schedule.config;
    await("starting", [&] { return new_turbines_not_served(config); });
    require_one_format_from(gateway::body_of(client_.get(gateway::status_path)),
                            config.earlier_stages.back().turbines);
    give_first_orders(config);
    print_latched_stops(config);
    print_step("done", fmt::format("{} turbines on {} hosts", config.turbines_in_service().size(),
                                   config.hosts_that_are(HostRole::active).size()));
  }

 private:
  // Anything may have happened since an earlier run began the stage.
  void carry_out(const Schedule& schedule) {
    require_undrained_targets(schedule);
    stop(last_stage(schedule.config));
    withdraw_spares(schedule.config);
    distribute(schedule, "the new plan");
    move_replicas(schedule);
    // The drain of a host that units never use again would bar every other.
    for (const gateway::HostFacts& host : gateway::fetch_fleet(client_).hosts) {
      if (host.role == HostRole::retired && host.drain_noted)
        std::ignore = gateway::body_of(client_.set_drained(host.host, false, {.force = true}));
    }
  }

  void require_one_format() const {
    for (const std::string& url : access_.gateways) {
      Client client{access_.only(url)};
      const auto reason = gateway::unfinished_upgrade(gateway::fetch_fleet(client));
      if (reason) throw std::runtime_error(*reason);
    }
  }

  // A drained host may be stopped at any moment, and only the units that it has know of its drain.
  void require_undrained_targets(const Schedule& schedule) const {
    std::set<HostId> targets;
    for (const TurbineId id : schedule.config.turbines_in_service()) {
      const bool is_new = id >= schedule.config.earlier_stages.back().turbines;
      for (const Location& spare : schedule.spares) {
        if (is_new) targets.insert(spare.host);
      }
      for (const ReplicaPlan& replica : schedule.units[id].replicas) {
        if (is_new || replica.previous) targets.insert(replica.host);
      }
    }
    const TrueTime end = os::true_now() + undrain_lag_cycles * schedule.config.timing.cycle;
    while (const std::optional<HostId> host = drained_among(targets)) {
      if (os::true_now() >= end) {
        throw std::runtime_error(fmt::format(
            "host {0} is drained, and this would give it replicas; once the work on it is over, "
            "run `tidal undrain {0}`",
            *host));
      }
      os::sleep_until(os::true_now() + poll_period);
    }
  }

  [[nodiscard]] std::optional<HostId> drained_among(const std::set<HostId>& hosts) const {
    for (const std::string& url : access_.gateways) {
      Client client{access_.only(url)};
      const auto fleet = gateway::fleet_from(client.get(gateway::hosts_path).body);
      if (!fleet) continue;  // the stage then stops at its next reload
      for (const gateway::HostFacts& host : fleet->hosts) {
        if (host.has_drain() && hosts.contains(host.host)) return host.host;
      }
    }
    return std::nullopt;
  }

  // A stage cannot be taken back, and a unit that decides nothing would never let it finish.
  [[nodiscard]] Remainder units_unable_to_move(const Schedule& next) {
    const auto moves = [](const ReplicaPlan& replica) { return replica.previous.has_value(); };
    std::vector<TurbineId> turbines = next.config.turbines_in_service();
    std::erase_if(turbines, [&](TurbineId id) {
      return std::ranges::none_of(next.units[id].replicas, moves);
    });
    for (const std::string& url : access_.gateways) {
      if (turbines.empty()) break;
      Client client{access_.only(url)};
      const Json rows = turbine_rows(client);
      std::erase_if(turbines, [&](TurbineId id) { return rows.at(id).at("whole_replicas") != 0; });
    }
    if (turbines.empty()) return {};
    return {turbines.size(),
            fmt::format("a replica of turbine {} must move, but its unit is not deciding; {}",
                        turbines.front(), remedy_for(turbines.front(), last_stage(next.config)))};
  }

  std::string remedy_for(TurbineId undecided, const Stage& stage) {
    if (is_stranded(details_of(client_, undecided), stage.retired_hosts)) {
      return fmt::format("bring back one of its hosts, or add --turbine {} to retire it with them",
                         undecided);
    }
    return is_silent(undecided) ? "mend or retire that turbine first"
                                : "bring back its hosts first, if need be with empty disks";
  }

  static std::vector<HostId> retiring_spares(const ArrayConfig& config) {
    std::vector<HostId> hosts = last_stage(config).retired_hosts;
    std::erase_if(hosts, [&](HostId host) {
      return config.earlier_stages.back().roles.at(host) != HostRole::spare;
    });
    return hosts;
  }

  // Of a unit that it does not hear deciding, a gateway shows the last known or the planned hosts.
  [[nodiscard]] std::vector<gateway::Fleet> informed_fleets(const ArrayConfig& config) const {
    std::vector<gateway::Fleet> fleets;
    std::optional<TurbineId> unheard;
    for (const std::string& url : access_.gateways) {
      Client client{access_.only(url)};
      const Json rows = turbine_rows(client);
      std::vector<TurbineId> turbines = config.turbines_in_service();
      std::erase_if(turbines, [&](TurbineId id) {
        return rows.at(id).at("whole_replicas") != 0 || std::ranges::count(to_be_retired_, id) > 0;
      });
      if (turbines.empty()) {
        fleets.push_back(gateway::fetch_fleet(client));
      } else {
        unheard = turbines.front();
      }
    }
    if (!fleets.empty()) return fleets;
    throw std::runtime_error(
        fmt::format("no gateway hears every unit, so the spare may hold a replica; see turbine {}",
                    unheard.value_or(0)));
  }

  // A retired spare loses its keys at once, so it must hold no replica.
  void require_idle_spares(const ArrayConfig& config) const {
    const std::vector<HostId> spares = retiring_spares(config);
    if (spares.empty()) return;
    for (const gateway::Fleet& fleet : informed_fleets(config)) {
      for (const HostId host : spares) {
        if (fleet.hosts.at(host).replicas == 0) continue;
        throw std::runtime_error(fmt::format(
            "spare {} holds replicas; hand them back, or retire their own host first", host));
      }
    }
  }

  // A spare reloads before the others, or it could take a replica while they drop its keys.
  void withdraw_spares(const ArrayConfig& config) {
    require_idle_spares(config);
    for (const HostId host : folder_.distribute_ahead(config, retiring_spares(config))) {
      for (const gateway::Fleet& fleet : informed_fleets(config)) {
        const gateway::HostFacts& facts = fleet.hosts.at(host);
        if (facts.lost || facts.role == HostRole::retired) continue;
        throw std::runtime_error(fmt::format(
            "spare {} did not take the new config; see the log there, or switch it off", host));
      }
    }
    require_idle_spares(config);
  }

  // An earlier run may have reloaded only some gateways, and the others can still start a turbine.
  void stop(const Stage& stage) {
    if (stage.retired_turbines.empty()) return;
    for (const std::string& url : access_.gateways) {
      Client client{access_.only(url)};
      stop_through(client, stage);
    }
  }

  // Without samples a unit decides nothing, so no lock can be saved, and its turbine gets no
  // command. An earlier run may already have ended the unit of one that it found so.
  void leave_out_silent(Client& client, const Json& rows, std::vector<TurbineId>& turbines) const {
    std::vector<TurbineId> silent = turbines;
    std::erase_if(silent,
                  [&](TurbineId id) { return rows.at(id).value("condition", "") != "silent"; });
    const TrueTime end = os::true_now() + 2 * limits::longest_ride_through;
    while (!silent.empty() && os::true_now() < end) {
      os::sleep_until(os::true_now() + poll_period);
      std::erase_if(silent,
                    [&](TurbineId id) { return !is_silent_to_a_majority(details_of(client, id)); });
    }
    for (const TurbineId id : silent) write_private_file(folder_.note_of_silence(id), "");
    std::erase_if(turbines, [&](TurbineId id) {
      if (!exists(folder_.note_of_silence(id)) || rows.at(id).at("whole_replicas") != 0)
        return false;
      print_step(
          "silent",
          fmt::format(
              "turbine {} gets no command, so it stops by itself; nothing shows that it is at rest",
              id));
      return true;
    });
  }

  // An earlier run's reloads may have ended the unit of a turbine that it had brought to rest.
  [[nodiscard]] bool has_lost_its_unit(TurbineId id, const Json& row) const {
    return row.at("state") == "retired" ||
           (exists(folder_.note_of_rest(id)) && row.at("whole_replicas") == 0 &&
            !row.value("run", false));
  }

  // The lock keeps every order to run away from a turbine until it has lost its controllers.
  void stop_through(Client& client, const Stage& stage) {
    const Json before = turbine_rows(client);
    std::vector<TurbineId> turbines = stage.retired_turbines;
    std::erase_if(turbines, [&](TurbineId id) { return has_lost_its_unit(id, before.at(id)); });
    if (turbines.empty() || std::exchange(stopped_, turbines) == turbines) return;
    for (const TurbineId id : turbines) {
      if (before[id].contains("stop") && is_stranded(details_of(client, id), stage.retired_hosts))
        write_private_file(folder_.note_of_silence(id), "");
    }
    leave_out_silent(client, before, turbines);
    if (turbines.empty()) return;
    const Json lock{{"turbines", turbines}, {"holder", "tidal retire"}, {"reason", "retirement"}};
    const gateway::Reply reply = client.send("POST", "/api/v1/lock", lock.dump());
    if (gateway::HttpStatus{reply.status} != gateway::HttpStatus::ok) {
      throw std::runtime_error("the stop is not saved: " + gateway::detail_of(reply.body));
    }
    print_step("stopping", fmt::format("the stop is saved, with a lock, for turbine {}",
                                       fmt::join(turbines, ", ")));
    std::vector<TurbineId> unproven = turbines;
    await("stopping", [&]() -> Remainder {
      std::erase_if(unproven,
                    [&](TurbineId id) { return has_stopped(id, details_of(client, id)); });
      if (unproven.empty()) return {};
      return {unproven.size(),
              fmt::format("turbine {} is not at rest, with its stop in force", unproven.front())};
    });
    for (const TurbineId id : turbines) write_private_file(folder_.note_of_rest(id), "");
  }

  // A bad speed says nothing either way, and its device is left to stop the rotor.
  static bool has_stopped(TurbineId id, const Json& turbine) {
    const std::string state = turbine.at("state");
    if (turbine.value("run", true) || (state != "switched_off" && state != "safe_stop"))
      return false;
    const Json inputs = turbine.value("inputs", Json::array());
    if (inputs.empty() || inputs.at(standard_input::rotor_speed).at("quality") == "good") {
      return std::abs(turbine.value("speed_urad_s", INT32_MAX)) <= rest_speed_urad_s;
    }
    if (!turbine.contains("stop")) return false;
    print_step("unmeasured",
               fmt::format("turbine {} has no good speed reading, so its device must stop it; "
                           "nothing shows that it is at rest",
                           id));
    return true;
  }

  void distribute(const Schedule& schedule, std::string_view what) {
    left_behind_ = folder_.distribute(schedule.config);
    await("reloading", [&] { return gateways_behind(schedule); });
    print_step("reloaded", fmt::format("every machine has {}", what));
  }

  void move_replicas(const Schedule& schedule) {
    const int moves = placement_stats_of(schedule).moves;
    if (moves == 0) return;
    const TrueTime began = os::true_now();
    await("moving replicas", [&] { return move_some(schedule); });
    print_step("moved", fmt::format("{} replica{}, in {:.1f} s", moves, moves == 1 ? "" : "s",
                                    in_s(os::true_now() - began)));
  }

  // A leader with the old plan never notes the move. The drain ends as each replica leaves, and
  // if it is refused, the next poll tries again.
  void take_lead_from_hosts_left_behind() {
    for (const HostId host : left_behind_) {
      if (gateway::fetch_fleet(client_).hosts.at(host).leading == 0) continue;
      std::ignore = client_.set_drained(host, true, {.in_place = true});
    }
  }

  Remainder move_some(const Schedule& schedule) {
    take_lead_from_hosts_left_behind();
    const gateway::Reply reply = client_.move_replicas_of_stage();
    std::vector<TurbineId> left = to_be_retired_;
    std::erase_if(left, [&](TurbineId id) { return !is_silent(id); });
    return {gateway::units_yet_to_move(reply, schedule, {left.begin(), left.end()}),
            gateway::detail_of(reply.body)};
  }

  [[nodiscard]] Remainder gateways_behind(const Schedule& schedule) const {
    Remainder behind;
    for (const std::string& url : access_.gateways) {
      Client client{access_.only(url)};
      const auto fleet = gateway::fleet_from(client.get(gateway::hosts_path).body);
      if (fleet && fleet->schedule == gateway::text_of(schedule.fingerprint)) continue;
      if (behind.count++ > 0) continue;
      behind.first = fmt::format("the gateway at {} {}", url,
                                 fleet ? "runs another plan than the config's" : "does not answer");
    }
    return behind;
  }

  // A unit that has lost its disks looks as if it had never had an order, so only the notes count.
  void give_first_orders(const ArrayConfig& config) {
    std::vector<TurbineId> left = new_turbines(config);
    std::erase_if(left, [&](TurbineId id) { return !exists(folder_.note_of_no_order(id)); });
    const auto tick_off = [&](TurbineId id) {
      remove(folder_.note_of_no_order(id));
      std::erase(left, id);
    };
    await("ordering", [&]() -> Remainder {
      const Json rows = turbine_rows(client_);
      for (const TurbineId id : std::vector{left}) {
        if (rows.at(id).value("run", false)) tick_off(id);
      }
      if (const auto order = first_order(rows, config.earlier_stages.back().turbines, left)) {
        for (const gateway::TurbineResult& one : client_.submit(*order).turbines) {
          if (has_had_first_order(one)) tick_off(one.turbine);
        }
      }
      if (left.empty()) return {};
      return {left.size(), why_no_first_order(rows.at(left.front()))};
    });
  }

  void print_latched_stops(const ArrayConfig& config) {
    const Json rows = turbine_rows(client_);
    for (const TurbineId id : new_turbines(config)) {
      if (!rows.at(id).contains("stop")) continue;
      print_step("latched", fmt::format("turbine {0} is in a safe stop ({1}); check that it is "
                                        "safe, and run `tidal restart --turbine {0}`",
                                        id, rows[id]["stop"].at("cause").get<std::string>()));
    }
  }

  // A real turbine begins with a latched stop, and obeys no command until it is restarted.
  Remainder new_turbines_not_served(const ArrayConfig& config) {
    return unfinished_among(
        client_, new_turbines(config), "is not commanded by three replicas",
        [](const Json& turbine) {
          return (turbine.at("condition") == "commanded" || turbine.contains("stop")) &&
                 turbine.at("whole_replicas") == replicas_per_unit;
        });
  }

  static Json turbine_rows(Client& client) {
    return Json::parse(gateway::body_of(client.get(gateway::status_path))).at("turbines");
  }

  static Remainder unfinished_among(Client& client, std::vector<TurbineId> turbines,
                                    std::string_view problem,
                                    bool (*is_done)(const Json& turbine)) {
    const Json status = turbine_rows(client);
    std::erase_if(turbines, [&](TurbineId turbine) { return is_done(status.at(turbine)); });
    if (turbines.empty()) return {};
    return {turbines.size(), fmt::format("turbine {} {}", turbines.front(), problem)};
  }

  // Waits until nothing remains. Throws if the remainder has not shrunk within the timeout.
  void await(std::string_view stage, const std::function<Remainder()>& poll) const {
    std::size_t least = SIZE_MAX;
    std::size_t most = 0;
    show_progress(stage, 0);
    for (TrueTime progress = os::true_now();; os::sleep_until(os::true_now() + poll_period)) {
      const Remainder left = poll();
      if (left.count == 0) return clear_progress();
      most = std::max(most, left.count);
      show_progress(stage, 1 - static_cast<double>(left.count) / static_cast<double>(most),
                    left.first);
      if (left.count < least) progress = os::true_now();
      least = std::min(least, left.count);
      if (os::true_now() - progress < timeout_) continue;
      throw std::runtime_error(left.first +
                               (left.count > 1 ? fmt::format(" ({} are left)", left.count) : ""));
    }
  }

  SiteFolder& folder_;
  Duration timeout_;
  gateway::Access access_;
  Client client_;
  std::vector<TurbineId> stopped_;        // by this run
  std::vector<TurbineId> to_be_retired_;  // by the stage after the one in progress
  std::vector<HostId> left_behind_;       // retired hosts that did not take the new plan
};

bool retires_only_silent_turbines(Stage stage, SiteFolder& folder, const StageOptions& options) {
  const std::vector<TurbineId> turbines = std::exchange(stage.retired_turbines, {});
  stage.worst_pair = 0;
  if (turbines.empty() || !stage.is_empty()) return false;
  StageRollout rollout{folder, options};
  return std::ranges::all_of(turbines, [&](TurbineId id) { return rollout.is_silent(id); });
}

// Returns whether the step succeeded, and otherwise prints why not.
bool attempt(const std::function<void()>& step, std::string_view state) {
  try {
    step();
    return true;
  } catch (const std::runtime_error& failure) {
    print_step("stopped", fmt::format("{}. {} Run this again to go on.", failure.what(), state));
    return false;
  }
}

}  // namespace

std::optional<Stage> stage_for(const StageRequest& request, const ArrayConfig& config) {
  const TurbineId turbines = request.turbines.value_or(config.turbines);
  if (turbines < config.turbines) {
    throw InputError(
        fmt::format("the turbines are numbered up to {} already; `tidal retire --turbine TURBINE` "
                    "takes one away",
                    config.turbines - 1));
  }
  Stage stage{.new_turbines = static_cast<TurbineId>(turbines - config.turbines),
              .new_hosts = hosts_to_add(request.hosts, config, HostRole::active),
              .retired_turbines = request.retired_turbines,
              .retired_hosts = request.retired_hosts};
  ArrayConfig with_hosts = config;
  std::ranges::copy(stage.new_hosts, std::back_inserter(with_hosts.hosts));
  std::ranges::copy(hosts_to_add(request.spares, with_hosts, HostRole::spare),
                    std::back_inserter(stage.new_hosts));
  for (const std::string& typed : request.plants) {
    PortRange ports = parse_machine(typed).ports;
    ports.first_port = config.plants.front().ports.first_port;
    const auto address_of = [](const PlantConfig& plant) { return plant.ports.address; };
    if (std::ranges::count(config.plants, ports.address, address_of) > 0) continue;
    stage.new_plants.push_back({ports});
  }
  std::vector<HostConfig> in_service = config.hosts;
  std::erase_if(in_service, [](const HostConfig& host) { return host.role == HostRole::retired; });
  require_second_addresses(stage.new_hosts, in_service);
  require_second_addresses(stage.new_plants, config.plants);
  std::erase_if(stage.retired_turbines, [&](TurbineId turbine) {
    return std::ranges::binary_search(config.retired_turbines, turbine);
  });
  std::erase_if(stage.retired_hosts, [&](HostId host) {
    return host < config.hosts.size() && config.hosts[host].role == HostRole::retired;
  });
  const bool changes_worst_pair = request.worst_pair != config.worst_pair;
  if (changes_worst_pair || !stage.is_empty()) stage.worst_pair = request.worst_pair;
  return stage.is_empty() ? std::nullopt : std::optional{stage};
}

void require_one_format_from(std::string_view status, TurbineId first_new) {
  const Json rows = Json::parse(status).at("turbines");
  int of_array = 0;
  for (const Json& row : rows) of_array = std::max(of_array, row.value("format", 0));
  for (std::size_t turbine = first_new; turbine < rows.size(); ++turbine) {
    if (rows[turbine].value("format", of_array) == of_array) continue;
    throw std::runtime_error(
        fmt::format("turbine {} is not in the array's format, {}; upgrade its hosts, and run "
                    "`tidal raise-format`",
                    turbine, of_array));
  }
}

// A new unit takes the array's time from other units' replicas, so all of those must have their
// links before its turbine starts. A new host probes the old ones as it starts, so it follows them.
// Gateways come before plants, because a new turbine is held until every gateway's plan has it.
// When turbines are retired, hosts come last. But one that has no lock may run for as long as it
// has controllers, so then the gateways come last, and their orders can still reach it. Among
// them, too, a plant's machine is first and then a host's.
std::vector<std::vector<std::string>> reload_order(const ArrayConfig& config,
                                                   bool retires_unlocked) {
  enum ReloadGroup : std::uint8_t { old_hosts, new_hosts, gateways, plants, count };
  std::vector<std::string> gateways_with_plants;
  std::vector<std::string> gateways_with_hosts;
  const ArrayConfig before = before_last_stage(config);
  std::vector<std::vector<std::string>> groups(count);
  for (const std::string& address : machine_addresses(config)) {
    if (is_retired(address, before)) continue;
    const Share share = Share::at(config, address);
    ReloadGroup group = Share::at(before, address).hosts.empty() ? new_hosts : old_hosts;
    if (share.hosts.empty()) group = gateways;
    if (!share.plants.empty()) group = plants;
    if (retires_unlocked && !share.gateways.empty() && group != gateways) {
      (group == plants ? gateways_with_plants : gateways_with_hosts).push_back(address);
    } else {
      groups[group].push_back(address);
    }
  }
  if (retires_unlocked) {
    return {groups[plants],       groups[new_hosts],   groups[old_hosts],
            gateways_with_plants, gateways_with_hosts, groups[gateways]};
  }
  if (config.retired_turbines != before.retired_turbines) {
    return {groups[gateways], groups[plants], groups[new_hosts], groups[old_hosts]};
  }
  return groups;
}

bool roll_out_stage(const StageRequest& request, const StageOptions& options) {
  SiteFolder folder{options};
  const PlannedConfig found{folder.text(), folder.config_file()};
  const std::optional<Stage> stage = stage_for(request, found.schedule.config);
  const bool is_behind_another = stage && found.schedule.config.stage_in_progress;
  if (is_behind_another && !retires_only_silent_turbines(*stage, folder, options)) {
    throw InputError(
        "another stage is in progress; to finish it, run `tidal grow` with no size, and the same "
        "--reload");
  }
  const PlannedConfig present =
      is_behind_another ? PlannedConfig{with_stage_finished(found.text), folder.config_file()}
                        : found;
  const ArrayConfig& config = present.schedule.config;
  const PlannedConfig next =
      stage ? PlannedConfig{present.text + last_stage_toml(with_stage(config, *stage)),
                            folder.config_file()}
            : present;
  fmt::print("{}\n", next.schedule.config.stage_in_progress ? describe_stage(next.schedule)
                                                            : "The config says so already.");
  (void)std::fflush(stdout);
  if (options.only_check || next.schedule.config.earlier_stages.empty()) return true;

  StageRollout rollout{folder, options};
  if (is_behind_another && !attempt([&] { rollout.finish_without_silent(found, present, next); },
                                    "The array runs on.")) {
    return false;
  }
  if (stage && !attempt([&] { rollout.begin(present, next); }, "The config is unchanged.")) {
    return false;
  }
  return attempt([&] { rollout.finish(next); }, "The array runs on.");
}

}  // namespace tidal
