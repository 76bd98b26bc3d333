#include <gtest/gtest.h>

#include <fstream>
#include <set>

#include "core/base/errors.hpp"
#include "core/schedule/array_config.hpp"
#include "core/schedule/plan.hpp"
#include "os/launch_args.hpp"
#include "os/scratch_folder.hpp"
#include "site/idle_hosts.hpp"
#include "site/keys.hpp"
#include "site/secrets.hpp"

namespace tidal {
namespace {

namespace fs = std::filesystem;

class Keyrings : public testing::Test {
 protected:
  [[nodiscard]] Keyring ring() const { return keys.keyring_for(host, schedule); }

  const Schedule schedule = plan(loopback_config(12, 6));
  const Share host{.hosts = {2}};
  const ScratchFolder site;
  SiteKeys keys = SiteKeys::generate();
};

TEST_F(Keyrings, AMachineGetsTheKeysOfItsOwnNodesOnly) {
  write_keyrings(site.path(), schedule, keys);
  const auto file = machine_folder(site.path(), schedule.config.hosts[2].ports.address) / "keyring";
  const Keyring keyring = read_keyring(file, host, schedule);
  ASSERT_FALSE(keyring.links.empty());
  for (const LinkKeys& link : keyring.links) {
    if (link.self == probed_end_of(2) && link.peer.node.is_gateway()) continue;
    ASSERT_TRUE(link.self.node.is_replica());
    EXPECT_EQ(schedule.units[link.self.node.unit].replicas[link.self.node.index].host, 2);
  }
  EXPECT_THROW(read_keyring(file, {.hosts = {3}}, schedule), InputError);
}

TEST_F(Keyrings, AGroupHasOneSetOfLinksWhoseKeysNoGroupOfAnotherSizeShares) {
  std::set<LinkKey> seen;
  for (const int size : {1, 2, 4}) {
    ArrayConfig config = loopback_config(4, 3);
    config.turbines_per_station = 4;
    config.turbines_per_controller = static_cast<TurbineId>(size);
    const Schedule grouped = plan(config);
    const Keyring keyring = keys.keyring_for(Share::entire(config).instances(grouped), grouped);
    for (const LinkKeys& link : keyring.links) {
      EXPECT_EQ(grouped.node_of(link.self), link.self);
      ASSERT_NE(keyring.find(link.peer, link.self), nullptr);
      EXPECT_EQ(keyring.find(link.peer, link.self)->key, link.key);
      EXPECT_TRUE(link.peer < link.self || seen.insert(link.key).second);
    }
    for (const Peer& peer : peers_of(NodeId::turbine(3), grouped, keyring)) {
      EXPECT_EQ(peer.id.unit, 4 - size);
      EXPECT_TRUE(peer.group.serves(3));
    }
  }
}

TEST_F(Keyrings, AFileWithAnyByteChangedIsRefused) {
  keys.write(site / "key");
  ASSERT_EQ(SiteKeys::read(site / "key").key, keys.key);
  std::ifstream stream{site / "key"};
  const std::string intact{std::istreambuf_iterator{stream}, {}};
  for (std::size_t offset = 0; offset < intact.size(); ++offset) {
    std::string damaged = intact;
    damaged[offset] ^= 1;
    write_private_file(site / "key", damaged);
    EXPECT_THROW(SiteKeys::read(site / "key"), InputError) << offset;
  }
}

TEST_F(Keyrings, OnlyNeighbouringStepsOfARotationUnderstandEachOther) {
  std::vector<Keyring> steps;
  for (int step = 0; step <= 3; ++step, keys.rotate()) steps.push_back(ring());
  for (int a = 0; a <= 3; ++a) {
    for (int b = 0; b <= 3; ++b) {
      EXPECT_EQ(is_within_one_step(steps[a], steps[b]), std::abs(a - b) <= 1) << a << ' ' << b;
    }
  }
  EXPECT_FALSE(steps.back().links.front().alternate_key);
}

TEST_F(Keyrings, ANodeThatSleptThroughTwoChangesIsGivenTheLastOnce) {
  struct {
    std::vector<NodeConfig> given;
    void relink(std::span<const NodeConfig> units) { given.push_back(units.front()); }
  } node;
  const std::vector<Instance> nodes = host.instances(schedule);
  os::SharedArgs shared_args{nodes.size()};
  os::SharedArgs::NodeConfigReader reader{shared_args, nodes[1].node};
  for (int step = 0; step < 2; ++step) {
    keys.rotate();
    std::vector<NodeConfig> node_configs;
    node_configs.reserve(nodes.size());
    for (const Instance each : nodes) {
      node_configs.push_back(node_config_of(each, schedule, ring()));
    }
    shared_args.publish(Encoded{step}.bytes(), node_configs);
  }
  reader.update(node);
  reader.update(node);
  ASSERT_EQ(node.given.size(), 1U);
  EXPECT_EQ(decode<int>(shared_args.read().args), 1);
  const Keyring last = ring();
  ASSERT_EQ(node.given[0].peers.size(), partners_of(nodes[1], schedule).size());
  for (const Peer& peer : node.given[0].peers) {
    EXPECT_EQ(peer.key, last.find(nodes[1], peer.instance())->key);
  }
}

// It would hold the keys of the whole group, and could speak for none of it.
TEST(ADevicesConfig, IsRefusedForATurbineThatSharesItsControllers) {
  ArrayConfig config = loopback_config(3, 3);
  config.turbines_per_station = 3;
  config.turbines_per_controller = 2;
  const Schedule schedule = plan(config);
  const SiteKeys keys = SiteKeys::generate();
  EXPECT_THROW(turbine_config_json(0, schedule, keys), InputError);
  EXPECT_THROW(turbine_config_json(1, schedule, keys), InputError);
  EXPECT_NO_THROW(turbine_config_json(2, schedule, keys));
}

TEST(APrivateFile, ThatCannotBePutInPlaceLeavesNoCopyOfItsSecretBehind) {
  const ScratchFolder folder;
  fs::create_directory(folder / "token");
  EXPECT_THROW(write_private_file(folder / "token", random_secret()), InputError);
  EXPECT_EQ(std::distance(fs::directory_iterator{folder.path()}, {}), 1);
}

}  // namespace
}  // namespace tidal
