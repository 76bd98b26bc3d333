// Random secrets, such as the gateways' token, kept in files that only their owner can read.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>

namespace tidal::os {

// 32 random bytes, as 64 hexadecimal digits.
std::string random_secret();

// These throw InputError.
std::string read_secret(const std::filesystem::path& file);
std::string read_or_create_secret(const std::filesystem::path& file);

// Replaces a file in one step, with mode 0600.
void write_private_file(const std::filesystem::path& file, std::string_view text);

}  // namespace tidal::os
