#include "os/group_store.hpp"

namespace tidal::os {

GroupStore::GroupStore(File& file, const Group& group, std::uint32_t site, Formats formats)
    : group_(group), site_(site) {
  group.size == 1 ? load_alone(file, formats) : load_shared(file, formats);
  for (TurbineId index = 0; index < group.size; ++index) {
    check_owner(static_cast<TurbineId>(group.first + index));
  }
}

// A larger group's only intact blocks may lie beyond this store's end, so those are read too.
void GroupStore::load_alone(File& file, Formats formats) {
  for (std::size_t index = 0; index < limits::units_per_group; ++index) {
    const UnitStore& store = stores_.emplace_back(file, formats, StorePlace{index, 1});
    is_loaded_ = is_loaded_ && store.is_loaded();
    if (index > 0 && store.is_loaded()) stores_.pop_back();
  }
}

void GroupStore::load_shared(File& file, Formats formats) {
  static_assert(max_encoded_bytes<DiskState>() <= BlockLog::most_value_bytes);
  const auto blocks_for = [](std::size_t units) {
    return BlockLog::blocks_for(units, BlockLog::most_value_bytes);
  };
  const BlockLogShape shape{.keys = group_.size,
                            .blocks = blocks_for(group_.size),
                            .group_size = group_.size,
                            .checked_blocks = blocks_for(limits::units_per_group)};
  const BlockLog& log = log_.emplace(file, shape, formats);
  trouble_ = log.trouble();
  for (std::size_t index = 0; index < group_.size; ++index) {
    const std::optional<StoredValue>& value = log.value(index);
    if (value && !decode<DiskState>(value->bytes, value->format))
      trouble_.foreign_format = value->format;
  }
  is_loaded_ = !trouble_.is_any();
}

std::optional<DiskState> GroupStore::stored(TurbineId unit) const {
  if (!log_) return stores_.at(unit - group_.first).found();
  const std::optional<StoredValue>& value = log_->value(unit - group_.first);
  return value ? decode<DiskState>(value->bytes, value->format) : std::nullopt;
}

void GroupStore::check_owner(TurbineId unit) {
  const std::optional<StoreOwner> named = stored(unit).value_or(DiskState{}).owner;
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
  require_readable(folder, trouble_.foreign_format);
  require_no_read_error(folder, trouble_.read_error);
}

std::optional<std::uint16_t> GroupStore::foreign_format() const {
  for (const UnitStore& store : stores_) {
    if (store.foreign_format()) return store.foreign_format();
  }
  return trouble_.foreign_format;
}

void GroupStore::require_same_group(const std::filesystem::path& folder) const {
  for (const UnitStore& store : stores_) store.require_same_layout(folder);
  require_layout(folder, trouble_.foreign_group_size, group_.size);
  if (!other_first_) return;
  throw InputError(folder.string() + " was saved by the group that begins at turbine " +
                   std::to_string(*other_first_) + ", but is that of the group at turbine " +
                   std::to_string(group_.first) + regrouping_advice);
}

std::optional<DiskState> GroupStore::found(TurbineId unit) const {
  std::optional<DiskState> state = stored(unit);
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

bool GroupStore::write(TurbineId unit, const DiskState& state) {
  if (!is_loaded_) return false;
  DiskState owned = state;
  owned.owner = {site_, unit};
  const Format format = std::max(format_to_save(owned), state.setpoint_state.configuration.format);
  if (!log_) return stores_.at(unit - group_.first).write(owned, format);
  log_->put(unit - group_.first, Encoded{owned, format}.bytes(), format);
  return true;
}

bool GroupStore::sync() { return is_loaded_ && (log_ ? log_->sync() : stores_.front().sync()); }

}  // namespace tidal::os
