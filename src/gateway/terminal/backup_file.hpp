// Lines of JSON that are known to be whole: the last is a hash of all the others.
#pragma once

#include <filesystem>
#include <functional>
#include <nlohmann/json.hpp>

namespace tidal::gateway {

using TakeLine = std::function<void(const nlohmann::json&)>;

// `file` is replaced only once `fill` has given every line and they are synced. Only its owner can
// read it. Throws InputError.
void write_backup(const std::filesystem::path& file,
                  const std::function<void(const TakeLine&)>& fill);

// Gives no line unless all are sound. Throws InputError.
void read_backup(const std::filesystem::path& file, const TakeLine& take);

}  // namespace tidal::gateway
