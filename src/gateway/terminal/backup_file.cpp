#include "gateway/terminal/backup_file.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <fstream>

#include "base/errors.hpp"
#include "base/hash.hpp"
#include "os/descriptor.hpp"

namespace tidal::gateway {
namespace {

Hash chained(Hash before, std::string_view line) {
  return hash_of(std::array{before, hash_bytes(std::as_bytes(std::span{line}))});
}

std::string last_line(Hash hash) {
  return fmt::format(R"({{"backup":1,"hash":"{:016x}"}})", static_cast<std::uint64_t>(hash));
}

}  // namespace

void write_backup(const std::filesystem::path& file,
                  const std::function<void(const TakeLine&)>& fill) {
  std::string draft = file.string() + ".XXXXXX";
  const os::Descriptor written{::mkostemp(draft.data(), O_CLOEXEC)};
  const auto require = [&](bool worked) {
    if (!worked) os::fail_to("write " + file.string(), "choose a writable folder with free space");
  };
  const auto put = [&](const std::string& line) {
    require(::write(written.number(), line.data(), line.size()) == std::ssize(line));
  };
  require(written.is_open());
  try {
    Hash hash{};
    fill([&](const nlohmann::json& json) {
      const std::string line = json.dump();
      hash = chained(hash, line);
      put(line + '\n');
    });
    put(last_line(hash) + '\n');
    require(::fsync(written.number()) == 0 && ::rename(draft.c_str(), file.c_str()) == 0);
  } catch (...) {
    ::unlink(draft.c_str());
    throw;
  }
}

void read_backup(const std::filesystem::path& file, const TakeLine& take) {
  std::ifstream stream{file};
  if (!stream) os::fail_to("read " + file.string(), "name a file that `tidal backup` wrote");
  std::size_t lines = 0;
  std::string line;
  for (Hash hash{}; std::getline(stream, line) && line != last_line(hash); ++lines) {
    hash = chained(hash, line);
  }
  if (!stream) {
    throw InputError(file.string() + " is damaged, cut short or no backup; nothing was restored");
  }
  for (stream.seekg(0); lines > 0 && std::getline(stream, line); --lines) {
    take(nlohmann::json::parse(line));
  }
}

}  // namespace tidal::gateway
