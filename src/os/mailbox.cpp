#include "os/mailbox.hpp"

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <utility>

namespace tidal::os {
namespace {

// In a buffer, each frame follows one of these.
struct InboxLabel {
  std::uint16_t frame_bytes = 0;
  NodeId from;
  NodeId to;
  Duration waited{};
  std::uint8_t silent_networks = 0;
  TrueTime at;
};

// Whatever a replica asks for. An envelope cannot state a wait of over 65 ms.
constexpr Duration longest_wait_for_envelope = 20ms;

struct OutboxLabel {
  std::uint16_t frame_bytes = 0;
  Instance to;
  Address address;
  bool twice = false;
  Duration may_wait{};
  TrueTime sealed;
};

template <typename Label>
bool append(std::span<std::byte> buffer, std::size_t& used, const Label& label, Bytes frame) {
  if (used + max_encoded_bytes<Label>() + frame.size() > buffer.size()) return false;
  Encoder encoder{buffer.subspan(used)};
  encoder.put(label);
  encoder.put_raw(frame);
  used += encoder.bytes().size();
  return true;
}

// The label is copied before it is checked, because the other side may still be changing it.
std::optional<Bytes> take_frame(Bytes& buffer, auto& label) {
  Decoder decoder{std::exchange(buffer, {})};
  if (!decoder.get(label) || label.frame_bytes > decoder.rest().size()) return std::nullopt;
  buffer = decoder.rest().subspan(label.frame_bytes);
  return decoder.rest().first(label.frame_bytes);
}

Bytes filled_part(Bytes buffer, std::size_t claimed) {
  return buffer.first(std::min(claimed, buffer.size()));
}

// std::atomic's own waiting does not work between processes.
void futex(std::atomic<std::uint32_t>& word, int operation, std::uint32_t value) {
  ::syscall(SYS_futex, &word, operation, value, nullptr);
}

}  // namespace

Duration WakeCall::age(TrueTime now) const { return now - std::clamp(rung_at, TrueTime{}, now); }

std::optional<WakeCall> ReplicaEnd::await_call(const WorkingSet& to_prefetch) {
  const std::uint32_t answered = mailbox_.answered;
  mailbox_.working_on.store(Mailbox::asleep, std::memory_order_relaxed);
  futex(mailbox_.bell, FUTEX_WAIT, answered);
  to_prefetch.prefetch();
  bell_ = mailbox_.bell;
  if (bell_ == answered) return std::nullopt;
  mailbox_.working_on.store(bell_, std::memory_order_relaxed);
  unread_ = filled_part(mailbox_.inboxes.at(bell_ % 2), mailbox_.inbox_bytes);
  prefetch_lines(unread_);
  posted_bytes_ = 0;
  return mailbox_.call;
}

[[gnu::flatten]] std::optional<ArrivedFrame> ReplicaEnd::next_frame() {
  InboxLabel label;
  const std::optional<Bytes> bytes = take_frame(unread_, label);
  if (!bytes) return std::nullopt;
  return ArrivedFrame{{label.from, label.to, *bytes, label.waited, label.silent_networks},
                      label.at};
}

[[gnu::flatten]] void ReplicaEnd::post(const Datagram& datagram, TrueTime sealed) {
  const OutboxLabel label{static_cast<std::uint16_t>(datagram.bytes.size()),
                          {datagram.to, datagram.host},
                          datagram.address,
                          datagram.twice,
                          datagram.may_wait,
                          sealed};
  if (datagram.after_save) {
    append(*held_, held_bytes_, label, datagram.bytes);
    mailbox_.held_bytes = static_cast<std::uint32_t>(held_bytes_);
  } else {
    append(mailbox_.outbox, posted_bytes_, label, datagram.bytes);
  }
}

void ReplicaEnd::finish_save(bool is_synced) {
  const std::size_t bytes = std::exchange(held_bytes_, 0);
  if (is_synced && bytes > 0) {
    std::copy_n(held_->begin(), bytes, mailbox_.released.begin());
    mailbox_.released_bytes = static_cast<std::uint32_t>(bytes);
  }
  mailbox_.held_bytes = 0;
}

void ReplicaEnd::answer(NextWake next) {
  mailbox_.outbox_bytes.store(static_cast<std::uint32_t>(posted_bytes_), std::memory_order_relaxed);
  mailbox_.wake_at.store(next.at, std::memory_order_relaxed);
  mailbox_.wake_latest.store(next.latest, std::memory_order_relaxed);
  mailbox_.answered.store(bell_, std::memory_order_release);
}

[[gnu::flatten]] void LaneEnd::deliver(const UnpackedFrame& frame, TrueTime at) {
  const InboxLabel label{static_cast<std::uint16_t>(frame.bytes.size()),
                         frame.from,
                         frame.to,
                         frame.waited,
                         frame.silent_networks,
                         at};
  auto& inbox = mailbox_->inboxes.at((bell_ + 1) % 2);
  if (append(inbox, delivered_bytes_, label, frame.bytes)) return;
  delivered_bytes_ = 0;
  append(inbox, delivered_bytes_, label, frame.bytes);
}

void LaneEnd::ring(const WakeCall& call) {
  mailbox_->call = call;
  mailbox_->inbox_bytes.store(static_cast<std::uint32_t>(std::exchange(delivered_bytes_, 0)),
                              std::memory_order_relaxed);
  ++bell_;
  ring_again();
}

void LaneEnd::ring_again() const {
  mailbox_->bell = bell_;
  futex(mailbox_->bell, FUTEX_WAKE, 1);
}

std::optional<NextWake> LaneEnd::take_answer() {
  if (mailbox_->answered != bell_) return std::nullopt;
  unsent_ = filled_part(mailbox_->outbox, mailbox_->outbox_bytes.exchange(0));
  return NextWake{mailbox_->wake_at, mailbox_->wake_latest};
}

bool LaneEnd::take_released() {
  const bool holds_more = mailbox_->held_bytes != 0;
  unsent_ = filled_part(mailbox_->released, mailbox_->released_bytes.exchange(0));
  return holds_more;
}

[[gnu::flatten]] std::optional<SealedFrame> LaneEnd::next_frame(TrueTime now) {
  OutboxLabel label;
  const std::optional<Bytes> bytes = take_frame(unsent_, label);
  if (!bytes) return std::nullopt;
  const Duration may_wait = std::clamp(label.may_wait, 0ns, longest_wait_for_envelope);
  return SealedFrame{
      {label.to.node, label.address, *bytes, label.to.host, label.twice, false, may_wait},
      std::clamp(label.sealed, TrueTime{}, now)};
}

}  // namespace tidal::os
