// The webhook, which tells somebody who is not at a console about new alarms.
//
// New alarms are gathered until they stop coming, and become one message. The message goes into the
// ledger before it is sent, and so does the result of each attempt. So any gateway can finish what
// another began, with the same message id.
//
// Gateways cannot elect a sender, because two have no majority. Instead they take turns, in an
// order that the newest of those entries gives: first its writer, or the next gateway if it records
// a failure. Each waits one `handover` longer than the one before it, and every new entry starts
// the wait again. So a gateway acts only when those before it are dead, cut off, or of a build that
// has no webhook. A message can be delivered twice, but is never lost.
//
// An alarm is new until the ledger says that it was handled, whatever its date: a wall clock may be
// wrong. So turning the webhook on marks as handled the alarms that are there already.
#pragma once

#include <fmt/format.h>

#include "gateway/monitoring/monitoring.hpp"
#include "gateway/shift/outgoing_post.hpp"

namespace tidal::gateway {

inline constexpr const char* webhook_settings_kind = "webhook";  // of their entries in the ledger

// Names the settings in one such entry.
inline std::string webhook_revision_of(LamportStamp stamp) {
  return fmt::format("{:x}-{:x}", stamp.tick, stamp.log);
}

struct WebhookSettings {
  // Empty while it is off. Gain: alarms reach people who are not at a console; in one trial, 24
  // stops and two lost hosts made one message, 7 s after the fault. Off, because only the site can
  // name a receiver. Set one unless a console is watched at all hours. See journal/webhook.md.
  std::string url;
  std::string secret;
  Priority priority = Priority::medium;  // the lowest that is sent
};

class Webhook {
 public:
  Webhook(EventLoop& loop, Ledger& ledger, Monitoring& monitoring, std::uint16_t gateway,
          WebhookTransport transport);

  // Call this after Monitoring::advance.
  void advance();

  // What is still to be sent goes to the new URL. Turning it off drops that.
  void configure(const WebhookSettings& settings, const Ledger::Settled& settled);

  // One attempt, from this gateway.
  void send_test(const std::string& by, const PostEnded& ended);

  [[nodiscard]] const WebhookSettings& settings() const { return settings_; }
  [[nodiscard]] std::string revision() const { return webhook_revision_of(settings_stamp_); }
  [[nodiscard]] bool knows_settings() const { return ledger_.status().is_current(); }

  // How its deliveries are going.
  [[nodiscard]] nlohmann::json status() const;

 private:
  struct WebhookMessage {
    LocalTime learned;
    LamportStamp stamp;
    std::string body;  // empty once delivered
    std::size_t alarms = 0;
    bool was_tried = false;
    bool is_delivered = false;
  };
  using Messages = std::map<std::string, WebhookMessage>;  // by id

  struct FailedAttempt {  // NOLINT(bugprone-exception-escape): a JSON value's destructor allocates
    std::string message;
    nlohmann::json shown;
  };

  void apply_settings(const LedgerEntry& entry);
  void apply_message(const LedgerEntry& entry);
  void apply_attempt(const LedgerEntry& entry);
  void apply_handled(const LedgerEntry& entry);
  void give_turn(LamportStamp stamp, int gateway);
  void forget_failures(LamportStamp until);
  void forget_failures_of_dropped();

  void find_unsent();
  void compose();
  void forget_old();
  void mark_handled(std::span<const Alarm> alarms, const Ledger::Settled& settled);
  void post(const std::string& id, std::string body, const PostEnded& ended);
  void record_attempt(const std::string& id, const std::string& failure);

  [[nodiscard]] bool is_failing() const { return !failures_.empty() && !settings_.url.empty(); }
  [[nodiscard]] Alarm new_part_of(const Alarm& alarm) const;
  [[nodiscard]] LocalTime end_of_gathering(int place) const;
  [[nodiscard]] std::map<std::string_view, std::size_t> failures_by_message() const;
  [[nodiscard]] std::size_t most_failures() const;
  [[nodiscard]] bool is_waiting(const WebhookMessage& message) const;
  [[nodiscard]] const Messages::value_type* next_to_send() const;

  EventLoop& loop_;
  Ledger& ledger_;
  Monitoring& monitoring_;
  std::uint16_t gateway_;
  WebhookTransport transport_;

  // From the ledger.
  WebhookSettings settings_;
  LamportStamp settings_stamp_;
  LamportStamp turned_off_;  // which dropped all earlier messages
  Messages messages_;
  // By raise: what is in a message, was on the shelf, or is from before the webhook took it.
  std::map<std::string, LocalTime> handled_;
  std::map<LamportStamp, FailedAttempt> failures_;  // since the last delivery or change of settings
  LamportStamp failures_after_;
  std::optional<UtcTime> last_delivery_;
  LamportStamp turn_stamp_;
  int first_in_turn_ = 0;

  // This gateway's own.
  LocalTime turn_began_;
  LocalTime next_review_ = LocalTime::min();
  std::optional<std::uint64_t> version_searched_;  // of the alarm table
  std::vector<Alarm> unsent_;
  std::vector<Alarm> over_on_shelf_;
  std::size_t unsent_occurrences_ = 0;
  LocalTime first_unsent_at_;
  LocalTime last_unsent_at_;
  bool is_busy_ = false;  // saving a message, or sending one
};

}  // namespace tidal::gateway
