// What a supervisor hands each child. The supervisor has planned already, so a
// child parses no config, and it is given the keys of its own links only.
#pragma once

#include <deque>
#include <memory>
#include <string>
#include <vector>

#include "os/brief_board.hpp"
#include "os/demo_block.hpp"
#include "os/lab_block.hpp"
#include "os/record_ring.hpp"

namespace tidal::os {

// The descriptors that a child is born with.
namespace inherited {
inline constexpr int brief = 3;
inline constexpr int records = 4;
inline constexpr int lab = 5;   // only in a drill
inline constexpr int demo = 6;  // only for the gateways of `tidal up`
}  // namespace inherited

struct GatewayBrief {
  std::uint16_t index = 0;
  Schedule schedule;
  std::vector<Peer> peers;
  std::string token;
  Window records;
  std::string data_folder;
  std::string certificate;  // its file; empty on loopback, where there is no TLS
};

// Briefs hold strings and vectors, which core/base/codec.hpp leaves out because they allocate. Here
// each is a count and its elements.
template <typename T>
void pack(const T& value, std::vector<std::byte>& bytes, Format format = newest_format) {
  if constexpr (std::is_trivially_copyable_v<T>) {
    const Encoded<T> encoded{value, format};
    bytes.insert(bytes.end(), encoded.bytes().begin(), encoded.bytes().end());
  } else if constexpr (std::is_aggregate_v<T>) {
    boost::pfr::for_each_field(value, [&](const auto& field) { pack(field, bytes, format); });
  } else {
    pack(value.size(), bytes);
    for (const auto& item : value) pack(item, bytes, format);
  }
}

template <typename T>
bool unpack(Decoder& decoder, T& value) {
  bool sound = true;
  if constexpr (std::is_trivially_copyable_v<T>) {
    sound = decoder.get(value);
  } else if constexpr (std::is_aggregate_v<T>) {
    boost::pfr::for_each_field(value,
                               [&](auto& field) { sound = sound && unpack(decoder, field); });
  } else {
    std::size_t count = 0;
    sound = decoder.get(count) && count <= decoder.rest().size();
    value.resize(sound ? count : 0);
    for (auto& item : value) sound = sound && unpack(decoder, item);
  }
  return sound;
}

// What this process was born with. Throws InputError if no supervisor started it.
class Inheritance {
 public:
  Inheritance();

  // The one now in force.
  template <typename Brief>
  [[nodiscard]] Brief brief() const {
    const BriefBoard::Copy copy = board_->read();
    edition_read_ = copy.edition;
    Decoder decoder{copy.brief};
    Brief brief;
    if (!unpack(decoder, brief) || !decoder.rest().empty()) refuse();
    return brief;
  }

  // Since `brief` was last called. These two and `ring` are for one thread only.
  [[nodiscard]] bool has_new_brief() const { return board_->edition() != edition_read_; }

  // Maps it, for as long as the process lives.
  [[nodiscard]] RecordRing& ring(Window records) const;

  [[nodiscard]] const BriefBoard& board() const { return *board_; }

  // Null except in a drill.
  [[nodiscard]] const LabBlock* lab() const { return lab_.get(); }

  // Null except in the gateway of a demo array.
  [[nodiscard]] const DemoBlock* demo() const { return demo_.get(); }

 private:
  [[noreturn]] static void refuse();

  std::optional<BriefBoard> board_;
  mutable BriefBoard::VersionedSetpoints edition_read_ = 0;
  mutable std::deque<Mapping> rings_;
  std::unique_ptr<LabBlock> lab_;
  std::unique_ptr<DemoBlock> demo_;
};

// The whole `main` of a child: runs `program`, and turns an InputError into a message and status 2.
int run_child(const char* name, void (*program)(const Inheritance&));

}  // namespace tidal::os
