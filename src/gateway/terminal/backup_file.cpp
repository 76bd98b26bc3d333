#include "gateway/terminal/backup_file.hpp"

#include <fmt/format.h>

#include <fstream>

#include "core/base/errors.hpp"
#include "core/base/hash.hpp"
#include "os/supervisor/secrets.hpp"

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
  os::PrivateDraft draft{file};
  Hash hash{};
  fill([&](const nlohmann::json& json) {
    const std::string line = json.dump();
    hash = chained(hash, line);
    draft.write(line + '\n');
  });
  draft.write(last_line(hash) + '\n');
  draft.commit();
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
