#include "core/link/channel.hpp"

#include <algorithm>

namespace tidal {
namespace {

// Within a group, enough credit is saved to repair a lost frame in the next cycle. All the units
// of a group may report in the same cycle, so a link to a gateway saves for a whole period.
constexpr int saved_cycles_in_group = 2;
constexpr int saved_cycles_elsewhere = limits::report_period_cycles;

// A transfer is of use only once it is complete, so a unit keeps its turn until then. This is long
// enough for the largest checkpoint, and ends the turn of a transfer that can never succeed.
constexpr std::uint8_t longest_turn_rounds = 32;
constexpr std::int64_t cycles_per_search_turn = 4;  // for reports, an offer and votes

constexpr std::uint64_t first_rush_frames = 16;
constexpr std::uint64_t rush_growth = 4;
constexpr std::uint64_t most_rush_frames = 160;  // that fits a controller's socket

// Every IPv4 path carries this much. A gateway's frames are short until a burst of orders comes,
// and that must not be the first to meet a path that drops long datagrams.
constexpr std::size_t short_payload_bytes = 548 - header_and_tag_bytes;

// Entries that hold orders are up to ten times as long. A lone unit's replica must still gain on
// its log, so its budget is always good for this many.
constexpr std::size_t least_entries_per_cycle = 5;

constexpr std::int64_t cycles_to_remember_loss = 3000;

constexpr RowClass after(RowClass row_class) {
  return static_cast<RowClass>(static_cast<std::uint8_t>(row_class) + 1);
}

bool may_leave(const QueuedRow& row, const Sending& sending) {
  if (row.traits.needs_synchronized_clock && sending.stamp.state != ClockState::synchronized) {
    ++sending.counts.withheld_unsynchronized;
    return false;
  }
  return sending.now <= row.not_after;
}

}  // namespace

// One frame as it is being filled, in either layout.
class Channel::Packing {
 public:
  Packing(PayloadRoom& room, Layout layout, bool is_single)
      : room_(room), whole_(room), is_single_(is_single) {
    whole_.put(layout);
  }

  void use(RowWriter& differences) { differences_ = &differences; }
  void keep_short() { most_bytes_ = short_payload_bytes; }  // unless its first row is longer

  bool add(const RowImage& row, const RowTraits& row_traits) {
    if (is_single_ && has_rows) return false;
    if (differences_ != nullptr && !differences_->add(row, row_traits.period_bytes)) {
      if (has_rows) return false;
      differences_ = nullptr;  // the very longest rows fit only when they are whole
      is_single_ = true;
    }
    if (differences_ == nullptr) {
      if (whole_.bytes().size() + whole_row_prefix_bytes + row.bytes.size() >
          (has_rows ? most_bytes_ : room_.size()))
        return false;
      put_whole_row(whole_, row);
    }
    traits.add(row_traits);
    has_rows = true;
    return true;
  }

  Bytes finish() {
    if (differences_ == nullptr) return whole_.bytes();
    const Bytes written = differences_->finish();
    std::ranges::copy(written, room_.begin());
    return Bytes{room_}.first(written.size());
  }

  bool has_rows = false;
  RowTraits traits = traits_of_no_rows;

 private:
  PayloadRoom& room_;
  Encoder whole_;
  RowWriter* differences_ = nullptr;
  bool is_single_;
  std::size_t most_bytes_ = payload_bytes;
};

// Only a turbine can be a simple device, so any other peer is presumed to read differences.
Channel::Channel(NodeId self, const Peer& peer, Duration cycle)
    : peer_(peer.instance()),
      reads_differences_(!peer.id.is_turbine()),
      is_in_group_(self.is_in_unit() && peer.id.is_in_unit()),
      is_from_station_(self.is_turbine()),
      is_from_gateway_(self.is_gateway()),
      cycle_(std::max(cycle, 1ns)),
      congestion_(cycle_) {
  relink(peer);
}

void Channel::relink(const Peer& peer) {
  is_shared_ = is_shared(peer);
  const LinkBudget budget = peer.sends_rows_singly ? LinkBudget{} : peer.budget;
  const int saved_cycles = is_in_group_ ? saved_cycles_in_group : saved_cycles_elsewhere;
  if (budget != credit_.budget()) credit_ = {budget, cycle_, saved_cycles};
}

// A gateway that is merely busy would look like a queue.
bool Channel::on_frame(const Delivery& frame, LocalTime arrived) {
  if (is_in_group_ && frame.round_trip)
    congestion_.on_round_trip(*frame.round_trip, arrived, is_copying_);
  if (std::exchange(incarnation_, frame.incarnation) == frame.incarnation) return false;
  reads_differences_ = !peer_.node.is_turbine();
  return true;
}

// ---- Filling frames ----

LinkRoom Channel::room(LocalTime now) const {
  if (has_budget() && congestion_.share(now) < 1) return LinkRoom::congested;
  return is_shared_ ? LinkRoom::budgeted : LinkRoom::unlimited;
}

bool Channel::has_credit(LocalTime now) const {
  LinkCredit credit = credit_;
  credit.refill(now, congestion_.share(now));
  return credit.allows(RowClass::order);
}

void Channel::post(RowQueue& queue, const QueuedRow& row) {
  const RowClass row_class = row.traits.row_class;
  has_urgent_backlog_ |= row.traits.is_urgent;
  const bool is_ranked = is_shared_ || row_class == RowClass::answer_after_save;
  queue.append(rows(is_ranked ? row_class : RowClass::cyclic), row);
}

void Channel::send_only_time() {
  rows_ = {};
  owes_time_ = true;
}

bool Channel::has_rows() const { return !std::ranges::all_of(rows_, &RowList::empty); }

// Rows that await a save have frames of their own, which the shell holds back.
std::optional<FilledFrame> Channel::next_frame(SendingRound round, const Sending& sending,
                                               PayloadRoom& room) {
  if (has_budget()) credit_.refill(sending.now, congestion_.share(sending.now));
  if (round == SendingRound::bulk) return next_bulk(sending, room);
  if (auto frame = fill(RowClass::cyclic, RowClass::order, sending, room)) return frame;
  return fill(RowClass::answer_after_save, RowClass::answer_after_save, sending, room);
}

// Returns nothing only when those classes have no row left.
std::optional<FilledFrame> Channel::fill(RowClass first, RowClass last, const Sending& sending,
                                         PayloadRoom& room) {
  const bool is_held = first == RowClass::answer_after_save;
  bool has_rows = false;
  for (RowClass each = first; each <= last; each = after(each)) {
    if (!is_bulk(each) && !credit_.allows(each)) drop(each, sending);
    has_rows |= !rows(each).empty();
  }
  const bool is_for_time = first == RowClass::cyclic && owes_time_;
  if (!has_rows && !is_for_time) return std::nullopt;

  Packing packing{room, is_shared_ ? Layout::whole : Layout::whole_only,
                  sending.peer.sends_rows_singly};
  if (is_from_gateway_ && !is_shared_) packing.keep_short();
  const auto pack_all = [&] {
    for (RowClass each = first; each <= last && pack(rows(each), packing, sending);)
      each = after(each);
    return FilledFrame{packing.finish(), packing.traits};
  };
  FilledFrame frame;
  if (is_shared_ && reads_differences_) {
    RowWriter writer{sending.sequence, sending.peer.group.first,
                     sending.references->kept.acknowledgement(),
                     is_held ? nullptr : &sending.references->sent};
    packing.use(writer);
    frame = pack_all();
  } else {
    frame = pack_all();
  }
  if (!packing.has_rows && !is_for_time) return std::nullopt;
  if (!packing.has_rows) frame.traits.row_class = RowClass::cyclic;
  if (!is_held) owes_time_ = false;
  if (is_shared_) {
    charge(frame, sending);
  } else if (has_budget()) {
    is_copying_ = frame.traits.twice = frame.traits.twice && congestion_.allows_copies(sending.now);
  }
  return frame;
}

// Returns whether the frame has room left.
bool Channel::pack(RowList& list, Packing& packing, const Sending& sending) {
  bool has_refused = false;  // a backlog, without which the later ones are of no use
  for (; !list.empty(); sending.queue.pop(list)) {
    const QueuedRow& row = sending.queue.front(list);
    const bool is_rationed =
        !is_shared_ && has_budget() && row.traits.row_class == RowClass::transfer;
    has_refused = is_rationed && (has_refused || !allows_lone_backlog(row.traits, sending));
    if (has_refused) continue;
    if (!may_leave(row, sending)) continue;
    if (!packing.add(sending.queue.image_of(row), row.traits)) return false;
    if (is_rationed) {
      const std::size_t most = row.traits.items * credit_.budget().bytes / least_entries_per_cycle;
      credit_.spend(std::min<std::size_t>(row.size, most), row.traits.row_class);
    }
  }
  return true;
}

// The turbines of a station fall behind together, so odd and even ones take turns if a backlog
// holds two cycles' worth. One that gets no commands need not wait, and may draw on the reserve.
bool Channel::allows_lone_backlog(const RowTraits& row, const Sending& sending) {
  const bool may_rush = row.is_urgent && room(sending.now) != LinkRoom::congested;
  while (may_rush && !credit_.allows(row.row_class) && credit_.draw_on_reserve()) continue;
  const bool has_turn =
      (sending.stamp.time.time_since_epoch() / cycle_ + sending.peer.group.first) % 2 == 0;
  const bool needs_turn = !row.is_urgent && row.items >= 2 * least_entries_per_cycle;
  if ((has_turn || !needs_turn) && credit_.allows(row.row_class)) return true;
  ++sending.counts.over_budget;
  return false;
}

void Channel::drop(RowClass row_class, const Sending& sending) {
  for (RowList& list = rows(row_class); !list.empty(); sending.queue.pop(list))
    ++sending.counts.over_budget;
}

// A site with two networks sends every frame on both, and no other copy.
void Channel::charge(FilledFrame& frame, const Sending& sending) {
  const std::size_t bytes = header_and_tag_bytes + frame.payload.size();
  RowTraits& traits = frame.traits;
  credit_.spend(bytes, traits.row_class);
  if (sending.references->sent.take_loss()) {
    lost_at_ = sending.now;
    if (is_copying_) congestion_.on_loss_despite_copies(sending.now);
  }
  const bool is_cyclic = traits.row_class == RowClass::cyclic;
  const bool is_needed =
      sending.lacks_a_seat || abs(sending.now - lost_at_) < cycles_to_remember_loss * cycle_;
  traits.twice = traits.twice && is_cyclic && is_needed && sending.peer.second_ip == 0 &&
                 congestion_.allows_copies(sending.now) && credit_.allows_copy(bytes);
  if (traits.twice) credit_.spend(bytes, RowClass::cyclic);
  if (is_cyclic) is_copying_ = traits.twice;
}

// ---- Taking turns ----

std::optional<FilledFrame> Channel::next_bulk(const Sending& sending, PayloadRoom& room) {
  if (!std::exchange(has_begun_turns_, true)) begin_turns(sending);
  if (std::optional<FilledFrame> frame = next_search(sending, room)) return frame;
  while (!rows(RowClass::transfer).empty() && !credit_.allows(RowClass::transfer) &&
         rush_frames_ > 0 && credit_.draw_on_reserve()) {
    --rush_frames_;
  }
  std::optional<FilledFrame> frame;
  if (credit_.allows(RowClass::transfer))
    frame = fill(RowClass::transfer, RowClass::report, sending, room);
  if (frame) ++transfer_frames_;
  // `pace_backlogs` counts a round's frames, so none but backlogs may be among them.
  if (!frame && !(is_from_station_ && transfer_frames_ > 0) && credit_.allows(RowClass::recording))
    frame = fill(RowClass::recording, RowClass::recording, sending, room);
  if (!frame) end_turns(sending);
  return frame;
}

// Searches take one frame in a round, so the units that have no state start a few at a time. But a
// search needs all its rows, so the first unit takes as many frames as those need.
std::optional<FilledFrame> Channel::next_search(const Sending& sending, PayloadRoom& room) {
  const RowList& searches = rows(RowClass::search);
  if (searches.empty()) return std::nullopt;
  const TurbineId unit = sending.queue.front(searches).unit;
  if (searcher_ ? unit != searcher_ : !credit_.allows(RowClass::search)) return std::nullopt;
  searcher_ = unit;
  return fill(RowClass::search, RowClass::search, sending, room);
}

// A turbine resends what the last vote lacked. If that vote is older than the last backlog, the
// entries are on their way. A lost backlog shows in the vote for the sample before it, so only a
// congested link waits for the backlog's own acknowledgement.
//
// A turbine that gets no commands latches its stop unless its replicas catch up in time. Such
// backlogs draw on the reserve: at first for a few frames, and then for a multiple of those that
// have just been seen to arrive before the controller's wake. So they speed up only as far as the
// network is faster than the budget.
void Channel::pace_backlogs(const Sending& sending) {
  const std::uint64_t acknowledged = sending.references->sent.newest_acknowledged();
  const bool is_congested = room(sending.now) == LinkRoom::congested;
  if (acknowledged < before_transfers_ + (is_congested ? transfer_frames_ : 0))
    return drop(RowClass::transfer, sending);
  const std::uint64_t arrived = acknowledged - before_transfers_;
  const std::uint64_t window =
      arrived <= transfer_frames_ ? rush_growth * arrived : first_rush_frames;
  if (has_urgent_backlog_ && !is_congested)
    rush_frames_ = static_cast<std::uint8_t>(std::min(window, most_rush_frames));
  before_transfers_ = sending.sequence - 1;
  transfer_frames_ = 0;
}

// A search needs the unit's turn on several links at once, so the time says whose turn it is.
void Channel::begin_turns(const Sending& sending) {
  const Group& group = sending.peer.group;
  const auto turns = static_cast<std::uint64_t>(sending.stamp.time.time_since_epoch() /
                                                (cycles_per_search_turn * cycle_));
  sending.queue.begin_with(static_cast<TurbineId>(group.first + turns % group.size),
                           rows(RowClass::search));
  sending.queue.begin_with(turn_, rows(RowClass::report));
  RowList& transfers = rows(RowClass::transfer);
  if (is_from_station_) pace_backlogs(sending);
  sending.queue.begin_with(turn_, transfers);
  if (transfers.empty()) return;
  const TurbineId first = sending.queue.front(transfers).unit;
  turn_rounds_ = std::exchange(turn_, first) == first ? turn_rounds_ + 1 : 0;
}

// No link carries both transfers and reports.
void Channel::end_turns(const Sending& sending) {
  if (const RowList& left = rows(RowClass::report); !left.empty())
    turn_ = sending.queue.front(left).unit;
  if (const RowList& left = rows(RowClass::transfer);
      !left.empty() && turn_rounds_ >= longest_turn_rounds) {
    const TurbineId waiting = sending.queue.front(left).unit;
    turn_ = waiting != turn_ ? waiting : static_cast<TurbineId>(turn_ + 1);
    turn_rounds_ = 0;
  }
  for (RowClass each = RowClass::search; each <= RowClass::recording; each = after(each))
    drop(each, sending);
  has_begun_turns_ = has_urgent_backlog_ = false;
  rush_frames_ = 0;
  searcher_.reset();
}

}  // namespace tidal
