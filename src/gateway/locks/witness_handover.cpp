#include "gateway/locks/witness_handover.hpp"

#include <fmt/format.h>

#include <boost/algorithm/hex.hpp>
#include <nlohmann/json.hpp>

#include "os/pack.hpp"

namespace tidal::gateway {
namespace {

using Json = nlohmann::json;

constexpr std::size_t page_turbines = 250;
constexpr Duration question_pause = 50ms;
constexpr Duration longest_handover = 15s;  // as long as the ledgers wait for a stalled gateway

// A message is one line of text.
std::string text_of(const WitnessCopies& copies, Format format) {
  std::vector<std::byte> bytes;
  os::pack(copies, bytes, format);
  const std::string_view raw{reinterpret_cast<const char*>(bytes.data()), bytes.size()};
  return Json{{"format", format}, {"copies", boost::algorithm::hex(std::string{raw})}}.dump();
}

std::optional<WitnessCopies> copies_in(const std::string& reply) try {
  const Json page = Json::parse(reply);
  const std::string raw = boost::algorithm::unhex(page.at("copies").get<std::string>());
  Decoder decoder{std::as_bytes(std::span{raw}), page.at("format").get<Format>()};
  WitnessCopies copies;
  if (os::unpack(decoder, copies) && copies.size() == page_turbines) return copies;
  return std::nullopt;
} catch (const std::exception&) {
  return std::nullopt;
}

}  // namespace

WitnessHandover::WitnessHandover(Witness& witness, const WitnessKeeper& keeper,
                                 const ArrayView& view, const EventLoop& loop, const Ledger& ledger,
                                 PeerTransport transport)
    : witness_(witness),
      keeper_(keeper),
      view_(view),
      loop_(loop),
      ledger_(ledger),
      transport_(std::move(transport)) {
  if (!transport_) return;
  witness_.expect_copies();
  for (GatewayIndex other = 0; other < witness_.gateways(); ++other) {
    if (other != witness_.self()) sources_.push_back({other});
  }
}

bool WitnessHandover::lacks_copies_of(GatewayIndex gateway) const {
  return witness_.uncopied().contains(gateway) &&
         std::ranges::any_of(view_.numbers().in_service(),
                             [&](TurbineId turbine) { return witness_.began_empty(turbine); });
}

void WitnessHandover::advance() {
  if (!witness_.is_loaded()) return;
  for (WitnessSource& source : sources_) {
    if (loop_.now() < source.due) continue;
    source.due = loop_.now() + question_pause;
    source.wants_synced = !uncovered_.empty();
    if (source.wants_synced || lacks_copies_of(source.gateway)) ask(source);
  }
}

void WitnessHandover::ask(WitnessSource& source) {
  source.due = LocalTime::max();
  const Json question{
      {"first", source.fetched.size()}, {"synced", source.wants_synced}, {"format", newest_format}};
  transport_(source.gateway, std::string{prefix} + question.dump(),
             std::bind_front(&WitnessHandover::take_page, this, std::ref(source)));
}

// A gateway that is leaving covers nothing, since its disk may be the next to go.
std::string WitnessHandover::answer(std::string_view message) const try {
  const Json question = Json::parse(message.substr(prefix.size()));
  const TurbineId first = question.at("first");
  const bool wants_synced = question.at("synced");
  if (!witness_.is_loaded() || (wants_synced && is_leaving_)) return {};
  WitnessCopies page;
  for (TurbineId turbine = first; page.size() < page_turbines; ++turbine) {
    page.push_back(wants_synced ? keeper_.synced(turbine) : witness_.copy_of(turbine));
  }
  return text_of(page, std::min(question.at("format").get<Format>(), newest_format));
} catch (const Json::exception&) {
  return {};
}

void WitnessHandover::take_page(WitnessSource& source, const std::string& reply) {
  source.due = loop_.now() + question_pause;
  const std::optional<WitnessCopies> page = copies_in(reply);
  if (!page) return source.fetched.clear();
  source.fetched.insert(source.fetched.end(), page->begin(), page->end());
  if (source.fetched.size() < view_.turbines()) return ask(source);

  WitnessCopies all = std::exchange(source.fetched, {});
  all.resize(view_.turbines());
  if (source.wants_synced) return note_cover(all);
  const std::uint64_t before = witness_.changes();
  witness_.take_copies(source.gateway, all);
  if (witness_.changes() != before) changes_with_copies_ = witness_.changes();
}

// The units go on meanwhile, so the other's entry may have followed this gateway's present one to
// where it no longer shows that it has passed the earlier one.
void WitnessHandover::note_cover(const WitnessCopies& synced) {
  std::erase_if(uncovered_, [&](const auto& each) {
    const auto& [turbine, own] = each;
    return covers(synced.at(turbine), own) || covers(synced.at(turbine), witness_.copy_of(turbine));
  });
}

// A disk that cannot be read is shown as failing.
bool WitnessHandover::is_complete() const {
  if (!witness_.is_loaded()) return keeper_.is_failing();
  return witness_.saved_changes() >= changes_with_copies_ &&
         std::ranges::none_of(sources_, [&](const WitnessSource& source) {
           return ledger_.is_in_touch(source.gateway) && lacks_copies_of(source.gateway);
         });
}

Departure WitnessHandover::departure() {
  if (!witness_.is_loaded()) return Departure::failed;
  if (!gives_up_at_) {
    gives_up_at_ = loop_.now() + longest_handover;
    for (const TurbineId turbine : view_.numbers().in_service()) {
      const WitnessCopy own = witness_.copy_of(turbine);
      if (!covers({}, own)) uncovered_[turbine] = own;
    }
  }
  if (uncovered_.empty()) return Departure::done;
  return loop_.now() < *gives_up_at_ ? Departure::under_way : Departure::failed;
}

std::string WitnessHandover::shortfall() const {
  if (uncovered_.empty()) return "keep this disk, as what it has witnessed could not be read";
  return fmt::format(
      "keep this disk, as no other gateway has synced all that it has witnessed of turbine {}{}; "
      "replace the other's disk first, or let the unit run and confirm its locks",
      uncovered_.begin()->first,
      uncovered_.size() > 1 ? fmt::format(" and {} more", uncovered_.size() - 1) : "");
}

}  // namespace tidal::gateway
