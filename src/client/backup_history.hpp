// What a backup's entries of the accounts ledger come to in the end.
//
// A restore sends them a segment at a time, and the gateways act on each as it comes. An export
// limit from long ago would then reach the turbines, and stay there, if its replacement came late
// or the restore broke off before it. So those are not sent at all.
//
// Of two accounts with one name, two passwords or two settings of the webhook, the higher stamp
// wins. Ticks that a wrong clock has put ahead go back when the gateways lose their disks, so a
// backup could outrank what was saved since. Such entries are first repeated with a stamp above the
// backup's. Only between two backups do dates decide, so a restore records which entries it brings.
#pragma once

#include "client/restored_alarms.hpp"
#include "client/restored_tokens.hpp"
#include "gateway/export_limit/routes.hpp"

namespace tidal::gateway {

// Of each account's name and password, and of the webhook, the entry that counts. And the alarms.
struct LatestEntries {
  using Brought = std::vector<LogSegment>;  // by one restore, without their rows

  struct Latest {
    LamportStamp rank;  // the stamp, or for an own change of password that of the reset before it
    LamportStamp stamp;
    LedgerRow row;
  };

  void add(const LogSegment& segment);

  [[nodiscard]] const Latest* find(const std::string& subject) const;
  [[nodiscard]] std::string account_named(const std::string& name) const;  // its id, or empty
  [[nodiscard]] bool was_restored(const Latest& entry) const;

  VersionVector versions;
  std::vector<Brought> restores;
  std::map<std::string, Latest> by_subject;
  std::set<std::string> names;  // of accounts
  std::vector<Latest> export_orders;
  LoggedAlarms alarms;
  LoggedTokens tokens;
};

class BackupHistory {
 public:
  // Give it every segment, in the backup's order, before asking it anything.
  void add(const LogSegment& segment);

  // By the clock of whoever took it. An older build's backup does not say.
  void set_taken_at(UtcTime time) { taken_at_ = time; }

  // Adds to `log` the record of which entries the restore brings, if it brings any.
  void add_record_of_restore(const LatestEntries& at_gateways, LogSegment& log) const;

  // Adds to the result of `repeats_of` the backup's tokens whose accounts have been made again.
  void add_orphaned_tokens(const LatestEntries& at_gateways, LogSegment& repeats) const;

  // An entry of the gateways is in doubt if it stays though it is dated before the backup's. Either
  // a clock was behind, or a build that kept no record restored an older backup.
  [[nodiscard]] bool doubts_webhook(const LatestEntries& at_gateways, UtcTime now) const;

  // Adds to the result of `repeats_of` an empty password, which matches nothing, in place of each
  // that is in doubt. Returns the names of the backup's accounts that then have an empty one.
  std::vector<std::string> void_doubtful_passwords(const LatestEntries& at_gateways, UtcTime now,
                                                   LogSegment& repeats) const;

  // The names of those that came from a backup which has no log in common with this one.
  [[nodiscard]] std::vector<std::string> export_orders_of_other_backups(
      const LatestEntries& at_gateways) const;

  // Takes out the export orders that have been replaced.
  void drop_past(LogSegment& segment) const;

  // A new log that repeats those of the gateways' entries which the backup would wrongly outrank.
  [[nodiscard]] LogSegment repeats_of(const LatestEntries& at_gateways, UtcTime now) const;

  [[nodiscard]] const KnownExportOrders& orders() const { return orders_; }
  [[nodiscard]] const LoggedAlarms& alarms() const { return latest_.alarms; }
  [[nodiscard]] std::optional<UtcTime> taken_at() const { return taken_at_; }

 private:
  // The backup's entry that would replace this one of the gateways, though it never followed it.
  [[nodiscard]] const LatestEntries::Latest* outranking(const std::string& subject,
                                                        const LatestEntries::Latest& theirs) const;
  [[nodiscard]] bool is_dated_before(const LedgerRow& theirs, const LedgerRow& own,
                                     UtcTime now) const;
  [[nodiscard]] bool may_be_older(const LatestEntries& at_gateways,
                                  const LatestEntries::Latest* theirs,
                                  const LatestEntries::Latest* own, UtcTime now) const;

  KnownExportOrders orders_;
  LatestEntries latest_;
  VersionVector versions_;
  std::optional<UtcTime> taken_at_;
};

// The body of POST /lock for a lock that GET /locks listed. An older build took texts that this one
// refuses. The request has none, and names such a holder by its hash, so the lock is the same.
nlohmann::json request_to_restore(const nlohmann::json& lock);

}  // namespace tidal::gateway
