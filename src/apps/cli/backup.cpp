// `tidal backup` and `tidal restore` copy what cannot be made again out of a running array, and
// back into one: each turbine's locks, law, setpoints and parameters, the accounts, the audit
// trail and the energy log.
//
// A backup is lines of JSON, of which the last has the format and a hash of the others. The first
// has the turbines' values (value_restore.hpp). A ledger's entries are restored as if they came
// from another gateway, so no later entry is undone.
//
// A restore checks the file, the caller and the array before it changes anything.
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <charconv>
#include <fstream>
#include <set>
#include <thread>

#include "apps/cli/backed_up_stops.hpp"
#include "apps/cli/commands.hpp"
#include "apps/cli/energy_copy.hpp"
#include "apps/cli/gateway_flags.hpp"
#include "apps/cli/ledger_copy.hpp"
#include "apps/cli/value_restore.hpp"
#include "client/backup_history.hpp"
#include "client/maintenance.hpp"
#include "client/rereadable_file.hpp"
#include "client/sealed_secrets.hpp"
#include "client/terminal.hpp"
#include "config/config.hpp"
#include "core/base/hash.hpp"
#include "gateway/export_limit/routes.hpp"
#include "gateway/monitoring/status.hpp"
#include "gateway/orders/json.hpp"
#include "gateway/store/log.hpp"
#include "migration/ledger_rows.hpp"
#include "site/secrets.hpp"

namespace tidal {
namespace {

using Json = nlohmann::json;
using LineSink = std::function<void(const Json&)>;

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

// Gives `take` no line unless the hash of all is right. Returns whether it is of a format below 12.
bool read_backup(RereadableFile& file, std::string_view doing, const LineSink& take) {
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
  if (!is_old && !Formats{}.reads_marked_file(*format)) {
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
  return is_old;
}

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
                         const std::map<std::string, gateway::VersionVector>& restored,
                         BackupCounts& counts) {
  const auto wait_at = [&](gateway::Client& one, const std::string& who, const char* query) {
    try {
      for (const auto& [ledger, versions] : restored)
        wait_until_on_disk(one, ledger, versions, query);
    } catch (const std::runtime_error& error) {
      counts.note_unfinished(fmt::format(
          "{} may not have the restored entries, so keep the backup and repeat this: {}", who,
          error.what()));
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
  // that first case, which is also how a site gets larger groups. See journal/bugs/new-123.md.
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

// Both return false if a turbine was left out.
bool back_up(const BackupFlags& flags) {
  gateway::Client client = flags.gateway.connect();
  std::filesystem::path file = flags.file;
  BackupCounts counts;
  const auto sources = ledger_sources(client, flags.gateway.access(), counts);
  const std::optional<gateway::Access> of_energy = energy_source(sources, counts);
  wait_out_older_reports(client);
  Json laws;
  Json values = values_in_force(client, laws);
  const std::optional<Json> known_locks = locks_in_force(client);
  Json locks = known_locks.value_or(Json::array());
  name_holders(locks, sources);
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

  // It must neither pass for a whole backup, nor replace one.
  if (!counts.left_out.empty() || counts.is_unfinished) {
    fmt::print(stderr, "Writing {0}.partial, and not {0}.\n", file.string());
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
         {"latched", latched_turbines(client)},
         {"utc_ms", milliseconds_of(wall_clock())},
         {"site_id", site_id_of(flags.gateway)}});
    for (const char* ledger : backed_up_ledgers) {
      gateway::VersionVector copied;
      for (const gateway::Access& source : sources) {
        gateway::Client one{source};
        copy_ledger(one, ledger, copied, [&](gateway::LogSegment segment) {
          seal_secrets(segment, source.token);
          put({{"ledger", ledger}, {"stretch", segment}});
          counts.entries += segment.rows.size();
        });
      }
    }
    if (of_energy) copy_energy(*of_energy, [&](const Json& batch) { put({{"energy", batch}}); });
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

// The backup's other lines. The accounts ledger has the export limit, so it goes before any start.
class LedgerRestore {
 public:
  LedgerRestore(gateway::Client& client, gateway::Access access, BackupCounts& counts)
      : client_(client), access_(std::move(access)), counts_(counts) {}

  // Give it every line first. Changes nothing, and returns whether gateways would take the line.
  bool check(const Json& line) {
    if (line.contains("utc_ms")) {
      history_.set_taken_at(UtcTime{1ms * line["utc_ms"].get<std::int64_t>()});
    }
    if (!line.contains("ledger")) return true;
    gateway::LogSegment segment = line.at("stretch");
    if (!gateway::is_plausible(segment)) return false;
    std::ranges::copy(open_secrets(segment, access_.token), std::back_inserter(unsigned_webhooks_));
    if (line["ledger"] == "accounts") accounts_.push_back(segment);
    return true;
  }

  void end_checking(bool is_old_backup) {
    std::vector<migration::ExportOrderRow> orders;
    for (gateway::LogSegment& segment : accounts_) {
      for (gateway::LedgerRow& row : segment.rows) {
        if (gateway::is_export_order(row)) orders.push_back({{row.tick, segment.log}, &row.body});
      }
    }
    if (is_old_backup) migration::number_orders_since_rollback(orders);
    for (const gateway::LogSegment& segment : accounts_) history_.add(segment);
  }

  void restore_accounts() {
    gateway::LatestEntries at_gateways;
    gateway::VersionVector read;
    copy_ledger(client_, "accounts", read,
                std::bind_front(&gateway::LatestEntries::add, &at_gateways));
    if (history_.doubts_webhook(at_gateways, wall_clock())) {
      counts_.note_unfinished(
          "The webhook is not the backup's, and is dated before it; set the right one, and repeat "
          "this.");
    }
    of_other_backups_ = history_.export_orders_of_other_backups(at_gateways);
    const auto [cycle, cycle_length] = cycle_and_length();
    gateway::LogSegment repeats = history_.repeats_of(at_gateways, wall_clock());
    for (const auto& name : history_.void_doubtful_passwords(at_gateways, wall_clock(), repeats)) {
      counts_.note_unfinished(fmt::format(
          "The password of {0} was not the backup's, and may have been older, so it no longer "
          "works; set one with `tidal account reset {0}`, and repeat this.",
          name));
    }
    history_.add_orphaned_tokens(at_gateways, repeats);
    history_.add_record_of_restore(at_gateways, repeats);
    send_ahead(repeats);
    send_ahead(gateway::ends_of_restored_alarms(history_.alarms(), at_gateways.alarms,
                                                {{}, wall_clock(), cycle, cycle_length}));
    for (gateway::LogSegment& segment : accounts_) {
      history_.drop_past(segment);
      keep_later_export_limit(segment);
      send("accounts", segment);
    }
  }

  // Whether turbines may start under the export limit that the gateways now have. One that is dated
  // before this backup, and is not in it, may have come from an older backup. So may any that
  // another restore has brought, whatever its date.
  bool settle_export_limit() {
    Json status = export_status();
    const auto lacks_shares = [&] {
      return !status.value("limit_w", Json{}).is_null() && status.at("in_force") == false;
    };
    for (int retries = 0; lacks_shares() && retries < read_back_retries; ++retries) {
      std::this_thread::sleep_for(backup_retry_period);
      status = export_status();
    }
    if (!keeps_export_limit_) return true;
    const auto is_in_force = [&](const std::string& name) {
      return status.value("order", "").starts_with(name);
    };
    const bool is_dated_before =
        status.contains("utc_ms") &&
        UtcTime{1ms * status["utc_ms"].get<std::int64_t>()} < history_.taken_at();
    if (is_dated_before || std::ranges::any_of(of_other_backups_, is_in_force)) {
      counts_.note_unfinished(
          "The export limit is not the backup's, and may be older; set the right one with "
          "`tidal export-limit`, and repeat this.");
      return false;
    }
    clear_progress();
    fmt::print(stderr, "The export limit was set since the backup, and stays as it is.\n");
    return true;
  }

  void restore_the_rest(RereadableFile& file) {
    EnergyRestore energy{access_, counts_};
    read_backup(file, "restoring", [&](const Json& line) {
      if (line.value("ledger", "accounts") != "accounts") send(line["ledger"], line.at("stretch"));
      if (line.contains("energy")) energy.send(line["energy"]);
    });
    for (const auto& [ledger, versions] : restored_) wait_until_on_disk(client_, ledger, versions);
    wait_for_every_disk(client_, access_, restored_, counts_);
    if (!unsigned_webhooks_.empty()) check_webhook();
  }

 private:
  void check_webhook() {
    const Json shown = send_with_retries(client_, "GET", "/api/v1/webhook");
    if (shown.value("signed", false) ||
        std::ranges::count(unsigned_webhooks_, shown.value("revision", "")) == 0)
      return;
    counts_.note_unfinished(
        "The webhook is unsigned, as its secret was sealed with another site token; give it with "
        "`tidal webhook set --secret-file FILE`, and repeat this.");
  }

  Json export_status() { return send_with_retries(client_, "GET", gateway::export_limit_path); }

  std::pair<Cycle, Duration> cycle_and_length() {
    const auto cycles =
        gateway::cycles_from(send_with_retries(client_, "GET", "/api/v1/cycles").dump());
    if (!cycles || cycles->by_turbine.empty()) return {};
    return {std::ranges::max(cycles->by_turbine), cycles->length};
  }

  // Export orders rank by the cycle in which they were given, and a total loss may take the cycles
  // back. So the backup's orders could displace any other, and are left out if there is one.
  void keep_later_export_limit(gateway::LogSegment& segment) {
    if (std::ranges::none_of(segment.rows, gateway::is_export_order)) return;
    const Json status = export_status();
    history_.orders().replace_followed(segment, status);
    if (history_.orders().includes(status)) return;
    std::erase_if(segment.rows, gateway::is_export_order);
    keeps_export_limit_ = true;
  }

  void send_ahead(const gateway::LogSegment& log) {
    if (log.rows.empty()) return;
    restore_segment(client_, "accounts", log);
    restored_["accounts"].extend(log);
    wait_until_on_disk(client_, "accounts", restored_["accounts"]);
  }

  void send(const std::string& ledger, const gateway::LogSegment& segment) {
    restore_segment(client_, ledger, segment);
    restored_[ledger].extend(segment);
    counts_.entries += segment.rows.size();
  }

  gateway::Client& client_;
  gateway::Access access_;
  BackupCounts& counts_;
  std::vector<std::string> unsigned_webhooks_;  // their revisions
  gateway::BackupHistory history_;
  std::vector<gateway::LogSegment> accounts_;
  std::map<std::string, gateway::VersionVector> restored_;
  std::vector<std::string> of_other_backups_;  // export orders
  bool keeps_export_limit_ = false;
};

bool restore(const BackupFlags& flags) {
  gateway::Client client = flags.gateway.connect();
  BackupCounts counts;
  Json values;
  BackedUpStops stops;
  LedgerRestore ledgers{client, flags.gateway.access(), counts};
  RereadableFile file{flags.file};
  const bool is_old = read_backup(file, "checking", [&](const Json& line) {
    require_own_backup(flags, line);
    if (flags.setpoints && line.contains("turbines")) values = line;
    if (flags.setpoints && flags.is_of_other_site) stops.add(line);
    if (flags.ledgers && !ledgers.check(line)) {
      throw InputError(flags.file + " has entries that no gateway takes; nothing was restored");
    }
  });
  CheckedRestore restore_values;
  if (!values.is_null()) {
    if (flags.is_of_other_site) stops.switch_off_in(values);
    restore_values = check_values(client, values, counts);
  }
  ledgers.end_checking(is_old);
  check_rights(client, flags);
  try {
    const auto restore_accounts_and_limit = [&] {
      if (!flags.ledgers) return true;
      ledgers.restore_accounts();
      return ledgers.settle_export_limit();
    };
    if (restore_values) {
      restore_values(restore_accounts_and_limit);
    } else {
      restore_accounts_and_limit();
    }
    if (flags.ledgers) ledgers.restore_the_rest(file);
  } catch (const InputError& error) {  // which would promise that nothing has changed
    throw std::runtime_error(fmt::format("the restore is incomplete; repeat it: {}", error.what()));
  }
  return counts.print("Restored", flags.gateway.json());
}

void add_backup_command(CLI::App& app) {
  const auto flags = std::make_shared<BackupFlags>();
  CLI::App* command = app.add_subcommand(
      "backup",
      "Copy setpoints, laws, locks, accounts, the audit trail and energy out of an array");
  command->add_option("file", flags->file, "To write; keep it as secret as a password")
      ->type_name("FILE")
      ->required();
  flags->gateway.add_to(*command);
  command->footer(
      "Example: tidal backup tidal.backup\n\n"
      "Needs the site token. Exits with 1 if a turbine's setpoints are not known just now, or a "
      "gateway is away.");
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
                  "Add the accounts, tokens, audit entries and energy that the gateways lack");
  command->add_flag(
      "--other-site", flags->is_of_other_site,
      "Take a backup with another site_id, and switch off the turbines that were latched");
  flags->gateway.add_to(*command);
  command->footer(
      "Example: tidal restore tidal.backup --setpoints\n\n"
      "Safe to repeat. Exits with 1 unless each turbine's values were saved and read back, and "
      "every gateway's disk has the entries.");
  command->callback([flags] { fail_unless(restore(*flags)); });
}

}  // namespace

void add_backup_commands(CLI::App& app) {
  add_backup_command(app);
  add_restore_command(app);
}

}  // namespace tidal
