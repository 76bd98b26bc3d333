// `tidal backup` and `tidal restore` copy what cannot be made again out of a running array, and
// back into one: each turbine's locks, law, setpoints and parameters, the accounts, and the audit
// trail.
//
// A backup is lines of JSON, of which the last has the format and a hash of the others. Setpoints
// are restored like any other change, so they are saved, audited and get new revisions. A ledger's
// entries are restored as if they came from another gateway, so no later entry is undone. Locks are
// only ever added, and before any setpoint is restored.
//
// A restore checks the file, the caller and the array before it changes anything. After that, what
// one turbine cannot take keeps only that turbine from starting.
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <charconv>
#include <deque>
#include <fstream>
#include <future>
#include <set>
#include <thread>

#include "apps/cli/commands.hpp"
#include "apps/cli/gateway_flags.hpp"
#include "client/backup_history.hpp"
#include "client/rereadable_file.hpp"
#include "client/terminal.hpp"
#include "config/config.hpp"
#include "core/base/hash.hpp"
#include "gateway/export_limit/routes.hpp"
#include "gateway/maintenance/fleet.hpp"
#include "gateway/monitoring/status.hpp"
#include "gateway/orders/json.hpp"
#include "gateway/orders/setpoints.hpp"
#include "gateway/store/log.hpp"
#include "migration/ledger_rows.hpp"
#include "site/secrets.hpp"

namespace tidal {
namespace {

using Json = nlohmann::json;
using LineSink = std::function<void(const Json&)>;

constexpr Duration backup_retry_period = 100ms;
constexpr int backup_retries = 100;

constexpr std::array parameter_parts{"parameters", "kept_parameters", "unused_parameters"};

// Quoting at most doubles this, which then still fits a request's body.
constexpr std::size_t piece_bytes = 120 * 1024;

UtcTime wall_clock() {
  return std::chrono::floor<UtcTime::duration>(std::chrono::system_clock::now());
}

Hash chained_hash(Hash before, std::string_view line) {
  return hash_of(std::array{before, hash_bytes(std::as_bytes(std::span{line}))});
}

std::string backup_trailer(Hash hash, int format) {
  return fmt::format(R"({{"backup":{},"hash":"{:016x}"}})", format,
                     static_cast<std::uint64_t>(hash));
}

// The format that a line names, if it is the trailer for this hash.
std::optional<int> format_in_trailer(const std::string& line, Hash hash) {
  constexpr std::string_view start = R"({"backup":)";
  int format = 0;
  if (!line.starts_with(start)) return std::nullopt;
  std::from_chars(line.data() + start.size(), line.data() + line.size(), format);
  return line == backup_trailer(hash, format) ? std::optional{format} : std::nullopt;
}

// `file` is replaced only once `fill` has given every line and all are synced. Only its owner can
// read it.
void write_backup(const std::filesystem::path& file,
                  const std::function<void(const LineSink&)>& fill) {
  PrivateFileWriter draft{file};
  Hash hash{};
  fill([&](const Json& json) {
    const std::string line = json.dump();
    hash = chained_hash(hash, line);
    draft.write(line + '\n');
  });
  draft.write(backup_trailer(hash, oldest_format) + '\n');
  draft.commit();
}

// A backup that has passed through Windows may have its line ends.
bool next_line(std::istream& stream, std::string& line) {
  if (!std::getline(stream, line)) return false;
  if (line.ends_with('\r')) line.pop_back();
  return true;
}

// Gives `take` no line unless the hash of all is right.
void read_backup(RereadableFile& file, std::string_view doing, const LineSink& take) {
  std::istream& stream = file.from_start();
  std::size_t lines = 0;
  std::string line;
  std::optional<int> format;
  for (Hash hash{}; next_line(stream, line); ++lines) {
    format = format_in_trailer(line, hash);
    if (format) break;
    hash = chained_hash(hash, line);
  }
  if (!format) {
    throw InputError(file.name() + " is damaged, cut short or no backup; nothing was restored");
  }
  const bool is_old = format == migration::old_backup_version;
  if (!is_old && !Formats{}.reads_file(*format)) {
    throw InputError(
        fmt::format("{} is in format {}, which this build cannot read; nothing was "
                    "restored: use the tidal that wrote it",
                    file.name(), *format));
  }
  file.from_start();
  for (std::size_t done = 0; done < lines; ++done) {
    if (!next_line(stream, line)) throw InputError("cannot read all of " + file.name() + " again");
    show_progress(doing, static_cast<double>(done) / static_cast<double>(lines));
    Json json = Json::parse(line);
    if (is_old) migration::upgrade_backup_line(json);
    take(json);
  }
}

struct BackupCounts {
  std::size_t turbines = 0;
  std::set<TurbineId> left_out;
  std::size_t entries = 0;
  std::size_t locks = 0;
  bool keeps_export_limit = false;
  std::map<TurbineId, std::string> not_started;  // with who has locked it

  [[nodiscard]] bool print(std::string_view verb, bool json) const {
    clear_progress();
    if (json) {
      Json counts{
          {"turbines", turbines}, {"left_out", left_out}, {"entries", entries}, {"locks", locks}};
      for (const auto& [turbine, why] : not_started) {
        counts["not_started"].push_back({{"turbine", turbine}, {"detail", why}});
      }
      fmt::print("{}\n", counts.dump());
    } else {
      fmt::print(
          "{} the setpoints of {} turbines, and {} entries of accounts and the audit trail.\n",
          verb, turbines, entries);
      if (locks > 0) fmt::print("{} {} {}.\n", verb, locks, locks == 1 ? "lock" : "locks");
      for (const auto& [turbine, why] : not_started) {
        fmt::print("turbine {}: not started: {}\n", turbine, why);
      }
      if (!left_out.empty()) {
        const std::string which = selection_text({left_out.begin(), left_out.end()}, {});
        fmt::print("{}",
                   pasteable(fmt::format(
                       "Left out: turbines {0}. See `tidal status --turbine {0}`, and try again.\n",
                       which)));
      }
    }
    return left_out.empty();
  }
};

// Retries for a gateway whose disk is busy, or that is catching up.
Json send_with_retries(gateway::Client& client, const std::string& method, const std::string& path,
                       const std::string& body = {}) {
  for (int retries = 0;; ++retries, std::this_thread::sleep_for(backup_retry_period)) {
    gateway::Reply reply = client.send(method, path, body);
    const gateway::HttpStatus status{reply.status};
    const bool is_temporary = status == gateway::HttpStatus::too_many_requests ||
                              status == gateway::HttpStatus::service_unavailable;
    if (is_temporary && retries < backup_retries) continue;
    return Json::parse(body_of(std::move(reply)));
  }
}

Ratings ratings_of(gateway::Client& client) {
  return gateway::summary_from(send_with_retries(client, "GET", gateway::summary_path).dump())
      .value_or(gateway::Summary{})
      .ratings;
}

std::string ledger_path(std::string_view name) { return fmt::format("/api/v1/ledgers/{}", name); }

// For each turbine {"setpoints": ..., "parameters": ...}, or null if they are not known. A
// retired turbine has an empty object. `laws` gets the name of each turbine's law, or null.
Json values_in_force(gateway::Client& client, Json& laws) {
  const Json status = send_with_retries(client, "GET", gateway::status_path).at("turbines");
  const Json parameters = send_with_retries(client, "GET", "/api/v1/parameters").at("turbines");
  Json all;
  for (std::size_t turbine = 0; turbine < status.size(); ++turbine) {
    const Json& shown = status[turbine];
    Json& values = all[turbine];
    laws[turbine] = parameters.at(turbine).value("law", Json{});
    if (shown.value("state", "") == "retired") values = Json::object();
    // A blocked unit shows what is on some disk, which may be older than what was saved.
    const bool is_known = shown.value("formation", 0UL) != 0 && !shown.contains("hold") &&
                          !shown.contains("awaits_locks");
    if (!is_known || !parameters.at(turbine).contains("parameters")) continue;
    for (const char* part : parameter_parts) {
      if (parameters[turbine].contains(part))
        values[part]["parameters"] = parameters[turbine][part];
    }
    gateway::for_each_setpoint(
        [&](const char* name, auto... /*rest*/) { values["setpoints"][name] = shown.at(name); });
  }
  return all;
}

// The fingerprint, by name, of each of these laws that the array has and that is not built in. A
// name alone could later be given to other files.
Json libraries_among(const Json& laws, gateway::Client& client) {
  Json libraries = Json::object();
  std::set<Json> names(laws.begin(), laws.end());
  names.erase(nullptr);
  for (const ControlLaw& law : linked_laws()) names.erase(law.name);
  if (names.empty()) return libraries;
  const Json known = send_with_retries(client, "GET", gateway::laws_path).at("laws");
  for (const Json& law : known) {
    const std::string name = law.at("name");
    if (names.contains(name)) libraries[name] = law.at("fingerprint");
  }
  return libraries;
}

// A gateway that hears no turbine cannot tell.
// An unheard turbine's last known locks count, as a lock too many is the safer error.
std::optional<Json> locks_in_force(gateway::Client& client) {
  gateway::Reply reply = client.get("/api/v1/locks");
  const gateway::HttpStatus status{reply.status};
  if (status == gateway::HttpStatus::service_unavailable) return std::nullopt;
  const Json answer = Json::parse(body_of(std::move(reply)));
  Json locks = answer.at("locks");
  for (const Json& lock : answer.value("last_known_locks", Json::array())) locks.push_back(lock);
  return locks;
}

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

// No two may name one turbine. Returns the rest of each, for the turbines that refused it because
// they are locked.
std::vector<gateway::Submission> restore_unless_locked(
    gateway::Client& client, const std::vector<gateway::Submission>& submissions,
    BackupCounts& counts) {
  std::vector<gateway::Submission> rests;
  CallWindow<gateway::Result> window;
  const auto take = [&](const Change& change, const gateway::Result& result) {
    gateway::Submission rest{.change = change};
    rest.change.run.reset();
    for (const gateway::TurbineResult& one : result.turbines) {
      if (one.reason == gateway::Reason::locked) {
        counts.not_started[one.turbine] = explain(one);
        rest.turbines.push_back(one.turbine);
      } else if (one.outcome != RequestOutcome::saved) {
        counts.left_out.insert(one.turbine);
      }
    }
    if (!rest.turbines.empty()) rests.push_back(std::move(rest));
  };
  for (const gateway::Submission& each : submissions) {
    client.submit(each, window.add(std::bind_front(take, each.change)));
  }
  window.finish();
  return rests;
}

using Groups = std::map<Json, std::vector<TurbineId>>;  // turbines that need the same change

// The backup's first line, as far as it differs from what the array has.
class ValueRestore {
 public:
  // Changes nothing. Throws InputError if the backup is not for this array.
  ValueRestore(gateway::Client& client, const Json& line, BackupCounts& counts)
      : client_(client),
        counts_(counts),
        wanted_(line.at("turbines")),
        wanted_laws_(line.at("laws")),
        wanted_libraries_(line.value("libraries", Json::object())),
        locks_(line.at("locks")),
        ratings_(ratings_of(client)) {
    present_ = values_in_force(client, present_laws_);
    if (present_.size() < wanted_.size()) {
      throw InputError(fmt::format("the backup is of {} turbines, and this array has {}",
                                   wanted_.size(), present_.size()));
    }
    for (TurbineId turbine = 0; turbine < numbers_.count; ++turbine) {
      if (present_[turbine] == Json::object()) wanted_[turbine] = Json::object();
      if (wanted_[turbine].is_null()) counts.left_out.insert(turbine);
      if (wanted_[turbine].contains("setpoints")) fit_to_ratings(wanted_[turbine]["setpoints"]);
    }
  }

  // What stops a turbine comes first, and what may start one comes last.
  void run() {
    restore_locks(client_, locks_, counts_);
    restore_setpoints(/*running=*/false);
    drop_later_parameters();
    restore_unused_parameters();
    restore_kept_parameters();
    restore_laws();
    restore_parameters();
    restore_setpoints(/*running=*/true);
    confirm_the_rest();
    leave_out_what_was_misread();
    counts_.turbines = wanted_.size() - counts_.left_out.size();
  }

 private:
  // A limit that nobody has set is the rating of its day, which may have been lowered since.
  void fit_to_ratings(Json& setpoints) const {
    gateway::for_each_setpoint(
        [&](const char* name, auto /*in_setpoints*/, auto /*in_change*/, auto... range) {
          if constexpr (sizeof...(range) > 0) {
            setpoints[name] = std::clamp<std::int32_t>(setpoints.at(name), range...);
          }
        },
        ratings_);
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
  // which undoes no stop.
  void confirm_the_rest() {
    Groups groups;
    for (TurbineId turbine = 0; turbine < numbers_.count; ++turbine) {
      const Json& wanted = wanted_[turbine];
      if (!wanted.contains("setpoints") || counts_.left_out.contains(turbine)) continue;
      if (present_[turbine].is_null() ||
          present_[turbine].value("setpoints", Json{}) != wanted["setpoints"])
        continue;
      groups[Json{{"power_limit_w", wanted["setpoints"].at("power_limit_w")}}].push_back(turbine);
    }
    submit(groups);
  }

  // The first reading may have lacked a change that another gateway had just saved. This one comes
  // after a change of its own at each turbine, and so lacks none from before.
  void leave_out_what_was_misread() {
    Json laws;
    const Json values = values_in_force(client_, laws);
    for (TurbineId turbine = 0; turbine < numbers_.count; ++turbine) {
      if (values.at(turbine).empty() || present_[turbine].empty()) continue;
      const auto is_misread = [&](const auto& part) {
        return present_[turbine].value(part.key(), Json{}) == part.value() &&
               values[turbine].value(part.key(), Json{}) != part.value();
      };
      const auto parts = wanted_[turbine].items();
      const bool has_other_law = !wanted_[turbine].empty() &&
                                 present_laws_[turbine] == wanted_laws_[turbine] &&
                                 laws[turbine] != wanted_laws_[turbine];
      if (has_other_law || std::any_of(parts.begin(), parts.end(), is_misread)) {
        counts_.left_out.insert(turbine);
      }
      if (!counts_.left_out.contains(turbine) &&
          !has_unused_parameters_of(wanted_[turbine], values[turbine])) {
        leave_out_with_its_law(turbine);
      }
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
  // are set before the switch, if they can be. That law runs without them, so they hold up no
  // start.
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
    fmt::print(
        stderr,
        "Not restored: turbine {} must run its earlier law to be given that law's parameters\n",
        turbine);
    counts_.left_out.insert(turbine);
    wanted_[turbine].erase("parameters");
  }

  // A unit takes them only while it runs a law of their family, as a new one most likely does. If
  // that fails it keeps its law, so that a repeat can try again.
  void restore_kept_parameters() {
    Groups groups = differing("kept_parameters");
    std::erase_if(groups, [](const auto& group) { return group.first.at("parameters").empty(); });
    submit(groups);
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

  void restore_laws() {
    const std::set<Json> missing = missing_libraries();
    Groups groups;
    for (TurbineId turbine = 0; turbine < numbers_.count; ++turbine) {
      const Json& law = wanted_laws_[turbine];
      if (!wanted_[turbine].contains("parameters") || law.is_null()) continue;
      if (missing.contains(law)) {
        counts_.left_out.insert(turbine);
      } else if (law != present_laws_[turbine]) {
        groups[law].push_back(turbine);
      }
    }
    for (const auto& [law, turbines] : groups) {
      gateway::LawSwitch order{turbines, law};
      if (wanted_libraries_.contains(order.law))
        order.fingerprint = wanted_libraries_[order.law].get<std::string>();
      const gateway::Reply reply = client_.reconfigure(gateway::law_switch_path, to_json(order));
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
                                  : gateway::parse_setpoints(body.dump(), numbers_, ratings_));
      } catch (const InputError& error) {
        fmt::print(stderr, "Not restored: {}\n", error.what());
        counts_.left_out.insert(turbines.begin(), turbines.end());
      }
    }
    restore_unless_locked(client_, restore_unless_locked(client_, submissions, counts_), counts_);
  }

  gateway::Client& client_;
  BackupCounts& counts_;
  Json wanted_;
  Json wanted_laws_;  // null where the backup does not say
  Json wanted_libraries_;
  Json locks_;
  Ratings ratings_;
  gateway::TurbineNumbers numbers_{static_cast<TurbineId>(wanted_.size())};
  Json present_;
  Json present_laws_;
};

void restore_segment(gateway::Client& client, const std::string& ledger, const Json& segment) {
  const std::string text = segment.dump(-1, ' ', /*ensure_ascii=*/true);
  if (text.size() <= piece_bytes) {
    send_with_retries(client, "POST", ledger_path(ledger), text);
    return;
  }
  for (std::size_t offset = 0; offset < text.size(); offset += piece_bytes) {
    send_with_retries(
        client, "POST",
        fmt::format("{}?total={}&offset={}", ledger_path(ledger), text.size(), offset),
        Json(text.substr(offset, piece_bytes)).dump());
  }
}

void copy_ledger(gateway::Client& client, const char* ledger, const LineSink& put,
                 BackupCounts& counts) {
  const gateway::VersionVector versions = send_with_retries(client, "GET", ledger_path(ledger));
  double total = 0;
  double copied = 0;
  for (const auto& [log, last] : versions.by_log) total += static_cast<double>(last);
  for (const auto& [log, last] : versions.by_log) {
    for (std::int64_t after = 0; after < last;) {
      const gateway::LogSegment segment = send_with_retries(
          client, "GET", fmt::format("{}?life={}&after={}", ledger_path(ledger), log, after));
      if (segment.through <= after) throw std::runtime_error("a gateway was lost; try again");
      put({{"ledger", ledger}, {"stretch", segment}});
      counts.entries += segment.rows.size();
      copied += static_cast<double>(segment.through - after);
      show_progress("copying", copied / total, ledger);
      after = segment.through;
    }
  }
}

void wait_until_on_disk(gateway::Client& client, const std::string& ledger,
                        const gateway::VersionVector& versions, const char* query = "") {
  for (int retries = 0; !send_with_retries(client, "GET", ledger_path(ledger) + query)
                             .get<gateway::VersionVector>()
                             .dominates(versions);) {
    if (++retries > backup_retries) throw std::runtime_error("a gateway's disk has not taken them");
    std::this_thread::sleep_for(backup_retry_period);
  }
}

// The others get restored entries only with their next round of anti-entropy. The caller may
// have named only some gateways, and the rest are then asked after through those.
void wait_for_every_disk(gateway::Client& client, const gateway::Access& access,
                         const std::map<std::string, gateway::VersionVector>& restored) {
  const auto wait_at = [&](gateway::Client& one, const std::string& who, const char* query) {
    try {
      for (const auto& [ledger, versions] : restored)
        wait_until_on_disk(one, ledger, versions, query);
    } catch (const std::runtime_error& error) {
      clear_progress();
      fmt::print(stderr, "{} may not have the restored entries yet, so keep the backup: {}\n", who,
                 error.what());
    }
  };
  const Json all = send_with_retries(client, "GET", "/api/v1/gateways")["gateways"];
  for (const std::string& url : access.gateways) {
    gateway::Client one{access.only(url)};
    wait_at(one, url, "");
  }
  if (all.size() > access.gateways.size()) wait_at(client, "Another gateway", "?everywhere=1");
}

struct BackupFlags {
  GatewayFlags gateway;
  std::string file;
  bool setpoints = false;  // the parts to restore
  bool ledgers = false;
  // Gain: a site whose folder was made anew takes its old backups; there is nothing to measure.
  // Off, because another site's would replace its accounts and start its turbines. Use it only in
  // that first case. See journal/bugs/new-123.md.
  bool is_of_other_site = false;
};

// Zero if the array was not named by a folder of `tidal init`, or that has no id. A config that is
// being edited must not prevent a backup.
std::uint32_t site_id_of(const GatewayFlags& flags) try {
  const std::filesystem::path config = flags.folder() / site_config_name;
  return flags.access_file() && exists(config) ? read_config(config).files.site_id : 0;
} catch (const InputError&) {
  return 0;
}

void require_own_backup(const BackupFlags& flags, const Json& line) {
  const std::uint32_t theirs = line.value("site_id", 0U);
  if (theirs == 0 || flags.is_of_other_site) return;
  const std::uint32_t own = site_id_of(flags.gateway);
  if (own == 0 || own == theirs) return;
  throw InputError(
      fmt::format("{} is of site {}, and this is site {}; nothing was restored. If this site's "
                  "folder was made anew, add --other-site",
                  flags.file, theirs, own));
}

// A gateway may not have heard of a change that another has just saved. But a report that took long
// on its way is not taken, and one that was taken shows only for as long again.
void wait_out_older_reports(gateway::Client& client) {
  const auto cycles =
      gateway::cycles_from(send_with_retries(client, "GET", "/api/v1/cycles").dump());
  if (cycles) std::this_thread::sleep_for(2 * gateway::stale_cycles * cycles->length);
}

// Both return false if a turbine was left out.
bool back_up(const BackupFlags& flags) {
  gateway::Client client = flags.gateway.connect();
  std::filesystem::path file = flags.file;
  BackupCounts counts;
  wait_out_older_reports(client);
  Json laws;
  Json values = values_in_force(client, laws);
  const std::optional<Json> known_locks = locks_in_force(client);
  const Json locks = known_locks.value_or(Json::array());
  for (Json& one : values) {
    if (!known_locks && !one.empty()) one = nullptr;
  }
  counts.locks = locks.size();
  // A lock may be newer than the values.
  for (const Json& lock : locks) {
    Json& locked = values[lock.at("turbine").get<TurbineId>()];
    if (locked.contains("setpoints")) locked["setpoints"]["run"] = false;
  }
  for (TurbineId turbine = 0; turbine < static_cast<TurbineId>(values.size()); ++turbine) {
    if (values[turbine].is_null()) counts.left_out.insert(turbine);
  }
  counts.turbines = values.size() - counts.left_out.size();

  // The earlier backup may be the last copy of the very setpoints that are left out.
  if (!counts.left_out.empty() && exists(file)) {
    fmt::print(stderr, "Keeping {0}, and writing {0}.partial instead.\n", file.string());
    file += ".partial";
  }
  const Json libraries = libraries_among(laws, client);
  for (const auto& library : libraries.items()) {
    fmt::print(stderr, "The backup only names the library {0}; keep a copy of laws/{0} too.\n",
               library.key());
  }
  write_backup(file, [&](const LineSink& put) {
    put({{"turbines", values},
         {"laws", laws},
         {"libraries", libraries},
         {"locks", locks},
         {"utc_ms", milliseconds_of(wall_clock())},
         {"site_id", site_id_of(flags.gateway)}});
    for (const char* ledger : {"accounts", "audit"}) {
      copy_ledger(client, ledger, put, counts);
    }
  });
  return counts.print("Backed up", flags.gateway.json());
}

// Throws InputError if the gateways would refuse the caller halfway.
void check_rights(gateway::Client& client, const BackupFlags& flags) {
  if (flags.ledgers) send_with_retries(client, "GET", ledger_path("accounts"));
  if (send_with_retries(client, "GET", "/api/v1/session").at("role") != "engineer") {
    throw InputError("a restore needs an engineer, or the site token; nothing was restored");
  }
}

void keep_later_entries(gateway::Client& client, const gateway::BackupHistory& history) {
  gateway::LatestEntries at_gateways;
  BackupCounts unused;
  copy_ledger(
      client, "accounts", [&](const Json& line) { at_gateways.add(line.at("stretch")); }, unused);
  gateway::LogSegment repeats = history.repeats_of(at_gateways, wall_clock());
  history.add_record_of_restore(at_gateways, repeats);
  if (repeats.rows.empty()) return;
  restore_segment(client, "accounts", repeats);
  wait_until_on_disk(client, "accounts", {{{repeats.log, repeats.through}}});
}

// Export orders rank by the cycle in which they were given, and a total loss may take the cycles
// back. So the backup's orders could displace any other, and are left out if there is one.
void restore_ledgers(gateway::Client& client, const BackupFlags& flags, RereadableFile& file,
                     const gateway::BackupHistory& history, BackupCounts& counts) {
  keep_later_entries(client, history);
  std::map<std::string, gateway::VersionVector> restored;
  read_backup(file, "restoring", [&](const Json& line) {
    if (!line.contains("ledger")) return;
    gateway::LogSegment segment = line.at("stretch");
    if (line["ledger"] == "accounts") history.drop_past(segment);
    if (std::ranges::any_of(segment.rows, gateway::is_export_order)) {
      const Json status = send_with_retries(client, "GET", gateway::export_limit_path);
      history.orders().replace_followed(segment, status);
      if (!history.orders().includes(status)) {
        std::erase_if(segment.rows, gateway::is_export_order);
        counts.keeps_export_limit = true;
      }
    }
    restore_segment(client, line["ledger"], segment);
    restored[line["ledger"]].extend(segment);
    counts.entries += segment.rows.size();
  });
  for (const auto& [ledger, versions] : restored) wait_until_on_disk(client, ledger, versions);
  wait_for_every_disk(client, flags.gateway.access(), restored);
}

bool restore(const BackupFlags& flags) {
  gateway::Client client = flags.gateway.connect();
  BackupCounts counts;
  std::optional<ValueRestore> values;
  gateway::BackupHistory history;
  RereadableFile file{flags.file};
  read_backup(file, "checking", [&](const Json& line) {
    require_own_backup(flags, line);
    if (flags.setpoints && line.contains("turbines")) values.emplace(client, line, counts);
    if (line.contains("utc_ms"))
      history.set_taken_at(UtcTime{1ms * line["utc_ms"].get<std::int64_t>()});
    if (!flags.ledgers || !line.contains("ledger")) return;
    const gateway::LogSegment segment = line.at("stretch");
    if (!gateway::is_plausible(segment)) {
      throw InputError(flags.file + " has entries that no gateway takes; nothing was restored");
    }
    if (line["ledger"] == "accounts") history.add(segment);
  });
  check_rights(client, flags);
  try {
    if (values) values->run();
    if (flags.ledgers) restore_ledgers(client, flags, file, history, counts);
  } catch (const InputError& error) {  // which would promise that nothing has changed
    throw std::runtime_error(fmt::format("the restore is incomplete; repeat it: {}", error.what()));
  }
  if (counts.keeps_export_limit) {
    clear_progress();
    fmt::print(stderr, "The export limit was set since the backup, and stays as it is.\n");
  }
  return counts.print("Restored", flags.gateway.json());
}

void add_backup_command(CLI::App& app) {
  const auto flags = std::make_shared<BackupFlags>();
  CLI::App* command = app.add_subcommand(
      "backup", "Copy setpoints, laws, locks, accounts and the audit trail out of a running array");
  command->add_option("file", flags->file, "To write; keep it as secret as a password")
      ->type_name("FILE")
      ->required();
  flags->gateway.add_to(*command);
  command->footer(
      "Example: tidal backup tidal.backup\n\n"
      "Needs the site token. Exits with 1 if a turbine's setpoints are not known just now.");
  command->callback([flags] { fail_unless(back_up(*flags)); });
}

void add_restore_command(CLI::App& app) {
  const auto flags = std::make_shared<BackupFlags>();
  CLI::App* command = app.add_subcommand("restore", "Put a backup into a running array");
  command->add_option("file", flags->file, "As `tidal backup` wrote it")
      ->type_name("FILE")
      ->required();
  auto* parts = command->add_option_group("Parts")->require_option(1, 2);
  parts->add_flag("--setpoints", flags->setpoints,
                  "Set setpoints, laws and parameters as they were, and add the missing locks; "
                  "this may start or stop turbines, but lifts no lock");
  parts->add_flag("--ledgers", flags->ledgers,
                  "Add the accounts, tokens and audit entries that the gateways lack");
  command->add_flag("--other-site", flags->is_of_other_site, "Take a backup with another site_id");
  flags->gateway.add_to(*command);
  command->footer(
      "Example: tidal restore tidal.backup --setpoints\n\n"
      "Safe to repeat. Exits with 1 if a turbine's setpoints were not saved.");
  command->callback([flags] { fail_unless(restore(*flags)); });
}

}  // namespace

void add_backup_commands(CLI::App& app) {
  add_backup_command(app);
  add_restore_command(app);
}

}  // namespace tidal
