// Random secrets, such as the gateways' token, kept in files that only their owner can read.
#pragma once

#include <array>
#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>

#include "os/system.hpp"

namespace tidal {

using SecretBytes = std::array<std::uint8_t, 32>;

SecretBytes random_secret_bytes();

// The same, as hexadecimal digits.
std::string random_secret();

// These throw InputError.
std::string read_secret(const std::filesystem::path& file);
std::string read_or_create_secret(const std::filesystem::path& file);

// Replaces a file in one step, with mode 0600, once all of the new one is written and synced. A
// draft that is never committed leaves nothing behind. All of it throws InputError.
class PrivateFileWriter {
 public:
  explicit PrivateFileWriter(std::filesystem::path file);
  PrivateFileWriter(const PrivateFileWriter&) = delete;
  PrivateFileWriter& operator=(const PrivateFileWriter&) = delete;
  ~PrivateFileWriter();

  void write(std::string_view text);
  void commit();

 private:
  void require(bool has_worked) const;

  std::filesystem::path file_;
  std::string temporary_;  // its path, until it is committed
  os::Descriptor descriptor_;
};

// Likewise, for text that is all at hand.
void write_private_file(const std::filesystem::path& file, std::string_view text);

}  // namespace tidal
