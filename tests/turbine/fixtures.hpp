// A PLC in another process, and the example's map for it.
#pragma once

#include <gmock/gmock.h>
#include <spawn.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <string>
#include <thread>
#include <vector>

#include "core/base/errors.hpp"
#include "turbine/setup/turbine_map.hpp"

namespace tidal {

// A program whose input and both outputs are one socket of ours.
class TalkingChild {
 public:
  explicit TalkingChild(std::vector<std::string> words) {
    std::array<int, 2> ends{};
    ensure(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) == 0, "no socket");
    posix_spawn_file_actions_t actions;
    ::posix_spawn_file_actions_init(&actions);
    for (const int stream : {0, 1, 2})
      ::posix_spawn_file_actions_adddup2(&actions, ends[1], stream);
    std::vector<char*> arguments(words.size() + 1);
    for (std::size_t index = 0; index < words.size(); ++index)
      arguments[index] = words[index].data();
    ensure(::posix_spawnp(&id_, arguments[0], &actions, nullptr, arguments.data(), environ) == 0,
           "a child did not start");
    ::posix_spawn_file_actions_destroy(&actions);
    ::close(ends[1]);
    socket_ = ends[0];
  }
  TalkingChild(const TalkingChild&) = delete;
  TalkingChild& operator=(const TalkingChild&) = delete;
  ~TalkingChild() { finish(); }

  void say(const std::string& text) const {
    ::send(socket_, text.data(), text.size(), MSG_NOSIGNAL);
  }

  // Or until the output ends.
  [[nodiscard]] std::string read_until(char end) const {
    std::string text;
    for (char letter = 0; ::read(socket_, &letter, 1) == 1 && letter != end;) text += letter;
    return text;
  }

  // Ends its input, and returns its exit status.
  int finish() {
    if (socket_ >= 0) {
      ::close(std::exchange(socket_, -1));
      ::waitpid(id_, &status_, 0);
    }
    return WIFEXITED(status_) ? WEXITSTATUS(status_) : -1;
  }

 private:
  pid_t id_ = 0;
  int socket_ = -1;
  int status_ = 0;
};

inline std::string replaced(std::string text, std::string_view old, std::string_view with) {
  const std::size_t at = text.find(old);
  ensure(at != std::string::npos, "the text to replace is not there");
  return text.replace(at, old.size(), with);
}

inline std::string example_map() {
  return read_text_file(TIDAL_SOURCE_DIR "/examples/driver/modbus.toml");
}

// What a map for a library must say about its pitch drive, its speeds and its switch.
constexpr const char* protection = R"(
[ratings]
pitch_bandwidth_hz = 10
[second_speed]
update_ms = 20
filter_ms = 0
step = 0.001
[overspeed_switch]
[[input]]
name = "Rotor speed"
update_ms = 20
filter_ms = 0
step = 0.001
)";

// See plc.py. It starts with the registers of the example's map: a turbine that is parked on the
// ebb, and draws 2 kW.
class Plc {
 public:
  explicit Plc(const char* flag = "--up")
      : child_({"python3", "-IS", TIDAL_SOURCE_DIR "/tests/turbine/plc.py", flag}),
        port_(std::stoi(child_.read_until('\n'))) {
    ask("set holding 0 -2100 1 9000 -1 -40 0xC000 0 0 0 1 1");
    ask("count 8");
    ask("set holding 100 9000 0 1 0");
    ask("set input 20 415");
  }
  Plc(const Plc&) = delete;
  Plc& operator=(const Plc&) = delete;
  ~Plc() { EXPECT_EQ(child_.finish(), 0) << "the client broke the specification"; }

  std::string ask(const std::string& line) {
    child_.say(line + '\n');
    return child_.read_until('\n');
  }

  // The usual timeout is so long that no busy machine reaches it.
  [[nodiscard]] ModbusServerAddress address(Duration timeout = 60s) const {
    return {"127.0.0.1", port_, 255, timeout};
  }

  // The example's, with its lines where they were.
  [[nodiscard]] std::string map() const {
    return replaced(replaced(example_map(), "502", std::to_string(port_)),
                    "word_order = \"high_first\"", "timeout_ms = 60000");
  }

 private:
  TalkingChild child_;
  int port_;
};

inline TurbineMap parsed(const std::string& text) { return parse_turbine_map(text, "map.toml"); }

// Waits for a condition, and gives up only long after any machine would have got there.
inline bool eventually(const auto& holds) {
  const auto end = std::chrono::steady_clock::now() + 120s;
  while (!holds()) {
    if (std::chrono::steady_clock::now() > end) return false;
    std::this_thread::sleep_for(1ms);
  }
  return true;
}

}  // namespace tidal
