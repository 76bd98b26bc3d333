#include "lab/drill/disk_faults.hpp"

#include <algorithm>
#include <fstream>
#include <sstream>

#include "lab/scenario/executor.hpp"
#include "os/clocks.hpp"

namespace tidal::lab {
namespace {

constexpr std::size_t copies_kept = 4;
constexpr std::size_t corruption_stride_bytes = 61;  // less than any saved value's length

bool wants_stale_disk(const ScenarioEvent& event) {
  const auto* kill = std::get_if<verb::Kill>(&event.verb);
  return kill != nullptr && kill->disk == DiskFate::stale;
}

std::string read_image(const std::filesystem::path& file) {
  std::ostringstream image;
  image << std::ifstream{file, std::ios::binary}.rdbuf();
  return image.str();
}

void overwrite(const std::filesystem::path& file, std::size_t offset, const std::string& bytes) {
  std::fstream opened{file, std::ios::in | std::ios::out | std::ios::binary};
  opened.seekp(static_cast<std::streamoff>(offset)) << bytes;
}

std::string corrupted(std::string image) {
  for (std::size_t at = 0; at < image.size(); at += corruption_stride_bytes) image[at] ^= 1;
  return image;
}

}  // namespace

DiskFaults::DiskFaults(const Scenario& scenario, const os::LabMemory& lab) : lab_(lab) {
  if (std::none_of(scenario.events.begin(), scenario.events.end(), wants_stale_disk)) {
    next_copy_ = TrueTime::max();
  }
}

void DiskFaults::keep_copies(const Supervisor& supervisor) {
  if (os::true_now() < next_copy_) return;
  next_copy_ = os::true_now() + stale_disk_age;
  for (const Instance node : supervisor.processes()) {
    if (!node.node.is_replica() && !node.node.is_turbine()) continue;
    Image image = read_image(supervisor.store_file(node));
    const std::scoped_lock lock{mutex_};
    auto& copies = copies_[node];
    if (!copies.empty() && copies.rbegin()->second == image) continue;
    copies.emplace(os::true_now(), std::move(image));
    if (copies.size() > copies_kept) copies.erase(std::next(copies.begin()));
  }
}

DiskFaults::Image DiskFaults::image_before(Instance node, TrueTime time, std::size_t file_bytes) {
  const std::scoped_lock lock{mutex_};
  auto& copies = copies_[node];
  // A node with no copies is new, and had a blank disk at that time.
  if (copies.empty()) copies[{}].resize(file_bytes);
  const auto too_new = copies.upper_bound(time);
  return (too_new == copies.begin() ? too_new : std::prev(too_new))->second;
}

void DiskFaults::apply(Instance node, const std::filesystem::path& file, DiskFate fate,
                       TrueTime killed_at) {
  if (fate == DiskFate::keep) return;  // an unsynced slot stays marked, for a later kill
  os::FaultControls& controls = lab_.controls(node);
  std::vector<std::size_t> unsynced;
  for (std::size_t slot = 0; slot < controls.unsynced_slots.size(); ++slot) {
    if (controls.unsynced_slots.at(slot).exchange(false)) unsynced.push_back(slot);
  }
  const Image image = read_image(file);
  std::error_code already_gone;
  switch (fate) {
    case DiskFate::keep: break;
    case DiskFate::unsynced_lost:
      for (const std::size_t slot : unsynced) {
        overwrite(file, slot * controls.slot_bytes, Image(controls.slot_bytes, '\0'));
      }
      break;
    case DiskFate::empty: std::filesystem::remove(file, already_gone); break;
    case DiskFate::stale:
      overwrite(file, 0, image_before(node, killed_at - stale_disk_age, image.size()));
      break;
    case DiskFate::corrupt: overwrite(file, 0, corrupted(image)); break;
  }
}

}  // namespace tidal::lab
