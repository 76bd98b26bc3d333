// How a supervisor starts a child process and passes it its launch arguments. The supervisor has
// already computed the schedule, so a child parses no config, and gets the keys of its own links
// only.
//
// The arguments change while the child runs, whenever the plan or the keys do. So they are kept in
// memory that only the child and its supervisor share, under a seqlock. That memory always holds
// the current version, so a child that was paused or restarted misses nothing, and the supervisor
// never waits for a child.
//
// Unpacking the arguments allocates, which the thread that runs the cycle may not do. So the memory
// also holds a plain copy of each unit's NodeConfig. Polling it for a change costs one load.
#pragma once

#include <sys/types.h>

#include <atomic>
#include <deque>
#include <filesystem>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "config/site_names.hpp"
#include "core/wire/keys.hpp"
#include "os/controller_status.hpp"
#include "os/demo_mailbox.hpp"
#include "os/fault_injection.hpp"
#include "os/pack.hpp"
#include "os/record_ring.hpp"
#include "os/retained_memory.hpp"
#include "os/shared_memory.hpp"

namespace tidal::os {

class SharedArgs {
 public:
  using Version = std::uint64_t;  // odd during a write

  struct VersionedArgs {
    Version version = 0;
    std::vector<std::byte> args;
  };

  explicit SharedArgs(std::size_t max_configs);
  explicit SharedArgs(Descriptor inherited);

  // `node_configs` has one for each unit, in order. If this throws InputError, the old version
  // remains.
  void publish(Bytes args, std::span<const NodeConfig> node_configs);

  [[nodiscard]] Version version() const { return header().version; }
  [[nodiscard]] VersionedArgs read() const;  // retries until no write is in progress
  [[nodiscard]] int descriptor() const { return file_.number(); }

  // Passes each new version of its units' configs to a node. Never waits or allocates, once built.
  class NodeConfigReader {
   public:
    NodeConfigReader(const SharedArgs& shared_args, NodeId self, std::size_t most_units = 1)
        : shared_args_(shared_args), self_(self) {
      units_.reserve(most_units);
    }

    // Returns whether it has.
    bool update(auto& node) {
      const Version version = shared_args_.version();
      if (version == seen_ || version % 2 != 0) return false;
      shared_args_.copy_configs_of(self_, units_);
      std::atomic_thread_fence(std::memory_order_acquire);
      if (shared_args_.version() != version) return false;  // that copy may be torn
      is_withdrawn_ = units_.empty();
      if (!is_withdrawn_) node.relink(std::span<const NodeConfig>{units_});
      seen_ = version;
      return true;
    }
    void forget() { seen_ = 0; }  // so the next update passes even an old version
    [[nodiscard]] std::span<const NodeConfig> units() const { return units_; }  // just after that

    void add_to(auto& working_set) const { working_set.add(&shared_args_.header()); }

    // Whether the node has been removed from the plan, as of the last update.
    [[nodiscard]] bool is_withdrawn() const { return is_withdrawn_; }

   private:
    const SharedArgs& shared_args_;
    NodeId self_;
    std::vector<NodeConfig> units_;
    Version seen_ = 0;
    bool is_withdrawn_ = false;
  };

 private:
  // The node configs follow the header, and then the packed arguments. The memory grows as needed.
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
  void copy_configs_of(NodeId node, std::vector<NodeConfig>& units) const;  // up to its capacity

  Descriptor file_;
  Mapping mapping_;  // of the header and of room for `max_configs` node configs
};

// The file descriptors that a child inherits.
namespace inherited {
inline constexpr int args = 3;
inline constexpr int records = 4;
inline constexpr int lab = 5;        // only in a drill
inline constexpr int demo = 6;       // only for the gateways of `tidal up`
inline constexpr int retained = 7;   // only for a plant
inline constexpr int statuses = 8;   // only for controllers
inline constexpr int libraries = 9;  // for replicas: the socket of their host's LibraryServer
}  // namespace inherited

struct GatewayArgs {
  std::uint16_t index = 0;
  Schedule schedule;
  std::vector<Peer> peers;
  std::string token;
  MemoryWindow records;
  std::string data_folder;
  std::string certificate;  // a path; empty on loopback, where there is no TLS
  SiteNames names;
  std::string laws_folder;
  Keyring keys;  // of its links to hosts, for site/idle_hosts.hpp
};

// The child's side: all that it inherited. Throws InputError if no supervisor started this process.
class ChildContext {
 public:
  ChildContext();

  // The current version. Only one thread may call this, `has_new_args`, `ring` and
  // `shared`.
  template <typename Args>
  [[nodiscard]] Args args() const {
    const SharedArgs::VersionedArgs copy = shared_args_->read();
    version_read_ = copy.version;
    Decoder decoder{copy.args};
    Args args;
    if (!unpack(decoder, args) || !decoder.rest().empty()) refuse();
    return args;
  }

  // Whether the arguments have changed since `args` was last called.
  [[nodiscard]] bool has_new_args() const { return shared_args_->version() != version_read_; }

  // Maps a node's record ring, for as long as the process lives.
  [[nodiscard]] RecordRing ring(MemoryWindow records) const;

  // Likewise for what a controller shares with its supervisor, such as its ControllerStatus.
  template <typename Page>
  [[nodiscard]] Page& shared(MemoryWindow window) const {
    return *reinterpret_cast<Page*>(
        mappings_.emplace_back(inherited::statuses, window).bytes().data());
  }

  [[nodiscard]] const SharedArgs& shared_args() const { return *shared_args_; }

  // Null except in a drill.
  [[nodiscard]] const LabMemory* lab() const { return lab_.get(); }

  // Null except in the gateway of a demo array.
  [[nodiscard]] const DemoMailbox* demo() const { return demo_.get(); }

  // Only for a plant.
  [[nodiscard]] static RetainedMemory retained_memory();

 private:
  [[noreturn]] static void refuse();

  std::optional<SharedArgs> shared_args_;
  mutable SharedArgs::Version version_read_ = 0;
  mutable std::deque<Mapping> mappings_;
  std::unique_ptr<LabMemory> lab_;
  std::unique_ptr<DemoMailbox> demo_;
};

// The body of a child's `main`: runs `program`, and turns an InputError into a message and exit
// status 2.
int run_child(const char* name, void (*program)(const ChildContext&));

struct SpawnOptions {
  std::filesystem::path program;
  std::string title;  // the only command-line argument, for people who list processes
  int executable = -1;
  int args = -1;  // this and the following are descriptors for the child to inherit
  int records = -1;
  std::optional<int> lab;
  std::optional<int> demo;
  std::optional<int> retained;
  std::optional<int> statuses;
  std::optional<int> libraries;
};

// Starts a child. The kernel kills it when the calling thread ends, even if it is stopped just
// then. It gets its own process group, so a terminal's Ctrl-C reaches only the supervisor.
std::optional<pid_t> spawn(const SpawnOptions& options);

}  // namespace tidal::os
