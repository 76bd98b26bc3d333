// One link of a node: the rows that wait for it, and the rules by which they fill its frames.
//
// A group of one sends whole rows, in the order in which they were posted. Between its station and
// its controllers, a budget bounds its backlogs, and a congested link carries no copies.
//
// A larger group sends differences, and holds all its rows to the link's budget. It sends the
// classes of row_traits.hpp in their order, and drops what has found no room when its wake ends.
// Each sender repeats such rows until they have served, as it must anyway on a network that loses
// frames.
#pragma once

#include <array>

#include "core/link/congestion.hpp"
#include "core/link/link_credit.hpp"
#include "core/link/node_links.hpp"
#include "core/link/row_codec.hpp"
#include "core/link/row_queue.hpp"

namespace tidal {

// These are kept apart from their Channel, because no checksum covers them.
struct LinkReferences {
  SentReferences sent;
  KeptReferences kept;

  void restart() {
    sent.restart();
    kept.restart();
  }
};

// What a channel uses while it makes a frame.
struct Sending {
  RowQueue& queue;
  RowCounts& counts;
  LinkReferences* references;  // null in a group of one
  const Peer& peer;
  std::uint64_t sequence;  // of that frame
  LocalTime now;
  Stamp stamp;
  bool lacks_a_seat;  // one of the group's controllers is silent, so the others need every frame
};

struct FilledFrame {
  Bytes payload;
  RowTraits traits;
};

using PayloadRoom = std::array<std::byte, payload_bytes>;

class Channel {
 public:
  // A node sends the urgent frames of all its links before any bulk.
  enum class SendingRound : std::uint8_t { urgent, bulk };

  Channel(NodeId self, const Peer& peer, Duration cycle);
  void relink(const Peer& peer);

  [[nodiscard]] Instance peer() const { return peer_; }
  // Whether the link is a group's, and so has references.
  [[nodiscard]] static bool is_shared(const Peer& peer) {
    return peer.group.size > 1 && !peer.sends_rows_singly;
  }

  // The checksum asks this too, of memory in which a bit may have flipped.
  [[nodiscard]] __attribute__((no_sanitize("bool"))) bool has_budget() const {
    return is_shared_ || credit_.budget() != LinkBudget{};
  }

  // ---- What the peer's frames tell ----

  // Returns whether the peer has a new incarnation.
  bool on_frame(const Delivery& frame, LocalTime arrived);
  void on_layout(Layout layout) { reads_differences_ = layout != Layout::whole_only; }

  // ---- Sending ----

  [[nodiscard]] LinkRoom room(LocalTime now) const;
  [[nodiscard]] bool has_credit(LocalTime now) const;
  void post(RowQueue& queue, const QueuedRow& row);
  void touch() { owes_time_ = true; }
  // Drops the rows that wait. The peer is still sent a frame.
  void send_only_time();
  // Nothing once that round is over. After the bulk round, no row waits.
  std::optional<FilledFrame> next_frame(SendingRound round, const Sending& sending,
                                        PayloadRoom& room);
  [[nodiscard]] bool has_rows() const;

  // For the NodeLinks that owns it.
  std::array<bool, 2> is_due{};             // in each round
  std::optional<std::uint32_t> references;  // their place, if it is shared

 private:
  class Packing;

  RowList& rows(RowClass row_class) { return rows_[static_cast<std::size_t>(row_class)]; }
  std::optional<FilledFrame> fill(RowClass first, RowClass last, const Sending& sending,
                                  PayloadRoom& room);
  bool allows_lone_backlog(const RowTraits& row, const Sending& sending);
  bool pack(RowList& list, Packing& packing, const Sending& sending);
  std::optional<FilledFrame> next_bulk(const Sending& sending, PayloadRoom& room);
  std::optional<FilledFrame> next_search(const Sending& sending, PayloadRoom& room);
  void pace_backlogs(const Sending& sending);
  void begin_turns(const Sending& sending);
  void end_turns(const Sending& sending);
  void drop(RowClass row_class, const Sending& sending);
  void charge(FilledFrame& frame, const Sending& sending);

  Instance peer_;
  bool is_shared_ = false;
  bool reads_differences_;
  bool owes_time_ = false;
  bool is_in_group_;
  bool is_from_station_;
  bool is_from_gateway_;
  bool is_copying_ = false;  // its last cyclic frame was sent twice
  bool has_begun_turns_ = false;
  bool has_urgent_backlog_ = false;
  std::uint8_t transfer_frames_ = 0;   // in the last round that had any
  std::uint8_t rush_frames_ = 0;       // that this round may still draw on the reserve
  std::optional<TurbineId> searcher_;  // whose turn it is, once its first row has left
  std::uint8_t turn_rounds_ = 0;       // for which that unit has been first
  TurbineId turn_ = 0;                 // the unit whose transfer or report goes first
  Incarnation incarnation_{};
  std::uint64_t before_transfers_ = 0;  // the last frame before those
  Duration cycle_;
  LocalTime lost_at_{-max_duration};  // when the link was last found to lose frames
  LinkCredit credit_;
  Congestion congestion_;
  std::array<RowList, row_classes> rows_{};
};

}  // namespace tidal
