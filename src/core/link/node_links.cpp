#include "core/link/node_links.hpp"

#include <algorithm>
#include <vector>

#include "core/link/row_queue.hpp"
#include "core/link/whole_rows.hpp"
#include "core/wire/endpoint.hpp"

namespace tidal {
namespace {

// No command, order or answer waits for these. Peers read them only in their next wake anyway.
bool is_routine(const Message& message) {
  if (const auto* vote = std::get_if<Vote>(&message)) return !vote->ballot && !vote->base;
  return std::holds_alternative<Heartbeat>(message) || std::holds_alternative<TimeOnly>(message) ||
         std::holds_alternative<Report>(message) || std::holds_alternative<DiskReport>(message) ||
         std::holds_alternative<MemberReport>(message) ||
         std::holds_alternative<BaseOffer>(message) || std::holds_alternative<Challenge>(message);
}

RowTraits traits_of(const Message& message) {
  const auto* vote = std::get_if<Vote>(&message);
  return {.is_routine = is_routine(message),
          .is_command = vote != nullptr && vote->ballot,
          .is_for_time = std::holds_alternative<TimeOnly>(message),
          .is_bulk = std::holds_alternative<Backlog>(message) ||
                     std::holds_alternative<CheckpointPart>(message)};
}

RowTraits traits_of(const SampleFrame& /*sample*/) { return {}; }

// A link uses the newest format that both ends support.
Format format_for(Formats own, Formats theirs, std::optional<Format> unit_format) {
  const Format wanted = unit_format ? std::max(*unit_format, theirs.oldest()) : theirs.newest;
  return wanted >= own.newest ? own.newest : own.oldest();
}

bool are_whole_rows(Bytes rows) {
  while (take_whole_row(rows)) continue;
  return rows.empty();
}

std::size_t units_of(std::span<const Peer> peers) {
  std::size_t units = 1;
  for (const Peer& peer : peers) units = std::max<std::size_t>(units, peer.group.size);
  return units;
}

}  // namespace

class NodeLinks::Parts {
 public:
  Parts(const LinksStart& start, std::span<const Peer> peers)
      : routine_wait_(start.routine_wait),
        queue_(units_of(peers), !start.self.is_in_unit()),
        endpoint_(start.self, start.incarnation, start.schedule, peers, start.address,
                  start.formats) {
    channels_.reserve(std::max(peers.size(), 2 * limits::links));
    match_channels(peers);
  }

  void relink(std::span<const Peer> peers) {
    endpoint_.relink(peers);
    match_channels(peers);
  }

  const Delivery* open(Bytes bytes, LocalTime arrived);
  Row* next_row();
  template <typename Content>
  void post(std::span<const Instance> to, TurbineId unit, const RowHead& head,
            const Content& content, const Posting& posting);
  void touch(Instance peer);
  std::optional<Datagram> transmit(LocalTime now, Stamp stamp);

 private:
  friend NodeLinks;

  // What waits to be sent on one link.
  struct Channel {
    Instance peer;
    bool is_due = false;  // it is in `due_`
    bool owes_time = false;
    RowList rows{};
    RowList rows_after_save{};
  };

  void match_channels(std::span<const Peer> peers);
  void make_due(LinkIndex link);
  bool may_leave(const QueuedRow& row, LocalTime now, Stamp stamp);
  std::optional<Datagram> next_frame(LinkIndex link, LocalTime now, Stamp stamp);
  [[nodiscard]] Duration routine_wait_to(HostId host, HostId own_host) const {
    return host != own_host ? routine_wait_ : 0ns;
  }

  Duration routine_wait_;
  std::vector<Channel> channels_;  // by link
  std::vector<LinkIndex> due_;     // in the order in which they were first posted to
  std::size_t next_due_ = 0;
  RowQueue queue_;
  RowCounts counts_;
  Bytes unread_;  // the rows of the open frame that are still to be delivered
  Endpoint endpoint_;
  Row row_;
};

// A link that remains keeps the rows that wait for it.
void NodeLinks::Parts::match_channels(std::span<const Peer> peers) {
  std::erase_if(channels_, [this](const Channel& each) { return !endpoint_.link_to(each.peer); });
  const auto kept = static_cast<std::ptrdiff_t>(channels_.size());
  for (const Peer& peer : peers) {
    if (!std::ranges::binary_search(channels_.begin(), channels_.begin() + kept, peer.instance(),
                                    {}, &Channel::peer)) {
      channels_.push_back({.peer = peer.instance()});
    }
  }
  std::ranges::sort(channels_, {}, &Channel::peer);
  due_.clear();
  due_.reserve(2 * channels_.capacity());
  next_due_ = 0;
  for (LinkIndex link = 0; link < channels_.size(); ++link) {
    if (channels_[link].is_due) due_.push_back(link);
  }
  unread_ = {};
}

// ---- Receiving ----

const Delivery* NodeLinks::Parts::open(Bytes bytes, LocalTime arrived) {
  unread_ = {};
  if (endpoint_.open(bytes, arrived) == nullptr) return nullptr;
  const Endpoint::Opened& opened = endpoint_.opened();
  if (std::holds_alternative<Challenge>(opened.delivery.message)) return &opened.delivery;
  Decoder decoder{opened.payload};
  Layout layout{};
  if (!decoder.get(layout) || layout == Layout::differences || !are_whole_rows(decoder.rest())) {
    --endpoint_.traffic().delivered;
    ++endpoint_.traffic().malformed;
    return nullptr;
  }
  unread_ = decoder.rest();
  return &opened.delivery;
}

Row* NodeLinks::Parts::next_row() {
  const Endpoint::Opened& opened = endpoint_.opened();
  while (const std::optional<RowImage> image = take_whole_row(unread_)) {
    // While a unit is being retired, one end of a link knows so before the other.
    if (!endpoint_.peer(opened.link).group.serves(image->unit)) continue;
    row_.unit = image->unit;
    row_.delivery = opened.delivery;
    if (read_image(image->bytes, endpoint_.formats(), row_.head, row_.delivery.message))
      return &row_;
    ++endpoint_.traffic().malformed;
  }
  return nullptr;
}

// ---- Sending ----

template <typename Content>
void NodeLinks::Parts::post(std::span<const Instance> to, TurbineId unit, const RowHead& head,
                            const Content& content, const Posting& posting) {
  QueuedRow row{.not_after = posting.not_after, .unit = unit, .traits = traits_of(content)};
  row.traits.twice = posting.twice;
  row.traits.needs_synchronized_clock = posting.needs_synchronized_clock;
  std::optional<Format> encoded_in;
  for (const Instance peer : to) {
    const std::optional<LinkIndex> link = endpoint_.link_to(peer);
    if (!link) continue;
    const Format format =
        format_for(endpoint_.formats(), endpoint_.formats_of(*link), posting.unit_format);
    if (!queue_.make_room(row.traits)) {
      ++counts_.overflowed;
      continue;
    }
    if (format != encoded_in) queue_.keep(write_image(queue_.room(), format, head, content), row);
    encoded_in = format;
    ensure(row.size <= most_image_bytes, "a row is too long for any frame");
    Channel& channel = channels_[*link];
    queue_.append(posting.after_save ? channel.rows_after_save : channel.rows, row);
    make_due(*link);
  }
}

void NodeLinks::Parts::touch(Instance peer) {
  const std::optional<LinkIndex> link = endpoint_.link_to(peer);
  if (!link) return;
  channels_[*link].owes_time = true;
  make_due(*link);
}

void NodeLinks::Parts::make_due(LinkIndex link) {
  if (std::exchange(channels_[link].is_due, true)) return;
  if (due_.size() == due_.capacity()) {
    due_.erase(due_.begin(), due_.begin() + static_cast<std::ptrdiff_t>(next_due_));
    next_due_ = 0;
  }
  due_.push_back(link);
}

bool NodeLinks::Parts::may_leave(const QueuedRow& row, LocalTime now, Stamp stamp) {
  if (row.traits.needs_synchronized_clock && stamp.state != ClockState::synchronized) {
    ++counts_.withheld_unsynchronized;
    return false;
  }
  return now <= row.not_after;
}

// Rows that await a save have frames of their own, which the shell holds back.
std::optional<Datagram> NodeLinks::Parts::next_frame(LinkIndex link, LocalTime now, Stamp stamp) {
  Channel& channel = channels_[link];
  const bool after_save = channel.rows.empty() && !channel.owes_time;
  RowList& rows = after_save ? channel.rows_after_save : channel.rows;
  std::array<std::byte, payload_bytes> room;
  Encoder payload{room};
  payload.put(Layout::whole_only);
  RowTraits all{.is_routine = true, .is_for_time = true};
  const bool is_single = endpoint_.peer(link).sends_rows_singly;
  bool is_wanted = !after_save && std::exchange(channel.owes_time, false);
  for (; !rows.empty(); queue_.pop(rows)) {
    const QueuedRow& row = queue_.front(rows);
    if (!may_leave(row, now, stamp)) continue;
    if (is_single && payload.bytes().size() > sizeof(Layout)) break;
    if (payload.bytes().size() + whole_row_prefix_bytes + row.size > room.size()) break;
    put_whole_row(payload, queue_.image_of(row));
    all.add(row.traits);
    is_wanted = true;
  }
  if (!is_wanted) return std::nullopt;
  if (all.is_for_time) ++endpoint_.traffic().sent_for_time;
  Datagram frame = endpoint_.seal(link, payload.bytes(), now, stamp);
  frame.twice = all.twice;
  frame.after_save = after_save;
  frame.has_command = all.is_command;
  if (all.is_routine) frame.may_wait = routine_wait_to(frame.host, endpoint_.peer(link).own_host);
  return frame;
}

std::optional<Datagram> NodeLinks::Parts::transmit(LocalTime now, Stamp stamp) {
  for (; next_due_ < due_.size(); ++next_due_) {
    Channel& channel = channels_[due_[next_due_]];
    while (channel.owes_time || !channel.rows.empty() || !channel.rows_after_save.empty()) {
      if (std::optional<Datagram> frame = next_frame(due_[next_due_], now, stamp)) return frame;
    }
    channel.is_due = false;
  }
  due_.clear();
  next_due_ = 0;
  queue_.clear();
  std::optional<Datagram> challenge = endpoint_.next_challenge(now, stamp);
  if (challenge) challenge->may_wait = routine_wait_to(challenge->host, endpoint_.peer(0).own_host);
  return challenge;
}

// ---- The interface ----

NodeLinks::NodeLinks(const LinksStart& start, std::span<const Peer> peers)
    : parts_(std::make_unique<Parts>(start, peers)) {}
NodeLinks::NodeLinks(const NodeLinks& other) : parts_(std::make_unique<Parts>(*other.parts_)) {}
NodeLinks::NodeLinks(NodeLinks&& other) noexcept = default;
NodeLinks& NodeLinks::operator=(const NodeLinks& other) { return *this = NodeLinks{other}; }
NodeLinks& NodeLinks::operator=(NodeLinks&& other) noexcept = default;
NodeLinks::~NodeLinks() = default;

void NodeLinks::relink(std::span<const Peer> peers) { parts_->relink(peers); }

const Delivery* NodeLinks::open(Bytes bytes, LocalTime arrived) {
  return parts_->open(bytes, arrived);
}

Row* NodeLinks::next_row() { return parts_->next_row(); }

void NodeLinks::post(std::span<const Instance> to, TurbineId unit, const RowHead& head,
                     const Message& message, const Posting& posting) {
  parts_->post(to, unit, head, message, posting);
}

void NodeLinks::post(std::span<const Instance> to, TurbineId unit, const RowHead& head,
                     const SampleFrame& sample, const Posting& posting) {
  parts_->post(to, unit, head, sample, posting);
}

void NodeLinks::touch(Instance peer) { parts_->touch(peer); }

std::optional<Datagram> NodeLinks::transmit(LocalTime now, Stamp stamp) {
  return parts_->transmit(now, stamp);
}

const Endpoint& NodeLinks::endpoint() const { return parts_->endpoint_; }
const Traffic& NodeLinks::traffic() const { return parts_->endpoint_.traffic(); }
const RowCounts& NodeLinks::row_counts() const { return parts_->counts_; }

void NodeLinks::add_regions(Regions& regions) { parts_->endpoint_.add_regions(regions); }

void NodeLinks::add_to(WorkingSet& pages) const {
  pages.add(parts_.get());
  pages.add(parts_->channels_.data(), parts_->channels_.size());
  pages.add(parts_->due_.data());
  parts_->queue_.add_to(pages);
  parts_->endpoint_.add_to(pages);
}

}  // namespace tidal
