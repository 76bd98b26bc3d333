#include "gateway/shift/logbook.hpp"

#include <boost/algorithm/string.hpp>

#include "gateway/accounts/credentials.hpp"
#include "gateway/http/fields.hpp"
#include "gateway/http/known_parameters.hpp"
#include "os/system.hpp"

namespace tidal::gateway {
namespace {

using Json = nlohmann::json;

constexpr const char* ledger_kind = "logbook";
constexpr const char* choice_kind = "logbook_choice";
constexpr std::size_t longest_text = 2'000;
constexpr std::size_t longest_key = 64;
constexpr std::size_t id_digits = 24;

std::string text_in(Fields& fields) {
  const Json given = fields.take("text").value_or(nullptr);
  std::string text = given.is_string() ? boost::trim_copy(given.get<std::string>()) : "";
  if (text.empty() || character_count(text) > longest_text || has_control_characters(text)) {
    reject("text", "must be from 1 to 2,000 characters of text, without control characters");
  }
  return text;
}

// Without a key from the caller, no two calls count as the same.
std::string key_in(Fields& fields) {
  const Json key = fields.take("key").value_or(std::to_string(os::random_bits()));
  if (!key.is_string() || character_count(key.get<std::string>()) > longest_key) {
    reject("key", "must be text of 64 characters at most");
  }
  return key;
}

// The same for every attempt, as it covers the author, the key and the text.
std::string digest_of_entry(Json body) {
  body.erase("id");
  return digest_of(body.dump());
}

}  // namespace

LogbookRoutes::LogbookRoutes(Router& router, Ledger& ledger, const ArrayConfig& config,
                             const SiteNames& names)
    : ledger_(ledger), config_(config), names_(names) {
  ledger.subscribe(ledger_kind, std::bind_front(&LogbookRoutes::apply, this));
  ledger.subscribe(choice_kind, std::bind_front(&LogbookRoutes::apply_choice, this));
  router.add("GET", "/api/v1/logbook", AccessRole::view, &LogbookRoutes::get_entries, this);
  router.add("POST", "/api/v1/logbook", AccessRole::operate, &LogbookRoutes::post_entry, this);
}

void LogbookRoutes::apply(const LedgerEntry& entry) {
  const Json& body = entry.body;
  const std::string stamp_text = fmt::format("{}.{}", entry.stamp.tick, entry.stamp.log);
  LogbookEntry read{body.value("id", stamp_text), entry.at, body.at("author"), body.at("text")};
  if (body.contains("turbine")) read.turbine = body["turbine"].get<TurbineId>();
  Copies& copies = copies_by_digest_[digest_of_entry(body)];
  copies_by_id_[read.id] = &copies;
  copies.by_stamp.emplace(entry.stamp, std::move(read));
  show_one_of(copies);
}

void LogbookRoutes::apply_choice(const LedgerEntry& entry) {
  const Json& body = entry.body;
  Copies& copies = copies_by_digest_[body.at("digest")];
  copies.chosen.insert({body.at("tick"), body.at("log")});
  if (!copies.by_stamp.empty()) show_one_of(copies);
}

// A choice may arrive before its copy.
LamportStamp LogbookRoutes::Copies::shown() const {
  const auto first =
      std::ranges::find_if(chosen, [&](LamportStamp stamp) { return by_stamp.contains(stamp); });
  return first != chosen.end() ? *first : by_stamp.begin()->first;
}

void LogbookRoutes::show_one_of(const Copies& copies) {
  for (const auto& [stamp, copy] : copies.by_stamp) entries_.erase(stamp);
  entries_.emplace(copies.shown(), &copies);
}

LamportStamp LogbookRoutes::before_in(const Call& call) const {
  const std::optional<std::string> id = call.text("before");
  if (!id) return {INT64_MAX};
  const auto found = copies_by_id_.find(*id);
  if (found == copies_by_id_.end()) throw InputError("before must be the id of an entry");
  return found->second->shown();
}

void LogbookRoutes::get_entries(const Call& call) const {
  expect_only(call, {"turbine", "search", "limit", "before"});
  const auto turbine = call.number("turbine", 0, config_.turbines - 1);
  const std::string search = call.text("search").value_or("");
  const auto limit = static_cast<std::size_t>(call.number("limit", 1, 1'000).value_or(100));
  if (ledger_.status().may_lack_own_entries()) {
    throw HttpError(HttpStatus::service_unavailable,
                    "this gateway is catching up on the logbook; try another, or again shortly",
                    1s);
  }
  call.require_all_saved();
  const auto newest = std::make_reverse_iterator(entries_.lower_bound(before_in(call)));
  const auto is_found_in = [wanted = folded_word(search)](const std::string& text) {
    return folded(text).find(wanted) != std::string::npos;
  };
  Json found = Json::array();
  bool has_more = false;
  for (auto each = newest; each != entries_.rend() && !has_more; ++each) {
    const auto& [stamp, copies] = *each;
    const LogbookEntry& entry = copies->by_stamp.at(stamp);
    if (turbine && entry.turbine != turbine) continue;
    const bool is_about_it = entry.turbine && is_found_in(names_.turbine(*entry.turbine));
    if (!is_about_it && !is_found_in(entry.text) && !is_found_in(entry.author)) continue;
    has_more = found.size() == limit;
    if (!has_more) found.push_back(describe(*copies));
  }
  const Json list = ledger_.with_gaps_named({{"entries", found}, {"more", has_more}});
  call.respond(json_response(list.dump()));
}

void LogbookRoutes::post_entry(const Call& call) {
  Fields fields{call.request.body};
  Json body{{"author", call.caller.name}, {"text", text_in(fields)}, {"key", key_in(fields)}};
  AuditEvent event{
      .action = "logbook.write", .after = {{"text", body["text"]}}, .needs_no_disk = true};
  if (const auto turbine = fields.integer<TurbineId>("turbine", 0, config_.turbines - 1)) {
    body["turbine"] = *turbine;
    event.turbines = {*turbine};
  }
  fields.expect_no_more();
  body["id"] = digest_of_entry(body).substr(0, id_digits);
  // Its stamp must follow those of all saved entries, or a repeat could take its first copy's
  // place. A gateway that has started alone cannot know that its disk has them all.
  if (!ledger_.status().is_current()) {
    throw HttpError(HttpStatus::service_unavailable,
                    "this gateway has not caught up on the logbook; try another, or if none is "
                    "left see `tidal account trust --help`",
                    1s);
  }
  if (!writes_by_author_.try_take(call.caller.name, call.now)) {
    throw HttpError(HttpStatus::too_many_requests,
                    "you have written too many entries at once; try again in ten seconds", 10s);
  }
  call.audit(std::move(event),
             [this, body, respond = call.respond](const AuditLog::Conclude& conclude) {
               save(body, [=, this](LedgerReceipt receipt) {
                 conclude({receipt.saved ? AuditOutcome::saved : AuditOutcome::done});
                 const Json entry = describe(copies_by_digest_.at(digest_of_entry(body)));
                 respond(json_response(with_receipt(entry, receipt).dump(), HttpStatus::created));
               });
             });
}

// An earlier copy that was never saved may turn up at any time. So the copy that shows is chosen
// for good before the answer. An earlier one that was saved must be here by then, or it would lose.
void LogbookRoutes::save(const Json& body, const Ledger::Settled& settled) {
  const auto choose = [=, this, digest = digest_of_entry(body)] {
    const LamportStamp shown = copies_by_digest_.at(digest).shown();
    const Json choice{{"digest", digest}, {"tick", shown.tick}, {"log", shown.log}};
    ledger_.append(choice_kind, choice, forever, settled);
  };
  ledger_.append(ledger_kind, body, forever, [=, this](LedgerReceipt receipt) {
    if (!receipt.saved) return settled(receipt);
    if (!ledger_.may_be_left_out()) return choose();
    ledger_.fetch_saved([=](bool holds_all) { holds_all ? choose() : settled(receipt); });
  });
}

Json LogbookRoutes::describe(const Copies& copies) {
  const LogbookEntry& entry = copies.by_stamp.at(copies.shown());
  Json json{{"id", entry.id},
            {"utc_ms", milliseconds_of(entry.at)},
            {"author", entry.author},
            {"text", entry.text}};
  if (entry.turbine) json["turbine"] = *entry.turbine;
  for (const auto& [stamp, copy] : copies.by_stamp) {
    if (!copies.chosen.contains(stamp) || copy.at == entry.at) continue;
    json["also_saved_utc_ms"].push_back(milliseconds_of(copy.at));
  }
  return json;
}

}  // namespace tidal::gateway
