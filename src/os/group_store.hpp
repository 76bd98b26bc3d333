// The disk of a group's controller: one file, with the state of each of the group's units.
//
// A group of one has a Store. A larger group has a BlockLog, so that an order to all its units
// writes a few neighbouring blocks, and not one for each. A retired unit keeps its state.
//
// Every slot says how large the group is, and its value names its unit. A file that was written for
// another group is never read as empty and never written to, since it may hold the only copy of a
// setpoint.
#pragma once

#include <deque>

#include "core/base/group.hpp"
#include "core/wire/ground_state.hpp"
#include "os/block_log.hpp"
#include "os/store.hpp"

namespace tidal::os {

class GroupStore {
 public:
  // Loads each unit's newest intact state. `site` is the config's site_id.
  GroupStore(File& file, const Group& group, std::uint32_t site = 0, Formats formats = {});

  static std::size_t file_bytes(const Group& group);

  // Throws as Store::require_loaded does, and for a file of another group. All writes then fail.
  void require_loaded(const std::filesystem::path& folder) const;
  void require_same_group(const std::filesystem::path& folder) const;  // only for that
  [[nodiscard]] std::optional<std::uint16_t> foreign_format() const;

  // Nothing if the unit has no intact state. Another site's state counts as none, and in a group of
  // one, so does another turbine's.
  [[nodiscard]] std::optional<DiskState> found(TurbineId unit) const;
  // If the file has such a state, says so and puts a copy beside it. Call before the first write.
  void keep_copy_if_foreign(const std::filesystem::path& file) const;

  // A batch is saved once each of its writes and then one sync have all worked. It has at most one
  // state of each unit.
  bool write(TurbineId unit, const DiskState& state);
  bool sync();

 private:
  using UnitStore = StoreOf<DiskState>;

  void load_alone(File& file, Formats formats);
  void load_shared(File& file, Formats formats);
  [[nodiscard]] std::optional<DiskState> stored(TurbineId unit) const;
  void check_owner(TurbineId unit);

  Group group_;
  std::uint32_t site_;
  // Of a group of one: its own, and then any beyond it that could not be loaded.
  std::deque<UnitStore> stores_;
  std::optional<BlockLog> log_;  // of a larger group
  LoadTrouble trouble_;          // of that
  std::optional<StoreOwner> foreign_;
  std::optional<int> other_first_;  // of a group of the same size, whose file this is
  bool is_loaded_ = true;
};

}  // namespace tidal::os
