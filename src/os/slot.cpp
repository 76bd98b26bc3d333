#include "os/slot.hpp"

#include <system_error>

#include "os/store.hpp"

namespace tidal::os {

std::optional<SlotContents> contents_of(Bytes slot) {
  Decoder decoder{slot};
  Hash checksum{};
  SlotHeader header;
  decoder.get(checksum);
  if (!decoder.get(header) || header.value_bytes > decoder.rest().size()) return std::nullopt;
  const Bytes covered =
      slot.subspan(sizeof(Hash), max_encoded_bytes<SlotHeader>() + header.value_bytes);
  if (hash_bytes(covered) != checksum) return std::nullopt;
  return SlotContents{checksum, header, covered.last(header.value_bytes)};
}

Hash write_slot(std::span<std::byte> slot, SlotHeader header, Bytes value) {
  header.value_bytes = static_cast<std::uint32_t>(value.size());
  Encoder covered{slot.subspan(sizeof(Hash))};
  covered.put(header);
  covered.put_raw(value);
  const Hash checksum = hash_bytes(covered.bytes());
  Encoder{slot}.put(checksum);
  return checksum;
}

void require_layout(const std::filesystem::path& folder, std::optional<std::size_t> foreign_units,
                    std::size_t units) {
  if (!foreign_units) return;
  throw InputError(folder.string() + " was saved by a group of " + std::to_string(*foreign_units) +
                   ", but the config puts its turbine in a group of " + std::to_string(units) +
                   regrouping_advice);
}

void require_no_read_error(const std::filesystem::path& folder, std::optional<int> error) {
  if (!error) return;
  throw std::system_error(*error, std::generic_category(),
                          "the store in " + folder.string() +
                              " cannot be read, and is untouched; mend its owner or its disk");
}

}  // namespace tidal::os
