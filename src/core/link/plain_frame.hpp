// Frames as plain values, for the lab and for tests, which read frames that were not meant for them
// and forge others. Nothing here checks a tag, and all of it allocates.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "core/wire/header.hpp"
#include "core/wire/row.hpp"

namespace tidal {

struct PlainRow {
  TurbineId unit = 0;
  RowHead head{};
  Message message{};
  Format format = newest_format;
};

struct PlainFrame {
  Header header{};
  std::vector<PlainRow> rows{};
};

// Returns nothing if the frame is malformed, or if its rows are differences. Only the links of a
// group of more than one unit use those.
std::optional<PlainFrame> read_frame(Bytes frame);

// Reads differences too. For that it must be shown every frame of a link, from the start and in the
// order of sending, whether or not the frame then arrives. It may be shown a frame again.
class Eavesdropper {
 public:
  Eavesdropper();
  Eavesdropper(Eavesdropper&& other) noexcept;
  Eavesdropper& operator=(Eavesdropper&& other) noexcept;
  ~Eavesdropper();

  std::optional<PlainFrame> read(Bytes frame);

 private:
  struct Links;
  std::unique_ptr<Links> links_;
};

// Its rows are whole, and it asks for whole rows in return.
std::vector<std::byte> write_frame(const PlainFrame& frame, const LinkKey& key);

}  // namespace tidal
