#include "os/shell/plant_memory.hpp"

#include <algorithm>

#include "os/brief.hpp"
#include "os/shell/node_brief.hpp"

namespace tidal::os {
namespace {

// More than is needed, so that a new format can add to it and leave the store's slots in place.
constexpr std::size_t bytes_per_turbine = 128;
static_assert(max_encoded_bytes<Remembered>() <= bytes_per_turbine);

std::size_t packed_bytes(std::size_t turbines) {
  return sizeof(std::size_t) + turbines * bytes_per_turbine;
}

}  // namespace

PlantMemory::PlantMemory(const std::filesystem::path& folder, std::size_t turbines)
    : lock_(lock_folder(folder)),
      file_(folder / store_file_name, Store::file_bytes(packed_bytes(turbines))),
      store_(file_, packed_bytes(turbines)) {
  require_readable(folder, store_.foreign_format());
  Decoder decoder{store_.found().value_or(Bytes{}), store_.found_format()};
  if (!unpack(decoder, found_)) found_.clear();
}

std::optional<TurbineDiskState> PlantMemory::found(TurbineId turbine) const {
  const auto place = std::ranges::find(found_, turbine, &Remembered::turbine);
  return place != found_.end() ? std::optional{place->memory} : std::nullopt;
}

bool PlantMemory::save(const std::vector<Remembered>& memories) {
  Format format = oldest_format;
  for (const Remembered& each : memories) format = std::max(format, format_to_save(each));
  std::vector<std::byte> bytes;
  pack(memories, bytes, format);
  return store_.write(bytes, format) && store_.sync();
}

}  // namespace tidal::os
