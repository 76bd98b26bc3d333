// The types of a site's turbines, in its config. [ratings] and the signals beside it are the site's
// own type, and each [[type]] is another. docs/types.md is the guide.
#pragma once

#include <functional>
#include <string>

#include "config/toml_table.hpp"
#include "core/schedule/turbine_type.hpp"

namespace tidal {

// A key that is left out keeps its value from `ratings`.
Ratings read_ratings(TomlTable section, Ratings ratings = {});

// If there are [[type]] sections and no [ratings], each of `in_service` must be named in one.
TurbineTypes read_types(TomlTable& root, std::span<const TurbineId> in_service = {});

// Refuses a [[type]] that names a first law which is not there.
void require_first_laws(TomlTable root, const std::function<bool(std::string_view)>& is_there);

// Text to append to a config.
std::string to_toml(const TurbineTypes& types);

// The first and the last of each row of consecutive turbines below `count` that have this type.
std::vector<std::pair<TurbineId, TurbineId>> rows_of_type(const TurbineTypes& types,
                                                          std::size_t index, std::size_t count);

}  // namespace tidal
