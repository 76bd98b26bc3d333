#include "lab/sim/disk.hpp"

namespace tidal::lab::sim {
namespace {

// Far smaller than a real sector, so that even a short record can be torn.
constexpr std::size_t sector_bytes = 64;
constexpr std::size_t block_bytes = 4096;

}  // namespace

bool SimulatedDisk::read(std::size_t offset, std::span<std::byte> bytes) {
  std::ranges::fill(bytes, std::byte{});
  if (offset < cache_.size()) std::copy_n(cache_.data() + offset, bytes.size(), bytes.data());
  return true;
}

bool SimulatedDisk::write(std::size_t offset, Bytes bytes) {
  if (trouble_.full) return false;
  const bool fails = trouble_.failing && env_.random.chance(0.5);
  if (fails) bytes = bytes.first(env_.random.below(std::min(bytes.size(), 4 * sector_bytes)));
  std::copy(bytes.begin(), bytes.end(), cache_.data() + offset);
  return !fails;
}

bool SimulatedDisk::sync() {
  if (trouble_.failing) {
    flush_some_sectors();
    cache_ = platter_;  // Linux does not retry a failed write-back
    return false;
  }
  platter_ = cache_;
  backups_.push_back({env_.now(), platter_});
  forget_all_but_stale();
  return true;
}

Duration SimulatedDisk::draw_latency() {
  return trouble_.delay + draw_between(env_.random, 500us, 4ms);
}

void SimulatedDisk::apply(DiskFate fate) {
  switch (fate) {
    case DiskFate::keep: return;
    case DiskFate::unsynced_lost: flush_some_sectors(); break;
    case DiskFate::empty: platter_ = Image(platter_.size()); break;
    case DiskFate::stale: platter_ = backups_.empty() ? platter_ : backups_.front().image; break;
    case DiskFate::corrupt: flip_some_bits(); break;
  }
  cache_ = platter_;
}

void SimulatedDisk::choose_copy(int number) {
  backups_ = {{env_.now(), copies_.try_emplace(number, platter_.size()).first->second}};
}

void SimulatedDisk::forget_all_but_stale() {
  while (backups_.size() > 1 && backups_[1].made + stale_disk_age <= env_.now()) {
    backups_.pop_front();
  }
}

// Flushes no sectors, all of them, or a random half, which tears the write.
void SimulatedDisk::flush_some_sectors() {
  const double share = static_cast<double>(env_.random.below(3)) / 2;
  for (std::size_t at = 0; at < cache_.size(); at += sector_bytes) {
    if (env_.random.chance(share)) std::copy_n(&cache_[at], sector_bytes, &platter_[at]);
  }
}

// Flips a bit near the start of most blocks, where records begin. If a block is spared, an older
// record may pass for the newest.
void SimulatedDisk::flip_some_bits() {
  Random& random = env_.random;
  for (std::size_t at = 0; at < platter_.size(); at += block_bytes) {
    if (random.chance(0.25)) continue;
    const std::byte bit = std::byte{1} << random.below(8);
    platter_[at + random.below(sector_bytes)] ^= bit;
  }
}

}  // namespace tidal::lab::sim
