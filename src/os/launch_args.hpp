// How a process gets its brief, and a new one when the plan or the keys change: memory that only it
// and its supervisor share. The board always shows the brief now in force, so a process that was
// paused or restarted misses nothing, and the supervisor never waits for it.
//
// To unpack a brief allocates. So the board also shows each node's charter as it is, for the thread
// that runs its cycle. While nothing changes, a look costs one load.
#pragma once

#include <sys/types.h>

#include <atomic>
#include <deque>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "core/wire/keys.hpp"
#include "os/demo_mailbox.hpp"
#include "os/fault_injection.hpp"
#include "os/record_ring.hpp"
#include "os/shared_memory.hpp"

namespace tidal::os {

class SharedArgs {
 public:
  using Version = std::uint64_t;  // odd while the board is being written

  struct VersionedArgs {
    Version version = 0;
    std::vector<std::byte> args;
  };

  explicit SharedArgs(std::size_t max_configs);
  explicit SharedArgs(Descriptor inherited);

  // `node_configs` are sorted by node. Throws InputError, and then shows what it did before.
  void publish(Bytes args, std::span<const NodeConfig> node_configs);

  [[nodiscard]] Version version() const { return header().version; }
  [[nodiscard]] VersionedArgs read() const;  // waits while the board is being written
  [[nodiscard]] int descriptor() const { return file_.number(); }

  // Never waits or allocates.
  class NodeConfigReader {
   public:
    NodeConfigReader(const SharedArgs& shared_args, NodeId self)
        : shared_args_(shared_args), self_(self) {}

    void update(auto& node) {
      const Version version = shared_args_.version();
      if (version == seen_ || version % 2 != 0) return;
      const std::optional<NodeConfig> node_config = shared_args_.node_config_of(self_);
      std::atomic_thread_fence(std::memory_order_acquire);
      if (shared_args_.version() != version) return;  // that copy may be torn
      if (node_config) node.relink(*node_config);
      is_withdrawn_ = !node_config;
      seen_ = version;
    }

    // Whether the plan no longer has the node, as of the last update.
    [[nodiscard]] bool is_withdrawn() const { return is_withdrawn_; }

   private:
    const SharedArgs& shared_args_;
    NodeId self_;
    Version seen_ = 0;
    bool is_withdrawn_ = false;
  };

 private:
  // The charters follow it, and then the brief. The file grows as they need.
  struct ArgsHeader {
    std::atomic<Version> version;
    std::atomic<std::size_t> node_configs;
    std::atomic<std::size_t> args_bytes;
    std::size_t max_configs;
  };

  static MemoryWindow window_for(std::size_t node_configs);
  [[nodiscard]] ArgsHeader& header() const {
    return *reinterpret_cast<ArgsHeader*>(mapping_.bytes().data());
  }
  [[nodiscard]] std::optional<NodeConfig> node_config_of(NodeId node) const;

  Descriptor file_;
  Mapping mapping_;  // of the head, and of room for the charters
};

// What a supervisor hands each child. The supervisor has planned already, so a
// child parses no config, and it is given the keys of its own links only.

// The descriptors that a child is born with.
namespace inherited {
inline constexpr int args = 3;
inline constexpr int records = 4;
inline constexpr int lab = 5;   // only in a drill
inline constexpr int demo = 6;  // only for the gateways of `tidal up`
}  // namespace inherited

struct GatewayArgs {
  std::uint16_t index = 0;
  Schedule schedule;
  std::vector<Peer> peers;
  std::string token;
  MemoryWindow records;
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
class ChildContext {
 public:
  ChildContext();

  // The one now in force.
  template <typename Brief>
  [[nodiscard]] Brief args() const {
    const SharedArgs::VersionedArgs copy = shared_args_->read();
    version_read_ = copy.version;
    Decoder decoder{copy.args};
    Brief args;
    if (!unpack(decoder, args) || !decoder.rest().empty()) refuse();
    return args;
  }

  // Since `args` was last called. These two and `ring` are for one thread only.
  [[nodiscard]] bool has_new_args() const { return shared_args_->version() != version_read_; }

  // Maps it, for as long as the process lives.
  [[nodiscard]] RecordRing& ring(MemoryWindow records) const;

  [[nodiscard]] const SharedArgs& shared_args() const { return *shared_args_; }

  // Null except in a drill.
  [[nodiscard]] const LabMemory* lab() const { return lab_.get(); }

  // Null except in the gateway of a demo array.
  [[nodiscard]] const DemoMailbox* demo() const { return demo_.get(); }

 private:
  [[noreturn]] static void refuse();

  std::optional<SharedArgs> shared_args_;
  mutable SharedArgs::Version version_read_ = 0;
  mutable std::deque<Mapping> rings_;
  std::unique_ptr<LabMemory> lab_;
  std::unique_ptr<DemoMailbox> demo_;
};

// The whole `main` of a child: runs `program`, and turns an InputError into a message and status 2.
int run_child(const char* name, void (*program)(const ChildContext&));

// Starts a child that cannot outlive the thread that started it.

struct SpawnOptions {
  std::filesystem::path program;
  std::string title;  // its only argument, for people who list processes
  int executable = -1;
  int args = -1;  // this and the rest are descriptors to pass on
  int records = -1;
  std::optional<int> lab;
  std::optional<int> demo;
};

// The kernel kills the child when the calling thread ends, even if the child is stopped just then.
// The child has a process group of its own, so a terminal's Ctrl-C reaches only the supervisor.
std::optional<pid_t> spawn(const SpawnOptions& options);

}  // namespace tidal::os
