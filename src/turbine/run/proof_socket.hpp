// How `tidal-turbine test` reaches the service that runs the turbine. The service turns the rotor,
// and not the command, because only the service knows of locks and orders to stop.
//
// The socket is local to the machine, and named after the plant's data folder. It is in no file
// system, so a crash leaves nothing behind and a full disk does not matter. The command sends the
// turbine's number, again and again for as long as it lives. The service answers with a line for
// the person at each step, and hangs up after the last.
#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "core/base/time.hpp"
#include "os/system.hpp"

namespace tidal {

inline constexpr Duration proof_repeat = 200ms;
inline constexpr Duration proof_silence = 2s;  // after which the test fails

// The whole answer for a turbine that another plant runs. Any other last line begins with
// "Passed" or "Failed".
inline constexpr std::string_view not_this_plants = "elsewhere";

// Each of these gives a descriptor that is not open if it fails. The last two deal only with a peer
// that is root, or owns the data folder.
os::Descriptor listen_for_proof_tests(const std::filesystem::path& data_folder);
os::Descriptor accept_proof_test(const os::Descriptor& listener,
                                 const std::filesystem::path& data_folder);
os::Descriptor connect_for_proof_test(const std::filesystem::path& data_folder);

// Neither waits. The second gives an empty line if none has come, and nothing if none ever will.
void send_line(const os::Descriptor& socket, std::string_view line);
std::optional<std::string> receive_line(const os::Descriptor& socket);

}  // namespace tidal
