#include "site/supervisor/lane_keeper.hpp"

#include "site/supervisor/launch_plan.hpp"

namespace tidal {

LaneKeeper::ReplicaWindows LaneKeeper::add(Instance replica, std::size_t units, Address lane,
                                           const CorePlan& cores) {
  if (!statuses_.contains(lane)) {
    const auto [window, memory] = allocate(sizeof(os::LaneStatus));
    const os::LaneStatus& status = os::LaneStatus::in(memory);
    const Instance controller = lanes_of_host(replica.host);
    statuses_[lane] = window;
    guardian_.watch_lane(lane, status, pid_of(controller), cores.core_of.at(lane),
                         cores.fallback_of.contains(lane)
                             ? std::optional{cores.fallback_of.at(lane)}
                             : std::nullopt);
    hangs_.watch_lane(controller, lane, status, pid_of(controller));
  }
  const auto [window, memory] = allocate(sizeof(os::Mailbox));
  mailboxes_[window.offset] = &os::Mailbox::in(memory);
  guardian_.watch_replica(lane, replica, os::Mailbox::in(memory), pid_of(replica), units);
  hangs_.watch_replica(replica, os::Mailbox::in(memory), pid_of(replica));
  return {window, statuses_.at(lane)};
}

std::set<Address> LaneKeeper::addresses() const {
  std::set<Address> addresses;
  for (const auto& [address, status] : statuses_) addresses.insert(address);
  return addresses;
}

std::pair<os::MemoryWindow, std::span<std::byte>> LaneKeeper::allocate(std::size_t bytes) {
  os::reserve_memory(memory_, used_bytes_ + bytes);
  const os::MemoryWindow window{std::exchange(used_bytes_, used_bytes_ + bytes), bytes};
  return {window, mappings_.emplace_back(descriptor(), window).bytes()};
}

}  // namespace tidal
