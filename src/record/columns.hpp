// Rearranges entries so that they compress well. Most of an entry is as it was a cycle before, but
// its few noisy bytes are scattered, and cut short every match that a compressor could find.
//
// So entries of one length, which are nearly always of one kind, become the rows of a table. Each
// byte is replaced by its difference from the one above, and the table is written column by column:
//
//   the count of entries (32 bits), the length of each (8 bits), the tables, narrowest first
#pragma once

#include <vector>

#include "core/base/codec.hpp"

namespace tidal {

// Returns how many entries there are.
std::size_t to_columns(Bytes entries, std::vector<std::byte>& columns,
                       Format format = newest_format);

// Gives back the same bytes. False if `to_columns` cannot have made these.
bool from_columns(Bytes columns, std::vector<std::byte>& entries);

}  // namespace tidal
