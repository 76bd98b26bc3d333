// Every fixed size and count of the protocol. core/wire/endpoint.cpp asserts that they fit a
// datagram.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>

namespace tidal::limits {

inline constexpr std::size_t datagram_bytes = 1472;  // one Ethernet frame, never fragmented
inline constexpr std::size_t turbines = 10'000;
inline constexpr std::size_t hosts = 2'000;
inline constexpr std::size_t gateways = 4;
inline constexpr std::size_t laws = 8;  // in one build
inline constexpr std::size_t spares = 4;
inline constexpr std::size_t hosts_per_replica =
    2 + spares;                                  // with the planned and the previous one
inline constexpr std::size_t distant_peers = 4;  // replicas of other units whose clocks one reads
inline constexpr std::size_t links =             // a replica's, which has the most
    1 + 2 * hosts_per_replica + distant_peers + gateways + spares;

// Stops. P4 allows two empty cycles, and a lone replica asks for the stop in the third. The
// actuator stops by itself at the end of the fourth cycle without a majority.
inline constexpr std::uint8_t tolerated_empty_cycles = 2;
inline constexpr std::uint8_t watchdog_cycles = 4;
static_assert(watchdog_cycles > tolerated_empty_cycles + 1);
// Those count only cycles whose sample left on time. The watchdog's last limit counts late ones
// too.
inline constexpr std::uint8_t late_watchdog_cycles = 16;
inline constexpr std::int64_t recorded_cycles = 100;  // kept on each side of a stop

// Ride-through. The stop is released by the last of this many cycles in a row with a majority.
inline constexpr int cycles_to_release = 3;
inline constexpr std::chrono::milliseconds longest_ride_through{1'000};

// Setpoints. A unit keeps a receipt for each request that it takes, so that it knows a repeat.
inline constexpr std::size_t requests_per_cycle = 12;  // or as many as fit the proposal
inline constexpr std::int64_t start_lead_cycles = 3;   // from a request's decision to its effect
// So no deputy's horizon is longer, and each sample repeats those that a deputy may have missed.
inline constexpr std::size_t repeated_samples = start_lead_cycles - 1;
static_assert(start_lead_cycles < watchdog_cycles);
inline constexpr std::int64_t request_lifetime_cycles = 50;  // the furthest expiry that is taken
inline constexpr std::int64_t receipt_grace_cycles = 30;     // answerable this long past expiry
inline constexpr std::int64_t receipt_kept_cycles = request_lifetime_cycles + receipt_grace_cycles;
static_assert(receipt_kept_cycles + start_lead_cycles <= UINT8_MAX);  // see Receipt
// Only the newest receipts are replicated. Each replica keeps the others in its RevisionLog.
inline constexpr std::size_t receipts = 32;
static_assert(receipts >= 2 * requests_per_cycle);
inline constexpr std::size_t waiting_requests = 256;  // at one replica, not yet answered
// Replicas that share a disk take turns, over this many cycles, to save a change to many turbines.
inline constexpr std::size_t disk_turns = 24;

inline constexpr std::int64_t report_period_cycles = 10;   // each replica to each gateway
inline constexpr std::int64_t distant_period_cycles = 12;  // each replica to each distant peer

// Spares are told of a replica that has been silent this long, and again with each report.
inline constexpr std::int64_t missing_after_cycles = 30;

// In a calm unit these frames carry no news, and are sent only so that clocks can be read.
inline constexpr std::int64_t steady_command_period_cycles = 2;  // the leader's own, to the turbine
inline constexpr std::int64_t steady_vote_period_cycles = 4;     // a follower's, to the leader
inline constexpr std::int64_t steady_copy_period_cycles = 8;     // the same, to the other follower

}  // namespace tidal::limits
