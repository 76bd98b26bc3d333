#include "core/link/node_links.hpp"

#include <algorithm>
#include <bitset>
#include <vector>

#include "core/link/channel.hpp"
#include "core/wire/endpoint.hpp"

namespace tidal {
namespace {

using SendingRound = Channel::SendingRound;
using Seats = std::bitset<replicas_per_unit>;

// A controller that has been silent this long is dead, or has at least missed a ride-through.
constexpr std::int64_t silent_after_cycles = 50;
// The other two are alone long before that.
constexpr std::int64_t alone_after_cycles = 10;

// A station has a link to each instance of three controllers. A controller has one to its station,
// to each instance of two others, and to each gateway and monitor.
constexpr std::size_t most_shared_links =
    std::max(replicas_per_unit * limits::hosts_per_replica, limits::links - limits::distant_peers);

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
  Parts(const LinksStart& start, std::span<const Peer> peers);

  void relink(std::span<const Peer> peers);
  const Delivery* open(Bytes bytes, LocalTime arrived, NetworkIndex network);
  Row* next_row();
  template <typename Content>
  void post(std::span<const Instance> to, TurbineId unit, const RowHead& head,
            const Content& content, const Posting& posting);
  void touch(LinkIndex link);
  std::optional<Datagram> transmit(LocalTime now, Stamp stamp);

 private:
  friend NodeLinks;

  // The links that have something to send in one round, in the order in which they got it.
  struct DueLinks {
    std::vector<LinkIndex> links;
    std::size_t next = 0;
  };

  void match_channels(std::span<const Peer> peers);
  void add_channel(const Peer& peer);
  LinkReferences* references_of(LinkIndex link);
  bool read_payload(const Endpoint::Opened& frame);
  bool read_differences(const Endpoint::Opened& frame, Bytes rest, LinkReferences& references);
  std::optional<RowImage> next_image();
  void make_due(LinkIndex link, SendingRound round);
  [[nodiscard]] bool is_worth_rows(LinkIndex link, LocalTime now) const;
  [[nodiscard]] bool is_heard(Instance peer, LocalTime now, std::int64_t cycles) const;
  [[nodiscard]] Seats seats_heard(LocalTime now, std::int64_t cycles) const;
  std::optional<Datagram> next_frame(LinkIndex link, SendingRound round, LocalTime now,
                                     Stamp stamp);

  NodeId self_;
  Duration cycle_;
  std::vector<Channel> channels_;  // by link
  std::array<DueLinks, 2> due_;
  std::vector<LinkReferences> references_;
  std::vector<std::uint32_t> unused_references_;
  RowQueue queue_;
  RowCounts counts_;
  // The rows of the open frame that are still to be delivered are in one of these.
  Bytes unread_;
  RowReader rebuilt_;
  std::size_t next_rebuilt_ = 0;
  Endpoint endpoint_;
  Row row_;
};

// ---- Making links ----

NodeLinks::Parts::Parts(const LinksStart& start, std::span<const Peer> peers)
    : self_(start.self),
      cycle_(start.cycle),
      queue_(self_.is_in_unit() ? units_of(peers) : 1, !self_.is_in_unit()),
      endpoint_(start.self, start.incarnation, start.schedule, peers, start.address, start.formats,
                start.networks) {
  channels_.reserve(std::max(peers.size(), 2 * limits::links));
  if (self_.is_in_unit() && std::ranges::any_of(peers, Channel::is_shared)) {
    rebuilt_.reserve();
    references_.resize(most_shared_links);
    for (LinkReferences& each : references_) {
      each.sent.table().reserve(units_of(peers));
      each.kept.table().reserve(units_of(peers));
      unused_references_.push_back(static_cast<std::uint32_t>(&each - references_.data()));
    }
  }
  match_channels(peers);
}

void NodeLinks::Parts::relink(std::span<const Peer> peers) {
  endpoint_.relink(peers);
  match_channels(peers);
}

// A link that remains keeps its references, and the rows that wait for it.
void NodeLinks::Parts::match_channels(std::span<const Peer> peers) {
  std::erase_if(channels_, [this](const Channel& channel) {
    const std::optional<LinkIndex> link = endpoint_.link_to(channel.peer());
    if (link && Channel::is_shared(endpoint_.peer(*link)) == channel.references.has_value())
      return false;
    if (channel.references) unused_references_.push_back(*channel.references);
    return true;
  });
  const std::size_t kept = channels_.size();
  for (const Peer& peer : peers) {
    const std::span<Channel> old = std::span{channels_}.first(kept);
    const auto found = std::ranges::lower_bound(old, peer.instance(), {}, &Channel::peer);
    if (found != old.end() && found->peer() == peer.instance()) {
      found->relink(peer);
    } else {
      add_channel(peer);
    }
  }
  std::ranges::sort(channels_, {}, &Channel::peer);
  for (std::size_t round = 0; round < due_.size(); ++round) {
    due_[round].links.clear();
    due_[round].links.reserve(2 * channels_.capacity());
    due_[round].next = 0;
    for (LinkIndex link = 0; link < channels_.size(); ++link) {
      if (channels_[link].is_due[round]) due_[round].links.push_back(link);
    }
  }
  unread_ = {};
  rebuilt_.clear();
}

void NodeLinks::Parts::add_channel(const Peer& peer) {
  Channel& channel = channels_.emplace_back(self_, peer, cycle_);
  if (!Channel::is_shared(peer)) return;
  if (unused_references_.empty()) {
    unused_references_.push_back(static_cast<std::uint32_t>(references_.size()));
    references_.emplace_back();
  }
  channel.references = unused_references_.back();
  unused_references_.pop_back();
  LinkReferences& references = references_[*channel.references];
  references.sent.table().assign(self_, peer.id, peer.group.size);
  references.kept.table().assign(peer.id, self_, peer.group.size);
  references.restart();
}

LinkReferences* NodeLinks::Parts::references_of(LinkIndex link) {
  const std::optional<std::uint32_t>& place = channels_[link].references;
  return place ? &references_[*place] : nullptr;
}

// ---- Receiving ----

const Delivery* NodeLinks::Parts::open(Bytes bytes, LocalTime arrived, NetworkIndex network) {
  unread_ = {};
  rebuilt_.clear();
  next_rebuilt_ = 0;
  const Endpoint::Opened* frame = endpoint_.open(bytes, arrived, network);
  if (frame == nullptr) return nullptr;
  if (Channel& channel = channels_[frame->link]; channel.has_budget()) {
    LinkReferences* references = references_of(frame->link);
    if (channel.on_frame(frame->delivery, arrived) && references != nullptr) references->restart();
  }
  if (std::holds_alternative<Challenge>(frame->delivery.message) || read_payload(*frame))
    return &frame->delivery;
  --endpoint_.traffic().delivered;
  ++endpoint_.traffic().malformed;
  return nullptr;
}

bool NodeLinks::Parts::read_payload(const Endpoint::Opened& frame) {
  Decoder decoder{frame.payload};
  Layout layout{};
  if (!decoder.get(layout)) return false;
  LinkReferences* references = references_of(frame.link);
  if (references != nullptr) channels_[frame.link].on_layout(layout);
  if (layout == Layout::differences)
    return references != nullptr && read_differences(frame, decoder.rest(), *references);
  if (!are_whole_rows(decoder.rest())) return false;
  unread_ = decoder.rest();
  return true;
}

// A frame whose rows cannot be rebuilt still tells the time.
bool NodeLinks::Parts::read_differences(const Endpoint::Opened& frame, Bytes rest,
                                        LinkReferences& references) {
  const Delivery& delivery = frame.delivery;
  const Peer& peer = endpoint_.peer(frame.link);
  const RowReader::RebuildResult result =
      rebuilt_.read(rest, delivery.sequence, delivery.overtaken, peer.group.first, references.kept);
  if (result == RowReader::RebuildResult::malformed) return false;
  if (!delivery.overtaken) {
    references.sent.on_acknowledgement(rebuilt_.acknowledgement(),
                                       endpoint_.sent_to(peer.instance()));
  }
  const bool is_unreadable = result == RowReader::RebuildResult::unreadable;
  if (is_unreadable) ++counts_.unreadable_frames;
  // A group's own nodes send in every cycle anyway, but a gateway must acknowledge by itself. And a
  // station that sends no rows is waiting to hear from this controller; see `is_worth_rows`.
  const bool is_to_answer =
      self_.is_in_unit() ? peer.id.is_turbine() && rebuilt_.size() == 0 : rebuilt_.has_offers();
  if (is_unreadable || is_to_answer) touch(frame.link);
  return true;
}

std::optional<RowImage> NodeLinks::Parts::next_image() {
  if (next_rebuilt_ < rebuilt_.size()) return rebuilt_[next_rebuilt_++];
  return take_whole_row(unread_);
}

Row* NodeLinks::Parts::next_row() {
  const Endpoint::Opened& frame = endpoint_.opened();
  while (const std::optional<RowImage> image = next_image()) {
    // While a unit is being retired, one end of a link knows so before the other.
    if (!endpoint_.peer(frame.link).group.serves(image->unit)) continue;
    row_.unit = image->unit;
    row_.delivery = frame.delivery;
    if (read_image(image->bytes, endpoint_.formats(), row_.head, row_.delivery.message) &&
        row_.head.lead % cycle_ == 0ns)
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
  row.traits.is_urgent = posting.is_urgent;
  row.traits.needs_synchronized_clock = posting.needs_synchronized_clock;
  if (posting.after_save) row.traits.row_class = RowClass::answer_after_save;
  std::optional<Format> encoded_in;
  for (const Instance peer : to) {
    const std::optional<LinkIndex> link = endpoint_.link_to(peer);
    if (!link || !endpoint_.peer(*link).group.serves(unit)) continue;
    const Format format =
        format_for(endpoint_.formats(), endpoint_.formats_of(*link), posting.unit_format);
    if (!queue_.make_room(row.traits)) {
      ++counts_.overflowed;
      continue;
    }
    if (format != encoded_in) queue_.keep(write_image(queue_.room(), format, head, content), row);
    encoded_in = format;
    ensure(row.size <= most_image_bytes, "a row is too long for any frame");
    channels_[*link].post(queue_, row);
    make_due(*link, SendingRound::urgent);
  }
}

void NodeLinks::Parts::touch(LinkIndex link) {
  channels_[link].touch();
  make_due(link, SendingRound::urgent);
}

void NodeLinks::Parts::make_due(LinkIndex link, SendingRound round) {
  const auto index = static_cast<std::size_t>(round);
  if (std::exchange(channels_[link].is_due[index], true)) return;
  auto& [links, next] = due_[index];
  if (links.size() == links.capacity())
    links.erase(links.begin(), links.begin() + static_cast<std::ptrdiff_t>(std::exchange(next, 0)));
  links.push_back(link);
}

// A peer that has never been heard cannot take any frame for fresh. A station also spares a silent
// controller, but only while it hears two others. A station that has gone deaf must still be heard,
// because its samples are the only news of its turbines' stops.
bool NodeLinks::Parts::is_worth_rows(LinkIndex link, LocalTime now) const {
  const Instance peer = channels_[link].peer();
  if (!endpoint_.last_heard(peer)) return false;
  if (!self_.is_turbine() || is_heard(peer, now, silent_after_cycles)) return true;
  return !seats_heard(now, silent_after_cycles).set(peer.node.index).all();
}

bool NodeLinks::Parts::is_heard(Instance peer, LocalTime now, std::int64_t cycles) const {
  const std::optional<LocalTime> heard = endpoint_.last_heard(peer);
  return heard && abs(now - *heard) < cycles * cycle_;
}

// A controller counts its own.
Seats NodeLinks::Parts::seats_heard(LocalTime now, std::int64_t cycles) const {
  Seats heard;
  if (self_.is_replica()) heard.set(self_.index);
  for (const Channel& channel : channels_) {
    const NodeId node = channel.peer().node;
    if (node.is_replica() && node.unit == self_.unit && is_heard(channel.peer(), now, cycles))
      heard.set(node.index);
  }
  return heard;
}

std::optional<Datagram> NodeLinks::Parts::next_frame(LinkIndex link, SendingRound round,
                                                     LocalTime now, Stamp stamp) {
  Channel& channel = channels_[link];
  LinkReferences* references = references_of(link);
  std::uint64_t sequence = 0;
  bool lacks_a_seat = false;
  if (references != nullptr) {
    if (channel.has_rows() && !is_worth_rows(link, now)) channel.send_only_time();
    sequence = endpoint_.sent_to(channel.peer()) + 1;
    const bool is_station_link = self_.is_turbine() || channel.peer().node.is_turbine();
    lacks_a_seat =
        is_station_link && channel.has_rows() && !seats_heard(now, alone_after_cycles).all();
  }
  PayloadRoom room;
  const std::optional<FilledFrame> filled = channel.next_frame(
      round,
      {queue_, counts_, references, endpoint_.peer(link), sequence, now, stamp, lacks_a_seat},
      room);
  if (!filled) return std::nullopt;
  const RowTraits& traits = filled->traits;
  if (traits.is_for_time) ++endpoint_.traffic().sent_for_time;
  Datagram frame = endpoint_.seal(link, filled->payload, now, stamp, traits.twice);
  frame.after_save = traits.row_class == RowClass::answer_after_save;
  frame.has_command = traits.is_command;
  return frame;
}

std::optional<Datagram> NodeLinks::Parts::transmit(LocalTime now, Stamp stamp) {
  for (const SendingRound round : {SendingRound::urgent, SendingRound::bulk}) {
    auto& [links, next] = due_[static_cast<std::size_t>(round)];
    for (; next < links.size(); ++next) {
      const LinkIndex link = links[next];
      if (std::optional<Datagram> frame = next_frame(link, round, now, stamp)) return frame;
      channels_[link].is_due[static_cast<std::size_t>(round)] = false;
      if (channels_[link].has_rows()) make_due(link, SendingRound::bulk);
    }
    links.clear();
    next = 0;
  }
  queue_.clear();
  return endpoint_.next_challenge(now, stamp);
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

const Delivery* NodeLinks::open(Bytes bytes, LocalTime arrived, NetworkIndex network) {
  return parts_->open(bytes, arrived, network);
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

void NodeLinks::touch(Instance peer) {
  if (const std::optional<LinkIndex> link = endpoint().link_to(peer)) parts_->touch(*link);
}

LinkRoom NodeLinks::room_to(Instance peer, LocalTime now) const {
  const std::optional<LinkIndex> link = endpoint().link_to(peer);
  return link ? parts_->channels_[*link].room(now) : LinkRoom::unlimited;
}

bool NodeLinks::has_credit(Instance peer, LocalTime now) const {
  const std::optional<LinkIndex> link = endpoint().link_to(peer);
  return !link || parts_->channels_[*link].has_credit(now);
}

std::optional<Datagram> NodeLinks::transmit(LocalTime now, Stamp stamp) {
  return parts_->transmit(now, stamp);
}

const Endpoint& NodeLinks::endpoint() const { return parts_->endpoint_; }
const Traffic& NodeLinks::traffic() const { return parts_->endpoint_.traffic(); }
const RowCounts& NodeLinks::row_counts() const { return parts_->counts_; }

void NodeLinks::add_regions(Regions& regions) {
  parts_->endpoint_.add_regions(regions);
  // The other channels remember nothing from one wake to the next.
  std::vector<Channel>& channels = parts_->channels_;
  const auto first = std::ranges::find_if(channels, &Channel::has_budget);
  const auto last = std::ranges::find_if(channels.rbegin(), channels.rend(), &Channel::has_budget);
  if (first != channels.end()) add_region(regions, *first, *last);
}

void NodeLinks::flip_reference_bit(std::size_t bit) {
  const std::size_t links = parts_->channels_.size();
  LinkReferences* references = parts_->references_of(static_cast<LinkIndex>(bit % links));
  if (references == nullptr) return;
  StreamTable& table = bit / links % 2 == 0 ? references->sent.table() : references->kept.table();
  table.flip_bit(bit / links / 2);
}

void NodeLinks::add_to(WorkingSet& pages) const {
  pages.add(parts_.get());
  pages.add(parts_->channels_.data(), parts_->channels_.size());
  pages.add(parts_->due_.front().links.data());
  parts_->queue_.add_to(pages);
  parts_->endpoint_.add_to(pages);
}

}  // namespace tidal
