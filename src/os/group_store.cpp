#include "os/group_store.hpp"

namespace tidal::os {

// A larger group may have saved only units that lie beyond this one's end, so those places are read
// too.
GroupStore::GroupStore(File& file, const Group& group, std::uint32_t site, Formats formats)
    : file_(file), group_(group), site_(site) {
  for (std::size_t index = 0; index < limits::units_per_group; ++index) {
    const UnitStore& store = stores_.emplace_back(file, formats, StorePlace{index, group.size});
    is_loaded_ = is_loaded_ && store.is_loaded();
    if (index < group.size) {
      check_owner(store, static_cast<TurbineId>(group.first + index));
    } else if (store.is_loaded()) {
      stores_.pop_back();
    }
  }
}

void GroupStore::check_owner(const UnitStore& store, TurbineId unit) {
  const std::optional<StoreOwner> named = store.found().value_or(DiskState{}).owner;
  if (!named || named->may_be({site_, unit})) return;
  if (group_.size == 1 || !named->may_be({site_, named->turbine})) {
    foreign_ = named;
  } else {
    other_first_ = group_.first + named->turbine - unit;
    is_loaded_ = false;
  }
}

std::size_t GroupStore::file_bytes(const Group& group) {
  return group.size * UnitStore::file_bytes();
}

void GroupStore::require_loaded(const std::filesystem::path& folder) const {
  require_same_group(folder);
  for (const UnitStore& store : stores_) store.require_loaded(folder);
}

std::optional<std::uint16_t> GroupStore::foreign_format() const {
  for (const UnitStore& store : stores_) {
    if (store.foreign_format()) return store.foreign_format();
  }
  return std::nullopt;
}

void GroupStore::require_same_group(const std::filesystem::path& folder) const {
  for (const UnitStore& store : stores_) store.require_same_layout(folder);
  if (!other_first_) return;
  throw InputError(folder.string() + " was saved by the group that begins at turbine " +
                   std::to_string(*other_first_) + ", but is that of the group at turbine " +
                   std::to_string(group_.first) + regrouping_advice);
}

std::optional<DiskState> GroupStore::found(TurbineId unit) const {
  std::optional<DiskState> state = stores_.at(unit - group_.first).found();
  const bool is_own = state && (!state->owner || state->owner->may_be({site_, unit}));
  return is_loaded_ && is_own ? state : std::nullopt;
}

void GroupStore::keep_copy_if_foreign(const std::filesystem::path& file) const {
  if (!foreign_) return;
  std::error_code ignored;
  std::filesystem::copy_file(file, file.string() + ".foreign", ignored);
  warn(file.parent_path().string() + " holds the store of turbine " +
       std::to_string(foreign_->turbine) + " at site " + std::to_string(foreign_->site) +
       ", so it counts as empty; if that is this site, set site_id in the config to it");
}

// What was found must be durable before its other slot is overwritten. One sync does that for all
// the units, before the first write of any.
bool GroupStore::write(TurbineId unit, const DiskState& state) {
  if (!is_loaded_) return false;
  const auto is_found_unsynced = [](const UnitStore& store) { return store.is_found_unsynced(); };
  if (std::ranges::any_of(stores_, is_found_unsynced) && !sync()) return false;
  DiskState owned = state;
  owned.owner = {site_, unit};
  if (stores_.at(unit - group_.first).write(owned, state.setpoint_state.configuration.format)) {
    return true;
  }
  for (UnitStore& store : stores_) store.finish_sync(false);  // which abandons the batch
  return false;
}

bool GroupStore::sync() {
  if (!is_loaded_) return false;
  const auto prepare = [](UnitStore& store) { return store.prepare_sync(); };
  const bool is_synced = std::ranges::all_of(stores_, prepare) && file_.sync();
  bool is_saved = true;
  for (UnitStore& store : stores_) is_saved &= store.finish_sync(is_synced);
  return is_saved;
}

}  // namespace tidal::os
