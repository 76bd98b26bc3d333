// The audit trail: who changed what, from what, to what, at which cycle, and with what result.
//
// An action is logged before it is done, and its result afterwards. So a gateway that dies in
// between leaves an entry that says `begun`, and never a change without an entry. An order waits
// until any gateway's disk has its entry. Only a stop does not, as it must work with no disk at
// all: its answer waits instead. Nor does a curtailment wait for disks that have failed.
#pragma once

#include <map>
#include <optional>

#include "core/base/ids.hpp"
#include "gateway/http/call.hpp"
#include "gateway/store/ledger.hpp"
#include "gateway/store/ledger_file.hpp"

namespace tidal::gateway {

class AuditTrail final : public AuditLog {
 public:
  // The trail has a ledger of its own, so that accounts never wait behind years of its entries.
  // This waits up to `patience` for the disk, to learn where the trail ends.
  AuditTrail(EventLoop& loop, Ledger& ledger, std::uint16_t gateway, std::function<Cycle()> cycle,
             Duration patience);

  // A stop runs at once. Any other act runs, or is given up, within a second.
  void perform(const AuditEvent& event, const Act& act) override;
  void record(const AuditEvent& event, const AuditResult& result) override;

  // Call this after Ledger::advance.
  void advance();

 private:
  // One that was made before the file was read, when only the wall clock could give it a tick.
  struct EarlyEntry {
    Ledger::EntryRef ref;
    LocalTime made;
    std::int64_t listed_at = 0;  // a tick
  };

  [[nodiscard]] nlohmann::json body_of(const AuditEvent& event, const AuditResult& result) const;
  [[nodiscard]] nlohmann::json body_of(const AuditResult& result) const;
  Ledger::EntryRef append(const nlohmann::json& body, Ledger::Settled settled = {});
  void move_early_entries_after(std::int64_t last_tick);
  void move_early_entries_by(const LedgerProgress& peer);
  void move(EarlyEntry& entry, std::int64_t tick);
  [[nodiscard]] Ledger::Settled noting_disk(const AuditEvent& event) const;
  [[nodiscard]] Conclude conclusion_of(Ledger::EntryRef ref, const AuditEvent& event);

  EventLoop& loop_;
  Ledger& ledger_;
  std::uint16_t gateway_;
  std::function<Cycle()> cycle_;
  std::vector<EarlyEntry> early_;
  std::size_t dropped_ = 0;  // since the start, as an entry that gave a count may be dropped too
};

// Empty fields match anything.
struct AuditQuery {
  std::map<std::string, std::string> exactly;  // by the entry's field
  std::optional<std::int64_t> turbine;
  std::string text;
  std::int64_t from_utc_ms = 0;
  std::int64_t until_utc_ms = INT64_MAX;
  LedgerFile::Position before;
  std::size_t limit = 100;
};

struct AuditPage {
  nlohmann::json entries = nlohmann::json::array();  // newest first
  std::vector<std::int64_t> ticks;                   // of each, in the ledger
  std::optional<LedgerFile::Position> next;
};

// The trail may hold gigabytes, and the thread that reads it also writes it. So a search reads a
// bounded part of the file, and a page may be short and still have a next.
AuditPage search_trail(LedgerFile& file, const AuditQuery& query);

}  // namespace tidal::gateway
