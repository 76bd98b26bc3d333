#include "migration/ledger_rows.hpp"

#include <xxhash.h>

#include <algorithm>
#include <charconv>
#include <nlohmann/json.hpp>
#include <tuple>

#include "core/control/law.hpp"
#include "migration/old_entries.hpp"

namespace tidal::migration {
namespace {

using Json = nlohmann::json;

// Backups of formats 2 and 10 name no law, but have every parameter of the one that a turbine ran.
// Null unless exactly one of this build's laws has those.
Json law_of(const Json& turbine) {
  if (!turbine.contains("parameters")) return nullptr;
  const Json& values = turbine["parameters"].at("parameters");
  const auto fits = [&](const ControlLaw& law) {
    return law.parameters.size() == values.size() &&
           std::ranges::all_of(law.parameters,
                               [&](const Parameter& each) { return values.contains(each.name); });
  };
  if (std::ranges::count_if(linked_laws(), fits) != 1) return nullptr;
  return std::ranges::find_if(linked_laws(), fits)->name;
}

std::uint32_t holder_id_of(std::string_view holder) {
  constexpr std::string_view unknown = "unknown:";  // followed by the id of a forgotten name
  auto id = static_cast<std::uint32_t>(XXH3_64bits(holder.data(), holder.size()));
  if (holder.starts_with(unknown)) {
    std::from_chars(holder.data() + unknown.size(), holder.data() + holder.size(), id, 16);
  }
  return std::max(id, 1U);
}

// Where a unit stood when a lock's entry was written. Format 10 did not say, so all is zero.
struct LockPlaceV11 {
  std::uint16_t turbine = 0;
  std::uint64_t generation_began = 0;
  std::uint32_t generation = 0;
  std::uint64_t revision = 0;
  std::uint32_t lock_generation = 0;  // of the revision that took the unit's last lock
  std::uint64_t lock_revision = 0;
};

std::vector<LockPlaceV11> places_in(const Json& body) {
  std::vector<LockPlaceV11> places;
  for (const std::uint16_t turbine : body.at("turbines")) {
    LockPlaceV11 place{turbine};
    if (body.contains("positions")) {
      const Json& at = body["positions"].at(places.size());
      const Json last_lock = at.size() > 3 ? at[3] : Json{0, 0};
      place = {turbine, at.at(0), at.at(1), at.at(2), last_lock.at(0), last_lock.at(1)};
    }
    places.push_back(place);
  }
  return places;
}

// The entries that end a lock: by naming its entry, or by a later place in the same generation.
class LockEndingsV11 {
 public:
  void add(const LedgerRowV11& row) {
    if (row.kind == "lock_ended") {
      const Json body = Json::parse(row.body);
      for (const Json& each : body.at("entries")) {
        named_.emplace(each.at(0), each.at(1), each.at(2));
      }
    } else if (row.kind == "unlock" || row.kind == "lock_removed") {
      const Json body = Json::parse(row.body);
      for (const LockPlaceV11& place : places_in(body)) {
        (row.kind == "unlock" ? unlocks_ : removals_)[{place.turbine, body.at("id")}].push_back(
            place);
      }
    }
  }

  [[nodiscard]] bool has_ended(const LedgerRowV11& row, std::uint32_t id,
                               const LockPlaceV11& lock) {
    const auto is_later_unlock = [&](const LockPlaceV11& end) {
      return end.generation_began == lock.generation_began && end.generation == lock.generation &&
             lock.revision != 0 && lock.revision < end.revision;
    };
    const auto is_its_removal = [&](const LockPlaceV11& end) {
      return lock.lock_generation != 0 && end.lock_generation == lock.lock_generation &&
             lock.lock_revision != 0 && lock.lock_revision <= end.lock_revision;
    };
    return named_.contains({lock.turbine, row.tick, row.log}) ||
           std::ranges::any_of(unlocks_[{lock.turbine, id}], is_later_unlock) ||
           std::ranges::any_of(removals_[{lock.turbine, id}], is_its_removal);
  }

 private:
  using ByHolder = std::map<std::pair<std::uint16_t, std::uint32_t>, std::vector<LockPlaceV11>>;

  std::set<std::tuple<std::uint16_t, std::int64_t, std::int64_t>> named_;
  ByHolder unlocks_;
  ByHolder removals_;
};

// The old gateways skipped an entry that they could not read, too.
void for_each_readable(const std::vector<LedgerRowV11>& rows, const auto& take) {
  for (const LedgerRowV11& row : rows) {
    try {
      take(row);
    } catch (const Json::exception&) {
      continue;
    }
  }
}

}  // namespace

std::string upgraded_body(std::string_view kind, std::int64_t utc_ms, const std::string& body) {
  return in_present_form(kind, utc_ms, body);
}

void upgrade_backup_line(Json& line) {
  if (line.contains("turbines")) {
    if (!line.contains("laws")) {
      line["laws"] = Json::array();
      for (const Json& turbine : line["turbines"]) line["laws"].push_back(law_of(turbine));
    }
    line.emplace("locks", Json::array());
    line.emplace("site_id", 0);
  } else if (line.value("ledger", "") == "accounts") {
    for (Json& row : line.at("stretch").at("rows")) {
      row["body"] =
          upgraded_body(row.at("kind").get<std::string>(), row.at("utc_ms"), row.at("body"));
    }
  }
}

void number_orders_since_rollback(const std::vector<ExportOrderRow>& orders) {
  constexpr std::uint64_t unnumbered = 1;
  std::set<std::uint64_t> ordinals;
  decltype(ExportOrderRow::stamp) last_numbered;
  for (const auto& [stamp, body] : orders) {
    const Json order = Json::parse(*body, nullptr, /*allow_exceptions=*/false);
    if (!order.is_object() || order.value("ordinal", unnumbered) == unnumbered) continue;
    ordinals.insert(order["ordinal"].get<std::uint64_t>());
    last_numbered = std::max(last_numbered, stamp);
  }
  for (const auto& [stamp, body] : orders) {
    Json order = Json::parse(*body, nullptr, /*allow_exceptions=*/false);
    if (!order.is_object() || ordinals.empty() || stamp <= last_numbered) continue;
    order.update({{"ordinal", *ordinals.rbegin() + 1}, {"replaces", ordinals}});
    *body = order.dump();
  }
}

std::map<std::uint16_t, std::set<std::uint32_t>> open_locks(const std::vector<LedgerRowV11>& rows) {
  LockEndingsV11 endings;
  for_each_readable(rows, [&](const LedgerRowV11& row) { endings.add(row); });
  std::map<std::uint16_t, std::set<std::uint32_t>> open;
  for_each_readable(rows, [&](const LedgerRowV11& row) {
    if (row.kind != "lock") return;
    const Json body = Json::parse(row.body);
    const std::uint32_t id = holder_id_of(body.at("holder").get<std::string>());
    for (LockPlaceV11& place : places_in(body)) {
      if (place.lock_generation == 0) {  // the entry's own revision took the lock
        place.lock_generation = place.generation;
        place.lock_revision = place.revision;
      }
      if (!endings.has_ended(row, id, place)) open[place.turbine].insert(id);
    }
  });
  return open;
}

}  // namespace tidal::migration
