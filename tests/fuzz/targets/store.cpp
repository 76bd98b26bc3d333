// Whatever a disk holds, a node starts from it, and what it saves next is what it finds next.
#include "os/store.hpp"
#include "core/base/hash.hpp"
#include "fuzz/target.hpp"
#include "rig/rig.hpp"

namespace tidal::fuzz {
namespace {

// Of a slot, as os/store.cpp lays it out.
struct Heading {
  Hash checksum{};
  std::uint16_t format = 0;
  std::uint64_t sequence = 0;
  std::uint32_t value_bytes = 0;
};

const std::size_t slot_bytes = os::StoreOf<DiskState>::file_bytes() / 2;

struct MemoryFile : os::File {
  bool read(std::size_t offset, std::span<std::byte> into) override {
    std::memcpy(into.data(), &bytes.at(offset), into.size());
    return true;
  }
  bool write(std::size_t offset, Bytes from) override {
    std::memcpy(&bytes.at(offset), from.data(), from.size());
    return true;
  }
  bool sync() override { return true; }

  std::span<std::byte> slot(std::size_t index) {
    return {&bytes.at(index * slot_bytes), slot_bytes};
  }

  Input bytes = Input(2 * slot_bytes);
};

std::size_t used_bytes(Bytes slot) {
  return std::min(max_encoded_bytes<Heading>() + value_in<Heading>(slot).value_bytes, slot.size());
}

Hash checksum_of(Bytes slot) {
  return hash_bytes(slot.first(used_bytes(slot)).subspan(sizeof(Hash)));
}

// A checksum of zero stands for the right one, which no fuzzer could guess. No store lives
// to make 2^63 writes, so a slot that claims to have is left unsound.
void fix_checksum(std::span<std::byte> slot) {
  const auto heading = value_in<Heading>(slot);
  if (heading.checksum != Hash{} || heading.sequence > INT64_MAX) return;
  Encoder{slot}.put(checksum_of(slot));
}

// Sound, and either labelled with another version or in an encoding that is not this build's.
template <typename T>
bool is_foreign(Bytes slot) {
  const auto heading = value_in<Heading>(slot);
  const Bytes rest = slot.subspan(max_encoded_bytes<Heading>());
  if (heading.value_bytes > rest.size() || heading.checksum != checksum_of(slot)) return false;
  return !Formats{}.reads_file(heading.format) ||
         !decode<T>(rest.first(heading.value_bytes), static_cast<Format>(heading.format));
}

template <typename T>
Input seed_of(const T& value) {
  MemoryFile file;
  os::StoreOf<T> store{file};
  Input input;
  for (const std::size_t index : {0U, 1U}) {
    ensure(store.write(value) && store.sync(), "memory takes every write");
    Encoder{file.slot(index)}.put(Hash{});
    append_piece(input, file.slot(index).first(used_bytes(file.slot(index))));
  }
  return input;
}

template <typename T>
std::optional<T> load_and_save(MemoryFile file, const T& next) {
  const Input before = file.bytes;
  os::StoreOf<T> store{file};
  const std::optional<T> found = store.found();
  if (!store.is_loaded()) {
    const std::size_t bytes = os::StoreOf<T>::file_bytes() / 2;
    ensure(is_foreign<T>(Bytes{before}.first(bytes)) ||
               is_foreign<T>(Bytes{before}.subspan(bytes, bytes)),
           "a store refused a disk that no other build wrote");
    ensure(!store.write(next) && file.bytes == before, "another build's value was overwritten");
    return std::nullopt;
  }
  ensure(store.write(next) && store.sync(), "memory takes every write");
  ensure(hash_of(os::StoreOf<T>{file}.found()) == hash_of(std::optional{next}), "a save was lost");
  return found;
}

}  // namespace

std::vector<Input> seeds() {
  SetpointState setpoint_state{.version = {Cycle{100}, Revision{1}}};
  setpoint_state.receipts.push_back({RequestId{1}, 200});
  return {seed_of(DiskState{setpoint_state}), seed_of(TurbineDiskState{Cycle{100}, Cycle{200}})};
}

std::size_t try_input(Bytes input) {
  MemoryFile file;
  const std::vector<Bytes> pieces = pieces_of(input);
  for (std::size_t index = 0; index < std::min<std::size_t>(pieces.size(), 2); ++index) {
    const Bytes piece = pieces[index].first(std::min(pieces[index].size(), slot_bytes));
    std::copy(piece.begin(), piece.end(), file.slot(index).begin());
    fix_checksum(file.slot(index));
  }

  const auto node_config = [](ReplicaIndex index) {
    return node_config_of(NodeId{0, index}, Rig::schedule(), SiteKey{});
  };
  if (const auto setpoint_state = load_and_save(file, DiskState{{.version = {Cycle{7}}}})) {
    Rig::lone_controller(node_config(0), setpoint_state).advance({});
  }
  if (const auto memory = load_and_save(file, TurbineDiskState{.used = Cycle{7}})) {
    const NodeConfig config = node_config(turbine_node_index);
    SimulatedTurbine turbine{config, {.incarnation = Incarnation{1}, .disk_state = memory}};
    Station{config, {Incarnation{1}}, std::array<StationUnit*, 1>{&turbine}}.advance({});
  }
  return 0;
}

}  // namespace tidal::fuzz
