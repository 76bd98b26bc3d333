#include "gateway/shift/webhook.hpp"

#include <fmt/format.h>

#include "gateway/accounts/credentials.hpp"
#include "os/system.hpp"

namespace tidal::gateway {
namespace {

using Json = nlohmann::json;

constexpr const char* message_kind = "webhook_message";
constexpr const char* attempt_kind = "webhook_attempt";
constexpr const char* handled_kind = "webhook_handled";

constexpr Duration review_period = 250ms;

// The alarms of one fault come seconds apart, because their on-delays differ.
constexpr Duration quiet_before_sending = 5s;
// From the first alarm, at the first gateway in turn and at the last.
constexpr Duration longest_gathering = 20s;
constexpr Duration longest_gathering_of_last = 27s;

constexpr Duration first_retry = 5s;
constexpr Duration longest_retry = 5min;

constexpr Duration handover = 15s;
static_assert(handover > Ledger::usual_timeout + post_timeout + peer_timeout);

constexpr auto give_up_after = 7 * 24h;
constexpr auto entries_kept = 2 * give_up_after;
constexpr Duration handled_kept = alarm_events_kept + entries_kept;

constexpr std::size_t message_bytes = 16 * 1024;  // after which it only counts the alarms
constexpr std::size_t raises_per_entry = 200;

Duration back_off(std::size_t failures) {
  Duration delay{};
  for (; failures > 0 && delay < longest_retry; --failures)
    delay = std::max(first_retry, 2 * delay);
  return std::min(delay, longest_retry);
}

std::string message_id(std::string_view unique) { return "msg_" + digest_of(unique).substr(0, 24); }

bool takes(const WebhookSettings& settings, const Alarm& alarm) {
  const AlarmTraits& traits = alarm.traits();
  return !settings.url.empty() && traits.priority <= settings.priority &&
         traits.kind != AlarmKind::webhook_failing;
}

// Chat services show `text`, and ignore the rest.
std::string message_body(std::span<const Alarm> alarms, const AlarmList& list,
                         const ClockReadings& now) {
  Json listed = Json::array();
  std::string text =
      fmt::format("Tidal: {} new alarm{}", alarms.size(), alarms.size() > 1 ? "s" : "");
  for (std::size_t bytes = 0; listed.size() < alarms.size() && bytes < message_bytes;) {
    Json alarm = list.describe(alarms[listed.size()], now);
    text += fmt::format("\n[{}] {}", alarm.value("priority", ""), alarm.value("message", ""));
    bytes += alarm.dump().size();
    listed.push_back(std::move(alarm));
  }
  if (listed.size() < alarms.size()) {
    text += fmt::format("\nand {} more", alarms.size() - listed.size());
  }
  return Json{{"type", "alarms"}, {"text", text}, {"count", alarms.size()}, {"alarms", listed}}
      .dump();
}

}  // namespace

Webhook::Webhook(EventLoop& loop, Ledger& ledger, Monitoring& monitoring, std::uint16_t gateway,
                 WebhookTransport transport)
    : loop_(loop),
      ledger_(ledger),
      monitoring_(monitoring),
      gateway_(gateway),
      transport_(std::move(transport)) {
  ledger.subscribe(webhook_settings_kind, std::bind_front(&Webhook::apply_settings, this));
  ledger.subscribe(message_kind, std::bind_front(&Webhook::apply_message, this));
  ledger.subscribe(attempt_kind, std::bind_front(&Webhook::apply_attempt, this));
  ledger.subscribe(handled_kind, std::bind_front(&Webhook::apply_handled, this));
}

void Webhook::apply_settings(const LedgerEntry& entry) {
  const Json& body = entry.body;
  if (body.at("url").get<std::string>().empty()) turned_off_ = std::max(turned_off_, entry.stamp);
  forget_failures_of_dropped();
  if (entry.stamp <= settings_stamp_) return;
  settings_ = {body.at("url"), body.at("secret"), body.at("priority")};
  settings_stamp_ = entry.stamp;
  version_searched_.reset();
  forget_failures(entry.stamp);
  give_turn(entry.stamp, body.at("gateway"));
}

void Webhook::apply_message(const LedgerEntry& entry) {
  WebhookMessage& message = messages_[entry.body.at("id")];
  if (!message.is_delivered && entry.stamp > message.stamp) {
    message = {loop_.now(), entry.stamp, entry.body.at("body"), entry.body.at("alarms"),
               message.was_tried};
    forget_failures_of_dropped();
  }
  give_turn(entry.stamp, entry.body.at("gateway"));
}

// A gateway that was paused while sending reports its failure after another has delivered the
// message. That says nothing about the receiver now.
void Webhook::apply_attempt(const LedgerEntry& entry) {
  const std::string id = entry.body.at("id");
  const int gateway = entry.body.at("gateway");
  const std::string failure = entry.body.at("failure");
  give_turn(entry.stamp, failure.empty() ? gateway : gateway + 1);
  if (failure.empty()) {
    messages_[id] = {.learned = loop_.now(), .is_delivered = true};
    last_delivery_ = std::max(last_delivery_.value_or(entry.at), entry.at);
    forget_failures(entry.stamp);
    std::erase_if(failures_, [&](const auto& one) { return one.second.message == id; });
    return;
  }
  messages_[id].was_tried = true;
  if (entry.stamp > failures_after_ && !messages_[id].is_delivered) {
    failures_[entry.stamp] = {
        id, {{"utc_ms", milliseconds_of(entry.at)}, {"gateway", gateway}, {"why", failure}}};
    forget_failures_of_dropped();
  }
}

void Webhook::apply_handled(const LedgerEntry& entry) {
  for (const Json& raise : entry.body) handled_[raise] = loop_.now();
  version_searched_.reset();
}

void Webhook::give_turn(LamportStamp stamp, int gateway) {
  if (stamp <= turn_stamp_) return;
  turn_stamp_ = stamp;
  first_in_turn_ = gateway % ledger_.gateways();
  turn_began_ = loop_.now();
}

void Webhook::forget_failures(LamportStamp until) {
  failures_after_ = std::max(failures_after_, until);
  failures_.erase(failures_.begin(), failures_.upper_bound(failures_after_));
}

// An attempt may end after its message was dropped, and no retry would then end the failure. The
// entries may come in any order.
void Webhook::forget_failures_of_dropped() {
  std::erase_if(failures_, [&](const auto& one) {
    const auto message = messages_.find(one.second.message);
    return message != messages_.end() && message->second.stamp != LamportStamp{} &&
           message->second.stamp < turned_off_;
  });
}

void Webhook::advance() {
  const LocalTime now = loop_.now();
  if (now < next_review_ || ledger_.status().is_catching_up()) return;
  next_review_ = now + review_period;
  monitoring_.set_webhook_failing(is_failing());
  find_unsent();
  if (settings_.url.empty() || is_busy_ || !transport_) return;

  if (!over_on_shelf_.empty()) mark_handled(over_on_shelf_, {});
  const int place = (gateway_ + ledger_.gateways() - first_in_turn_) % ledger_.gateways();
  if (!unsent_.empty() && now >= end_of_gathering(place)) return compose();
  const auto* next = next_to_send();
  if (next == nullptr) return;
  const auto& [id, message] = *next;
  const Duration pause = message.was_tried ? back_off(most_failures()) : 0s;
  if (now < turn_began_ + pause + place * handover) return;
  post(id, message.body, std::bind_front(&Webhook::record_attempt, this, id));
}

// However alarms keep coming, and whichever gateways are dead, the first waits for only so long.
LocalTime Webhook::end_of_gathering(int place) const {
  const LocalTime quiet = std::max(turn_began_, last_unsent_at_ + quiet_before_sending);
  const Duration step =
      (longest_gathering_of_last - longest_gathering) / std::max(ledger_.gateways() - 1, 1);
  return std::min(quiet + place * handover, first_unsent_at_ + longest_gathering + place * step);
}

// A shelved alarm is sent only if it is still active when it comes off the shelf.
void Webhook::find_unsent() {
  const AlarmTable& table = monitoring_.alarms().table();
  const ClockReadings now = monitoring_.clocks();
  if (const auto version = table.version(now);
      std::exchange(version_searched_, version) == version) {
    return;
  }
  unsent_.clear();
  over_on_shelf_.clear();
  std::size_t occurrences = 0;
  for (const Alarm& alarm : table.alarms()) {
    if (!takes(settings_, alarm)) continue;
    Alarm part = new_part_of(alarm);
    if (part.occurrences.empty()) continue;
    if (table.shelf_of(alarm, now) == nullptr) {
      occurrences += part.occurrences.size();
      unsent_.push_back(std::move(part));
    } else if (!part.is_active()) {
      over_on_shelf_.push_back(std::move(part));
    }
  }
  if (unsent_occurrences_ == 0) first_unsent_at_ = loop_.now();
  if (occurrences > unsent_occurrences_) last_unsent_at_ = loop_.now();
  unsent_occurrences_ = occurrences;
}

// Somebody knows of an alarm that has ended and been acknowledged, so an old one is not sent.
Alarm Webhook::new_part_of(const Alarm& alarm) const {
  const UtcTime oldest = loop_.utc() - give_up_after;
  const auto is_handled = [&](const AlarmEvent& raise) { return handled_.contains(id_of(raise)); };
  Alarm part{alarm.id};
  for (const Occurrence& one : alarm.occurrences) {
    if (one.cleared && one.acknowledged && one.raised().utc < oldest) continue;
    if (std::ranges::none_of(one.raises, is_handled)) part.occurrences.push_back(one);
  }
  return part;
}

// The message is written first, so that a crash in between loses no alarm. It is sent once the
// other gateways have it.
void Webhook::compose() {
  std::ranges::stable_sort(unsent_, {}, [](const Alarm& one) { return one.traits().priority; });
  std::string raises;
  for (const Alarm& alarm : unsent_) {
    for (const Occurrence& one : alarm.occurrences) raises += id_of(one.raised());
  }
  const Json message{
      {"id", message_id(raises)},
      {"gateway", gateway_},
      {"alarms", unsent_.size()},
      {"body", message_body(unsent_, monitoring_.alarms().list(), monitoring_.clocks())}};
  ledger_.append(message_kind, message, entries_kept);
  is_busy_ = true;
  mark_handled(std::exchange(unsent_, {}), [this](LedgerReceipt) { is_busy_ = false; });
  unsent_occurrences_ = 0;
  forget_old();
}

void Webhook::forget_old() {
  const LocalTime now = loop_.now();
  std::erase_if(messages_,
                [&](const auto& one) { return now - one.second.learned > entries_kept; });
  for (const Alarm& alarm : monitoring_.alarms().table().alarms()) {
    for (const Occurrence& one : alarm.occurrences) {
      for (const AlarmEvent& raise : one.raises) {
        if (const auto mark = handled_.find(id_of(raise)); mark != handled_.end())
          mark->second = now;
      }
    }
  }
  std::erase_if(handled_, [&](const auto& one) { return now - one.second > handled_kept; });
}

void Webhook::mark_handled(std::span<const Alarm> alarms, const Ledger::Settled& settled) {
  Json raises = Json::array();
  for (const Alarm& alarm : alarms) {
    for (const Occurrence& one : alarm.occurrences) {
      if (raises.size() == raises_per_entry) {
        ledger_.append(handled_kind, std::exchange(raises, Json::array()), handled_kept);
      }
      raises.push_back(id_of(one.raised()));
    }
  }
  ledger_.append(handled_kind, raises, handled_kept, settled);
}

void Webhook::post(const std::string& id, std::string body, const PostEnded& ended) {
  is_busy_ = true;
  const WebhookUrl url = parse_webhook_url(settings_.url).value_or(WebhookUrl{});
  transport_(signed_post(url, settings_.secret, id, loop_.utc(), std::move(body)),
             [this, ended](const std::string& failure) {
               is_busy_ = false;
               ended(failure);
             });
}

void Webhook::record_attempt(const std::string& id, const std::string& failure) {
  ledger_.append(attempt_kind, {{"id", id}, {"gateway", gateway_}, {"failure", failure}},
                 entries_kept);
}

void Webhook::configure(const WebhookSettings& settings, const Ledger::Settled& settled) {
  // Alarms that it did not take until now are not sent in hindsight.
  monitoring_.alarms().refresh();
  std::vector<Alarm> earlier;
  for (const Alarm& alarm : monitoring_.alarms().table().alarms()) {
    if (takes(settings, alarm) && !takes(settings_, alarm)) earlier.push_back(alarm);
  }
  if (!earlier.empty()) mark_handled(earlier, {});
  const Json body{{"url", settings.url},
                  {"secret", settings.secret},
                  {"priority", settings.priority},
                  {"gateway", gateway_}};
  ledger_.append(webhook_settings_kind, body, forever, settled);
}

// A test that gets through ends the back-off, so that whatever waits is sent at once.
void Webhook::send_test(const std::string& by, const PostEnded& ended) {
  if (!transport_) return ended("this gateway has no network");
  if (is_busy_) return ended("another message is on its way; try again in ten seconds");
  const std::string id = message_id(std::to_string(os::random_bits()));
  const Json body{{"type", "test"},
                  {"text", fmt::format("Tidal: a test of the webhook, by {}", by)},
                  {"count", 0},
                  {"alarms", Json::array()}};
  post(id, body.dump(), [this, id, ended](const std::string& failure) {
    if (failure.empty()) record_attempt(id, failure);
    ended(failure);
  });
}

Json Webhook::status() const {
  std::size_t waiting = unsent_.size();
  for (const auto& [id, message] : messages_) waiting += is_waiting(message) ? message.alarms : 0;
  Json json{{"state", is_failing()            ? "failing"
                      : settings_.url.empty() ? "off"
                                              : "on"},
            {"waiting", waiting}};
  if (last_delivery_) json["delivered_utc_ms"] = milliseconds_of(*last_delivery_);
  if (is_failing()) {
    json["failure"] = failures_.rbegin()->second.shown;
    json["failure"]["attempts"] = failures_.size();
  }
  return json;
}

bool Webhook::is_waiting(const WebhookMessage& message) const {
  return !settings_.url.empty() && !message.is_delivered && message.stamp > turned_off_ &&
         loop_.now() - message.learned < give_up_after;
}

std::map<std::string_view, std::size_t> Webhook::failures_by_message() const {
  std::map<std::string_view, std::size_t> counts;
  for (const auto& [stamp, attempt] : failures_) ++counts[attempt.message];
  return counts;
}

// Of any one message, so that the back-off grows with time, and not with the number of alarms.
std::size_t Webhook::most_failures() const {
  std::size_t most = 0;
  for (const auto& [id, count] : failures_by_message()) most = std::max(most, count);
  return most;
}

// A receiver may refuse one message for good, and take every other. So a new one goes first, and
// the rest take turns, from the oldest.
const Webhook::Messages::value_type* Webhook::next_to_send() const {
  auto failures = failures_by_message();
  const auto rank = [&](const Messages::value_type& one) {
    return std::tuple{one.second.was_tried, failures[one.first], one.second.stamp};
  };
  const Messages::value_type* next = nullptr;
  for (const auto& one : messages_) {
    if (is_waiting(one.second) && (next == nullptr || rank(one) < rank(*next))) next = &one;
  }
  return next;
}

}  // namespace tidal::gateway
