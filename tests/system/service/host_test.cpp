// `tidal host`: each machine's share of an array as a process of its own.
#include <fcntl.h>
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>
#include <deque>
#include <fstream>

#include "config/config.hpp"
#include "config/toml_table.hpp"
#include "core/schedule/array_config.hpp"
#include "core/schedule/plan.hpp"
#include "gateway/monitoring/status.hpp"
#include "os/law_guard.hpp"
#include "os/shell/programs.hpp"
#include "os/sockets.hpp"
#include "os/store.hpp"
#include "site/keys.hpp"
#include "site/machines.hpp"
#include "site/secrets.hpp"
#include "system/harness/launcher.hpp"

namespace tidal {
namespace {

using ::testing::HasSubstr;

// Corrupts a controller's replica, which lives on its stack, by flipping one bit in every copy of
// the law's fingerprint there.
void flip_a_bit_in(pid_t controller) {
  const std::string maps = read_text_file(fmt::format("/proc/{}/maps", controller));
  const std::string line = maps.substr(maps.rfind('\n', maps.find("[stack]")) + 1);
  const std::int64_t end = std::stoll(line.substr(line.find('-') + 1), nullptr, 16);
  const auto wanted = static_cast<std::uint64_t>(os::installed_laws().front().fingerprint);
  const std::uint64_t flipped = wanted ^ 1U;
  const os::Descriptor memory{::open(fmt::format("/proc/{}/mem", controller).c_str(), O_RDWR)};
  for (std::int64_t at = std::stoll(line, nullptr, 16); at < end; at += sizeof wanted) {
    std::uint64_t word = 0;
    ASSERT_EQ(::pread(memory.number(), &word, sizeof word, at), sizeof word);
    if (word != wanted) continue;
    EXPECT_EQ(::pwrite(memory.number(), &flipped, sizeof word, at), sizeof word);
  }
}

// The thread that saves a controller's setpoints, or 0 while it has none.
pid_t saving_thread_of(pid_t controller) {
  for (const auto& task :
       std::filesystem::directory_iterator{fmt::format("/proc/{}/task", controller)}) {
    std::string name;
    std::ifstream{task.path() / "comm"} >> name;
    if (name == "tidal-saver") return std::stoi(task.path().filename());
  }
  return 0;
}

int cores_of(pid_t thread) {
  cpu_set_t cores{};
  ::sched_getaffinity(thread, sizeof cores, &cores);
  return CPU_COUNT(&cores);
}

// Returns what the machine says to it.
std::string reload(const RunningTidal& machine) {
  const std::size_t printed = machine.output().size();
  machine.signal(SIGHUP);
  EXPECT_TRUE(
      eventually([&] { return machine.output().find("keyring", printed) != std::string::npos; }));
  return machine.output().substr(printed);
}

class Host : public ::testing::Test {
 protected:
  Host() {
    write_private_file(folder_ / "array.toml", to_toml({lease_.config()}));
    write_keyring();
  }

  void write_keyring() const {
    const Schedule schedule = plan(lease_.config());
    tidal::write_keyring(folder_ / "keyring",
                         keys_.keyring_for(Share::entire(schedule.config), schedule));
  }

  [[nodiscard]] Arguments share(const char* part, int index) const {
    return host_command(folder_ / "array.toml", part, index);
  }

  SiteKeys keys_ = SiteKeys::generate();
  const ScratchFolder folder_;
  const LoopbackLease lease_{loopback_config(2, 3, 0, 1)};
  const gateway::Access access_{gateway_urls(lease_.config()),
                                read_or_create_secret(folder_ / "gateway.token")};
};

TEST_F(Host, SeparateSharesRunAsOneArrayAndAKilledControllerComesBack) {
  std::deque<RunningTidal> hosts;
  for (const int index : {0, 1, 2}) hosts.emplace_back(share("--host", index));
  const RunningTidal gateway{share("--gateway", 0)};
  const RunningTidal plant{share("--plant", 0)};
  ASSERT_TRUE(becomes_healthy(access_)) << hosts[0].output();

  const auto before = hosts[1].children();
  ASSERT_EQ(before.size(), 2U);
  const std::string title = before.rbegin()->first;
  EXPECT_THAT(title, HasSubstr("host 1"));
  ::kill(before.at(title), SIGKILL);
  ASSERT_TRUE(eventually([&] {
    const auto now = hosts[1].children();
    return now.contains(title) && now.at(title) != before.at(title);
  }));
  EXPECT_THAT(hosts[1].output(), HasSubstr(title + " died of signal 9"));

  // With another host gone, a setpoint can be saved only if the new controller takes part.
  ASSERT_TRUE(becomes_healthy(access_));
  const auto is_saved = [&] {
    return gateway::Client{access_}
        .submit({{0, 1}, gateway::curtailment(50, reference_model)})
        .succeeded();
  };
  const Cycle restarted = gateway::Client{access_}.summary().value().cycle;
  ASSERT_TRUE(eventually([&] {
    return gateway::Client{access_}.summary().value().cycle > restarted + 100 &&
           is_healthy(access_);
  }));
  EXPECT_EQ(hosts[2].end_with(SIGTERM), 0);
  EXPECT_TRUE(eventually(is_saved));
}

TEST_F(Host, InjectsNoDemoFaultEvenForTheTokenThatHasEveryRight) {
  Arguments both = share("--host", 0);
  const Arguments gateway = share("--gateway", 0);
  both.insert(both.end(), gateway.end() - 2, gateway.end());
  const RunningTidal site{both};
  gateway::Client client{access_};
  ASSERT_TRUE(eventually([&] { return client.get("/api/v1/demo").body == R"({"demo":false})"; }));
  EXPECT_EQ(client.post("/api/v1/demo/faults", R"({"fault": "stall_host", "host": 0})").status,
            404);
  const std::string maps =
      read_text_file(fmt::format("/proc/{}/maps", site.children().at("gateway 0")));
  EXPECT_EQ(maps.find("memfd:tidal"), maps.rfind("memfd:tidal")) << "it shares only its records";
}

TEST_F(Host, KeysRotateWithoutRestartingAnyProcess) {
  std::deque<RunningTidal> machines;
  for (const int index : {0, 1, 2}) machines.emplace_back(share("--host", index));
  machines.emplace_back(share("--gateway", 0));
  machines.emplace_back(share("--plant", 0));
  ASSERT_TRUE(becomes_healthy(access_)) << machines[0].output();

  for (int step = 1; step <= 3; ++step) {
    keys_.rotate();
    write_keyring();
    for (const RunningTidal& machine : machines) {
      const auto before = machine.children();
      ASSERT_THAT(reload(machine), HasSubstr("is in force"));
      EXPECT_EQ(machine.children(), before);
    }
  }

  // A controller whose memory changes starts a new replica, though it was launched with the old
  // key.
  const pid_t controller = machines[1].children().rbegin()->second;
  const pid_t first_saver = saving_thread_of(controller);
  const int saving_cores = cores_of(first_saver);
  ASSERT_TRUE(eventually([&] {
    ::kill(controller, SIGSTOP);
    const std::string call = read_text_file(fmt::format("/proc/{}/syscall", controller));
    const bool between_wakes = call.starts_with(fmt::format("{} ", SYS_futex));
    if (between_wakes) flip_a_bit_in(controller);
    ::kill(controller, SIGCONT);
    return between_wakes;
  }));
  ASSERT_TRUE(eventually([&] {
    const pid_t saver = saving_thread_of(controller);
    return saver != first_saver && saver != 0;
  }));
  EXPECT_EQ(cores_of(saving_thread_of(controller)), saving_cores);
  const Cycle flipped = gateway::Client{access_}.summary().value().cycle;
  ASSERT_TRUE(eventually([&] {
    return gateway::Client{access_}.summary().value().cycle > flipped + 100 && is_healthy(access_);
  }));

  // A host that has only ever held the new key is admitted by all the others.
  const Cycle rotated = gateway::Client{access_}.summary().value().cycle;
  ASSERT_EQ(machines.front().end_with(SIGTERM), 0);
  const RunningTidal joiner{share("--host", 0)};
  EXPECT_TRUE(eventually([&] {
    return gateway::Client{access_}.summary().value().cycle > rotated + 100 && is_healthy(access_);
  }));

  for (int step = 1; step <= 2; ++step) keys_.rotate();
  write_keyring();
  EXPECT_THAT(reload(machines[1]), HasSubstr("Keeping the old keyring"));
}

TEST_F(Host, TwoMachinesThatMissedARotationCatchUpByAReload) {
  std::deque<RunningTidal> left_out;
  std::deque<RunningTidal> others;
  left_out.emplace_back(share("--host", 1));
  left_out.emplace_back(share("--gateway", 0));
  for (const int index : {0, 2}) others.emplace_back(share("--host", index));
  others.emplace_back(share("--plant", 0));
  ASSERT_TRUE(becomes_healthy(access_)) << others[0].output();
  for (const RunningTidal& machine : left_out) {
    ASSERT_TRUE(eventually([&] { return machine.output().find("Running") != std::string::npos; }));
  }

  for (const RunningTidal& machine : left_out) machine.signal(SIGSTOP);
  for (int step = 1; step <= 3; ++step) {
    keys_.rotate();
    write_keyring();
    for (const RunningTidal& machine : others) EXPECT_THAT(reload(machine), HasSubstr("in force"));
  }
  for (const RunningTidal& machine : left_out) machine.signal(SIGCONT);
  for (const RunningTidal& machine : left_out) EXPECT_THAT(reload(machine), HasSubstr("in force"));
}

TEST_F(Host, MachinesThatAreOneStepBehindInARotationCatchUpByAReload) {
  std::deque<RunningTidal> late;
  std::deque<RunningTidal> others;
  late.emplace_back(share("--host", 1));
  late.emplace_back(share("--gateway", 0));
  for (const int index : {0, 2}) others.emplace_back(share("--host", index));
  others.emplace_back(share("--plant", 0));
  ASSERT_TRUE(becomes_healthy(access_)) << others[0].output();
  for (const RunningTidal& machine : late) {
    ASSERT_TRUE(eventually([&] { return machine.output().find("Running") != std::string::npos; }));
  }

  // Over two rotations, they miss each of the three steps once.
  for (int round = 0; round < 3; ++round) {
    keys_.rotate();
    write_keyring();
    for (const RunningTidal& machine : others) ASSERT_THAT(reload(machine), HasSubstr("in force"));
    keys_.rotate();
    write_keyring();
    reload(late[0]);  // which may have to wait for the other
    for (const int index : {1, 0}) ASSERT_THAT(reload(late[index]), HasSubstr("in force"));
    for (const RunningTidal& machine : others) ASSERT_THAT(reload(machine), HasSubstr("in force"));
  }
  EXPECT_TRUE(becomes_healthy(access_));
}

TEST_F(Host, APlantDoesNotTakeAnIntactStoreThatItCannotReadForAnEmptyOne) {
  const std::filesystem::path data = folder_ / "data/plant-0";
  create_directories(data);
  os::DiskFile file{data / os::store_file_name, os::Store::file_bytes(3)};
  os::Store store{file, 3};
  ASSERT_TRUE(store.write(std::array<std::byte, 3>{}, newest_format) && store.sync());
  RunningTidal plant{share("--plant", 0)};
  ASSERT_TRUE(eventually([&] { return plant.output().find("cannot read") != std::string::npos; }));
  EXPECT_EQ(plant.end_with(0), 2);
}

TEST_F(Host, APlantThatCannotSaveAtItsStartWaitsForItsDisk) {
  const std::filesystem::path store = folder_ / "data/plant-0" / os::store_file_name;
  create_directories(store.parent_path());
  create_symlink("/dev/full", store);
  const RunningTidal plant{share("--plant", 0)};
  const RunningTidal gateway_machine{share("--gateway", 0)};
  std::deque<RunningTidal> hosts;
  for (const int index : {0, 1, 2}) hosts.emplace_back(share("--host", index));
  ASSERT_TRUE(eventually([&] { return plant.output().find("cannot save") != std::string::npos; }))
      << plant.output();
  remove(store);
  EXPECT_TRUE(becomes_healthy(access_)) << plant.output();
}

TEST_F(Host, ABackupOfBlockedUnitsDoesNotReplaceACompleteOne) {
  const RunningTidal plant{share("--plant", 0)};
  const RunningTidal gateway_machine{share("--gateway", 0)};
  std::deque<RunningTidal> hosts;
  for (const int index : {0, 1, 2}) hosts.emplace_back(share("--host", index));
  ASSERT_TRUE(becomes_healthy(access_)) << hosts[0].output();
  const std::filesystem::path backup = folder_ / "backup";
  const auto back_up = [&] {
    return RunningTidal{{"backup", backup, "--gateway", access_.gateways[0], "--token-file",
                         folder_ / SiteFiles{}.gateway_token}}
        .end_with(0);
  };
  ASSERT_EQ(back_up(), 0);
  const auto written = last_write_time(backup);

  hosts.clear();
  for (const int index : {0, 1}) hosts.emplace_back(share("--host", index));
  gateway::Client client{access_};
  ASSERT_TRUE(eventually([&] {
    return gateway::blocked_version_from(client.get("/api/v1/turbines/0").body) &&
           gateway::blocked_version_from(client.get("/api/v1/turbines/1").body) &&
           client.get("/api/v1/status").body.find("hold") != std::string::npos;
  }));
  EXPECT_EQ(back_up(), 1);
  EXPECT_EQ(last_write_time(backup), written);
  EXPECT_TRUE(exists(folder_ / "backup.partial"));
}

TEST_F(Host, AReloadIsRefusedIfItChangesWhatOnlyARestartWouldApply) {
  SiteConfig site{lease_.config()};
  site.array.gateways[0].modbus.writes_as = "scada";
  write_private_file(folder_ / "array.toml", to_toml(site));
  const RunningTidal machine{share("--gateway", 0)};
  ASSERT_TRUE(eventually([&] { return machine.output().find("Running") != std::string::npos; }));
  const auto reload_with = [&](const SiteConfig& next) {
    write_private_file(folder_ / "array.toml", to_toml(next));
    return reload(machine);
  };
  EXPECT_THAT(reload_with({lease_.config()}), HasSubstr("takes a restart"));
  EXPECT_THAT(reload_with({site.array, {.records_cap_mib = 5}}), HasSubstr("takes a restart"));
  EXPECT_THAT(reload_with(site), HasSubstr("is in force"));
  EXPECT_THAT(reload_with({site.array, {.site_id = 77}}), HasSubstr("is in force"));
}

TEST_F(Host, AGatewayServesThoughItCanWriteNothing) {
  write_private_file(folder_ / "data", "a file where its folder should be");
  const RunningTidal machine{share("--gateway", 0)};
  gateway::Client client{access_};
  EXPECT_TRUE(eventually([&] { return client.get("/api/v1/summary").status == 200; }))
      << machine.output();
}

TEST_F(Host, ItsRecordsCanBeExported) {
  RunningTidal plant{share("--plant", 0)};
  ASSERT_TRUE(eventually([&] { return plant.output().find("Running") != std::string::npos; }));
  ASSERT_EQ(plant.end_with(SIGTERM), 0);
  RunningTidal exporter{{"export", folder_ / "data"}};
  EXPECT_EQ(exporter.end_with(0), 0) << exporter.output();
}

TEST_F(Host, APortInUseGivesOneMessageThatNamesIt) {
  const Schedule schedule = plan(lease_.config());
  const ReplicaPlan& replica = schedule.units[1].replicas[2];
  const os::UdpSocket port_in_use{replica.address};
  RunningTidal host{share("--host", replica.host)};
  EXPECT_EQ(host.end_with(0), 2);
  const std::string output = host.output();
  EXPECT_THAT(output, HasSubstr("cannot listen on " + to_string(replica.address)));
  EXPECT_EQ(output.find("cannot"), output.rfind("cannot"));
}

// After status 2, systemd would leave it down for good.
TEST_F(Host, AMachineThatLacksItsAddressExitsSoThatItIsStartedAgain) {
  ArrayConfig config = lease_.config();
  config.hosts[0].ports.address = "198.51.100.1";
  config.plants[0].ports.address = "198.51.100.2";
  config.gateways[0].ports.address = "198.51.100.3";
  write_private_file(folder_ / "array.toml", to_toml({config}));
  for (const char* part : {"--host", "--plant", "--gateway"}) {
    RunningTidal machine{share(part, 0)};
    EXPECT_EQ(machine.end_with(0), 1) << part;
    EXPECT_THAT(machine.output(), HasSubstr("cannot listen on 198.51.100."));
  }
}

TEST_F(Host, AHostThatTheConfigLacksIsRefused) {
  RunningTidal host{share("--host", 3)};
  EXPECT_EQ(host.end_with(0), 2);
  EXPECT_THAT(host.output(), HasSubstr("there is no host 3"));
}

TEST_F(Host, ADamagedKeyringIsRefused) {
  write_private_file(folder_ / "keyring", "hunter2\n");
  RunningTidal host{share("--host", 0)};
  EXPECT_EQ(host.end_with(0), 2);
  EXPECT_THAT(host.output(), HasSubstr("keyring is damaged"));
}

}  // namespace
}  // namespace tidal
