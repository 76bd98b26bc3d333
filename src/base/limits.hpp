// Every fixed size and count of the protocol. wire/endpoint.cpp asserts that they fit a datagram.
#pragma once

#include <cstddef>
#include <cstdint>

namespace tidal::limits {

inline constexpr std::size_t datagram_bytes = 1472;  // one Ethernet frame, never fragmented
inline constexpr std::size_t turbines = 10'000;
inline constexpr std::size_t hosts = 2'000;
inline constexpr std::size_t gateways = 4;
inline constexpr std::size_t distant_peers = 4;  // replicas of other units whose clocks one reads
inline constexpr std::size_t links = 3 + distant_peers + gateways;  // a replica's; 3 in its unit

// Stops. P4 allows two empty cycles; a lone replica asks for the stop in the third, and with
// nobody left the actuator stops by itself at the end of the fourth.
inline constexpr std::uint8_t tolerated_empty_cycles = 2;
inline constexpr std::uint8_t watchdog_cycles = 4;
static_assert(watchdog_cycles > tolerated_empty_cycles + 1);
// Those count only cycles whose sample left on time. The watchdog's last limit counts late ones
// too.
inline constexpr std::uint8_t late_watchdog_cycles = 16;
inline constexpr std::int64_t recorded_cycles = 100;  // kept on each side of a stop

// Setpoints. A unit keeps a receipt for each request that it takes, so that it knows a repeat.
inline constexpr std::size_t requests_per_cycle = 2;
inline constexpr std::int64_t start_lead_cycles = 3;  // from a request's decision to its effect
inline constexpr std::size_t pending_revisions = requests_per_cycle * start_lead_cycles;
inline constexpr std::int64_t request_lifetime_cycles = 50;  // the furthest expiry that is taken
inline constexpr std::int64_t receipt_grace_cycles = 30;     // answerable this long past expiry
inline constexpr std::int64_t receipt_kept_cycles = request_lifetime_cycles + receipt_grace_cycles;
// A crowded book keeps its receipts for less long, but still until their requests have expired.
inline constexpr std::int64_t crowded_receipt_cycles = request_lifetime_cycles + 5;
static_assert(receipt_kept_cycles + start_lead_cycles <= UINT8_MAX);  // see Receipt
inline constexpr std::size_t receipts = 68;
inline constexpr std::size_t receipts_kept_for_stops = 2;  // a busy turbine can still be stopped
inline constexpr std::size_t waiting_requests = 64;        // at one replica, not yet answered
// Replicas that share a disk take turns, over this many cycles, to save a change to many turbines.
inline constexpr std::size_t disk_turns = 24;

inline constexpr std::int64_t report_period_cycles = 10;   // each replica to each gateway
inline constexpr std::int64_t distant_period_cycles = 10;  // each replica to each distant peer

}  // namespace tidal::limits
