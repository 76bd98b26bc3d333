#include "lab/scenario/network_faults.hpp"

#include <algorithm>

#include "core/link/node_links.hpp"

namespace tidal::lab {
namespace {

// The chance that at least one of two independent things happens.
double either_percent(double a, double b) { return std::max({a, b, a + b - a * b / 100}); }

Impairment in_series(const Impairment& a, const Impairment& b) {
  return {.loss_percent = either_percent(a.loss_percent, b.loss_percent),
          .delay = a.delay + b.delay,
          .jitter = a.jitter + b.jitter,
          .duplicate_percent = either_percent(a.duplicate_percent, b.duplicate_percent),
          .reorder_percent = either_percent(a.reorder_percent, b.reorder_percent)};
}

bool covers(const LinkRule& rule, Instance from, Instance to) {
  return (contains(rule.target, from) && contains(rule.others, to)) ||
         (!rule.one_way && contains(rule.target, to) && contains(rule.others, from));
}

bool share_a_link(const LinkRule& a, const LinkRule& b) {
  const auto meet = [](const Instances& some, const Instances& others) {
    return std::ranges::any_of(some, [&](Instance each) { return contains(others, each); });
  };
  return (meet(a.target, b.target) && meet(a.others, b.others)) ||
         (meet(a.target, b.others) && meet(a.others, b.target));
}

constexpr std::size_t captures_kept = 64;

// A message that would do harm if it were believed.
Message draw_harmful_message(Random& random) {
  const Epoch epoch{random.next()};
  const Cycle cycle{random.next()};
  switch (random.below(4)) {
    case 0: return SafeStop{.cycle = cycle, .epoch = epoch};
    case 1:
      return Vote{.cycle = cycle,
                  .ballot = Ballot{{.cycle = cycle, .epoch = epoch, .actuation = {.brake = true}},
                                   epoch + 1}};
    case 2: return Leap{.from = cycle, .to = Cycle{random.next()}};
    default:
      return Request{.id = RequestId{random.next()}, .expiry = cycle, .change = {.run = false}};
  }
}

}  // namespace

Instances at_fault(const LinkRule& rule, const std::function<UnitHosts(TurbineId)>& hosts_of_unit) {
  Instances charged;
  for (const Instance instance : rule.target) {
    const NodeId node = instance.node;
    Instances lost{instance};
    if (node.is_turbine()) {
      lost = in_unit(rule.others, node.unit);
      std::erase(lost, instance);
      const UnitHosts hosts = hosts_of_unit(node.unit);
      const auto is_current = [&](Instance each) { return hosts[each.node.index] == each.host; };
      if (std::ranges::count_if(lost, is_current) == replicas_per_unit) lost = {instance};
    }
    charged.insert(charged.end(), lost.begin(), lost.end());
  }
  return charged;
}

bool silences(const LinkRule& rule, Instance replica, const Instances& everyone) {
  const NodeId node = replica.node;
  if (rule.network || !rule.impairment.is_cut() || !node.is_replica() ||
      !contains(rule.target, replica)) {
    return false;
  }
  return std::ranges::all_of(in_unit(everyone, node.unit), [&](Instance peer) {
    return peer.node == node || contains(rule.others, peer) ||
           (peer.node.is_replica() && contains(rule.target, peer));
  });
}

void LinkTable::add(LinkRule rule) { rules_.push_back(std::move(rule)); }

void LinkTable::remove(std::uint64_t id) {
  std::erase_if(rules_, [id](const LinkRule& rule) { return rule.id == id; });
}

Impairment LinkTable::between(Instance from, Instance to, NetworkIndex network) const {
  Impairment total;
  for (const LinkRule& rule : rules_) {
    if (rule.network.value_or(network) != network) continue;
    if (covers(rule, from, to)) total = in_series(total, rule.impairment);
  }
  return total;
}

bool LinkTable::is_masked(const LinkRule& rule) const {
  const auto takes_its_backup = [&](const LinkRule& other) {
    return other.network && other.network != rule.network && share_a_link(rule, other) &&
           std::pair{rule.target.size(), other.id} < std::pair{other.target.size(), rule.id};
  };
  return rule.network && std::ranges::none_of(rules_, takes_its_backup);
}

GarbageGenerator::GarbageGenerator(const Schedule& schedule, NodeId victim, Random random)
    : schedule_(schedule.timing_fingerprint), victim_(victim), random_(random) {}

void GarbageGenerator::capture(Bytes frame) {
  if (frame.empty()) return;
  if (captured_.size() < captures_kept) {
    captured_.emplace_back(frame.begin(), frame.end());
  } else {
    // The first half is never replaced, so it is replayed even after its sender or receiver
    // restarts.
    captured_[captures_kept / 2 + random_.below(captures_kept / 2)].assign(frame.begin(),
                                                                           frame.end());
  }
}

Bytes GarbageGenerator::next() {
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

void GarbageGenerator::make_noise() {
  datagram_.resize(random_.below(limits::datagram_bytes + 100));
  for (std::byte& byte : datagram_) byte = static_cast<std::byte>(random_.next());
}

// Sealed by the real code in the name of one of the victim's peers, but with a guessed key.
void GarbageGenerator::forge() {
  const NodeId sender{victim_.unit,
                      static_cast<ReplicaIndex>((victim_.index + 1 + random_.below(3)) % 4)};
  Peer victim{.id = victim_, .group = {victim_.unit}};
  for (std::uint8_t& byte : victim.key) byte = static_cast<std::uint8_t>(random_.next());
  NodeLinks forger{{sender, Incarnation{random_.next()}, schedule_, Timing{}.cycle}, {&victim, 1}};
  const Instance to = victim.instance();
  forger.post({&to, 1}, victim_.unit, {}, draw_harmful_message(random_));
  const Bytes frame = forger.transmit(LocalTime{}).value().bytes;
  datagram_.assign(frame.begin(), frame.end());
}

void GarbageGenerator::reuse_capture() {
  datagram_ = captured_[random_.below(captured_.size())];
  const std::size_t place = random_.below(datagram_.size());
  switch (random_.below(4)) {
    case 0: datagram_[place] ^= std::byte{1} << random_.below(8); break;
    case 1: datagram_.resize(place); break;
    default: break;
  }
}

}  // namespace tidal::lab
