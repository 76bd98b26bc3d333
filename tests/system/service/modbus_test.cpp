// The Modbus interface of a running array, through an independent client, mbpoll.
#include <gmock/gmock.h>
#include <sys/socket.h>

#include <csignal>
#include <fstream>
#include <future>

#include "config/toml_table.hpp"
#include "os/sockets.hpp"
#include "system/harness/launcher.hpp"

namespace tidal {
namespace {

using ::testing::HasSubstr;

class Modbus : public LocalArray {
 protected:
  [[nodiscard]] std::uint16_t port() const {
    return nlohmann::json::parse(std::ifstream{run_ / "access.json"})["modbus_port"];
  }

  [[nodiscard]] std::string mbpoll(std::string_view flags, std::string_view values = "") const {
    const ScratchFolder own;
    const std::string command = fmt::format("mbpoll -0 -1 -q -o 10 -p {} {} 127.0.0.1 {} > {} 2>&1",
                                            port(), flags, values, (own / "output").string());
    std::ignore = std::system(command.c_str());
    return read_text_file(own / "output");
  }

  [[nodiscard]] int read(int address) const {
    const std::string output = mbpoll(fmt::format("-t 3 -r {}", address));
    EXPECT_THAT(output, HasSubstr("]:"));
    return std::stoi(output.substr(output.find("]:") + 2));
  }

  // A stall of the machine may make a write expire, and a client then tries again.
  [[nodiscard]] bool writes(int address, std::string_view values) const {
    return eventually(
        [&] { return mbpoll(fmt::format("-r {}", address), values).starts_with("Written"); });
  }
};

TEST_F(Modbus, ShowsTheArrayAndRefusesWritesByDefault) {
  start(folder_.path());
  EXPECT_EQ(read(1), 2);
  EXPECT_TRUE(eventually([&] { return read(125) == 1 && read(127) == 5; }));
  tidal({"set", "--turbine", "1", "--power-kw", "123"});
  EXPECT_TRUE(eventually([&] { return read(140) == 1230; }));
  EXPECT_THAT(mbpoll("-t 3:int -B -r 6"), HasSubstr("623"));

  EXPECT_THAT(mbpoll("-r 140", "2000"), HasSubstr("Illegal function"));
  EXPECT_EQ(read(140), 1230);
}

TEST_F(Modbus, WritesAreSavedAndAuditedWhereTheyAreAllowed) {
  start(folder_.path(), {"--turbines", "2", "--hosts", "3", "--modbus-writes-as", "scada"});
  ASSERT_TRUE(writes(140, "2500 900"));
  EXPECT_EQ(read(146), 2);
  EXPECT_EQ(get(gateway::turbine_path(1))["power_limit_w"], 250'000);
  EXPECT_EQ(get(gateway::turbine_path(1))["speed_limit_urad_s"], 900'000);
  EXPECT_TRUE(has_audited({{"who", "scada (Modbus)"}, {"from", "127.0.0.1"}}));
  EXPECT_THAT(mbpoll("-r 140", "5001"), HasSubstr("Illegal data value"));

  ASSERT_TRUE(writes(15, "6000"));
  EXPECT_EQ(get(gateway::turbine_path(0))["power_limit_w"], 300'000);

  tidal({"demo", "lose-two-replicas", "--turbine", "1", "--for-ms", "2500"});
  ASSERT_TRUE(eventually([&] { return read(127) == 2; }));
  EXPECT_THAT(mbpoll("-r 140", "1000"), HasSubstr("failed"));
  ASSERT_TRUE(eventually([&] { return read(127) == 3; }));
  ASSERT_TRUE(writes(143, "1"));
  EXPECT_TRUE(becomes_healthy(access_));
  EXPECT_EQ(read(140), 3000);
}

TEST_F(Modbus, AWriteIsAnsweredThoughItsGatewayIsToldToStop) {
  start(folder_.path(), {"--turbines", "2", "--hosts", "3", "--modbus-writes-as", "scada"});
  tidal({"demo", "lose-two-replicas", "--turbine", "1", "--for-ms", "2500"});  // so it must wait
  auto output = std::async([&] { return mbpoll("-r 140", "1000"); });
  ASSERT_TRUE(eventually([&] { return read(146) != 0; }));
  ::kill(array_->children().at("gateway 0"), SIGTERM);
  EXPECT_THAT(output.get(), testing::ContainsRegex("Written|server failure|failed to respond"));
}

TEST_F(Modbus, AnswersDespiteMoreHalfSentFramesThanLibmodbusCouldHoldSockets) {
  os::allow_many_descriptors();
  start(folder_.path());
  const pid_t gateway = array_->children().at("gateway 0");
  std::vector<os::Descriptor> connections;
  for (int count = 0; count < 1500; ++count) {
    const os::Descriptor& socket =
        connections.emplace_back(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
    const sockaddr_in to = os::to_socket_address({INADDR_LOOPBACK, port()});
    ASSERT_EQ(::connect(socket.number(), reinterpret_cast<const sockaddr*>(&to), sizeof to), 0);
    ::send(socket.number(), "\0\1\0\0\0\6\1\3", 8, MSG_NOSIGNAL);
  }
  EXPECT_EQ(read(1), 2);
  EXPECT_TRUE(becomes_healthy({{access_.gateways[0]}, access_.token}));
  EXPECT_EQ(array_->children().at("gateway 0"), gateway);
}

}  // namespace
}  // namespace tidal
