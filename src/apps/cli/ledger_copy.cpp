#include "apps/cli/ledger_copy.hpp"

#include <fmt/format.h>

#include <thread>

#include "client/terminal.hpp"
#include "gateway/http/messages.hpp"
#include "gateway/link/lock_holder.hpp"

namespace tidal {
namespace {

using Json = nlohmann::json;

constexpr int contact_retries = 20;

bool is_read(const gateway::Reply& reply) {
  return gateway::HttpStatus{reply.status} == gateway::HttpStatus::ok;
}

bool is_unnamed(const Json& lock) {
  return lock.at("holder").get<std::string>().starts_with(gateway::unknown_holder_prefix);
}

auto identity_of(const Json& lock) {
  return std::pair{lock.at("turbine"),
                   short_id_of(gateway::lock_id_of(lock.at("holder").get<std::string>()))};
}

// The URLs of the site's gateways with which none of the sources is in touch.
std::set<std::string> out_of_touch(const std::vector<gateway::Access>& sources) {
  std::map<std::string, bool> is_in_touch;
  for (const gateway::Access& source : sources) {
    gateway::Client one{source};
    const Json all = send_with_retries(one, "GET", "/api/v1/gateways").at("gateways");
    for (const Json& each : all) is_in_touch[each.at("url")] |= each.at("in_touch").get<bool>();
  }
  std::set<std::string> urls;
  for (const auto& [url, is_so] : is_in_touch) {
    if (!is_so) urls.insert(url);
  }
  return urls;
}

}  // namespace

std::string ledger_path(std::string_view name) { return fmt::format("/api/v1/ledgers/{}", name); }

void copy_ledger(gateway::Client& client, const char* ledger, gateway::VersionVector& copied,
                 const SegmentSink& take) {
  const gateway::VersionVector versions = send_with_retries(client, "GET", ledger_path(ledger));
  std::int64_t total = 0;
  std::int64_t done = 0;
  for (const auto& [log, last] : versions.by_log) total += last - std::min(last, copied.of(log));
  for (const auto& [log, last] : versions.by_log) {
    while (copied.of(log) < last) {
      const gateway::LogSegment segment = send_with_retries(
          client, "GET",
          fmt::format("{}?life={}&after={}", ledger_path(ledger), log, copied.of(log)));
      if (!copied.extend(segment)) throw std::runtime_error("a gateway was lost; try again");
      take(segment);
      done += segment.through - segment.after;
      show_progress("copying", static_cast<double>(done) / static_cast<double>(total), ledger);
    }
  }
}

std::vector<gateway::Access> ledger_sources(gateway::Client& client, const gateway::Access& access,
                                            BackupCounts& counts) {
  // This waits for one that is catching up, and says why if none can be read.
  for (const char* ledger : backed_up_ledgers)
    send_with_retries(client, "GET", ledger_path(ledger));
  std::vector<gateway::Access> sources;
  for (const std::string& url : access.gateways) {
    gateway::Client one{access.only(url)};
    const auto can_read = [&](const char* ledger) { return is_read(one.get(ledger_path(ledger))); };
    if (std::ranges::all_of(backed_up_ledgers, can_read)) sources.push_back(access.only(url));
  }
  if (sources.empty()) sources.push_back(access);  // a disk was busy just now
  for (int retries = 0; retries < contact_retries; ++retries) {
    if (out_of_touch(sources).empty()) return sources;
    std::this_thread::sleep_for(backup_retry_period);
  }
  for (const std::string& url : out_of_touch(sources)) {
    counts.note_unfinished(fmt::format(
        "The gateway at {} cannot be read, and may have entries that the others lack.", url));
  }
  return sources;
}

void name_holders(Json& locks, const std::vector<gateway::Access>& sources) {
  for (const gateway::Access& source : sources) {
    if (std::none_of(locks.begin(), locks.end(), is_unnamed)) return;
    gateway::Client one{source};
    for (const Json& other : locks_in_force(one).value_or(Json::array())) {
      for (Json& lock : locks) {
        if (is_unnamed(lock) && identity_of(lock) == identity_of(other)) lock = other;
      }
    }
  }
}

}  // namespace tidal
