#include "turbine/run/proof_client.hpp"

#include <fmt/format.h>
#include <poll.h>

#include <cstdio>

#include "turbine/run/proof_socket.hpp"

namespace tidal {
namespace {

// Returns the last line.
std::string converse(const os::Descriptor& socket, TurbineId turbine) {
  for (;;) {
    send_line(socket, std::to_string(turbine));
    pollfd answer{.fd = socket.number(), .events = POLLIN};
    ::poll(&answer, 1, proof_repeat / 1ms);
    std::string line = receive_line(socket).value_or(
        "Failed: the service has ended, or this command is not root's: test again");
    if (line == not_this_plants) return line;
    if (!line.empty()) fmt::print("{}\n", line);
    // A person who cannot see the steps supervises nothing.
    if (std::fflush(stdout) != 0) throw std::runtime_error{"the output could not be written"};
    if (line.starts_with("Passed") || line.starts_with("Failed")) return line;
  }
}

}  // namespace

bool supervise_proof_test(const std::filesystem::path& data, TurbineId turbine) {
  std::error_code unreadable;
  for (const std::filesystem::path& folder :
       std::filesystem::directory_iterator{data, unreadable}) {
    const os::Descriptor socket = connect_for_proof_test(folder);
    if (!socket.is_open()) continue;
    const std::string last_line = converse(socket, turbine);
    if (last_line != not_this_plants) return last_line.starts_with("Passed");
  }
  throw std::runtime_error{fmt::format(
      "no service with its data in {} runs turbine {}: give this command as root on that turbine's "
      "plant, while its service runs with a good map",
      data.string(), turbine)};
}

}  // namespace tidal
