#include "os/supervisor/secrets.hpp"

#include <fcntl.h>
#include <sodium.h>
#include <unistd.h>

#include <array>
#include <fstream>

#include "base/errors.hpp"
#include "os/descriptor.hpp"

namespace tidal::os {
namespace {

constexpr std::size_t secret_bytes = 32;
constexpr std::size_t secret_digits = 2 * secret_bytes;
constexpr std::string_view how_to_make_one =
    "it must hold 64 hexadecimal digits, the same on every machine: make them with "
    "`openssl rand -hex 32`";

bool is_secret(std::string_view text) {
  return text.size() == secret_digits &&
         text.find_first_not_of("0123456789abcdefABCDEF") == std::string_view::npos;
}

}  // namespace

std::string random_secret() {
  std::array<std::uint8_t, secret_bytes> bytes{};
  ::randombytes_buf(bytes.data(), bytes.size());
  std::array<char, secret_digits + 1> digits{};
  return ::sodium_bin2hex(digits.data(), digits.size(), bytes.data(), bytes.size());
}

std::string read_secret(const std::filesystem::path& file) {
  std::ifstream stream{file};
  if (!stream) fail_to("read " + file.string(), how_to_make_one);
  std::string secret;
  stream.width(secret_digits + 1);
  stream >> secret;
  if (!is_secret(secret)) {
    throw InputError(file.string() + " is not a secret; " + std::string{how_to_make_one});
  }
  return secret;
}

std::string read_or_create_secret(const std::filesystem::path& file) {
  if (::access(file.c_str(), F_OK) != 0) write_private_file(file, random_secret() + '\n');
  return read_secret(file);
}

void write_private_file(const std::filesystem::path& file, std::string_view text) {
  std::string draft = file.string() + ".XXXXXX";
  const Descriptor written{::mkostemp(draft.data(), O_CLOEXEC)};
  if (!written.is_open() ||
      ::write(written.number(), text.data(), text.size()) != std::ssize(text) ||
      ::fsync(written.number()) != 0 || ::rename(draft.c_str(), file.c_str()) != 0) {
    fail_to("write " + file.string(), "choose a writable folder on a disk with free space");
  }
}

}  // namespace tidal::os
