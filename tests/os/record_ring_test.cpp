#include <gtest/gtest.h>

#include "os/shared_memory.hpp"

#include <thread>

#include "os/record_ring.hpp"

namespace tidal::os {
namespace {

// Eleven bytes, so that records straddle the ring's end.
struct Numbered {
  std::uint64_t number = 0;
  std::array<std::uint8_t, 3> filler{1, 2, 3};
};

std::vector<std::uint64_t> drain(const RecordRing& ring) {
  std::vector<std::byte> bytes;
  ring.drain_into(bytes);
  EXPECT_EQ(bytes.size() % max_encoded_bytes<Numbered>(), 0U);
  std::vector<std::uint64_t> numbers;
  Decoder decoder{bytes};
  for (Numbered record; decoder.get(record);) numbers.push_back(record.number);
  return numbers;
}

void push(const RecordRing& ring, std::uint64_t number) {
  ring.push(Encoded<Numbered>{{number}}.bytes());
}

TEST(RecordRing, AFullRingKeepsTheOldestAndCountsTheRest) {
  const SharedMemory memory{RecordRing::footprint};
  const RecordRing ring{memory.bytes()};
  constexpr std::uint64_t pushed = 10'000;
  for (std::uint64_t number = 0; number < pushed; ++number) push(ring, number);
  const auto kept = drain(ring);
  EXPECT_GT(ring.dropped(), 0U);
  EXPECT_EQ(kept.size() + ring.dropped(), pushed);
  EXPECT_EQ(kept.back(), kept.size() - 1);

  push(ring, pushed);
  EXPECT_EQ(drain(ring), std::vector{pushed});
}

TEST(RecordRing, ARacingReaderGetsEveryRecordNotDroppedIntactAndInOrder) {
  const SharedMemory memory{RecordRing::footprint};
  const RecordRing ring{memory.bytes()};
  constexpr std::uint64_t pushed = 1'000'000;
  const std::jthread writer{[&] {
    for (std::uint64_t number = 1; number <= pushed; ++number) push(ring, number);
  }};
  std::uint64_t last = 0;
  for (std::uint64_t taken = 0; taken + ring.dropped() < pushed;) {
    for (const std::uint64_t number : drain(ring)) {
      ASSERT_GT(number, std::exchange(last, number));
      ++taken;
    }
  }
  EXPECT_LE(last, pushed);
}

}  // namespace
}  // namespace tidal::os
