#include "lab/scenario/garbage.hpp"

#include "core/wire/endpoint.hpp"

namespace tidal::lab {
namespace {

constexpr std::size_t captures_kept = 64;

// A message that would do harm if it were believed.
Message draw_lie(Random& random) {
  const Epoch epoch{random.next()};
  const Cycle cycle{random.next()};
  switch (random.below(4)) {
    case 0: return SafeStop{.cycle = cycle, .epoch = epoch};
    case 1:
      return SoloCommand{{.cycle = cycle, .epoch = epoch, .actuation = {.brake = true}}, cycle - 1};
    case 2: return Prepare{.epoch = epoch, .cycle = cycle};
    default:
      return Request{.id = RequestId{random.next()}, .expiry = cycle, .change = {.run = false}};
  }
}

}  // namespace

GarbageMaker::GarbageMaker(const Schedule& schedule, NodeId victim, Random random)
    : schedule_(schedule.timing_fingerprint), victim_(victim), random_(random) {}

void GarbageMaker::capture(Bytes frame) {
  if (frame.empty()) return;
  if (captured_.size() < captures_kept) {
    captured_.emplace_back(frame.begin(), frame.end());
  } else {
    // The first half stays, to be replayed long after its sender's life or its receiver's.
    captured_[captures_kept / 2 + random_.below(captures_kept / 2)].assign(frame.begin(),
                                                                           frame.end());
  }
}

Bytes GarbageMaker::next() {
  const std::uint64_t kind = random_.below(captured_.empty() ? 2 : 4);
  if (kind == 0) {
    make_noise();
  } else if (kind == 1) {
    forge();
  } else {
    reuse_capture();
  }
  return datagram_;
}

void GarbageMaker::make_noise() {
  datagram_.resize(random_.below(limits::datagram_bytes + 100));
  for (std::byte& byte : datagram_) byte = static_cast<std::byte>(random_.next());
}

// Sealed by the real code in the name of one of the victim's peers, but with a guessed key.
void GarbageMaker::forge() {
  const NodeId sender{victim_.unit,
                      static_cast<ReplicaIndex>((victim_.index + 1 + random_.below(3)) % 4)};
  Peer victim{.id = victim_};
  for (std::uint8_t& byte : victim.key) byte = static_cast<std::uint8_t>(random_.next());
  Endpoint forger{sender, Incarnation{random_.next()}, schedule_, {&victim, 1}};
  const Bytes frame = forger.seal(victim_, draw_lie(random_), LocalTime{}).bytes;
  datagram_.assign(frame.begin(), frame.end());
}

void GarbageMaker::reuse_capture() {
  datagram_ = captured_[random_.below(captured_.size())];
  const std::size_t place = random_.below(datagram_.size());
  switch (random_.below(4)) {
    case 0: datagram_[place] ^= std::byte{1} << random_.below(8); break;
    case 1: datagram_.resize(place); break;
    default: break;
  }
}

}  // namespace tidal::lab
