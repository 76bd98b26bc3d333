// An open file descriptor that closes itself, and the way failed system calls reach a person.
#pragma once

#include <filesystem>
#include <string_view>
#include <utility>

#include "core/base/ids.hpp"

namespace tidal::os {

class Descriptor {
 public:
  Descriptor() = default;
  explicit Descriptor(int number) : number_(number) {}
  Descriptor(Descriptor&& other) noexcept : number_(std::exchange(other.number_, -1)) {}
  Descriptor& operator=(Descriptor other) noexcept {
    std::swap(number_, other.number_);
    return *this;
  }
  ~Descriptor();

  [[nodiscard]] bool is_open() const { return number_ >= 0; }
  [[nodiscard]] int number() const { return number_; }

 private:
  int number_ = -1;
};

// A plant has a socket for each turbine. Children inherit the limit.
void allow_many_descriptors();

// Throws an InputError that reads "cannot <action>: <what errno says>; <remedy>".
[[noreturn]] void fail_to(std::string_view action, std::string_view remedy);

inline constexpr std::string_view raise_limits =
    "raise the limits on processes, memory and open files (ulimit -a), or run a smaller array";

// Numbers that nobody can guess or repeat, from the kernel. core/base/random.hpp has the seeded
// kind.

// Never zero, which ids keep for "none".
std::uint64_t random_bits();

// A name for one life of one node.
inline Incarnation random_incarnation() { return Incarnation{random_bits()}; }

// Turns SIGINT and SIGTERM into a flag, so that a program ends at a place of its own choosing.

void catch_termination();
bool termination_requested();
void stop_catching_termination();

// Likewise for SIGHUP. Each is told once.
void catch_reload();
bool take_reload_request();

// Tells systemd how a service is doing, as sd_notify(3) describes. That is one datagram, which is
// not worth a library that the controllers' hosts would all have to load.

// Such as "READY=1". Does nothing unless systemd started this process.
void notify_service_manager(std::string_view state);

// The folder of the running program.
std::filesystem::path program_folder();

}  // namespace tidal::os
