// The sizes and counts that several parts must agree on. Nothing on a cycle's thread allocates,
// so each list has its capacity here. core/link/whole_rows.cpp asserts that rows fit a frame.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>

namespace tidal::limits {

// ---- Sizes ----

inline constexpr std::size_t datagram_bytes = 1472;         // one Ethernet frame, never fragmented
inline constexpr std::size_t frame_bytes = datagram_bytes;  // a datagram is one frame
inline constexpr std::size_t turbines = 10'000;
inline constexpr std::size_t units_per_group = 50;
inline constexpr std::size_t hosts = 2'000;
inline constexpr std::size_t gateways = 4;
inline constexpr std::size_t laws = 8;  // in one build
inline constexpr std::size_t spares = 4;
// A replica may run on its planned host, on its previous host while it moves, and on any spare.
inline constexpr std::size_t hosts_per_replica = 2 + spares;
// The replicas of other units whose clocks one replica reads.
inline constexpr std::size_t distant_peers = 4;
// The links of a replica: its turbine, each instance of the other two replicas, and so on.
inline constexpr std::size_t links = 1 + 2 * hosts_per_replica + distant_peers + gateways + spares;

// ---- The log ----

// A turbine keeps at least this many entries, and enough for twice its ride-through.
inline constexpr std::int64_t log_entries = 256;
// With this, a sample still has room for 64 signals.
inline constexpr std::uint16_t note_bytes = 636;

// The quotas of a replica that is behind. They bound the work of a cycle, whatever has failed.
inline constexpr std::int64_t steps_per_wake = 32;
inline constexpr int backlog_frames = 3;  // from the turbine, in one cycle
inline constexpr std::size_t checkpoint_parts_per_wake = 12;
inline constexpr std::uint16_t bulk_bytes = 1200;  // of a backlog frame, or a part of a checkpoint

// A replay from the last checkpoint takes one wake.
inline constexpr std::int64_t checkpoint_period_entries = steps_per_wake / 4;

// ---- Safe stops ----

// A cycle is empty if the actuator accepts no command in it. Two in a row are tolerated, and
// in the third a replica without a majority asks for a safe stop.
inline constexpr std::uint8_t tolerated_empty_cycles = 2;
// The actuator's watchdog stops the turbine at the end of this many cycles without a majority. It
// counts only cycles whose sample was sent on time.
inline constexpr std::uint8_t watchdog_cycles = 4;
static_assert(watchdog_cycles > tolerated_empty_cycles + 1);
// The most cycles after a pair in which a deputy can command alone.
inline constexpr std::int64_t longest_horizon_cycles = watchdog_cycles - 1;
// The watchdog's second limit, which also counts cycles whose sample was late.
inline constexpr std::uint8_t late_watchdog_cycles = 16;
// The black box keeps this many cycles before a stop, and as many after it.
inline constexpr std::int64_t recorded_cycles = 100;

// Ride-through releases a stop in the last of this many consecutive cycles with a majority.
inline constexpr int cycles_to_release = 3;
inline constexpr std::chrono::milliseconds longest_ride_through{1'000};

// ---- Setpoints ----

inline constexpr std::size_t requests_per_cycle = 12;  // fewer if the note has no room

// A request whose expiry is further ahead than this is not accepted.
inline constexpr std::int64_t request_lifetime_cycles = 50;
// A unit keeps a receipt for each request that it applies, to recognize a retry. It can still
// answer a retry this long after the request has expired.
inline constexpr std::int64_t receipt_grace_cycles = 30;
inline constexpr std::int64_t receipt_kept_cycles = request_lifetime_cycles + receipt_grace_cycles;
static_assert(receipt_kept_cycles <= UINT8_MAX);  // see Receipt
// The generations that a unit's state remembers; see core/unit/ancestry.hpp.
inline constexpr std::size_t ancestors = 8;

// Only the newest receipts are replicated. Each replica keeps the others in its RevisionLog.
inline constexpr std::size_t receipts = 32;
static_assert(receipts >= 2 * requests_per_cycle);
// Each replica also remembers this many stops that had an idempotency key. That is for less than
// the hour after which a key may name a new request.
inline constexpr std::size_t keyed_stops = 16;
inline constexpr std::chrono::minutes keyed_stop_kept{59};

inline constexpr std::size_t waiting_requests = 256;  // at one replica, not yet answered
// When a request changes many turbines, replicas that share a disk spread their writes over this
// many cycles.
inline constexpr std::size_t disk_stagger_cycles = 24;

// How many people can lock one turbine at once.
inline constexpr std::size_t locks = 6;
// The longest lease of an export allowance.
inline constexpr std::int64_t allowance_cycles = 300;

// ---- How often frames are sent ----

inline constexpr std::int64_t report_period_cycles = 10;   // each replica to each gateway
inline constexpr std::int64_t distant_period_cycles = 12;  // each replica to each distant peer

// Spares are notified of a replica that has been silent this long, and again with each report.
inline constexpr std::int64_t missing_after_cycles = 30;

inline constexpr std::int64_t heartbeat_period_cycles = 2;  // each replica to each of its peers

}  // namespace tidal::limits
