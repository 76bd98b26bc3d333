#include "gateway/terminal/backup.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <unistd.h>

#include <set>
#include <thread>

#include "gateway/json/requests.hpp"
#include "gateway/json/results.hpp"
#include "gateway/json/status.hpp"
#include "gateway/json/values.hpp"
#include "gateway/ledger/rows.hpp"
#include "gateway/terminal/backup_file.hpp"

namespace tidal::gateway {
namespace {

using Json = nlohmann::json;

constexpr Duration retry_period = 100ms;
constexpr int most_retries = 100;

struct Tallies {
  std::size_t turbines = 0;
  std::set<TurbineId> left_out;
  std::size_t entries = 0;

  void count(const Stretch& stretch) {
    entries += stretch.rows.size();
    if (::isatty(STDERR_FILENO) == 1) fmt::print(stderr, "{} entries\r", entries);
  }

  [[nodiscard]] bool report(std::string_view verb, Output output) const {
    if (output == Output::json) {
      fmt::print("{}\n",
                 Json{{"turbines", turbines}, {"left_out", left_out}, {"entries", entries}}.dump());
    } else {
      fmt::print(
          "{} the setpoints of {} turbines, and {} entries of accounts and the audit trail.\n",
          verb, turbines, entries);
      if (!left_out.empty()) {
        fmt::print("Left out: turbines {}. See `tidal status`, and try again.\n",
                   fmt::join(left_out, ", "));
      }
    }
    return left_out.empty();
  }
};

// Waits for a gateway whose disk is busy, or that is catching up.
Json patiently(Client& client, const std::string& method, const std::string& path,
               const std::string& body = {}) {
  for (int retries = 0;; ++retries, std::this_thread::sleep_for(retry_period)) {
    Reply reply = client.send(method, path, body);
    const HttpStatus status{reply.status};
    const bool may_pass =
        status == HttpStatus::too_many_requests || status == HttpStatus::service_unavailable;
    if (may_pass && retries < most_retries) continue;
    return Json::parse(body_of(std::move(reply)));
  }
}

std::string ledger_path(std::string_view name) { return fmt::format("/api/v1/ledgers/{}", name); }

// For each turbine {"setpoints": ..., "parameters": ...}, or null if they are not known. A
// retired one has neither.
Json values_in_force(Client& client) {
  const Json status = patiently(client, "GET", status_path).at("turbines");
  const Json tunings = patiently(client, "GET", "/api/v1/parameters").at("turbines");
  Json all;
  for (std::size_t turbine = 0; turbine < status.size(); ++turbine) {
    const Json& shown = status[turbine];
    Json& values = all[turbine];
    if (shown.value("state", "") == "retired") values = Json::object();
    // A unit that is held shows what is on some disk, which may be older than what was saved.
    const bool is_known = shown.value("formation", 0UL) != 0 && !shown.contains("hold");
    if (!is_known || !tunings.at(turbine).contains("parameters")) continue;
    values["parameters"]["parameters"] = tunings[turbine]["parameters"];
    for (const char* field : {"power_limit_w", "speed_limit_urad_s", "run"}) {
      values["setpoints"][field] = shown.at(field);
    }
  }
  return all;
}

// Turbines that need the same change get it together.
void restore_values(Client& client, const Json& wanted, Tallies& tallies) {
  const Json present = values_in_force(client);
  if (present.size() < wanted.size()) {
    throw InputError(fmt::format("the backup is of {} turbines, and this array has {}",
                                 wanted.size(), present.size()));
  }
  std::map<Json, std::vector<TurbineId>> by_change;
  for (TurbineId turbine = 0; turbine < static_cast<TurbineId>(wanted.size()); ++turbine) {
    if (present[turbine] == Json::object()) continue;
    if (wanted[turbine].is_null()) tallies.left_out.insert(turbine);
    for (const auto& part : wanted[turbine].items()) {
      if (present[turbine].is_null() || present[turbine].at(part.key()) != part.value()) {
        by_change[part.value()].push_back(turbine);
      }
    }
  }
  const Ratings ratings =
      summary_from(patiently(client, "GET", summary_path).dump()).value_or(Summary{}).ratings;
  std::vector<Submission> submissions;  // all are read first, as this law may refuse one
  for (const auto& [values, turbines] : by_change) {
    Json body = values;
    body["turbines"] = turbines;
    const TurbineNumbers numbers{static_cast<TurbineId>(wanted.size())};
    submissions.push_back(values.contains("parameters")
                              ? parse_parameters(body.dump(), numbers)
                              : parse_setpoints(body.dump(), numbers, ratings));
  }
  for (const Submission& submission : submissions) {
    for (const TurbineResult& one : client.submit(submission).turbines) {
      if (one.outcome != RequestOutcome::saved) tallies.left_out.insert(one.turbine);
    }
  }
  tallies.turbines = wanted.size() - tallies.left_out.size();
}

void copy_ledger(Client& client, const char* ledger, const TakeLine& put, Tallies& tallies) {
  const Watermarks marks = patiently(client, "GET", ledger_path(ledger));
  for (const auto& [life, last] : marks.by_life) {
    for (std::int64_t after = 0; after < last;) {
      const Stretch stretch = patiently(
          client, "GET", fmt::format("{}?life={}&after={}", ledger_path(ledger), life, after));
      if (stretch.through <= after) throw std::runtime_error("a gateway was lost; try again");
      put({{"ledger", ledger}, {"stretch", stretch}});
      tallies.count(stretch);
      after = stretch.through;
    }
  }
}

void wait_until_on_disk(Client& client, const std::string& ledger, const Watermarks& marks) {
  for (int retries = 0;
       !patiently(client, "GET", ledger_path(ledger)).get<Watermarks>().cover(marks);) {
    if (++retries > most_retries) throw std::runtime_error("the gateway's disk has not taken them");
    std::this_thread::sleep_for(retry_period);
  }
}

}  // namespace

bool back_up(const Access& access, std::filesystem::path file, Output output) {
  Client client{access};
  Tallies tallies;
  const Json values = values_in_force(client);
  for (TurbineId turbine = 0; turbine < static_cast<TurbineId>(values.size()); ++turbine) {
    if (values[turbine].is_null()) tallies.left_out.insert(turbine);
  }
  tallies.turbines = values.size() - tallies.left_out.size();

  // The earlier backup may be the last copy of the very setpoints that are left out.
  if (!tallies.left_out.empty() && exists(file)) {
    fmt::print(stderr, "Keeping {0}, and writing {0}.partial instead.\n", file.string());
    file += ".partial";
  }
  write_backup(file, [&](const TakeLine& put) {
    put({{"turbines", values}});
    for (const char* ledger : {"accounts", "audit"}) {
      copy_ledger(client, ledger, put, tallies);
    }
  });
  return tallies.report("Backed up", output);
}

bool restore(const Access& access, const std::filesystem::path& file, RestoreParts parts,
             Output output) {
  Client client{access};
  Tallies tallies;
  std::map<std::string, Watermarks> restored;
  read_backup(file, [&](const Json& line) {
    if (parts.setpoints && line.contains("turbines")) {
      restore_values(client, line["turbines"], tallies);
    } else if (parts.ledgers && line.contains("ledger")) {
      const std::string ledger = line["ledger"];
      const Stretch stretch = line.at("stretch");
      patiently(client, "POST", ledger_path(ledger), line["stretch"].dump());
      restored[ledger].extend(stretch);
      tallies.count(stretch);
    }
  });
  for (const auto& [ledger, marks] : restored) wait_until_on_disk(client, ledger, marks);
  return tallies.report("Restored", output);
}

}  // namespace tidal::gateway
