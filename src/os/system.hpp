// Small wrappers for the system calls that every program needs: file descriptors, error messages,
// randomness and signals.
#pragma once

#include <cstdio>
#include <filesystem>
#include <string>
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

// Raises the limit on open files, since a plant has a socket for each turbine. Children inherit it.
void allow_many_descriptors();

// Throws an InputError that reads "cannot <action>: <what errno says>; <remedy>".
[[noreturn]] void fail_to(std::string_view action, std::string_view remedy);

inline constexpr std::string_view raise_limits =
    "raise the limits on processes, memory and open files (ulimit -a), or run a smaller array";

// Prints "tidal: <message>" on standard error, and never throws for a failed write.
void warn(const std::string& message);

// Drops the text if the stream has no room, since no service may wait for the reader of its log.
void write_log(std::FILE* stream, const std::string& text);

// Unpredictable bits from the kernel. Never zero, which ids reserve for "none". For seeded,
// repeatable numbers see core/base/random.hpp.
std::uint64_t random_bits();

inline Incarnation random_incarnation() { return Incarnation{random_bits()}; }

// Turns SIGINT and SIGTERM into a flag, so that a program can end at a safe point.

void catch_termination();
bool termination_requested();
void stop_catching_termination();

// The same for SIGHUP. Taking the request clears the flag.
void catch_reload();
bool take_reload_request();

// Sends systemd a state such as "READY=1", as sd_notify(3) does. That is a single datagram, which
// is not worth linking libsystemd. Does nothing unless systemd started this process.
void notify_service_manager(std::string_view state);

// The folder of the running program.
std::filesystem::path program_folder();

}  // namespace tidal::os
