#include "gateway/store/audit_trail.hpp"

#include <fmt/format.h>

#include <boost/algorithm/string.hpp>

#include "record/names.hpp"

#include "config/typed_text.hpp"

namespace tidal::gateway {
namespace {

using Json = nlohmann::json;

constexpr Duration longest_wait_for_a_disk = 1s;
// Of a stop's answer, if its unit has used up that second. Its sender will not wait much longer.
constexpr Duration least_wait_for_a_disk = 100ms;
// For another gateway's, once its own has failed. A client's expiry must outlast that.
constexpr Duration curtailments_wait_for_a_disk = 150ms;
// An entry that was late may still reach a disk before the call is answered.
constexpr Duration longest_call = 15s;

// Gateways' wall clocks differ by this much even when they are right.
constexpr Duration tolerated_skew = 1s;

std::string_view name_of(AuditOutcome outcome) {
  return name_among(outcome, "begun", "saved", "done", "partial", "refused", "unknown");
}

Ledger::Settled when_saved(const AuditResult& result) {
  if (!result.on_saved) return {};
  return [on_saved = result.on_saved](LedgerReceipt) { on_saved(); };
}

void put_unless_empty(Json& body, const char* field, Json value) {
  const bool is_empty = value.is_string() ? value.get_ref<std::string&>().empty() : value.empty();
  if (!is_empty) body[field] = std::move(value);
}

// An error may quote its whole request, and an entry is kept for ever.
std::string clipped(const std::string& text) {
  constexpr std::size_t longest = 16 * 1024;
  return text.size() <= longest ? text : text.substr(0, longest) + "...";
}

constexpr std::size_t bytes_per_search = std::size_t{4} << 20U;

// A result has its event's tick. It names the event's log under this key if it is in a later one.
constexpr const char* events_log = "events_log";

// An event that was moved has its new tick under the first of these, or `true` if it can have only
// one. The row at its new place has its first tick under the second.
constexpr const char* is_moved = "is_moved";
constexpr const char* moved_from = "moved_from";

std::string id_of(const LedgerFile::RowGroup& group) {
  return fmt::format("{:x}-{}", group.position.log, group.rows.front().number);
}

// An event, overwritten with its result if it has one.
Json entry_of(LedgerFile& file, const LedgerFile::RowGroup& group) {
  Json entry{{"id", id_of(group)}, {"utc_ms", group.rows.front().utc_ms}};
  for (const LedgerRow& row : group.rows) entry.update(Json::parse(row.body));
  if (entry.value("outcome", "") != name_of(AuditOutcome::begun)) return entry;
  for (const LedgerRow& row : file.read_at(group.position.tick)) {
    const Json result = Json::parse(row.body);
    if (result.value(events_log, Json{}) == group.position.log) entry.update(result);
  }
  entry.erase(events_log);
  return entry;
}

// Empty where an event was moved from.
Json entry_listed_at(LedgerFile& file, const LedgerFile::RowGroup& group) {
  Json entry = entry_of(file, group);
  if (!entry.contains(moved_from)) return entry.contains(is_moved) ? Json::object() : entry;
  const LedgerFile::Position from{entry[moved_from], group.position.log};
  const auto groups = file.read_before({from.tick, from.log + 1}, INT64_MAX);
  if (groups.empty() || groups.front().position != from) return Json::object();  // it was pruned
  entry = entry_of(file, groups.front());
  const Json mark = entry.value(is_moved, Json{});  // which may have yet to come
  entry.erase(is_moved);
  return mark == true || mark == group.position.tick ? entry : Json::object();
}

// As it was typed, or as JSON writes it.
bool has_text(const Json& entry, const std::string& text) {
  const std::string shown = folded(entry.dump());
  const std::string quoted = Json(text).dump(-1, ' ', false, Json::error_handler_t::replace);
  return shown.find(folded_word(text)) != std::string::npos ||
         shown.find(folded_word(quoted.substr(1, quoted.size() - 2))) != std::string::npos;
}

bool fits(const Json& entry, const AuditQuery& query) {
  if (!entry.contains("action")) return false;  // a result whose event has been pruned
  if (entry.at("utc_ms") < query.from_utc_ms) return false;
  for (const auto& [field, value] : query.exactly) {
    if (folded_word(entry.value(field, "")) != folded_word(value)) return false;
  }
  const Json turbines = entry.value("turbines", Json::array());
  return (!query.turbine ||
          std::find(turbines.begin(), turbines.end(), *query.turbine) != turbines.end()) &&
         (query.text.empty() || has_text(entry, query.text));
}

// Parsing an entry takes several times as long as reading it. So a search first looks in the stored
// text for words that any entry which fits must have. That holds only for plain ASCII, and only if
// no part of the entry is stored elsewhere. Every other entry passes.
class Sieve {
 public:
  explicit Sieve(const AuditQuery& query) {
    for (const auto& [field, value] : query.exactly) words_.push_back(folded_word(value));
    // The text may span fields, which are stored in another order than they are shown in.
    std::vector<std::string> words;
    const std::string text = folded_word(query.text);
    boost::split(words, text, boost::is_any_of(R"(",:{}[])"));
    words_.insert(words_.end(), words.begin(), words.end());
    std::erase(words_, "");
    if (query.turbine) turbine_ = std::to_string(*query.turbine);
  }

  [[nodiscard]] bool passes(const LedgerFile::RowGroup& group) const {
    if (words_.empty() && turbine_.empty()) return true;
    if (has(group.rows.back().body, name_of(AuditOutcome::begun))) return true;
    std::string text = fmt::format("id {} utc_ms {}", id_of(group), group.rows.front().utc_ms);
    for (const LedgerRow& row : group.rows) text += row.body;
    for (char& each : text) {
      if (each == '\\' || each < ' ' || each > '~') return true;
      if (each >= 'A' && each <= 'Z') each = static_cast<char>(each - 'A' + 'a');
    }
    return has(text, moved_from) ||
           (may_name_turbine(text) &&
            std::ranges::all_of(words_, [&](const auto& word) { return has(text, word); }));
  }

 private:
  static bool has(std::string_view text, std::string_view word) {
    return text.find(word) != std::string_view::npos;
  }

  [[nodiscard]] bool may_name_turbine(const std::string& text) const {
    if (turbine_.empty()) return true;
    for (std::size_t at = 0; (at = text.find(turbine_, at + 1)) != std::string::npos;) {
      const char before = text[at - 1];
      const char after = text[at + turbine_.size()];
      if ((before == '[' || before == ',') && (after == ']' || after == ',')) return true;
    }
    return false;
  }

  std::vector<std::string> words_;
  std::string turbine_;
};

}  // namespace

AuditTrail::AuditTrail(EventLoop& loop, Ledger& ledger, std::uint16_t gateway,
                       std::function<Cycle()> cycle, Duration patience)
    : loop_(loop), ledger_(ledger), gateway_(gateway), cycle_(std::move(cycle)) {
  ledger.on_each_opening([this](std::int64_t last_tick) {
    move_early_entries_after(last_tick);
    early_.clear();
  });
  ledger.on_early_reply(std::bind_front(&AuditTrail::move_early_entries_by, this));
  ledger.wait_for_last_tick(patience);
  // This marks where the trail may have a gap.
  record({.action = "gateway.start", .who = "the gateway"}, {AuditOutcome::done});
}

// The kinds "deed" and "conclusion" are part of the ledger's stored format.
Ledger::EntryRef AuditTrail::append(const Json& body, Ledger::Settled settled) {
  const Ledger::EntryRef ref = ledger_.append("deed", body, forever, std::move(settled));
  if (!ledger_.status().has_read_file()) early_.push_back({ref, loop_.now(), ref.stamp.tick});
  return ref;
}

// A stop cannot wait for the file. If its last tick could not be read at the start, an early entry
// has its own from the wall clock, which may be behind. Those are moved to just after the file's
// last, up to one that leaves room.
void AuditTrail::move_early_entries_after(std::int64_t last_tick) {
  std::vector<EarlyEntry*> moved;
  for (EarlyEntry& entry : early_) {
    if (entry.listed_at > last_tick + std::ssize(moved)) break;
    last_tick = std::max(last_tick, entry.listed_at);
    moved.push_back(&entry);
  }
  for (EarlyEntry* entry : moved) move(*entry, ++last_tick);
}

// This gateway may die before it reads its file, so entries get their places before they leave its
// memory. Each goes where the other gateway's clock was when it was made. If that gateway's trail
// ends in our future, the clocks have gone back, and they go after its end too.
void AuditTrail::move_early_entries_by(const LedgerProgress& peer) {
  const std::int64_t wall_tick = loop_.utc().time_since_epoch() / 1us;
  if (peer.tick <= wall_tick + tolerated_skew / 1us) return;
  std::int64_t last_tick = peer.opening_tick > wall_tick ? peer.opening_tick : 0;
  for (EarlyEntry& entry : early_) {
    const std::int64_t tick = std::max(last_tick + 1, peer.tick - (loop_.now() - entry.made) / 1us);
    if (tick > entry.listed_at) move(entry, tick);
    last_tick = entry.listed_at;
  }
}

void AuditTrail::move(EarlyEntry& entry, std::int64_t tick) {
  const Ledger::EntryRef ref = entry.ref;
  if (ref.stamp.log != ledger_.own_log()) return;
  entry.listed_at = tick;
  const Json pointer{{moved_from, ref.stamp.tick}};
  ledger_.append_linked({{tick}, ref.at}, "conclusion", pointer, forever, {});
  ledger_.append_linked(ref, "conclusion", {{is_moved, tick}}, forever, {});
}

void AuditTrail::perform(const AuditEvent& event, const Act& act) {
  const Ledger::EntryRef ref = append(body_of(event, {AuditOutcome::begun}));
  const Conclude conclude = conclusion_of(ref, event);
  if (event.is_stop) {
    ledger_.advance();  // so that the entry is sent to the other gateways before the stop is sent
    return act(conclude);
  }
  const auto logged = [this, act, conclude, needs_no_disk = event.needs_no_disk,
                       is_curtailment = event.is_curtailment, on_unlogged = event.on_unlogged, ref,
                       note = noting_disk(event)](LedgerReceipt receipt) {
    note(receipt);
    if (receipt.copies > 0) return act(conclude);
    if (needs_no_disk || (is_curtailment && ledger_.persister().is_failing())) {
      ledger_.await_one_disk(ref, note, longest_call);
      return act(conclude);
    }
    conclude({AuditOutcome::refused, no_disk_for_the_trail});
    if (on_unlogged) on_unlogged();
  };
  if (!event.is_curtailment) return ledger_.await_one_disk(ref, logged, longest_wait_for_a_disk);
  const auto wait_unless_failing = [this, ref, logged](LedgerReceipt receipt) {
    if (receipt.copies > 0 || ledger_.persister().is_failing()) return logged(receipt);
    ledger_.await_one_disk(ref, logged, longest_wait_for_a_disk - curtailments_wait_for_a_disk);
  };
  ledger_.await_one_disk(ref, wait_unless_failing, curtailments_wait_for_a_disk);
}  // NOLINT(clang-analyzer-cplusplus.NewDeleteLeaks): it loses track of a std::function's captures

void AuditTrail::record(const AuditEvent& event, const AuditResult& result) {
  append(body_of(event, result), when_saved(result));
}

void AuditTrail::advance() {
  if (const std::size_t dropped = ledger_.take_dropped()) {
    dropped_ += dropped;
    early_.clear();
    record({.action = "audit.overflow", .who = "the gateway"},
           {AuditOutcome::done,
            fmt::format("its disk took none of {} entries since it started; they are lost "
                        "unless another gateway was connected",
                        dropped_)});
  }
}

Ledger::Settled AuditTrail::noting_disk(const AuditEvent& event) const {
  return [file = &ledger_.persister(), on_disk = event.on_disk](LedgerReceipt receipt) {
    if (receipt.copies == 0 || !on_disk) return;
    on_disk([file, writes = file->writes_to_count()] { return file->writes_counted() >= writes; });
  };
}

AuditLog::Conclude AuditTrail::conclusion_of(Ledger::EntryRef ref, const AuditEvent& event) {
  return [this, ref, is_stop = event.is_stop, note = noting_disk(event),
          begun = loop_.now()](const AuditResult& result) {
    Json body = body_of(result);
    if (ledger_.own_log() != ref.stamp.log) body[events_log] = ref.stamp.log;
    const Ledger::EntryRef end =
        ledger_.append_linked(ref, "conclusion", body, forever, when_saved(result));
    if (!result.on_logged) return;
    if (!is_stop && !ledger_.persister().is_slow()) return result.on_logged();
    const Duration left = longest_wait_for_a_disk - (is_stop ? loop_.now() - begun : 0s);
    const auto settled = [is_stop, note, on_logged = result.on_logged](LedgerReceipt receipt) {
      if (is_stop) note(receipt);
      on_logged();
    };
    ledger_.await_one_disk(end, settled, std::max(left, least_wait_for_a_disk));
  };
}  // NOLINT(clang-analyzer-cplusplus.NewDeleteLeaks): as in `perform`

Json AuditTrail::body_of(const AuditResult& result) const {
  Json body{{"outcome", name_of(result.outcome)}};
  const Cycle cycle = result.cycle == Cycle{} ? cycle_() : result.cycle;
  if (cycle != Cycle{}) body["cycle"] = cycle.value;
  put_unless_empty(body, "detail", clipped(result.detail));
  put_unless_empty(body, "before", result.before);
  put_unless_empty(body, "stop_cycles", result.stop_cycles);
  put_unless_empty(body, "generations", result.generations);
  put_unless_empty(body, "revisions", result.revisions);
  return body;
}

Json AuditTrail::body_of(const AuditEvent& event, const AuditResult& result) const {
  Json body = body_of(result);
  body["gateway"] = gateway_;
  body["who"] = event.who;
  body["action"] = event.action;
  put_unless_empty(body, "from", event.from);
  put_unless_empty(body, "turbines", event.turbines);
  put_unless_empty(body, "subject", event.subject);
  put_unless_empty(body, "before", event.before);
  put_unless_empty(body, "after", event.after);
  if (event.is_turned_away) body["turned_away"] = true;
  if (event.export_order) body["export_limit_of_cycle"] = event.export_order->value;
  return body;
}

AuditPage search_trail(LedgerFile& file, const AuditQuery& query) {
  AuditPage page{.next = query.before};
  const Sieve sieve{query};
  for (std::size_t bytes = 0;;) {
    const std::vector<LedgerFile::RowGroup> groups =
        file.read_before(*page.next, query.until_utc_ms);
    if (groups.empty()) return {std::move(page.entries), std::move(page.ticks)};
    for (const LedgerFile::RowGroup& group : groups) {
      // A tick counts microseconds, and is never earlier than the date of its entry.
      if (group.position.tick / 1000 < query.from_utc_ms)
        return {std::move(page.entries), std::move(page.ticks)};
      if (page.entries.size() == query.limit || bytes > bytes_per_search) return page;
      page.next = group.position;
      for (const LedgerRow& row : group.rows) bytes += bytes_of(row);
      if (!sieve.passes(group)) continue;
      Json entry = entry_listed_at(file, group);
      if (!fits(entry, query)) continue;
      page.entries.push_back(std::move(entry));
      page.ticks.push_back(group.position.tick);
    }
  }
}

}  // namespace tidal::gateway
